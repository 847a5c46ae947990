#include <map>

#include "node/node.h"
#include "server/session/session.h"
#include "server/session/wait_sampler.h"
#include "server/system/administration.h"
#include "sql/system/relation_builder.h"
#include "transaction/apply/xid_tracker.h"

namespace walshift::server {
namespace {

using sql::system::make_nullable;
using sql::system::RowBuilder;
using types::Value;

Value make_text_or_null(std::string_view text) {
  return text.empty() ? Value() : Value::from_text(text);
}

sql::VirtualRows read_settings(sql::SessionContext& context) {
  // Indexed by SettingType and SettingContext.
  constexpr std::string_view kTypeNames[] = {"bool",    "integer", "integer",
                                             "integer", "enum",    "string"};
  constexpr std::string_view kContextNames[] = {"internal", "postmaster", "sighup", "user", "user"};
  Session& session = get_session(context);
  const auto snapshot = session.get_server().settings.get_snapshot();
  sql::VirtualRows rows;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const auto setting = resolve_setting(definition.name);
    if (!session.can_read_setting(setting)) {
      continue;
    }
    const auto make_value = [setting](const SettingValue& value) {
      return Value::from_text(format_in_base_unit(setting, value));
    };
    const auto file = snapshot->source_files.find(setting);
    std::string_view source = session.get_settings().get_session_source(setting);
    const bool is_from_file = source.empty() && file != snapshot->source_files.end();
    if (source.empty()) {
      source = is_from_file ? "configuration file" : "default";
    }
    rows.push_back(
        {Value::from_text(definition.name), make_value(session.get_setting_value(setting)),
         make_text_or_null(definition.type == SettingType::kEnum ? "" : definition.type_argument),
         Value::from_text(definition.description),
         Value::from_text(kContextNames[static_cast<size_t>(definition.context)]),
         Value::from_text(kTypeNames[static_cast<size_t>(definition.type)]),
         make_value(parse_setting_value(setting, definition.default_text)),
         make_value(session.get_settings().get_default(setting)), Value::from_text(source),
         is_from_file && session.is_superuser() ? Value::from_text(file->second.native()) : Value(),
         Value::from_bool(snapshot->pending_restart.contains(setting))});
  }
  return rows;
}

// Returns the xmin of each published snapshot, by process id. The reads can wait.
std::map<int32_t, uint32_t> read_snapshot_xmins(Session& session) {
  std::map<int32_t, transaction::SnapshotPtr> snapshots;
  session.get_server().sessions.visit_sessions([&](const SessionStatus& status) {
    const LockGuard lock(status.mutex);
    if (transaction::SnapshotPtr snapshot = status.held_snapshot.lock()) {
      snapshots.emplace(status.process_id, std::move(snapshot));
    }
  });
  const transaction::Database& database = session.get_node().get_database();
  std::map<int32_t, uint32_t> xmins;
  for (const auto& [process_id, snapshot] : snapshots) {
    try {
      if (database.get_wal().get_cluster_version_at(snapshot->lsn) >= kFormatVersion4) {
        xmins[process_id] = static_cast<uint32_t>(
            transaction::read_xid_snapshot(database.get_store(), *snapshot).xmin);
      }
    } catch (const Error& error) {
      // A standby that was upgraded after the last election has no xids yet.
      if (error.get_state() != sql_state::kObjectNotInPrerequisiteState) {
        throw;
      }
    }
  }
  return xmins;
}

void add_activity_row(const SessionStatus& status, const sql::Authorizer& authorizer,
                      RowBuilder& rows) {
  // Indexed by SessionState.
  constexpr std::string_view kStateNames[] = {"idle", "active", "idle in transaction",
                                              "idle in transaction (aborted)"};
  const LockGuard lock(status.mutex);
  rows.add_row({{"datid", sql::kDatabaseOid},
                {"datname", status.database_name},
                {"pid", status.process_id},
                {"usesysid", status.user_oid},
                {"usename", status.user_name},
                {"application_name", status.application_name},
                {"query", "<insufficient privilege>"}});
  if (!authorizer.has_privileges_of(status.user_oid)) {
    return;
  }
  const runtime::WaitEvent event =
      get_wait_event(status, get_session(rows.get_session()).get_node());
  const runtime::WaitEventName event_name = get_wait_event_name(event);
  const bool is_waiting = event != runtime::WaitEvent::kCpu;
  const WallTime transaction_time = status.transaction_start_time;
  const WallTime statement_time = status.statement_start_time;
  rows.update_last_row({{"client_addr", status.client_address.host},
                        {"client_port", status.client_address.port},
                        {"backend_start", status.start_time},
                        {"xact_start", make_nullable(transaction_time != 0, transaction_time)},
                        {"query_start", make_nullable(statement_time != 0, statement_time)},
                        {"state_change", std::max({status.start_time, statement_time,
                                                   status.statement_end_time.load()})},
                        {"wait_event_type", make_nullable(is_waiting, event_name.type)},
                        {"wait_event", make_nullable(is_waiting, event_name.event)},
                        {"state", kStateNames[static_cast<size_t>(status.state.load())]},
                        {"query", status.query},
                        {"backend_type", status.is_replication ? "walsender" : "client backend"}});
}

void add_activity_rows(const catalog::Catalog&, RowBuilder& rows) {
  const std::map<int32_t, uint32_t> xmins = read_snapshot_xmins(get_session(rows.get_session()));
  const sql::Authorizer authorizer(rows.get_session());
  get_session(rows.get_session())
      .get_server()
      .sessions.visit_sessions([&](const SessionStatus& status) {
        // The argument of pg_stat_get_activity selects a session unless it is NULL.
        const std::span<const Value> arguments = rows.get_arguments();
        if (arguments.empty() || arguments[0].is_null() ||
            arguments[0].get_integer() == status.process_id) {
          add_activity_row(status, authorizer, rows);
          if (const auto xmin = xmins.find(status.process_id); xmin != xmins.end()) {
            rows.update_last_row({{"backend_xmin", xmin->second}});
          }
        }
      });
}

void add_copy_rows(const catalog::Catalog&, RowBuilder& rows) {
  const sql::Authorizer authorizer(rows.get_session());
  get_session(rows.get_session())
      .get_server()
      .sessions.visit_sessions([&](const SessionStatus& status) {
        const LockGuard lock(status.mutex);
        const std::shared_ptr<const CopyProgress> progress = status.copy_progress.lock();
        if (!progress) {
          return;
        }
        rows.add_row({{"pid", status.process_id},
                      {"datid", sql::kDatabaseOid},
                      {"datname", status.database_name}});
        if (authorizer.has_privileges_of(status.user_oid)) {
          rows.update_last_row({{"relid", progress->table_oid},
                                {"command", progress->is_from_client ? "COPY FROM" : "COPY TO"},
                                {"type", "PIPE"},
                                {"bytes_processed", progress->byte_count.load()},
                                {"bytes_total", 0},
                                {"tuples_processed", progress->row_count.load()},
                                {"tuples_excluded", 0}});
        }
      });
}

}  // namespace

void register_statistics_views(sql::VirtualTableRegistry& tables,
                               sql::FunctionRegistry& functions) {
  using types::kText;
  tables.add_table({.name = "pg_settings",
                    .columns = {{"name", kText},
                                {"setting", kText},
                                {"unit", kText},
                                {"short_desc", kText},
                                {"context", kText},
                                {"vartype", kText},
                                {"boot_val", kText},
                                {"reset_val", kText},
                                {"source", kText},
                                {"sourcefile", kText},
                                {"pending_restart", types::kBool}},
                    .read_rows = read_settings});
  constexpr std::string_view kActivityColumns =
      "datid:oid datname:name pid:int4 leader_pid:int4 usesysid:oid usename:name "
      "application_name:text client_addr:text client_hostname:text client_port:int4 "
      "backend_start:timestamptz xact_start:timestamptz query_start:timestamptz "
      "state_change:timestamptz wait_event_type:text wait_event:text state:text backend_xmin:xid "
      "query:text "
      "backend_type:text";
  sql::system::add_relations(
      tables, "pg_catalog",
      {{"pg_stat_activity", kInvalidOid, kActivityColumns, add_activity_rows},
       {"pg_stat_progress_copy", kInvalidOid,
        "pid:int4 datid:oid datname:name relid:oid command:text type:text bytes_processed:int8 "
        "bytes_total:int8 tuples_processed:int8 tuples_excluded:int8",
        add_copy_rows}});
  sql::system::add_table_function(
      functions, {"pg_stat_get_activity", kInvalidOid, kActivityColumns, add_activity_rows},
      {types::kInt4});
  register_wal_views(tables, functions);
  register_counter_views(tables, functions);
}

}  // namespace walshift::server
