#pragma once

#include "sql/binder/statement.h"
#include "sql/executor/partition_pruning.h"
#include "sql/executor/table_scan.h"

namespace walshift::sql {

// Reads the leaves of a partitioned table that its conditions select at run time.
struct PartitionScan {
  struct MergeKey {
    const Expression* expression;
    types::KeyOrder order;
  };

  const FromItem* item;
  PartitionPruning pruning;
  // Parallel to PartitionTree::get_shapes. Without `paths`, only the table scan is used.
  std::vector<IndexUnion> shape_scans;

  std::vector<MergeKey> merge_keys;  // Each leaf's rows have this order, and so has the result.
  // The first merge key is the only column of the root's range key.
  bool is_ordered_by_bounds = false;
  Variables saved_variables;  // For a merge.

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
