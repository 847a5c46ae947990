#pragma once

#include <absl/container/inlined_vector.h>

#include "catalog/partition_tree.h"
#include "sql/binder/statement.h"

namespace walshift::transaction {
class Transaction;
}

// Finds and locks the partition of a row. Each `row` has the columns of the tree's root.
namespace walshift::sql {

using PartitionKeyValues = absl::InlinedVector<types::Value, 2>;

// Returns whether hash partitioning supports `type`, with PostgreSQL's hash function.
bool can_hash_partition_key(Oid type);

// Returns the direct partition of `node` for the values of its key, or nullptr.
const catalog::PartitionNode* find_partition(const catalog::PartitionNode& node,
                                             std::span<const types::Value> key_values);

// Returns the key of the partitioned `node` for `row`.
PartitionKeyValues evaluate_partition_key(const catalog::PartitionNode& node,
                                          std::span<const types::Value> row,
                                          transaction::Transaction& transaction);

// Returns the leaf for `row`, or else the partitioned table that has no partition for it.
const catalog::PartitionNode& route_row(const catalog::PartitionTree& tree,
                                        std::span<const types::Value> row,
                                        transaction::Transaction& transaction);

// Returns whether `row` is within the bounds of `node` and of the tables above it.
bool is_in_partition(const catalog::PartitionNode& node, std::span<const types::Value> row,
                     transaction::Transaction& transaction);

// A statement locks a partitioned table before it starts, but a partition only when it writes or
// locks a row of it. So the partitions can have changed since it was planned. The arguments of the
// constructor must outlive this object, and the results do not. Not thread-safe.
class PartitionLocker {
 public:
  PartitionLocker(const BoundPartitions& partitions, transaction::Transaction& transaction)
      : partitions_(partitions), transaction_(transaction) {}

  // Returns the tree of the transaction's catalog, which is current for the locked partitions.
  const catalog::PartitionTree& get_tree();

  // Like route_row, and locks the leaf.
  const catalog::PartitionNode& lock_routed_leaf(std::span<const types::Value> row);

  // Locks the leaf from which the statement has read `row_key`. Returns nullptr if its rows have
  // left the table since. Throws 40001 if they can be elsewhere in it.
  const catalog::PartitionNode* lock_scanned_leaf(std::string_view row_key);

  // Call it if the scanned row of `leaf` has been deleted. Throws 40001 if the bounds of the leaf
  // have changed, because that change can have inserted the row again, here or in another leaf.
  void check_bounds_unchanged(const catalog::PartitionNode& leaf) const;

  // Call it if the `leaf` from lock_routed_leaf has no row with the key of `row`. Throws 40001 if
  // the statement's snapshot has that key in other storage or bounds: lock_scanned_row can miss a
  // row that was inserted since.
  void check_route_unchanged(const catalog::PartitionNode& leaf,
                             std::span<const types::Value> row) const;

  // Locks and returns all leaves, including those that were added since the statement began.
  std::vector<const catalog::PartitionNode*> lock_all_leaves();

 private:
  void lock_leaf(Oid table_oid);

  const BoundPartitions& partitions_;
  transaction::Transaction& transaction_;
  Oid locked_oid_ = kInvalidOid;  // The latest one.
  uint64_t later_catalog_instance_id_ = 0;
  std::vector<catalog::PartitionTreePtr> later_trees_;  // The last is that of this catalog.
};

// Throws 40001.
[[noreturn]] void throw_concurrent_partition_change(const catalog::Table& table);

}  // namespace walshift::sql
