#include "server/system/cluster_settings.h"

#include "common/bytes.h"
#include "common/log.h"
#include "server/session/node_settings.h"
#include "server/session/session.h"
#include "server/session/state_store.h"
#include "sql/engine/engine.h"
#include "sql/functions/registry.h"
#include "sql/virtual_table.h"
#include "transaction/subscription_keys.h"
#include "transaction/transaction.h"

namespace walshift::server {
namespace {

using types::Value;

constexpr Duration kPollInterval = 250ms;

// The system identifier keeps a restored copy from inheriting settings, such as the archive.
std::string make_key_prefix(const node::Node& node) {
  std::string prefix = make_subscription_prefix(transaction::SubscriptionKey::kClusterSetting);
  ByteWriter(prefix).write_big_endian(node.get_system_identifier());
  return prefix;
}

// Omits the settings that only a later release knows.
SettingTexts read_settings(const node::Node& node, transaction::Transaction& transaction) {
  const std::string prefix = make_key_prefix(node);
  SettingTexts texts;
  for (const auto& [key, text] : StateStore(transaction).read_entries(prefix)) {
    if (const std::string name = key.substr(prefix.size()); find_setting(name)) {
      texts.emplace(name, text);
    }
  }
  return texts;
}

// A `text` of nullopt removes the setting.
Value write_setting(const sql::FunctionCall& call, std::optional<std::string_view> text) {
  const node::Node& node = get_session(call.session).get_node();
  transaction::Transaction& transaction = call.session.get_transaction();
  transaction.get_context().check_writable("a change of a cluster setting");
  if (node.get_cluster_version() < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cluster settings need cluster version {}", kFormatVersion4)
        .with_hint("Upgrade all nodes.");
  }
  const Setting setting = resolve_setting(call[0].get_text());
  const SettingDefinition& definition = get_definition(setting);
  validate_setting(definition.name, text.value_or(definition.default_text));
  // A node without the TLS files could not start, and a new node would serve another database name.
  if (setting == Setting::kSslCertFile || setting == Setting::kSslKeyFile ||
      setting == Setting::kRequireSsl || setting == Setting::kDatabaseName) {
    throw Error(sql_state::kCantChangeRuntimeParam, "parameter \"{}\" cannot be a cluster setting",
                definition.name)
        .with_hint("Set it in each node's configuration file.");
  }
  StateStore store(transaction);
  store.lock_object(kClusterSettingsLockId, StateStore::Access::kExclusive);
  store.write_entry(make_key_prefix(node).append(definition.name), text);
  return Value::from_text("");
}

sql::VirtualRows read_setting_rows(sql::SessionContext& context) {
  Session& session = get_session(context);
  sql::VirtualRows rows;
  for (const auto& [name, text] : read_settings(session.get_node(), session.get_transaction())) {
    if (session.can_read_setting(resolve_setting(name))) {
      rows.push_back({Value::from_text(name), Value::from_text(text)});
    }
  }
  return rows;
}

SettingTexts read_committed_settings(node::Node& node) {
  transaction::Transaction transaction(node.get_database(), {});
  transaction.begin_statement();
  return read_settings(node, transaction);
}

}  // namespace

void register_cluster_settings(sql::Engine& engine) {
  using types::kText, types::kVoid;
  engine.get_functions().add_scalar(
      "walshift_set_cluster_setting", {{kText, "name"}, {kText, "setting"}}, kVoid,
      [](const sql::FunctionCall& call) { return write_setting(call, call[1].get_text()); },
      sql::Volatility::kVolatile);
  engine.get_functions().add_scalar(
      "walshift_reset_cluster_setting", {{kText, "name"}}, kVoid,
      [](const sql::FunctionCall& call) { return write_setting(call, std::nullopt); },
      sql::Volatility::kVolatile);
  engine.get_virtual_tables().add_table({.name = "walshift_cluster_settings",
                                         .columns = {{"name", kText}, {"setting", kText}},
                                         .read_rows = read_setting_rows});
}

void run_cluster_settings_task(const ServerContext& server) {
  Lsn checked_lsn = kInvalidLsn;
  for (std::string logged_failure;; runtime::sleep_for(kPollInterval)) {
    const Lsn applied_lsn = server.node.get_database().get_applied_watermark().get_lsn();
    // During recovery, the row store can be older than the saved copy of the settings.
    if (applied_lsn == checked_lsn || server.node.get_role() == node::Role::kRecovering) {
      continue;
    }
    try {
      server.settings.update_cluster_settings(
          read_committed_settings(server.node),
          std::bind_front(apply_node_settings, std::ref(server.node)));
      checked_lsn = applied_lsn;
      logged_failure.clear();
    } catch (const Error& error) {
      runtime::check_interrupts();
      if (std::exchange(logged_failure, error.what()) != error.what()) {
        log_warning("cannot apply the cluster settings: {}", error.what());
      }
    }
  }
}

}  // namespace walshift::server
