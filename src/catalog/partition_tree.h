#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>

#include "catalog/catalog.h"
#include "catalog/column_map.h"

// The partitions of a table, in the form that routing and pruning search. See
// journal/partitions.md.
namespace walshift::catalog {

// The encoded partition keys (types/key_codec.h) from `begin` up to, and without, `end`.
struct KeyInterval {
  std::string begin;
  std::string end;
};

// Returns the keys that `bound` gives a partition of `table`: none for the default partition, and
// for a hash partition, one made by encode_hash_key.
std::vector<KeyInterval> list_key_intervals(const Table& table, const PartitionBound& bound);
std::string encode_hash_key(uint32_t modulus, uint32_t remainder);

struct PartitionNode {
  struct Entry : KeyInterval {
    const PartitionNode* node;
  };

  TablePtr table;
  const PartitionNode* parent;  // Null for the root.
  ColumnMap from_root;
  ColumnMap to_root;
  size_t position = 0;  // In a preorder walk by bounds, with each default partition last.

  // For a partitioned table:
  size_t key_index = 0;        // In PartitionTree::get_keys.
  std::vector<Entry> entries;  // Ascending and disjoint.
  std::vector<uint32_t> moduli;
  const PartitionNode* default_node = nullptr;

  // For a leaf:
  size_t shape_index = 0;             // In PartitionTree::get_shapes.
  std::vector<const Index*> indexes;  // Parallel to the secondary indexes of the shape.
  bool has_own_checks = false;        // It has a check or NOT NULL column that the root lacks.

  bool is_leaf() const { return !table->partition_key; }

  // Returns the first entry that ends after `key`.
  std::vector<Entry>::const_iterator find_next_entry(std::string_view key) const;
  // These return the direct partition for a key, or the default partition, or nullptr.
  const PartitionNode* find_partition(std::string_view key) const;
  const PartitionNode* find_hash_partition(uint64_t hash) const;
};

// Immutable and thread-safe. It keeps the tables that it refers to alive.
class PartitionTree {
 public:
  PartitionTree(const Catalog& catalog, Oid table_oid);
  PartitionTree(const PartitionTree&) = delete;

  const PartitionNode& get_root() const { return nodes_.front(); }
  // In the order of their positions.
  std::span<const PartitionNode* const> get_leaves() const { return leaves_; }
  const PartitionNode* find_node(Oid table_oid) const;
  const PartitionNode* find_leaf(StorageId storage_id) const;

  // The distinct partition keys of all levels, on the root's columns. The first is the root's.
  const std::vector<PartitionKey>& get_keys() const { return keys_; }
  bool is_key_column(std::string_view column_name) const;
  // A shape has the root's columns, and the valid indexes of some leaves. One plan serves these.
  const std::vector<TablePtr>& get_shapes() const { return shapes_; }
  bool has_triggers() const { return has_triggers_; }
  bool has_own_checks() const { return has_own_checks_; }

  // These compare with another version of the tree. find_shape returns the index of the shape that
  // equals the one at `other_index` in `other`.
  bool has_same_keys(const PartitionTree& other) const {
    return &other == this || key_indexes_ == other.key_indexes_;
  }
  std::optional<size_t> find_shape(const PartitionTree& other, size_t other_index) const;

 private:
  const PartitionNode& add_node(const Catalog& catalog, const TablePtr& table,
                                const PartitionNode* parent);
  void add_partitions(const Catalog& catalog, PartitionNode& node);
  void assign_shape(PartitionNode& leaf);

  std::deque<PartitionNode> nodes_;
  std::vector<const PartitionNode*> leaves_;
  absl::flat_hash_map<Oid, const PartitionNode*> nodes_by_oid_;
  absl::flat_hash_map<StorageId, const PartitionNode*> leaves_by_storage_id_;
  std::vector<PartitionKey> keys_;
  std::vector<TablePtr> shapes_;
  absl::flat_hash_map<std::string, size_t> key_indexes_;    // By signature.
  absl::flat_hash_map<std::string, size_t> shape_indexes_;  // By signature.
  bool has_triggers_ = false;
  bool has_own_checks_ = false;
};

using PartitionTreePtr = std::shared_ptr<const PartitionTree>;

// Two indexes on the same columns have equal signatures if they have the same entries.
std::string make_index_signature(const Index& index);

}  // namespace walshift::catalog
