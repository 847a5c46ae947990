#pragma once

#include "transaction/lock_mode.h"
#include "transaction/visibility.h"

namespace walshift::transaction {

// Locks tables and other objects until the commit is visible. A lock refreshes the transaction's
// catalog, or under REPEATABLE READ throws 40001 if a write would be based on an outdated
// definition.
class ObjectLocker {
 public:
  ObjectLocker(TransactionContext& context, Visibility& visibility)
      : context_(context), visibility_(visibility) {}

  void lock_table(Oid table_oid, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);
  // Like lock_table, for a running statement, which keeps its snapshot.
  void lock_partition(Oid table_oid, LockMode mode);

  // `object_id` is an Oid or any other value that the callers agree on.
  void lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);

 private:
  bool acquire_object_lock(uint64_t object_id, LockMode mode, WaitPolicy policy);

  TransactionContext& context_;
  Visibility& visibility_;
};

}  // namespace walshift::transaction
