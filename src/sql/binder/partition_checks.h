#pragma once

#include <absl/container/node_hash_map.h>

#include "common/mutex.h"
#include "sql/binder/binder.h"

namespace walshift::sql {

// The checks of those partitions of a statement's target that have their own. Each is bound at its
// first use, so that planning does not take longer with more partitions. Thread-safe.
class PartitionChecks {
 public:
  // The result lives as long as this object.
  const StandaloneExpression& get_expression(const catalog::Table& partition,
                                             const catalog::CheckConstraint& check,
                                             const BindEnvironment& environment);

 private:
  Mutex mutex_;
  absl::node_hash_map<Oid, StandaloneExpression> expressions_ GUARDED_BY(mutex_);
};

}  // namespace walshift::sql
