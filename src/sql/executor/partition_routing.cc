#include "sql/executor/partition_routing.h"

#include <algorithm>

#include "sql/functions/jenkins_hash.h"
#include "transaction/keys.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using catalog::PartitionNode;
using catalog::PartitionTree;

uint64_t hash_value(const types::Value& value, Oid type) {
  constexpr uint64_t kSeed = 0x7A5B22367996DCFD;
  if (value.get_kind() == types::Value::Kind::kBytes) {
    const std::string_view bytes = value.get_bytes();
    return compute_jenkins_hash(
        type == types::kBpchar ? bytes.substr(0, bytes.find_last_not_of(' ') + 1) : bytes, kSeed);
  }
  // A 64-bit integer that fits in 32 bits has the hash of the narrower one.
  const int64_t number = value.get_integer();
  const auto high_half = static_cast<uint32_t>(number >> 32);
  const uint32_t folded = static_cast<uint32_t>(number) ^ (number >= 0 ? high_half : ~high_half);
  return compute_jenkins_hash({reinterpret_cast<const char*>(&folded), sizeof(folded)}, kSeed);
}

bool has_same_bounds(const PartitionNode& leaf, const PartitionNode& old_leaf) {
  return leaf.table->partition_bound->revision == old_leaf.table->partition_bound->revision;
}

// The rows of a partition that has left the tree can have been inserted into such a partition.
bool can_have_received_rows(const PartitionTree& tree, const PartitionTree& old_tree) {
  return std::ranges::any_of(tree.get_leaves(), [&](const PartitionNode* leaf) {
    for (const PartitionNode* node = leaf; node->parent != nullptr; node = node->parent) {
      if (node == node->parent->default_node) {
        return true;
      }
    }
    const PartitionNode* old_leaf = old_tree.find_leaf(leaf->table->storage_id);
    return old_leaf == nullptr || !has_same_bounds(*leaf, *old_leaf);
  });
}

}  // namespace

bool can_hash_partition_key(Oid type) {
  using namespace types;
  return is_integer_type(type) || type == kText || type == kVarchar || type == kBpchar ||
         type == kBytea || type == kUuid || type == kBool || type == kDate || type == kTimestamp ||
         type == kTimestamptz;
}

const PartitionNode* find_partition(const PartitionNode& node,
                                    std::span<const types::Value> key_values) {
  const catalog::Table& table = *node.table;
  const auto& [strategy, definition] = *table.partition_key;
  if (strategy == catalog::PartitionStrategy::kHash) {
    uint64_t hash = 0;
    for (size_t position = 0; position < key_values.size(); ++position) {
      if (!key_values[position].is_null()) {
        hash ^= hash_value(key_values[position], table.get_key_type(definition, position).oid) +
                0x49a0f4dd15e5a8e3 + (hash << 54) + (hash >> 7);
      }
    }
    return node.find_hash_partition(hash);
  }
  std::string key;
  for (size_t position = 0; position < key_values.size(); ++position) {
    if (key_values[position].is_null() && strategy == catalog::PartitionStrategy::kRange) {
      return node.default_node;
    }
    types::append_key(key, key_values[position], table.get_key_type(definition, position).oid);
  }
  return node.find_partition(key);
}

PartitionKeyValues evaluate_partition_key(const PartitionNode& node,
                                          std::span<const types::Value> row,
                                          transaction::Transaction& transaction) {
  const catalog::Index& key = node.table->partition_key->definition;
  if (key.has_expressions()) {
    types::Row node_row(row.begin(), row.end());
    node.from_root.convert_row(node_row);
    const types::Row values =
        *transaction.get_options().index_evaluator->evaluate_key(*node.table, key, node_row);
    return {values.begin(), values.end()};
  }
  PartitionKeyValues values;
  for (const catalog::AttributeNumber number : key.columns) {
    values.push_back(row[node.to_root.map_column(number) - 1]);
  }
  return values;
}

const PartitionNode& route_row(const PartitionTree& tree, std::span<const types::Value> row,
                               transaction::Transaction& transaction) {
  const PartitionNode* node = &tree.get_root();
  while (!node->is_leaf()) {
    const PartitionNode* partition =
        find_partition(*node, evaluate_partition_key(*node, row, transaction));
    if (partition == nullptr) {
      break;
    }
    node = partition;
  }
  return *node;
}

bool is_in_partition(const PartitionNode& node, std::span<const types::Value> row,
                     transaction::Transaction& transaction) {
  const PartitionNode* parent = node.parent;
  return parent == nullptr ||
         (is_in_partition(*parent, row, transaction) &&
          find_partition(*parent, evaluate_partition_key(*parent, row, transaction)) == &node);
}

void throw_concurrent_partition_change(const catalog::Table& table) {
  throw Error(sql_state::kSerializationFailure,
              "could not serialize access due to a concurrent change of the partitions of \"{}\"",
              table.name);
}

const PartitionTree& PartitionLocker::get_tree() {
  const catalog::Catalog& catalog = *transaction_.get_catalog();
  if (catalog.get_instance_id() == partitions_.catalog_instance_id) [[likely]] {
    return *partitions_.tree;
  }
  if (std::exchange(later_catalog_instance_id_, catalog.get_instance_id()) !=
      catalog.get_instance_id()) {
    catalog::PartitionTreePtr tree =
        catalog.share_partition_tree(partitions_.tree->get_root().table->oid);
    if (later_trees_.empty() || later_trees_.back() != tree) {
      later_trees_.push_back(std::move(tree));
    }
  }
  return *later_trees_.back();
}

void PartitionLocker::lock_leaf(Oid table_oid) {
  using enum transaction::LockMode;
  if (table_oid != locked_oid_) {
    transaction_.get_object_locker().lock_partition(
        table_oid, partitions_.is_written ? kRowExclusive : kRowShare);
    locked_oid_ = table_oid;
  }
}

const PartitionNode& PartitionLocker::lock_routed_leaf(std::span<const types::Value> row) {
  for (const PartitionTree* tree = &get_tree();;) {
    const PartitionNode& node = route_row(*tree, row, transaction_);
    if (node.is_leaf()) {
      lock_leaf(node.table->oid);
    } else if (!transaction_.get_visibility().try_refresh_catalog()) {
      const catalog::Table& root = *tree->get_root().table;
      if (route_row(*transaction_.get_newest_catalog()->share_partition_tree(root.oid), row,
                    transaction_)
              .is_leaf()) {
        throw_concurrent_partition_change(root);
      }
    }
    if (std::exchange(tree, &get_tree()) == &get_tree()) {
      return node;
    }
  }
}

const PartitionNode* PartitionLocker::lock_scanned_leaf(std::string_view row_key) {
  const catalog::StorageId storage_id = transaction::get_storage_id(row_key);
  const PartitionTree& planned_tree = *partitions_.tree;
  const PartitionNode* planned_leaf = planned_tree.find_leaf(storage_id);
  const Oid table_oid = planned_leaf != nullptr
                            ? planned_leaf->table->oid
                            : transaction_.get_visibility()
                                  .get_view()
                                  .snapshot->catalog->find_storage_owner(storage_id)
                                  .table->oid;
  lock_leaf(table_oid);
  const PartitionTree& tree = get_tree();
  const PartitionNode* leaf = &tree == &planned_tree ? planned_leaf : tree.find_leaf(storage_id);
  if (leaf == nullptr && can_have_received_rows(tree, planned_tree)) {
    throw_concurrent_partition_change(*tree.get_root().table);
  }
  return leaf;
}

void PartitionLocker::check_bounds_unchanged(const PartitionNode& leaf) const {
  const PartitionNode* planned_leaf = partitions_.tree->find_node(leaf.table->oid);
  if (planned_leaf == nullptr || !has_same_bounds(leaf, *planned_leaf)) {
    throw_concurrent_partition_change(*partitions_.tree->get_root().table);
  }
}

void PartitionLocker::check_route_unchanged(const PartitionNode& leaf,
                                            std::span<const types::Value> row) const {
  const PartitionNode& planned_node = route_row(*partitions_.tree, row, transaction_);
  if (planned_node.is_leaf() && (planned_node.table->storage_id != leaf.table->storage_id ||
                                 !has_same_bounds(leaf, planned_node))) {
    throw_concurrent_partition_change(*partitions_.tree->get_root().table);
  }
}

std::vector<const PartitionNode*> PartitionLocker::lock_all_leaves() {
  const catalog::PartitionTreePtr newest_tree =
      transaction_.get_newest_catalog()->share_partition_tree(
          partitions_.tree->get_root().table->oid);
  for (const PartitionNode* leaf : newest_tree->get_leaves()) {
    lock_leaf(leaf->table->oid);
  }
  std::vector<const PartitionNode*> leaves;
  for (const PartitionNode* leaf : get_tree().get_leaves()) {
    if (newest_tree->find_node(leaf->table->oid) != nullptr) {
      leaves.push_back(leaf);
    }
  }
  return leaves;
}

}  // namespace walshift::sql
