#include "server/session/client_routine_host.h"

#include "server/session/channel_listener.h"
#include "server/session/session.h"
#include "server/settings/set_syntax.h"
#include "sql/access/privileges.h"

namespace walshift::server {
namespace {

class BlockSubtransaction final : public sql::Subtransaction {
 public:
  explicit BlockSubtransaction(TransactionBlock& block) : block_(block) {
    block_.create_savepoint("");
  }
  BlockSubtransaction(const BlockSubtransaction&) = delete;
  ~BlockSubtransaction() override { block_.release_savepoint(""); }

  void roll_back() override { block_.rollback_to_last_savepoint(); }

 private:
  TransactionBlock& block_;
};

}  // namespace

// Acts as SET LOCAL, and undoes that for its own settings only.
class ClientRoutineHost::SettingScope {
 public:
  SettingScope(ClientRoutineHost& host, Oid role_oid)
      : host_(host),
        settings_(host.session_.get_settings()),
        old_owner_oid_(host.session_.get_acting_owner()),
        is_definer_(role_oid != kInvalidOid) {
    host_.session_.get_nesting().definer_depth += is_definer_ ? 1 : 0;
    if (is_definer_ && old_owner_oid_ != kInvalidOid) {
      host_.session_.set_acting_owner(role_oid);
    }
  }

  SettingScope(const SettingScope&) = delete;

  ~SettingScope() {
    Settings::Overrides overrides = settings_.get_overrides();
    for (auto& [setting, value] : old_values_) {
      overrides.local_values.erase(setting);
      if (value) {
        overrides.local_values.emplace(setting, *std::move(value));
      }
    }
    settings_.set_overrides(std::move(overrides));
    host_.session_.apply_settings();
    host_.session_.set_acting_owner(old_owner_oid_);
    host_.session_.get_nesting().definer_depth -= is_definer_ ? 1 : 0;
  }

  void set_value(Setting setting, SettingValue value) {
    const auto& local_values = settings_.get_overrides().local_values;
    const auto old = local_values.find(setting);
    old_values_.emplace_back(setting,
                             old != local_values.end() ? std::optional(old->second) : std::nullopt);
    settings_.set_value(setting, std::move(value), /*is_local=*/true);
  }

 private:
  ClientRoutineHost& host_;
  Settings& settings_;
  const Oid old_owner_oid_;
  const bool is_definer_;
  std::vector<std::pair<Setting, std::optional<SettingValue>>> old_values_;
};

ClientRoutineHost::ClientRoutineHost(Session& session)
    : RoutineHost(session, session.get_engine()), session_(session) {}

void ClientRoutineHost::wait_for_current_state() { server::wait_for_current_state(session_); }

void ClientRoutineHost::restore_cancellation() { session_.restore_cancellation(); }

sql::NestedCursor ClientRoutineHost::execute_utility(const sql::Statement& statement) {
  const sql::Node& root = *statement.root;
  const std::string& name = root["name"].get_string();
  if (root.has_type("VariableSetStmt")) {
    if (name.empty() || root["kind"].get_string() == "VAR_SET_MULTI") {
      throw_unsupported((name.empty() ? "RESET ALL" : "SET " + name) +
                        " inside a function or DO block");
    }
    session_.assign_setting(name, get_assigned_text(session_, root),
                            root["is_local"].get_boolean());
    return {.cursor = std::make_unique<sql::MaterializedCursor>("SET")};
  }
  if (root.has_type("ListenStmt") || root.has_type("UnlistenStmt")) {
    return {.cursor = std::make_unique<sql::MaterializedCursor>(
                execute_listen_statement(session_, root))};
  }
  if (!root.has_type("VariableShowStmt") || name == "all") {
    return RoutineHost::execute_utility(statement);
  }
  const std::optional<std::string> value = session_.find_setting(name);
  if (!value) {
    resolve_setting(name);  // Throws.
  }
  return {.cursor = std::make_unique<sql::MaterializedCursor>(
              "SHOW", std::vector<types::Row>{{types::Value::from_text(value.value_or(""))}}),
          .utility_columns = ResultColumns{{name, types::kText}}};
}

std::unique_ptr<sql::Subtransaction> ClientRoutineHost::begin_subtransaction() {
  return std::make_unique<BlockSubtransaction>(session_.get_transaction_block());
}

std::shared_ptr<void> ClientRoutineHost::apply_settings(
    std::span<const catalog::RoleSetting> settings, Oid role_oid) {
  const auto scope = std::make_shared<SettingScope>(*this, role_oid);
  if (role_oid != kInvalidOid) {
    scope->set_value(
        Setting::kRole,
        {sql::get_role_name(*session_.get_transaction().get_catalog(), role_oid), role_oid});
  }
  Settings& values = session_.get_settings();
  for (const auto& [name, text, is_for_database] : settings) {
    if (is_custom_setting_name(name)) {
      scope->set_value(values.define_custom_setting(name), {text});
    } else {
      const Setting setting = resolve_setting(name);
      scope->set_value(setting, values.parse_value(setting, text));
    }
  }
  session_.apply_settings();
  return scope;
}

void ClientRoutineHost::flush_notices() { session_.get_connection().flush_if_full(); }

}  // namespace walshift::server
