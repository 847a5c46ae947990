#include "transaction/transaction.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/temporary_tables.h"
#include "transaction/write_state.h"

namespace walshift::transaction {

Transaction::Transaction(Database& database, TransactionOptions options)
    : context_(database, std::move(options)) {}

Transaction::~Transaction() = default;

void Transaction::set_isolation_level(IsolationLevel isolation_level, bool is_serializable) {
  TransactionOptions& options = context_.get_options();
  if (visibility_.has_run_query() &&
      (isolation_level != options.isolation_level || is_serializable != options.is_serializable)) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  options.isolation_level = isolation_level;
  options.is_serializable = is_serializable;
}

void Transaction::set_read_only(bool is_read_only) {
  if (visibility_.has_run_query() && context_.get_options().is_read_only && !is_read_only) {
    throw Error(sql_state::kActiveSqlTransaction,
                "transaction read-write mode must be set before any query");
  }
  context_.get_options().is_read_only = is_read_only;
}

void Transaction::end_large_statement() {
  if (WriteState* write_state = context_.find_write_state()) {
    std::string().swap(write_state->get_value_buffer());
    write_state->spill_if_due();
  }
}

Savepoint Transaction::create_savepoint() const {
  const WriteState* write_state = context_.find_write_state();
  Savepoint savepoint = write_state != nullptr ? write_state->create_savepoint() : Savepoint();
  savepoint.catalog_change_count = visibility_.get_catalog_change_count();
  savepoint.temporary_write_count = context_.get_temporary_write_count();
  return savepoint;
}

void Transaction::rollback_to_savepoint(const Savepoint& savepoint) {
  if (TemporaryTables* tables = context_.find_temporary_tables()) {
    tables->truncate_writes(savepoint.temporary_write_count);
  }
  if (WriteState* write_state = context_.find_write_state()) {
    write_state->rollback_to_savepoint(savepoint);
    publications_.invalidate_last_entry();
    visibility_.rollback_to_savepoint(savepoint);
  }
}

Lsn Transaction::commit() {
  const absl::Cleanup release_resources = [this] { rollback(); };
  reserver_.write_reserved_rows(RowLockMode::kApply);
  if (TemporaryTables* tables = context_.find_temporary_tables()) [[unlikely]] {
    const auto catalog = visibility_.get_catalog_change_count() > 0 ? get_catalog() : nullptr;
    const Lsn end_lsn = committer_.commit_writes();
    tables->commit_changes(catalog);
    return end_lsn;
  }
  return committer_.commit_writes();
}

void Transaction::commit_and_restart() {
  commit();
  context_.get_options().isolation_level = IsolationLevel::kReadCommitted;
}

void Transaction::rollback() {
  context_.take_write_state().reset();
  context_.end_xid();
  context_.discard_loads();
  visibility_.end_transaction();
  publications_.reset();
  if (auto& tables = context_.get_options().temporary_tables) [[unlikely]] {
    tables->rollback_changes();
    if (tables->is_empty()) {
      tables = nullptr;
    }
  }
}

}  // namespace walshift::transaction
