#include "catalog/partition_tree.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "common/mutex.h"

namespace walshift::catalog {
namespace {

// No encoded value starts with this byte.
constexpr char kKeyEnd = '\xFF';

// A prefix sorts before all keys that extend it, which is the meaning of MINVALUE.
std::string encode_bound(const Table& table, std::span<const BoundValue> values) {
  std::string key;
  for (size_t position = 0; position < values.size(); ++position) {
    if (values[position].kind != BoundKind::kValue) {
      return values[position].kind == BoundKind::kMaximum ? key + kKeyEnd : key;
    }
    types::append_key(key, values[position].decode_value(),
                      table.get_key_type(table.partition_key->definition, position).oid);
  }
  return key;
}

KeyInterval make_point_interval(const std::string& key) { return {key, key + kKeyEnd}; }

}  // namespace

class PartitionTreeCache {
 public:
  PartitionTreePtr share_tree(const Catalog& catalog, Oid table_oid) {
    {
      const LockGuard lock(mutex_);
      if (const auto entry = trees_.find(table_oid); entry != trees_.end()) {
        return entry->second;
      }
    }
    auto tree = std::make_shared<const PartitionTree>(catalog, table_oid);
    const LockGuard lock(mutex_);
    return trees_.try_emplace(table_oid, std::move(tree)).first->second;
  }

 private:
  Mutex mutex_;
  absl::flat_hash_map<Oid, PartitionTreePtr> trees_ GUARDED_BY(mutex_);
};

std::string encode_hash_key(uint32_t modulus, uint32_t remainder) {
  std::string key;
  for (const uint32_t number : {modulus, remainder}) {
    types::append_key(key, types::Value::from_integer(number), types::kInt8);
  }
  return key;
}

std::vector<KeyInterval> list_key_intervals(const Table& table, const PartitionBound& bound) {
  if (bound.modulus != 0) {
    return {make_point_interval(encode_hash_key(bound.modulus, bound.remainder))};
  }
  if (!bound.upper_values.empty()) {
    return {{encode_bound(table, bound.values), encode_bound(table, bound.upper_values)}};
  }
  std::vector<KeyInterval> intervals;
  intervals.reserve(bound.values.size());
  for (const BoundValue& value : bound.values) {
    intervals.push_back(make_point_interval(encode_bound(table, {&value, 1})));
  }
  return intervals;
}

std::string make_index_signature(const Index& index) {
  std::string signature = fmt::format("{} {} {} {} {} {}:{}", static_cast<int>(index.method),
                                      index.is_exclusion, index.is_unique, index.are_nulls_distinct,
                                      index.columns, index.predicate.size(), index.predicate);
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const std::string_view expression =
        index.columns[position] == 0 ? index.elements[position].expression : std::string_view();
    const types::KeyOrder order = index.get_order(position);
    signature += fmt::format(" {:d}{:d} {}:{}", order.is_descending, order.are_nulls_first,
                             expression.size(), expression);
  }
  return signature;
}

std::vector<PartitionNode::Entry>::const_iterator PartitionNode::find_next_entry(
    std::string_view key) const {
  return std::ranges::partition_point(entries,
                                      [&](const Entry& entry) { return entry.end <= key; });
}

const PartitionNode* PartitionNode::find_partition(std::string_view key) const {
  const auto entry = find_next_entry(key);
  return entry != entries.end() && entry->begin <= key ? entry->node : default_node;
}

const PartitionNode* PartitionNode::find_hash_partition(uint64_t hash) const {
  for (const uint32_t modulus : moduli) {
    if (const PartitionNode* node = find_partition(encode_hash_key(modulus, hash % modulus))) {
      return node;
    }
  }
  return nullptr;
}

PartitionTree::PartitionTree(const Catalog& catalog, Oid table_oid) {
  add_node(catalog, catalog.share_table(table_oid), nullptr);
}

const PartitionNode& PartitionTree::add_node(const Catalog& catalog, const TablePtr& table,
                                             const PartitionNode* parent) {
  const Table& root = parent != nullptr ? *get_root().table : *table;
  PartitionNode& node = nodes_.emplace_back(
      PartitionNode{table, parent, {root, *table}, {*table, root}, nodes_.size()});
  nodes_by_oid_[table->oid] = &node;
  has_triggers_ |= !table->triggers.empty();
  if (!node.is_leaf()) {
    add_partitions(catalog, node);
    return node;
  }
  leaves_.push_back(&node);
  leaves_by_storage_id_[table->storage_id] = &node;
  assign_shape(node);
  const auto count_not_null = [](const Table& counted) {
    return std::ranges::count(counted.columns, true, &Column::is_not_null);
  };
  node.has_own_checks =
      table->checks.size() != root.checks.size() || count_not_null(*table) != count_not_null(root);
  has_own_checks_ |= node.has_own_checks;
  return node;
}

void PartitionTree::add_partitions(const Catalog& catalog, PartitionNode& node) {
  PartitionKey key = *node.table->partition_key;
  key.definition = node.to_root.map_index(std::move(key.definition));
  const auto [entry, is_new] = key_indexes_.try_emplace(
      static_cast<char>(key.strategy) + make_index_signature(key.definition), keys_.size());
  node.key_index = entry->second;
  if (is_new) {
    keys_.push_back(std::move(key));
  }

  TablePtr default_table;
  std::map<std::string, std::pair<std::string, TablePtr>> partitions;  // By KeyInterval::begin.
  for (const TablePtr& table : catalog.list_partitions(node.table->oid)) {
    const PartitionBound& bound = *table->partition_bound;
    for (auto& [begin, end] : list_key_intervals(*node.table, bound)) {
      partitions.try_emplace(std::move(begin), std::move(end), table);
    }
    if (bound.is_default()) {
      default_table = table;
    } else if (bound.modulus != 0 && std::ranges::count(node.moduli, bound.modulus) == 0) {
      node.moduli.push_back(bound.modulus);
    }
  }
  for (const auto& [begin, partition] : partitions) {
    const auto& [end, table] = partition;
    const PartitionNode* child = find_node(table->oid);
    node.entries.push_back(
        {{begin, end}, child != nullptr ? child : &add_node(catalog, table, &node)});
  }
  if (default_table != nullptr) {
    node.default_node = &add_node(catalog, default_table, &node);
  }
}

void PartitionTree::assign_shape(PartitionNode& leaf) {
  const Table& table = *leaf.table;
  const auto make_signature = [&](const Index& index) {
    return make_index_signature(leaf.to_root.is_identity() ? index : leaf.to_root.map_index(index));
  };
  std::map<std::string, const Index*> indexes;
  for (const Index& index : table.indexes) {
    // Release 0.1.0 can have computed other keys for the expressions of an unverified index.
    if (index.is_valid && (index.has_verified_keys || !index.has_expressions())) {
      indexes.emplace(make_signature(index), &index);
    }
  }
  std::string signature = table.primary_key ? make_signature(*table.primary_key) : "";
  for (const auto& [index_signature, index] : indexes) {
    signature += ';' + index_signature;
    leaf.indexes.push_back(index);
  }
  const auto [entry, is_new] = shape_indexes_.try_emplace(std::move(signature), shapes_.size());
  leaf.shape_index = entry->second;
  if (!is_new) {
    return;
  }
  const Table& root = *get_root().table;
  // For EXPLAIN and statistics, an index stands in for the root's.
  const auto make_shape_index = [&](const Index& index) {
    Index result = leaf.to_root.map_index(index);
    const Index* inherited = &index;
    for (const PartitionNode* node = leaf.parent; node != nullptr && inherited != nullptr;
         node = node->parent) {
      inherited = node->table->find_index(inherited->inherited_oid);
    }
    if (inherited != nullptr) {
      result.oid = inherited->oid;
      result.name = inherited->name;
    }
    return result;
  };
  Table shape{root.oid, root.schema_oid, root.name, root.storage_id, root.columns};
  if (table.primary_key) {
    shape.primary_key = make_shape_index(*table.primary_key);
  }
  for (const Index* index : leaf.indexes) {
    shape.indexes.push_back(make_shape_index(*index));
  }
  shapes_.push_back(std::make_shared<const Table>(std::move(shape)));
}

std::optional<size_t> PartitionTree::find_shape(const PartitionTree& other,
                                                size_t other_index) const {
  if (&other == this) {
    return other_index;
  }
  for (const auto& [signature, index] : other.shape_indexes_) {
    if (index == other_index && shape_indexes_.contains(signature)) {
      return shape_indexes_.at(signature);
    }
  }
  return std::nullopt;
}

bool PartitionTree::is_key_column(std::string_view column_name) const {
  const AttributeNumber number = get_root().table->find_column(column_name)->number;
  return std::ranges::any_of(keys_,
                             [&](const PartitionKey& key) { return key.uses_column(number); });
}

const PartitionNode* PartitionTree::find_node(Oid table_oid) const {
  const auto entry = nodes_by_oid_.find(table_oid);
  return entry != nodes_by_oid_.end() ? entry->second : nullptr;
}

const PartitionNode* PartitionTree::find_leaf(StorageId storage_id) const {
  const auto entry = leaves_by_storage_id_.find(storage_id);
  return entry != leaves_by_storage_id_.end() ? entry->second : nullptr;
}

void Catalog::update_partition_maps(const TablePtr& table, bool is_present) {
  partition_trees_ = std::make_shared<PartitionTreeCache>();
  if (!table->partition_bound) {
    return;
  }
  const Oid table_oid = table->partition_bound->table_oid;
  const auto* old_partitions = partitions_by_table_oid_.find_value(table_oid);
  auto partitions = old_partitions != nullptr ? *old_partitions : PersistentMap<Oid, TablePtr>();
  is_present ? partitions.set_value(table->oid, table) : partitions.erase_key(table->oid);
  partitions.is_empty() ? partitions_by_table_oid_.erase_key(table_oid)
                        : partitions_by_table_oid_.set_value(table_oid, std::move(partitions));
}

std::vector<TablePtr> Catalog::list_partitions(Oid table_oid) const {
  std::vector<TablePtr> tables;
  if (const auto* partitions = partitions_by_table_oid_.find_value(table_oid)) {
    for (auto& [oid, table] : partitions->list_entries()) {
      tables.push_back(std::move(table));
    }
  }
  return tables;
}

const Table* Catalog::find_default_partition(Oid table_oid) const {
  for (const TablePtr& partition : list_partitions(table_oid)) {
    if (partition->partition_bound->is_default()) {
      return partition.get();
    }
  }
  return nullptr;
}

std::vector<TablePtr> Catalog::list_tree_tables(Oid table_oid) const {
  std::vector<TablePtr> tables{share_table(table_oid)};
  for (size_t index = 0; index < tables.size(); ++index) {
    if (tables[index]->partition_key) {
      std::ranges::move(list_partitions(tables[index]->oid), std::back_inserter(tables));
    }
  }
  return tables;
}

std::vector<const Table*> Catalog::list_lineage(const Table& table) const {
  std::vector<const Table*> tables;
  for (const Table* next = &table; next != nullptr; next = find_partitioned_table(*next)) {
    tables.push_back(next);
  }
  return tables;
}

PartitionTreePtr Catalog::share_partition_tree(Oid table_oid) const {
  return partition_trees_->share_tree(*this, table_oid);
}

}  // namespace walshift::catalog
