#pragma once

#include "transaction/visibility.h"

namespace walshift::transaction {

struct CounterPosition;

// Reads and advances sequences for one transaction. A rollback undoes nothing.
class SequenceAccess {
 public:
  SequenceAccess(TransactionContext& context, Visibility& visibility)
      : context_(context), visibility_(visibility) {}

  // nextval (throws 2200H) and setval (throws 22003).
  int64_t advance_sequence(const catalog::Sequence& sequence);
  void set_sequence(const catalog::Sequence& definition, int64_t value, bool is_called);
  // A standby returns the position from which it would continue as primary. A concurrent RESTART or
  // DROP invalidates the result, because it removes the counter.
  CounterPosition read_position(const catalog::Sequence& sequence);
  // Starts the new counter of `target` at the position of `source`, which the caller locks.
  void copy_position(const catalog::Sequence& source, const catalog::Sequence& target);

 private:
  const catalog::Sequence& lock_sequence(const catalog::Sequence& sequence,
                                         catalog::CatalogPtr& newest_catalog);

  TransactionContext& context_;
  Visibility& visibility_;
};

}  // namespace walshift::transaction
