#include "sql/executor/partition_scan.h"

#include <algorithm>

#include "sql/executor/evaluator.h"
#include "sql/executor/execution.h"
#include "sql/executor/partition_routing.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using catalog::PartitionNode;
using catalog::PartitionTree;

// A reader locks no partition, and its snapshot can have advanced past a change of one since it was
// planned. Returns the tree of that snapshot, or null if the planned tree is right.
catalog::PartitionTreePtr find_later_tree(const BoundPartitions& partitions, Execution& execution) {
  transaction::Visibility& visibility = execution.get_transaction().get_visibility();
  const catalog::Catalog& catalog = *visibility.prepare_read().snapshot->catalog;
  const catalog::Table& root = *partitions.tree->get_root().table;
  if (visibility.get_catalog_change_count() == 0) {
    return catalog.get_version() > partitions.catalog_version &&
                   catalog.find_table(root.oid) != nullptr
               ? catalog.share_partition_tree(root.oid)
               : nullptr;
  }
  if (const catalog::Catalog& committed = *visibility.get_committed_catalog();
      catalog.get_version() > committed.get_version() &&
      committed.find_table(root.oid) != nullptr &&
      catalog.list_tree_tables(root.oid) != committed.list_tree_tables(root.oid)) {
    throw_concurrent_partition_change(root);
  }
  return nullptr;
}

// `leaf` belongs to `tree`.
RowStream open_leaf(const PartitionScan& scan, const PartitionTree& tree, const PartitionNode& leaf,
                    Execution& execution) {
  const PartitionTree& planned_tree = *scan.item->partitions.tree;
  const std::optional<size_t> index = planned_tree.find_shape(tree, leaf.shape_index);
  if (!index) {
    throw_concurrent_partition_change(*scan.item->table);
  }
  const ScannedPartition partition{&leaf, planned_tree.get_shapes()[*index].get()};
  const IndexUnion& shape_scan = scan.shape_scans[*index];
  return shape_scan.paths.empty() ? shape_scan.table_scan.open_stream(execution, partition)
                                  : shape_scan.open_stream(execution, partition);
}

RowStream open_sequence(const PartitionScan& scan, const PartitionTree& tree, PartitionList leaves,
                        Execution& execution) {
  for (const PartitionNode* leaf : leaves) {
    runtime::yield_if_due();
    for (RowStream rows = open_leaf(scan, tree, *leaf, execution); rows.advance();) {
      co_yield RowReady{};
    }
  }
}

// All inputs store their rows in the same variables, so each keeps a copy of its current row.
RowStream open_merge(const PartitionScan& scan, std::vector<RowStream> streams,
                     Execution& execution) {
  struct Input {
    std::string key;
    types::Row values;
  };
  std::vector<Input> inputs(streams.size());
  std::vector<size_t> heap;
  const auto is_later = [&](size_t left, size_t right) {
    return std::tie(inputs[left].key, left) > std::tie(inputs[right].key, right);
  };
  const auto read_row = [&](size_t index) {
    if (!streams[index].advance()) {
      return;
    }
    inputs[index].key.clear();
    for (const auto& [expression, order] : scan.merge_keys) {
      types::append_key(inputs[index].key, evaluate_expression(*expression, execution),
                        expression->type.oid, order);
    }
    execution.save_variables(scan.saved_variables, inputs[index].values);
    heap.push_back(index);
    std::ranges::push_heap(heap, is_later);
  };
  for (size_t index = 0; index < streams.size(); ++index) {
    read_row(index);
  }
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, is_later);
    const size_t index = heap.back();
    heap.pop_back();
    execution.restore_variables(scan.saved_variables, inputs[index].values);
    co_yield RowReady{};
    read_row(index);
  }
}

// Leaves whose bounds already order them are one input of the merge, and are opened one by one.
RowStream open_ordered(const PartitionScan& scan, const PartitionTree& tree,
                       const PartitionList& leaves, Execution& execution) {
  std::vector<RowStream> streams;
  PartitionList sequence;
  for (const PartitionNode* leaf : leaves) {
    if (scan.is_ordered_by_bounds && leaf->parent == &tree.get_root() &&
        leaf != leaf->parent->default_node) {
      sequence.push_back(leaf);
    } else {
      streams.push_back(open_leaf(scan, tree, *leaf, execution));
    }
  }
  if (scan.merge_keys[0].order.is_descending) {
    std::ranges::reverse(sequence);
  }
  streams.push_back(open_sequence(scan, tree, std::move(sequence), execution));
  return streams.size() == 1 ? std::move(streams[0])
                             : open_merge(scan, std::move(streams), execution);
}

}  // namespace

RowStream PartitionScan::open_stream(Execution& execution) const {
  const catalog::PartitionTreePtr later_tree = find_later_tree(item->partitions, execution);
  const PartitionTree& planned_tree = *item->partitions.tree;
  const PartitionTree& tree = later_tree != nullptr ? *later_tree : planned_tree;
  PartitionList leaves = planned_tree.has_same_keys(tree)
                             ? pruning.select_leaves(tree, execution)
                             : PartitionList(tree.get_leaves().begin(), tree.get_leaves().end());
  RowStream rows;
  if (leaves.size() == 1) {
    rows = open_leaf(*this, tree, *leaves[0], execution);
  } else if (merge_keys.empty()) {
    rows = open_sequence(*this, tree, std::move(leaves), execution);
  } else {
    rows = open_ordered(*this, tree, leaves, execution);
  }
  while (rows.advance()) {
    co_yield RowReady{};
  }
}

}  // namespace walshift::sql
