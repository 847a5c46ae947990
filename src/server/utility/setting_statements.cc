#include "server/session/session.h"
#include "server/settings/set_syntax.h"
#include "server/utility/utility.h"
#include "transaction/database.h"

namespace walshift::server {
namespace {

void import_snapshot(Session& session, const std::string& name) {
  transaction::Transaction& transaction = session.get_transaction();
  if (transaction.get_options().isolation_level != transaction::IsolationLevel::kRepeatableRead) {
    throw Error(sql_state::kFeatureNotSupported,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or "
                "REPEATABLE READ");
  }
  transaction.get_visibility().import_snapshot(
      transaction.get_database().find_exported_snapshot(name));
}

}  // namespace

void reset_all_settings(Session& session) {
  // As in PostgreSQL, RESET ALL keeps the role.
  Settings::Overrides overrides = session.get_settings().get_overrides();
  for (auto* values : {&overrides.session_values, &overrides.local_values}) {
    std::erase_if(*values, [](const auto& entry) { return entry.first != Setting::kRole; });
  }
  session.get_settings().set_overrides(std::move(overrides));
  session.apply_settings();
}

CursorPtr execute_set(Session& session, const NodePtr& statement) {
  const std::string& kind = (*statement)["kind"].get_string();
  const std::string& name = (*statement)["name"].get_string();
  const sql::Node& arguments = (*statement)["args"];
  const bool is_local = (*statement)["is_local"].get_boolean();
  if ((is_local || name.starts_with("TRANSACTION")) && !session.is_in_transaction_block()) {
    session.send_notice(sql::NoticeSeverity::kWarning,
                        make_no_block_error(is_local ? "SET LOCAL" : "SET TRANSACTION"));
  }

  if (kind == "VAR_RESET_ALL") {
    reset_all_settings(session);
  } else if (kind != "VAR_SET_MULTI") {
    session.assign_setting(name, get_assigned_text(session, *statement), is_local);
  } else if (name == "TRANSACTION SNAPSHOT") {
    import_snapshot(session, format_constant(arguments.at(0)));
  } else {
    apply_transaction_modes(session, arguments, name == "TRANSACTION" ? "" : "default_", is_local);
  }
  return make_result(kind.starts_with("VAR_RESET") ? "RESET" : "SET");
}

CursorPtr execute_alter_system(Session& session, const NodePtr& statement) {
  if (session.get_transaction_block().is_in_block()) {
    throw Error(sql_state::kActiveSqlTransaction,
                "ALTER SYSTEM cannot run inside a transaction block");
  }
  if (!session.is_superuser()) {
    throw Error(sql_state::kInsufficientPrivilege, "must be superuser to execute ALTER SYSTEM");
  }
  const sql::Node& assignment = (*statement)["setstmt"];
  const std::optional<std::string> text = get_assigned_text(session, assignment);
  SettingService& settings = session.get_server().settings;
  session.disable_cancellation();
  runtime::run_blocking([&] {
    if (assignment["kind"].get_string() == "VAR_RESET_ALL") {
      settings.remove_overrides();
    } else {
      settings.store_override(assignment["name"].get_string(), text);
    }
  });
  // Not an error, because a certificate and its key take two statements.
  try {
    runtime::run_blocking([&settings] { settings.validate_files(); });
  } catch (const Error& error) {
    session.send_notice(sql::NoticeSeverity::kWarning,
                        Error(sql_state::kConfigFileError,
                              "the node cannot reload or restart with its stored settings: {}",
                              error.get_message()));
  }
  return make_result("ALTER SYSTEM");
}

std::optional<ResultColumns> describe_show(Session& session, const sql::Node& statement) {
  const std::string& name = statement["name"].get_string();
  if (name == "all") {
    return ResultColumns{
        {"name", types::kText}, {"setting", types::kText}, {"description", types::kText}};
  }
  if (session.get_settings().find_custom_setting(name)) {
    return ResultColumns{{name, types::kText}};
  }
  return ResultColumns{{std::string(get_definition(resolve_setting(name)).name), types::kText}};
}

CursorPtr execute_show(Session& session, const NodePtr& statement) {
  using types::Value;
  const auto get_value = [&session](std::string_view name) {
    return Value::from_text(session.find_setting(name).value());
  };
  std::vector<types::Row> rows;
  if (const std::string& name = (*statement)["name"].get_string(); name != "all") {
    rows.push_back({get_value(name)});
  } else {
    for (const SettingDefinition& definition : get_setting_definitions()) {
      if (!session.can_read_setting(resolve_setting(definition.name))) {
        continue;
      }
      rows.push_back({Value::from_text(definition.name), get_value(definition.name),
                      Value::from_text(definition.description)});
    }
    std::ranges::sort(rows, {}, [](const types::Row& row) { return row[0].get_text(); });
  }
  return make_result("SHOW", std::move(rows));
}

}  // namespace walshift::server
