#pragma once

#include "transaction/bulk/build_registry.h"
#include "transaction/transaction.h"

namespace walshift::transaction {

// Merges most of a long change log of the merging `index`, in parallel transactions. They wait for
// no lock, because deadlock detection would not know that `leader` waits for them, so the caller
// must merge the remainder. `leader` holds no lock. Throws 23505.
void merge_log_in_parallel(Transaction& leader, const catalog::Table& table,
                           const catalog::Index& index, BuildProgress& progress);

}  // namespace walshift::transaction
