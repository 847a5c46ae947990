#include "sql/ddl/stored_sql.h"

#include <absl/algorithm/container.h>

#include "sql/ddl/table_editor.h"
#include "sql/parser/parser.h"
#include "transaction/database.h"

namespace walshift::sql::ddl {
namespace {

// The functions of an extension are absent, because CREATE EXTENSION needs that version.
constexpr std::string_view kVersion4FunctionNames[] = {
    "acldefault",
    "broadcast",
    "family",
    "get_bit",
    "has_function_privilege",
    "host",
    "json_populate_record",
    "json_populate_recordset",
    "json_to_record",
    "json_to_recordset",
    "jsonb_populate_record",
    "jsonb_populate_recordset",
    "jsonb_to_record",
    "jsonb_to_recordset",
    "masklen",
    "network",
    "ntile",
    "oidvectortypes",
    "pg_available_extensions",
    "pg_blocking_pids",
    "pg_collation_is_visible",
    "pg_control_checkpoint",
    "pg_control_system",
    "pg_current_snapshot",
    "pg_get_functiondef",
    "pg_get_keywords",
    "pg_get_partition_constraintdef",
    "pg_get_partkeydef",
    "pg_get_sequence_data",
    "pg_is_wal_replay_paused",
    "pg_last_xact_replay_timestamp",
    "pg_listening_channels",
    "pg_log_standby_snapshot",
    "pg_ls_waldir",
    "pg_notification_queue_usage",
    "pg_notify",
    "pg_options_to_table",
    "pg_partition_root",
    "pg_replication_origin_create",
    "pg_replication_origin_drop",
    "pg_replication_origin_oid",
    "pg_replication_origin_session_is_setup",
    "pg_replication_origin_session_reset",
    "pg_replication_origin_session_setup",
    "pg_sequence_last_value",
    "pg_size_bytes",
    "pg_snapshot_xip",
    "pg_snapshot_xmax",
    "pg_snapshot_xmin",
    "pg_stat_get_activity",
    "pg_stat_get_progress_info",
    "pg_stat_statements",
    "pg_stat_statements_reset",
    "pg_trigger_depth",
    "pg_visible_in_snapshot",
    "set_bit",
    "set_masklen",
    "sha224",
    "sha384",
    "to_regproc",
    "to_regprocedure",
    "txid_current_snapshot",
    "txid_snapshot_xip",
    "txid_snapshot_xmax",
    "txid_snapshot_xmin",
    "txid_visible_in_snapshot",
    "walshift_alter_node",
    "walshift_compute_shard",
    "walshift_reset_cluster_setting",
    "walshift_resync_table",
    "walshift_set_cluster_setting",
    "walshift_set_slot_owner",
};
constexpr std::string_view kVersion4TypeNames[] = {"bit",          "cidr", "inet",  "pg_snapshot",
                                                   "regprocedure", "tid",  "varbit"};

void check_names(const Node& node, const Context& context) {
  for (const Node& child : node) {
    check_names(child, context);
  }
  const auto check_name = [&](std::string_view kind, const Node& name, const auto& new_names) {
    const std::vector<std::string> parts = name.get_strings();
    if ((parts.size() == 1 || parts.end()[-2] == "pg_catalog") &&
        absl::c_linear_search(new_names, parts.back())) {
      context.require_cluster_version_4(
          fmt::format("a definition that uses the {} {}", kind, parts.back()));
    }
  };
  if (node.has_type("FuncCall")) {
    check_name("function", node["funcname"], kVersion4FunctionNames);
    check_name("type", node["funcname"], kVersion4TypeNames);
  } else if (node.has_type("TypeCast")) {
    check_name("type", node["typeName"]["names"], kVersion4TypeNames);
  } else if (node.has_type("A_Const") && node["bsval"]) {
    context.require_cluster_version_4("a definition that uses a bit string");
  }
}

}  // namespace

void check_stored_sql_version(const catalog::Change& change, const Context& context) {
  if (context.get_transaction().get_database().get_cluster_version() >= kFormatVersion4) {
    return;
  }
  if (const auto* original = std::get_if<catalog::TablePtr>(&change.object)) {
    catalog::Table table = **original;
    for (const catalog::Column& column : table.columns) {
      if (const Oid type = types::get_scalar_type(column.type.oid);
          types::is_bit_type(type) || types::is_network_type(type)) {
        context.require_cluster_version_4("a column of type " + types::format_type(type));
      }
    }
    for (const std::string* expression : list_stored_expressions(table)) {
      check_names(*parse_expression(*expression), context);
    }
  } else if (const auto* publication = std::get_if<catalog::PublicationPtr>(&change.object)) {
    for (const catalog::PublicationTable& entry : (*publication)->tables) {
      if (!entry.row_filter.empty()) {
        check_names(*parse_expression(entry.row_filter), context);
      }
    }
  }
}

void check_sql_version(const Node& node, const Context& context) {
  if (context.get_transaction().get_database().get_cluster_version() < kFormatVersion4) {
    check_names(node, context);
  }
}

}  // namespace walshift::sql::ddl
