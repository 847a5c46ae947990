#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/executor/index_range.h"

namespace walshift::catalog {
struct PartitionNode;
}

namespace walshift::sql {

// Requires that `path` gives one value for each primary key column. Returns nullopt if one is NULL.
std::optional<std::string> evaluate_row_key(const catalog::Table& table, const AccessPath& path,
                                            Execution& execution);

// Makes a scan that was planned for `shape` read `leaf` (catalog/partition_tree.h).
struct ScannedPartition {
  const catalog::PartitionNode* leaf = nullptr;
  const catalog::Table* shape = nullptr;
};

// Reads the statement's snapshot in index order.
struct TableScan {
  const FromItem* item;
  AccessPath path;
  std::optional<VariableIndex> row_key_variable;  // Receives the key for RowLocker::lock_row.
  types::ColumnMask unused_columns = 0;

  RowStream open_stream(Execution& execution, ScannedPartition partition = {}) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;
};

// Reads, once each and in key order, those rows of `table_scan` that one of `paths` selects.
struct IndexUnion {
  TableScan table_scan;  // Of the whole table.
  std::vector<AccessPath> paths;

  RowStream open_stream(Execution& execution, ScannedPartition partition = {}) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
