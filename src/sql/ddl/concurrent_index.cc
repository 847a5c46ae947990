#include "sql/ddl/concurrent_index.h"

#include "runtime/task.h"

namespace walshift::sql::ddl {
namespace {

// Commits, and returns the table with a lock in the next transaction, or null if the index was
// dropped.
catalog::TablePtr begin_step(Oid table_oid, Oid index_oid, LockMode mode,
                             transaction::Transaction& transaction) {
  transaction.commit_and_restart();
  runtime::pause_at_injection_point("index_build_before_step");
  runtime::check_interrupts();
  transaction.begin_statement();
  transaction.get_object_locker().lock_table(table_oid, mode);
  catalog::TablePtr table = transaction.get_catalog()->share_table(table_oid);
  return table != nullptr && table->find_index(index_oid) != nullptr ? table : nullptr;
}

}  // namespace

void check_outside_transaction_block(std::string_view command, Context& context) {
  if (context.get_session().is_in_transaction_block() ||
      context.get_transaction().create_savepoint().write_count > 0) {
    throw Error(sql_state::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                command);
  }
}

void backfill_index(Oid table_oid, Oid index_oid, transaction::Transaction& transaction,
                    bool skips_conflicts) {
  runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
  // A rewrite or truncation between two steps fills the index itself, and later steps are harmless.
  for (std::optional<std::string> key = ""; key;) {
    const catalog::TablePtr table =
        begin_step(table_oid, index_oid, LockMode::kRowExclusive, transaction);
    if (table == nullptr) {
      return;
    }
    key = transaction.get_schema_writer().backfill_index(*table, *table->find_index(index_oid),
                                                         *key, skips_conflicts);
  }
}

void build_index_concurrently(Oid table_oid, Oid index_oid, Context& context) {
  backfill_index(table_oid, index_oid, context.get_transaction());
  const catalog::TablePtr locked_table =
      begin_step(table_oid, index_oid, LockMode::kShareUpdateExclusive, context.get_transaction());
  if (locked_table == nullptr) {
    throw Error(sql_state::kUndefinedObject, "index {} was concurrently dropped", index_oid);
  }
  catalog::Table table = *locked_table;
  std::ranges::find(table.indexes, index_oid, &catalog::Index::oid)->is_valid = true;
  context.put_object(std::move(table));
}

}  // namespace walshift::sql::ddl
