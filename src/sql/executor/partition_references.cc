#include "sql/executor/partition_references.h"

#include <algorithm>

#include "sql/executor/partition_writer.h"
#include "transaction/transaction.h"

namespace walshift::sql {

using catalog::PartitionNode;

bool test_referenced_leaf(const catalog::Table& table, Oid index_oid, const types::Row& row,
                          bool should_lock, transaction::Transaction& transaction, KeyTester test) {
  const BoundPartitions partitions(*transaction.get_catalog(), table.oid);
  PartitionLocker locker(partitions, transaction);
  const PartitionNode& node =
      should_lock ? locker.lock_routed_leaf(row) : route_row(*partitions.tree, row, transaction);
  types::Row buffer;
  return node.is_leaf() && test(*node.table, *find_inherited_index(node, index_oid),
                                node.from_root.map_row(row, buffer));
}

bool visit_referencing_leaves(const catalog::Table& table,
                              const std::vector<catalog::AttributeNumber>& columns,
                              const types::Row& row, bool is_write,
                              transaction::Transaction& transaction,
                              absl::FunctionRef<bool(const PartitionNode&)> visit) {
  BoundPartitions partitions(*transaction.get_catalog(), table.oid);
  partitions.is_written = is_write;
  PartitionLocker locker(partitions, transaction);
  const auto is_known_column = [&](catalog::AttributeNumber number) {
    return std::ranges::count(columns, number) > 0;
  };
  const auto is_known_key = [&](const catalog::PartitionKey& key) {
    return std::ranges::all_of(key.definition.columns, is_known_column);
  };
  // A partition that was added since can have a key of other columns.
  if (!transaction.get_visibility().is_catalog_outdated() &&
      std::ranges::all_of(partitions.tree->get_keys(), is_known_key)) {
    const PartitionNode& node = locker.lock_routed_leaf(row);
    if (&locker.get_tree() == partitions.tree.get()) {
      return !node.is_leaf() || visit(node);
    }
  }
  return std::ranges::all_of(locker.lock_all_leaves(),
                             [&](const PartitionNode* leaf) { return visit(*leaf); });
}

}  // namespace walshift::sql
