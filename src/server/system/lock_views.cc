#include "server/system/lock_views.h"

#include <fmt/ranges.h>

#include "node/node.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/access/redaction.h"
#include "sql/ddl/column_options.h"
#include "sql/engine/engine.h"
#include "sql/functions/registry.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "types/identifier.h"

namespace walshift::server {
namespace {

using transaction::LockStatus;
using types::Value;

enum LockColumn {
  kLockType,
  kDatabase,
  kRelation,
  kPage,
  kTuple,
  kVirtualXid,
  kTransactionId,
  kClassId,
  kObjectId,
  kObjectSubId,
  kVirtualTransaction,
  kPid,
  kMode,
  kGranted,
  kFastPath,
  kWaitStart,
  kRowKey,
  kColumnCount
};

std::shared_ptr<transaction::LockTable> get_lock_table(sql::SessionContext& session) {
  const transaction::Transaction& transaction = session.get_transaction();
  const auto state = transaction.get_database().find_primary_state(transaction.get_options().term);
  return {state,
          state ? &state->get_lock_table() : &get_session(session).get_server().standby_locks};
}

std::string_view get_mode_name(const LockStatus& lock) {
  // Both are indexed by the mode. The second has the names of PostgreSQL's tuple locks.
  constexpr std::string_view kNames[] = {"",
                                         "AccessShareLock",
                                         "RowShareLock",
                                         "RowExclusiveLock",
                                         "ShareUpdateExclusiveLock",
                                         "ShareLock",
                                         "ShareRowExclusiveLock",
                                         "ExclusiveLock",
                                         "AccessExclusiveLock"};
  constexpr std::string_view kRowNames[] = {"",
                                            "AccessShareLock",
                                            "",
                                            "ReservationLock",
                                            "ReservationCommitLock",
                                            "RowShareLock",
                                            "",
                                            "ExclusiveLock",
                                            "AccessExclusiveLock"};
  return (lock.is_row_lock ? kRowNames : kNames)[static_cast<size_t>(lock.mode)];
}

// Returns "(sku)=(42)", or NULL if the session cannot see a row with that primary key.
Value format_row_key(Oid table_oid, std::string_view key, sql::SessionContext& session) {
  transaction::Transaction& transaction = session.get_transaction();
  const catalog::CatalogPtr catalog = transaction.get_catalog();
  const catalog::Table* table = catalog->find_table(table_oid);
  types::Row row;
  if (table == nullptr || !table->primary_key ||
      transaction::get_storage_id(key) != table->storage_id ||
      !sql::Authorizer(session).has_privilege(table->schema_oid, sql::privilege::kUsage) ||
      !sql::can_read_rows(*table, session) ||
      !transaction.get_reader().read_row(*table, key, row)) {
    return {};
  }
  const std::string text = transaction::format_key(*table, table->primary_key->columns, row);
  return Value::from_text(text.substr(text.find('(')));
}

sql::VirtualRows read_locks(sql::SessionContext& session) {
  const catalog::CatalogPtr catalog = session.get_transaction().get_newest_catalog();
  std::map<std::string, Value> row_keys;
  sql::VirtualRows rows;
  for (const LockStatus& lock : get_lock_table(session)->list_locks()) {
    runtime::yield_if_due();
    types::Row& row = rows.emplace_back(kColumnCount);
    row[kDatabase] = Value::from_integer(sql::kDatabaseOid);
    row[kVirtualTransaction] = Value::from_text(fmt::format("{}/0", lock.process_id));
    row[kPid] = lock.process_id == 0 ? Value() : Value::from_integer(lock.process_id);
    row[kMode] = Value::from_text(get_mode_name(lock));
    row[kGranted] = Value::from_bool(!lock.wait_start_time);
    row[kFastPath] = Value::from_bool(false);
    if (lock.wait_start_time) {
      row[kWaitStart] = Value::from_integer(get_wall_time() -
                                            (get_monotonic_time() - *lock.wait_start_time) / 1us);
    }
    if (const auto key = transaction::decode_advisory_key(lock)) {
      row[kLockType] = Value::from_text("advisory");
      row[kClassId] = Value::from_integer(static_cast<uint32_t>(key->number >> 32));
      row[kObjectId] = Value::from_integer(static_cast<uint32_t>(key->number));
      row[kObjectSubId] = Value::from_integer(key->is_pair ? 2 : 1);
      row[kMode] = Value::from_text(key->is_shared ? "ShareLock" : "ExclusiveLock");
    } else if (lock.is_row_lock) {
      const auto [entry, is_new] = row_keys.try_emplace(lock.key);
      if (is_new) {
        entry->second = format_row_key(lock.object_oid, lock.key, session);
      }
      row[kLockType] = Value::from_text("tuple");
      row[kRelation] = Value::from_integer(lock.object_oid);
      row[kRowKey] = entry->second;
    } else if (catalog->find_table(lock.object_oid) != nullptr ||
               catalog->find_sequence(lock.object_oid) != nullptr) {
      row[kLockType] = Value::from_text("relation");
      row[kRelation] = Value::from_integer(lock.object_oid);
    } else {
      row[kLockType] = Value::from_text("object");
      row[kObjectId] = Value::from_integer(lock.object_oid);
    }
  }
  return rows;
}

// Returns the ALTER TABLE that makes the columns reservable, or NULL if they are or cannot be.
Value format_suggestion(const catalog::Catalog& catalog, const catalog::Table& table,
                        std::span<const size_t> column_indexes) {
  if (column_indexes.empty()) {
    return {};
  }
  catalog::Table altered_table = table;
  std::vector<std::string> commands;
  for (const size_t index : column_indexes) {
    if (index >= table.columns.size() || table.columns[index].is_dropped) {
      return {};
    }
    if (!std::exchange(altered_table.columns[index].is_reservable, true)) {
      commands.push_back(fmt::format("ALTER COLUMN {} SET (reservable = true)",
                                     types::quote_identifier(table.columns[index].name)));
    }
  }
  try {
    sql::ddl::check_reservable_columns(altered_table);
  } catch (const Error&) {
    return {};
  }
  return commands.empty()
             ? Value()
             : Value::from_text(fmt::format(
                   "ALTER TABLE {} {}", catalog.format_qualified_name(table.schema_oid, table.name),
                   fmt::join(commands, ", ")));
}

sql::VirtualRows read_row_waits(sql::SessionContext& session) {
  const catalog::CatalogPtr catalog = session.get_transaction().get_newest_catalog();
  sql::VirtualRows rows;
  for (const transaction::AwaitedRow& row : get_lock_table(session)->list_awaited_rows()) {
    runtime::yield_if_due();
    if (const catalog::Table* table =
            catalog->find_storage_owner(transaction::get_storage_id(row.key)).table) {
      rows.push_back({Value::from_integer(table->oid), format_row_key(table->oid, row.key, session),
                      Value::from_integer(static_cast<int64_t>(row.waiter_count)),
                      Value::from_integer(static_cast<int64_t>(row.totals.count)),
                      Value::from_float(std::chrono::duration<double>(row.totals.duration).count()),
                      format_suggestion(*catalog, *table, row.reservable_column_indexes)});
    }
  }
  return rows;
}

Value list_blocking_pids(const sql::FunctionCall& call) {
  std::vector<Value> pids;
  const auto waiter_pid = static_cast<int32_t>(call[0].get_integer());
  for (const int32_t pid : get_lock_table(call.session)->list_blocking_processes(waiter_pid)) {
    pids.push_back(Value::from_integer(pid));
  }
  return Value::from_array(std::move(pids));
}

}  // namespace

void register_lock_views(sql::Engine& engine) {
  using types::kBool, types::kInt2, types::kInt4, types::kOid, types::kText;
  engine.get_virtual_tables().add_table({.name = "pg_locks",
                                         .columns = {{"locktype", kText},
                                                     {"database", kOid},
                                                     {"relation", kOid},
                                                     {"page", kInt4},
                                                     {"tuple", kInt2},
                                                     {"virtualxid", kText},
                                                     {"transactionid", types::kXid},
                                                     {"classid", kOid},
                                                     {"objid", kOid},
                                                     {"objsubid", kInt2},
                                                     {"virtualtransaction", kText},
                                                     {"pid", kInt4},
                                                     {"mode", kText},
                                                     {"granted", kBool},
                                                     {"fastpath", kBool},
                                                     {"waitstart", types::kTimestamptz},
                                                     {"row_key", kText}},
                                         .read_rows = read_locks});
  engine.get_virtual_tables().add_table({.name = "walshift_row_waits",
                                         .columns = {{"relation", types::kRegclass},
                                                     {"row_key", kText},
                                                     {"waiter_count", kInt4},
                                                     {"wait_count", types::kInt8},
                                                     {"wait_seconds", types::kFloat8},
                                                     {"suggestion", kText}},
                                         .read_rows = read_row_waits});
  engine.get_functions().add_scalar("pg_blocking_pids", {kInt4}, types::kInt4Array,
                                    list_blocking_pids, sql::Volatility::kVolatile);
}

}  // namespace walshift::server
