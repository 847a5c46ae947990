#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

// A statement that is meant to run beside other traffic must not queue it behind a long
// transaction.
inline transaction::WaitPolicy choose_wait_policy(bool is_concurrent) {
  return is_concurrent ? transaction::WaitPolicy::kWaitIntermittently
                       : transaction::WaitPolicy::kWait;
}

// Throws 25001 unless `command` is alone in its transaction.
void check_outside_transaction_block(std::string_view command, Context& context);

// Fills the new storage of `index` in this transaction. `command` is a literal for the progress
// view.
void build_index(const catalog::Table& table, const catalog::Index& index, std::string_view command,
                 Context& context);

// Commits the new, invalid index, which writers then maintain, and adds the existing rows in short
// transactions. Ends early if the index is dropped.
void backfill_index(Oid table_oid, Oid index_oid, transaction::Transaction& transaction,
                    bool skips_conflicts = false);

// Commits the new, invalid index `index_oid`, and builds it beside writers. The last transaction
// marks it valid, or gives its storage to Index::rebuilt_oid, and stays open. After an error, the
// index remains invalid.
void build_index_concurrently(Oid table_oid, Oid index_oid, Context& context);

// Continues and commits the build of an index with a BuildState, which an earlier term has begun.
void resume_index_build(Oid table_oid, Oid index_oid, SessionContext& session);

// Empties the index if it still has a BuildState although its build has ended, and commits. Writers
// then no longer fill its change log, and no later term resumes it.
void abandon_index_build(Oid table_oid, Oid index_oid, SessionContext& session);

}  // namespace walshift::sql::ddl
