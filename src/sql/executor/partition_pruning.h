#pragma once

#include <absl/container/inlined_vector.h>

#include "catalog/partition_tree.h"
#include "sql/executor/index_range.h"

namespace walshift::sql {

using PartitionList = absl::InlinedVector<const catalog::PartitionNode*, 4>;

// A condition on a partition key: the key of each selected row is in one of these ranges.
struct KeyRanges {
  std::vector<IndexRange> ranges;
  bool is_known = true;  // EXPLAIN can evaluate them without running any part of the plan.
};

// Excludes the partitions that cannot have a row that a scan selects.
struct PartitionPruning {
  std::vector<std::vector<KeyRanges>> conditions;  // Parallel to PartitionTree::get_keys.

  // Returns the other leaves, in the order of their positions. `tree` has the keys for which the
  // conditions were planned.
  PartitionList select_leaves(const catalog::PartitionTree& tree, Execution& execution) const;
};

}  // namespace walshift::sql
