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

// The part of build_index_concurrently that commits the index and adds the existing rows.
// Ends early if the index is dropped.
void backfill_index(Oid table_oid, Oid index_oid, transaction::Transaction& transaction,
                    bool skips_conflicts = false);

// Commits the new, invalid index `index_oid`, which writers then maintain. Adds the existing rows
// in short transactions, and marks the index valid in the last one, which stays open. After an
// error, the index remains invalid.
void build_index_concurrently(Oid table_oid, Oid index_oid, Context& context);

}  // namespace walshift::sql::ddl
