#include "sql/ddl/concurrent_index.h"

#include "runtime/task.h"

namespace walshift::sql::ddl {

void check_outside_transaction_block(std::string_view command, Context& context) {
  if (context.get_session().is_in_transaction_block() ||
      context.get_transaction().create_savepoint().write_count > 0) {
    throw Error(sql_state::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                command);
  }
}

void build_index_concurrently(Oid table_oid, Oid index_oid, Context& context) {
  transaction::Transaction& transaction = context.get_transaction();
  const auto begin_step = [&](LockMode mode) {
    transaction.commit_and_restart();
    runtime::pause_at_injection_point("index_build_before_step");
    runtime::check_interrupts();
    transaction.begin_statement();
    transaction.lock_table(table_oid, mode);
    catalog::TablePtr table = transaction.get_catalog()->share_table(table_oid);
    if (table == nullptr || table->find_index(index_oid) == nullptr) {
      throw Error(sql_state::kUndefinedObject, "index {} was concurrently dropped", index_oid);
    }
    return table;
  };
  // A rewrite or truncation between two steps fills the index itself, and later steps are harmless.
  for (std::optional<std::string> key = ""; key;) {
    const catalog::TablePtr table = begin_step(LockMode::kRowExclusive);
    key = transaction.backfill_index(*table, *table->find_index(index_oid), *key);
  }
  catalog::Table table = *begin_step(LockMode::kShareUpdateExclusive);
  std::ranges::find(table.indexes, index_oid, &catalog::Index::oid)->is_valid = true;
  context.put_object(std::move(table));
}

}  // namespace walshift::sql::ddl
