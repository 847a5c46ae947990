#pragma once

#include "sql/executor/execution.h"
#include "sql/executor/partition_routing.h"

namespace walshift::sql {

// The partition to which a TableWriter of a partitioned table is writing. Each `row` has the
// columns of that table. `target` and `execution` must outlive it. Not thread-safe.
class PartitionWriter {
 public:
  PartitionWriter(const ModifyTarget& target, Execution& execution)
      : target_(target),
        execution_(execution),
        locker_(target.partitions, execution.get_transaction()) {}

  // Requires one of the select methods first.
  const catalog::PartitionNode& get_leaf() const { return *leaf_; }

  // Locks and selects the leaf for a new row. Throws 23514 if there is none.
  void select_routed_leaf(const types::Row& row);
  // Selects the leaf of `row`. Throws if its publications forbid `operation`.
  void select_locked_leaf(const transaction::LockedRow& row, catalog::RowOperation operation);

  // False if `assignments` leave each row of the leaf in it.
  bool assigns_key(std::span<const Assignment> assignments);

  // Returns whether `row` belongs in the leaf.
  bool is_in_leaf(const types::Row& row) const;

  // Returns `row` with the columns of the leaf, valid until the next call or a change of `row`.
  const types::Row& map_to_leaf(const types::Row& row) {
    return leaf_->from_root.map_row(row, leaf_row_);
  }
  // Returns `assignments` with the column indexes of the leaf, valid until the next call.
  std::span<const Assignment> map_to_leaf(std::span<const Assignment> assignments);

  // Returns the first check of the leaf that `leaf_row` violates, or nullptr.
  const catalog::CheckConstraint* find_violated_check(const types::Row& leaf_row) const;

  // The result is valid until the next call.
  const std::vector<Oid>& list_arbiter_oids(const OnConflict& on_conflict);

 private:
  const ModifyTarget& target_;
  Execution& execution_;
  PartitionLocker locker_;
  const catalog::PartitionNode* leaf_ = nullptr;
  const catalog::PartitionNode* identified_leaf_ = nullptr;  // Its replica identity was checked.
  types::Row leaf_row_;
  std::vector<Oid> arbiter_oids_;
  std::vector<Assignment> leaf_assignments_;
};

// Returns whether `row` is within the bounds of `target`, which is a partition.
bool is_within_bounds(const ModifyTarget& target, const types::Row& row,
                      transaction::Transaction& transaction);

// Stores the `values` of a row of `leaf`, and its OID, in the variables of the root's row.
void copy_partition_row(const catalog::PartitionNode& leaf, const types::Row& values,
                        VariableIndex first_variable, Execution& execution);

// Returns the index of `leaf` that is a partition of the root's `index_oid`, or nullptr.
const catalog::Index* find_inherited_index(const catalog::PartitionNode& leaf, Oid index_oid);

}  // namespace walshift::sql
