#include "node/node.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/access/privileges.h"

namespace walshift::server {
namespace {

using types::Value;

Value make_text_or_null(std::string_view text) {
  return text.empty() ? Value() : Value::from_text(text);
}
Value make_time_or_null(WallTime time) { return time == 0 ? Value() : Value::from_integer(time); }
Value make_lsn_or_null(Lsn lsn) { return lsn == kInvalidLsn ? Value() : Value::from_lsn(lsn); }

// The columns that every role may read come first.
constexpr size_t kPublicActivityColumnCount = 4;
constexpr size_t kPublicReplicationColumnCount = 3;
// In pg_stat_replication, those that a connection's own user may read follow.
constexpr size_t kOwnReplicationColumnCount = 6;
constexpr size_t kQueryColumnIndex = 12;

void hide_columns(types::Row& row, size_t visible_count) {
  std::ranges::fill(std::span(row).subspan(visible_count), Value());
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

sql::VirtualRows read_activity(sql::SessionContext& context) {
  // Indexed by SessionState.
  constexpr std::string_view kStateNames[] = {"idle", "active", "idle in transaction",
                                              "idle in transaction (aborted)"};
  sql::VirtualRows rows;
  const sql::Authorizer authorizer(context);
  get_session(context).get_server().sessions.visit_sessions([&](const SessionStatus& status) {
    const std::lock_guard lock(status.mutex);
    const bool is_waiting = status.is_waiting_for_lock;
    rows.push_back(
        {Value::from_text(status.database_name), Value::from_integer(status.process_id),
         Value::from_text(status.user_name), Value::from_text(status.application_name),
         Value::from_text(status.client_address.host),
         Value::from_integer(status.client_address.port), Value::from_integer(status.start_time),
         make_time_or_null(status.transaction_start_time),
         make_time_or_null(status.statement_start_time),
         make_text_or_null(is_waiting ? "Lock" : ""), make_text_or_null(is_waiting ? "object" : ""),
         Value::from_text(kStateNames[static_cast<size_t>(status.state.load())]),
         Value::from_text(status.query),
         Value::from_text(status.is_replication ? "walsender" : "client backend")});
    if (!authorizer.has_privileges_of(status.user_oid)) {
      hide_columns(rows.back(), kPublicActivityColumnCount);
      rows.back()[kQueryColumnIndex] = Value::from_text("<insufficient privilege>");
    }
  });
  return rows;
}

// Only the primary knows the standbys' positions, so it lists the cascading ones too.
void append_standby_rows(const ServerContext& server, sql::VirtualRows& rows) {
  const replication::Status status = server.node.get_replicator().get_status();
  for (const replication::PeerStatus& peer : status.peers) {
    if (!status.leadership.is_primary || !peer.is_reachable) {
      continue;
    }
    const replication::Member* member = status.membership.find_member(peer.id);
    const runtime::Address address = runtime::parse_address(member->peer_address);
    const Value flush_lsn = make_lsn_or_null(peer.flush_lsn);
    rows.push_back({{},
                    {},
                    Value::from_text(member->name),
                    Value::from_text(address.host),
                    Value::from_integer(address.port),
                    {},
                    Value::from_text("streaming"),
                    {},
                    flush_lsn,
                    flush_lsn,
                    {},
                    Value::from_text("quorum")});
  }
}

sql::VirtualRows read_replication(sql::SessionContext& context) {
  const ServerContext& server = get_session(context).get_server();
  sql::VirtualRows rows;
  append_standby_rows(server, rows);
  const sql::Authorizer authorizer(context);
  if (!authorizer.is_superuser()) {
    for (types::Row& row : rows) {
      hide_columns(row, kPublicReplicationColumnCount);
    }
  }
  server.sessions.visit_sessions([&](const SessionStatus& status) {
    if (!status.is_replication) {
      return;
    }
    const std::lock_guard lock(status.mutex);
    const StreamStatus& stream = status.stream;
    rows.push_back(
        {Value::from_integer(status.process_id), Value::from_text(status.user_name),
         Value::from_text(status.application_name), Value::from_text(status.client_address.host),
         Value::from_integer(status.client_address.port), Value::from_integer(status.start_time),
         Value::from_text(stream.is_streaming ? "streaming" : "startup"),
         make_lsn_or_null(stream.sent_lsn), make_lsn_or_null(stream.write_lsn),
         make_lsn_or_null(stream.flush_lsn), make_lsn_or_null(stream.replay_lsn),
         Value::from_text("async")});
    if (!authorizer.is_superuser()) {
      hide_columns(rows.back(), authorizer.has_privileges_of(status.user_oid)
                                    ? kOwnReplicationColumnCount
                                    : kPublicReplicationColumnCount);
    }
  });
  return rows;
}

}  // namespace

void register_statistics_views(sql::VirtualTableRegistry& tables) {
  using types::kInt4, types::kName, types::kPgLsn, types::kText, types::kTimestamptz;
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
  tables.add_table({.name = "pg_stat_activity",
                    .columns = {{"datname", kName},
                                {"pid", kInt4},
                                {"usename", kName},
                                {"application_name", kText},
                                {"client_addr", kText},
                                {"client_port", kInt4},
                                {"backend_start", kTimestamptz},
                                {"xact_start", kTimestamptz},
                                {"query_start", kTimestamptz},
                                {"wait_event_type", kText},
                                {"wait_event", kText},
                                {"state", kText},
                                {"query", kText},
                                {"backend_type", kText}},
                    .read_rows = read_activity});
  tables.add_table({.name = "pg_stat_replication",
                    .columns = {{"pid", kInt4},
                                {"usename", kName},
                                {"application_name", kText},
                                {"client_addr", kText},
                                {"client_port", kInt4},
                                {"backend_start", kTimestamptz},
                                {"state", kText},
                                {"sent_lsn", kPgLsn},
                                {"write_lsn", kPgLsn},
                                {"flush_lsn", kPgLsn},
                                {"replay_lsn", kPgLsn},
                                {"sync_state", kText}},
                    .read_rows = read_replication});
}

}  // namespace walshift::server
