#include "decoding/backfill_rows.h"
#include "decoding/table_selection.h"
#include "node/node.h"
#include "node/slot_lag.h"
#include "server/logical/registration.h"
#include "server/logical/slot_creation.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"
#include "transaction/database.h"

// walshift_resync_table and walshift_slots.
namespace walshift::server {
namespace {

using sql::system::make_nullable;
using types::Value;

Value resync_table(const sql::FunctionCall& call) {
  Session& session = get_session(call.session);
  node::SlotService& service = session.get_node().get_slot_service();
  const slot::Slot slot =
      service.get_slot(session.get_slot_user(), std::string(call[0].get_text()));
  check_backfill_support(session, slot.scope, "walshift_resync_table");

  // The request is no part of the transaction, so it needs a committed table.
  const catalog::CatalogPtr catalog = session.get_node().get_database().get_catalog();
  const auto table_oid = static_cast<Oid>(call[1].get_integer());
  const catalog::Table* table = catalog->find_table(table_oid);
  if (table == nullptr || table->is_view()) {
    throw Error(catalog->find_relation(table_oid) ? sql_state::kWrongObjectType
                                                  : sql_state::kUndefinedTable,
                "relation with OID {} is not a committed user table", table_oid);
  }
  sql::Authorizer(*catalog, session.get_role_oid())
      .check_relation_access(table_oid, sql::privilege::kSelect);
  if (decoding::TableSelection(slot.backfill.selection, *catalog)
          .list_selected_leaves(table_oid)
          .empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                R"(replication slot "{}" does not deliver table "{}")", slot.name, table->name);
  }
  service.resync_table(session.get_slot_user(), slot, table_oid);
  session.disable_cancellation();
  return Value::from_text("");
}

types::Row make_slot_row(const transaction::Database& database, const slot::Slot& slot,
                         std::optional<double> lag_seconds) {
  const catalog::CatalogPtr catalog = database.get_catalog();
  int64_t table_count = 0;
  uint64_t remaining_size = 0;
  for (const auto& [oid, copy] : slot.backfill.tables) {
    const catalog::Table* table = catalog->find_table(oid);
    table_count += copy.is_deselected ? 0 : 1;
    if (!copy.is_deselected && table != nullptr) {
      // The position is in another storage if the slot has yet to confirm a rewrite.
      storage::KeyRange range = decoding::make_chunk_range({.storage_id = table->storage_id});
      if (copy.next_key.starts_with(range.begin)) {
        range.begin = copy.next_key;
      }
      remaining_size += database.get_store().estimate_size(range);
    }
  }
  const bool is_waiting = slot.backfill.mode == slot::BackfillMode::kWaiting;
  // A request that follows the confirmed position can begin a copy.
  const bool is_running =
      is_waiting || table_count != 0 || slot.last_backfill_lsn > slot.confirmed_lsn;
  const bool has_backfill =
      slot.is_valid() && (is_running || slot.backfill.mode != slot::BackfillMode::kNone);
  return {Value::from_text(slot.name),
          make_nullable(slot.owner_role_oid != kInvalidOid,
                        Value::from_text(sql::get_role_name(*catalog, slot.owner_role_oid))),
          make_nullable(slot.shard.is_set(), Value::from_text(slot::format_shard(slot.shard))),
          lag_seconds ? Value::from_float(*lag_seconds) : Value(),
          make_nullable(has_backfill, Value::from_text(is_running ? "running" : "done")),
          make_nullable(has_backfill && !is_waiting, Value::from_integer(table_count)),
          make_nullable(has_backfill && !is_waiting,
                        Value::from_integer(static_cast<int64_t>(remaining_size)))};
}

sql::VirtualRows read_slot_rows(sql::SessionContext& context) {
  Session& session = get_session(context);
  const transaction::Database& database = session.get_node().get_database();
  std::vector<slot::Slot> slots = session.get_node().get_slot_service().list_slots();
  for (slot::Slot& slot : slots) {
    slot = session.get_deferred_advances().preview_slot(slot);
  }
  const auto lags = session.get_server().slot_lag_meter.measure_lag_seconds(
      slots, database.get_applied_watermark().get_lsn());
  sql::VirtualRows rows;
  for (size_t index = 0; index < slots.size(); ++index) {
    rows.push_back(make_slot_row(database, slots[index], lags[index]));
  }
  return rows;
}

}  // namespace

void register_backfill_functions(sql::FunctionRegistry& registry) {
  registry.add_scalar("walshift_resync_table",
                      {{types::kName, "slot_name"}, {types::kRegclass, "table_name"}}, types::kVoid,
                      resync_table, sql::Volatility::kVolatile, sql::Effect::kDestructive);
}

void register_backfill_view(sql::VirtualTableRegistry& registry) {
  registry.add_table({.name = "walshift_slots",
                      .columns = {{"slot_name", types::kName},
                                  {"owner", types::kName},
                                  {"shard", types::kText},
                                  {"lag_seconds", types::kFloat8},
                                  {"backfill_state", types::kText},
                                  {"backfill_remaining_tables", types::kInt8},
                                  {"backfill_remaining_bytes", types::kInt8}},
                      .read_rows = read_slot_rows});
}

}  // namespace walshift::server
