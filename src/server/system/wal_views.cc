// The views and functions that describe the WAL and its replication.
#include <sys/stat.h>
#include <unistd.h>

#include "node/node.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/system/relation_builder.h"
#include "types/interval.h"
#include "wal/segment.h"

namespace walshift::server {
namespace {

using catalog::Catalog;
using sql::system::make_nullable;
using sql::system::RowBuilder;
using types::Value;

node::Node& get_node(const RowBuilder& rows) { return get_session(rows.get_session()).get_node(); }

Value make_nonzero(WallTime time) { return make_nullable(time != 0, time); }

Value make_lsn(const RowBuilder& rows, Lsn lsn) {
  return lsn == kInvalidLsn ? Value() : make_lsn_value(rows.get_session(), lsn);
}

Value make_lag(const replication::LagMeter& meter) {
  const std::optional<Duration> lag = meter.find_lag(get_monotonic_time());
  return lag ? types::Interval{.microseconds = *lag / 1us}.to_value() : Value();
}

// Only the primary knows the standbys' positions, so it lists the cascading ones too.
void add_standby_rows(const sql::Authorizer& authorizer, RowBuilder& rows) {
  const replication::Status status = get_node(rows).get_replicator().get_status();
  for (const replication::PeerStatus& peer : status.peers) {
    if (!status.leadership.is_primary || !peer.is_reachable) {
      continue;
    }
    const replication::Member* member = status.membership.find_member(peer.id);
    rows.add_row({{"application_name", member->name}});
    if (!authorizer.is_superuser()) {
      continue;
    }
    const runtime::Address address = runtime::parse_address(member->peer_address);
    const replication::StandbyProgress& progress = peer.progress;
    // A standby reports WAL only once it is flushed.
    rows.update_last_row(
        {{"client_addr", address.host},
         {"client_port", address.port},
         {"backend_start", make_nonzero(progress.stream.start_time)},
         {"state", "streaming"},
         {"sent_lsn", make_lsn(rows, std::max(progress.stream.end_lsn, peer.flush_lsn))},
         {"write_lsn", make_lsn(rows, peer.flush_lsn)},
         {"flush_lsn", make_lsn(rows, peer.flush_lsn)},
         {"replay_lsn", make_lsn(rows, progress.replay_lsn)},
         {"write_lag", make_lag(progress.flush_lag)},
         {"flush_lag", make_lag(progress.flush_lag)},
         {"replay_lag", make_lag(progress.replay_lag)},
         {"sync_priority", 1},
         {"sync_state", "quorum"},
         {"reply_time", get_wall_time() - (get_monotonic_time() - progress.reply_time) / 1us}});
  }
}

void add_consumer_row(const SessionStatus& status, const sql::Authorizer& authorizer,
                      RowBuilder& rows) {
  const LockGuard lock(status.mutex);
  rows.add_row({{"pid", status.process_id},
                {"usesysid", status.user_oid},
                {"usename", status.user_name},
                {"application_name", status.application_name}});
  if (authorizer.has_privileges_of(status.user_oid)) {
    rows.update_last_row({{"client_addr", status.client_address.host},
                          {"client_port", status.client_address.port},
                          {"backend_start", status.start_time}});
  }
  if (const StreamStatus& stream = status.stream; authorizer.is_superuser()) {
    rows.update_last_row({{"state", stream.is_streaming ? "streaming" : "startup"},
                          {"sent_lsn", make_lsn(rows, stream.sent_lsn.load())},
                          {"write_lsn", make_lsn(rows, stream.write_lsn.load())},
                          {"flush_lsn", make_lsn(rows, stream.flush_lsn.load())},
                          {"replay_lsn", make_lsn(rows, stream.replay_lsn.load())},
                          {"write_lag", make_lag(stream.write_lag)},
                          {"flush_lag", make_lag(stream.flush_lag)},
                          {"replay_lag", make_lag(stream.replay_lag)},
                          {"sync_priority", 0},
                          {"sync_state", "async"},
                          {"reply_time", make_nonzero(stream.reply_time)}});
  }
}

void add_replication_rows(const Catalog&, RowBuilder& rows) {
  const sql::Authorizer authorizer(rows.get_session());
  add_standby_rows(authorizer, rows);
  get_session(rows.get_session())
      .get_server()
      .sessions.visit_sessions([&](const SessionStatus& status) {
        if (status.is_replication) {
          add_consumer_row(status, authorizer, rows);
        }
      });
}

void add_receiver_row(const Catalog&, RowBuilder& rows) {
  const replication::Status status = get_node(rows).get_replicator().get_status();
  const replication::Member* upstream = status.membership.find_member(status.upstream_id);
  if (upstream == nullptr) {
    return;
  }
  rows.add_row({{"pid", ::getpid()}});
  if (!sql::Authorizer(rows.get_session()).is_superuser()) {
    return;
  }
  const runtime::Address address = runtime::parse_address(upstream->peer_address);
  const replication::StreamProgress& stream = status.received_stream;
  const wal::Wal& wal = get_node(rows).get_wal();
  const Lsn flush_lsn = wal.get_flush_watermark().get_lsn();
  rows.update_last_row({{"status", stream.start_time != 0 ? "streaming" : "starting"},
                        {"receive_start_lsn", make_lsn(rows, stream.start_lsn)},
                        {"written_lsn", make_lsn(rows, wal.get_insert_watermark().get_lsn())},
                        {"flushed_lsn", make_lsn(rows, flush_lsn)},
                        {"last_msg_send_time",
                         make_nonzero(stream.message_time)},  // A message has no time of its own.
                        {"last_msg_receipt_time", make_nonzero(stream.message_time)},
                        {"latest_end_lsn", make_lsn(rows, stream.end_lsn)},
                        {"latest_end_time", make_nonzero(stream.end_time)},
                        {"sender_host", address.host},
                        {"sender_port", address.port},
                        {"conninfo", fmt::format("host={} port={}", address.host, address.port)}});
}

void add_wal_row(const Catalog&, RowBuilder& rows) {
  const node::Replayer& replayer = get_node(rows).get_replayer();
  rows.add_row({{"wal_records", replayer.get_record_count()},
                {"wal_bytes",
                 types::parse_text(std::to_string(replayer.get_replayed_size()), types::kNumeric)},
                {"stats_reset", get_server_start_time()}});
}

// Monitoring queries select segments by PostgreSQL's form of name: a timeline, then a position.
void add_segment_rows(const Catalog&, RowBuilder& rows) {
  const Path directory = node::get_wal_directory(get_node(rows).get_directory().get_path());
  runtime::run_blocking([&] {
    for (const Lsn start_lsn : wal::Segment::list_segments(directory)) {
      struct stat file{};
      if (::stat(wal::Segment::get_path(directory, start_lsn).c_str(), &file) ==
          0) {  // A checkpoint can remove it.
        rows.add_row({{"name", fmt::format("00000001{:016X}", start_lsn)},
                      {"size", file.st_size},
                      {"modification", (file.st_mtime * 1s - kPostgresEpochOffset) / 1us}});
      }
    }
  });
}

void add_checkpoint_row(const Catalog&, RowBuilder& rows) {
  const node::Directory& directory = get_node(rows).get_directory();
  runtime::run_blocking([&] {
    const Value redo_lsn = make_lsn(rows, directory.load_checkpoint().redo_lsn);
    rows.add_row({{"checkpoint_lsn", redo_lsn}, {"redo_lsn", redo_lsn}});
  });
}

void add_system_row(const Catalog&, RowBuilder& rows) {
  rows.add_row({{"system_identifier", get_node(rows).get_system_identifier()}});
}

}  // namespace

// Committed WAL never forks, so every timeline is 1.
void register_wal_views(sql::VirtualTableRegistry& tables, sql::FunctionRegistry& functions) {
  using sql::system::add_table_function;
  sql::system::add_relations(
      tables, "pg_catalog",
      {{"pg_stat_replication", kInvalidOid,
        "pid:int4 usesysid:oid usename:name application_name:text client_addr:text "
        "client_hostname:text client_port:int4 backend_start:timestamptz backend_xmin:xid "
        "state:text sent_lsn:pg_lsn write_lsn:pg_lsn flush_lsn:pg_lsn replay_lsn:pg_lsn "
        "write_lag:interval flush_lag:interval replay_lag:interval sync_priority:int4 "
        "sync_state:text reply_time:timestamptz",
        add_replication_rows},
       {"pg_stat_wal_receiver", kInvalidOid,
        "pid:int4 status:text receive_start_lsn:pg_lsn receive_start_tli:int4=1 written_lsn:pg_lsn "
        "flushed_lsn:pg_lsn received_tli:int4=1 last_msg_send_time:timestamptz "
        "last_msg_receipt_time:timestamptz latest_end_lsn:pg_lsn latest_end_time:timestamptz "
        "slot_name:text sender_host:text sender_port:int4 conninfo:text",
        add_receiver_row},
       {"pg_stat_wal", kInvalidOid,
        "wal_records:int8 wal_fpi:int8=0 wal_bytes:numeric wal_buffers_full:int8=0 "
        "stats_reset:timestamptz",
        add_wal_row}});
  add_table_function(functions, {"pg_ls_waldir", kInvalidOid,
                                 "name:text size:int8 modification:timestamptz", add_segment_rows});
  add_table_function(
      functions,
      {"pg_control_checkpoint", kInvalidOid,
       "checkpoint_lsn:pg_lsn redo_lsn:pg_lsn timeline_id:int4=1 prev_timeline_id:int4=1",
       add_checkpoint_row});
  add_table_function(functions, {"pg_control_system", kInvalidOid,
                                 "system_identifier:int8 pg_control_version:int4", add_system_row});
}

}  // namespace walshift::server
