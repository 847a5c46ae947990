#include "node/node.h"
#include "server/logical/registration.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/system/relation_builder.h"
#include "transaction/database.h"

namespace walshift::server {
namespace {

using sql::system::make_nullable;
using types::Value;

std::string_view get_wal_status(const slot::Slot& slot, int64_t retained_size,
                                const Settings& settings) {
  const int64_t max_keep_size = settings.get_number(Setting::kMaxSlotWalKeepSize);
  if (!slot.is_valid()) {
    return "lost";
  }
  if (max_keep_size >= 0 && retained_size > max_keep_size) {
    return "unreserved";
  }
  return retained_size > settings.get_number(Setting::kMaxWalSize) ? "extended" : "reserved";
}

types::Row make_slot_row(Session& session, const slot::Slot& slot) {
  node::Node& node = session.get_node();
  const auto retained_size = static_cast<int64_t>(
      node.get_database().get_applied_watermark().get_lsn() - slot.restart_lsn);
  const int64_t max_keep_size = session.get_settings().get_number(Setting::kMaxSlotWalKeepSize);
  const bool is_failover = slot.scope == slot::Scope::kCluster && !slot.is_temporary;
  return {
      Value::from_text(slot.name),
      Value::from_text(slot.plugin),
      Value::from_text("logical"),
      Value::from_integer(sql::kDatabaseOid),
      Value::from_text(session.get_database_name()),
      Value::from_bool(slot.is_temporary),
      Value::from_bool(slot.is_active()),
      make_nullable(slot.is_active(), Value::from_integer(slot.get_active_session().process_id)),
      Value(),  // xmin and catalog_xmin: decoding needs no old row versions.
      Value(),
      make_nullable(slot.is_valid(), make_lsn_value(session, slot.restart_lsn)),
      make_lsn_value(session, slot.confirmed_lsn),
      Value::from_text(get_wal_status(slot, retained_size, session.get_settings())),
      make_nullable(slot.is_valid() && max_keep_size >= 0,
                    Value::from_integer(max_keep_size - retained_size)),
      Value::from_bool(false),
      Value(),
      make_nullable(!slot.is_active(), Value::from_integer(slot.inactive_since)),
      Value::from_bool(slot.invalidation == slot::Invalidation::kWalLevelInsufficient),
      make_nullable(!slot.is_valid(), Value::from_text(get_invalidation_name(slot.invalidation))),
      Value::from_bool(is_failover),
      Value::from_bool(is_failover && node.get_role() != node::Role::kPrimary),
      Value(),
  };
}

sql::VirtualRows read_slot_rows(sql::SessionContext& context) {
  Session& session = get_session(context);
  sql::VirtualRows rows;
  for (const slot::Slot& slot : session.get_node().get_slot_service().list_slots()) {
    rows.push_back(make_slot_row(session, session.get_deferred_advances().preview_slot(slot)));
  }
  return rows;
}

// Decoding neither spills nor streams transactions in progress, so those counters are zero.
sql::VirtualRows read_statistics_rows(sql::SessionContext& context) {
  node::SlotService& service = get_session(context).get_node().get_slot_service();
  const Value zero = Value::from_integer(0);
  sql::VirtualRows rows;
  for (const slot::Slot& slot : service.list_slots()) {
    const node::SlotStatistics statistics = service.get_statistics(slot.name);
    rows.push_back({Value::from_text(slot.name), zero, zero, zero, zero, zero, zero,
                    Value::from_integer(statistics.transaction_count),
                    Value::from_integer(statistics.byte_count), Value()});
  }
  return rows;
}

}  // namespace

void register_slot_view(sql::VirtualTableRegistry& registry) {
  registry.add_table({
      .name = "pg_replication_slots",
      .columns = {{"slot_name", types::kName},
                  {"plugin", types::kName},
                  {"slot_type", types::kText},
                  {"datoid", types::kOid},
                  {"database", types::kName},
                  {"temporary", types::kBool},
                  {"active", types::kBool},
                  {"active_pid", types::kInt4},
                  {"xmin", types::kXid},
                  {"catalog_xmin", types::kXid},
                  {"restart_lsn", types::kPgLsn},
                  {"confirmed_flush_lsn", types::kPgLsn},
                  {"wal_status", types::kText},
                  {"safe_wal_size", types::kInt8},
                  {"two_phase", types::kBool},
                  {"two_phase_at", types::kPgLsn},
                  {"inactive_since", types::kTimestamptz},
                  {"conflicting", types::kBool},
                  {"invalidation_reason", types::kText},
                  {"failover", types::kBool},
                  {"synced", types::kBool},
                  {"slotsync_skip_reason", types::kText}},
      .read_rows = read_slot_rows,
  });
  registry.add_table({
      .name = "pg_stat_replication_slots",
      .columns = {{"slot_name", types::kText},
                  {"spill_txns", types::kInt8},
                  {"spill_count", types::kInt8},
                  {"spill_bytes", types::kInt8},
                  {"stream_txns", types::kInt8},
                  {"stream_count", types::kInt8},
                  {"stream_bytes", types::kInt8},
                  {"total_txns", types::kInt8},
                  {"total_bytes", types::kInt8},
                  {"stats_reset", types::kTimestamptz}},
      .read_rows = read_statistics_rows,
  });
}

}  // namespace walshift::server
