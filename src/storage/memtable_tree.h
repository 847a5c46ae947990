#pragma once

#include <rocksdb/memtablerep.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "storage/fork_join_pool.h"
#include "storage/key_prefix.h"

namespace walshift::storage {

// An insert-only B+ tree of RocksDB's memtable entries. One thread inserts, or several into
// disjoint subtrees, while any number of threads search without locks. A search finds at least the
// entries inserted before it began.
//
// Nodes hold key prefixes, so a search rarely reads an entry. A node's slots are filled in the
// order of insertion and published by one atomic word that lists them in key order. A split
// replaces the node and leaves it intact for the readers that are still in it.
class MemtableTree {
 public:
  // A varint length, a user key, an 8-byte sequence number and type, and then the value.
  using Entry = const char*;

  class Cursor;

  // `comparator` and the inserted entries must outlive the tree.
  explicit MemtableTree(const rocksdb::MemTableRep::KeyComparator& comparator);

  // Returns the user key with its sequence number and type.
  static rocksdb::Slice get_internal_key(Entry entry);

  void insert_entry(Entry entry);

  // `entries` must ascend. Their waits for memory overlap.
  void insert_entries(std::span<const Entry> entries);

  // Inserts most of `entries`, and appends the others to `remaining_entries`, for insert_entries.
  // Calls can be concurrent with each other if they differ in `thread_index`, and each has a
  // separate part of one ascending sequence.
  void insert_entries_concurrently(std::span<const Entry> entries, size_t thread_index,
                                   std::vector<Entry>& remaining_entries);

  size_t get_memory_size() const { return memory_size_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kSlotCount = 15;

  // A concurrent call owns subtrees of this height, which have about 1,000 entries.
  static constexpr size_t kSubtreeHeight = 2;

  using Prefix = KeyPrefix;  // Of the user key.

  // 4 bits for a node's slot count, then 4 bits for each slot index, in key order.
  struct Order {
    size_t get_count() const { return bits & 15; }
    size_t get_slot(size_t rank) const { return (bits >> (4 * rank + 4)) & 15; }
    Order add_next_slot(size_t rank) const;

    uint64_t bits = 0;
  };

  struct alignas(64) Node {
    bool is_full() const { return order.load().get_count() == kSlotCount; }

    std::atomic<Order> order;
    std::array<Entry, kSlotCount> entries;
    std::array<Prefix, kSlotCount> prefixes;
    uint8_t height;               // 0 for a leaf.
    bool has_overflowed = false;  // It stayed full in a split. Only the writer uses this.
  };

  // Each key is the smallest one below its child. The key of rank 0 is never compared.
  struct InnerNode : Node {
    std::array<std::atomic<Node*>, kSlotCount> children;
  };

  struct Slot {
    Prefix prefix = 0;
    Entry entry = nullptr;
    Node* child = nullptr;
  };

  // Divides the entries into those before it and the others.
  struct Boundary {
    Prefix prefix = 0;
    rocksdb::Slice internal_key;  // If empty, it equals every entry that has `prefix`.
    bool is_after_equal_entries = false;
  };

  // The replacements of a full node. `right` is null if the node had a free slot.
  struct Split {
    Node* left = nullptr;
    Node* right = nullptr;
  };

  template <typename NodeType>
  struct NodePool {
    static constexpr size_t kBlockNodeCount = 64;

    std::vector<std::unique_ptr<std::array<NodeType, kBlockNodeCount>>> blocks;
    size_t node_count = 0;
  };

  // The state of one inserting thread.
  struct alignas(64) Writer {
    NodePool<Node> leaves;
    NodePool<InnerNode> inner_nodes;
    // Where it inserted last. A batch is sorted, so its next key often belongs there too.
    Node* last_leaf = nullptr;  // Null after a split.
    Slot last_slot;
    Slot next_leaf_slot;  // The lower bound of the next leaf. Its entry is null if there is none.
  };

  // Where an entry belonged before the others of its group were inserted.
  struct Path {
    Boundary boundary;
    Entry entry = nullptr;
    Node* node = nullptr;     // In the end, the leaf.
    Node* subtree = nullptr;  // Null if the tree is lower than kSubtreeHeight.
  };

  static Boundary make_boundary(rocksdb::Slice internal_key, bool is_after_equal_entries);
  static Slot read_slot(const Node& node, size_t slot_index);
  static Slot make_parent_slot(Node& child);
  static void add_slot(Node& node, size_t rank, const Slot& slot);
  static Node* load_child(const Node& node, size_t slot_index);

  template <typename NodeType>
  Node& allocate_node(NodePool<NodeType>& pool);
  Node* create_node(Writer& writer, size_t height, std::span<const Slot> slots);

  bool is_before(Prefix prefix, const Entry& entry, const Boundary& boundary) const;
  size_t count_slots_before(const Node& node, Order order, const Boundary& boundary) const;
  void find_paths(std::span<const Entry> entries, std::span<Path> paths) const;
  template <typename Predicate>
  void insert_in_groups(Writer& writer, std::span<const Entry> entries,
                        const Predicate& should_insert);
  void insert_entry(Writer& writer, const Boundary& boundary, Entry entry);
  Split insert_below(Writer& writer, Node& node, const Boundary& boundary, Entry entry);
  Split split_node(Writer& writer, Node& node, size_t rank, const Slot& slot, Node* previous_child);

  const rocksdb::MemTableRep::KeyComparator& comparator_;
  std::array<Writer, 1 + ForkJoinPool::kMaxHelperCount> writers_;  // By thread index.
  std::atomic<size_t> memory_size_ = 0;
  alignas(64) std::atomic<Node*> root_;
};

// A position in a tree, which must outlive it. Not thread-safe.
class MemtableTree::Cursor {
 public:
  explicit Cursor(const MemtableTree& tree) : tree_(tree) {}

  bool is_valid() const { return rank_ < order_.get_count(); }
  Entry get_entry() const { return leaf_->entries[order_.get_slot(rank_)]; }

  void seek_at_or_after(rocksdb::Slice internal_key);
  void seek_at_or_before(rocksdb::Slice internal_key);
  void seek_to_first();
  void seek_to_last();
  void move_forward();
  void move_backward();

 private:
  // Moves to the leaf of the last entry before `boundary`, and to the rank that follows that entry.
  void descend_to(const Boundary& boundary);
  void seek_after(const Boundary& boundary);
  void seek_before(const Boundary& boundary);

  const MemtableTree& tree_;
  const Node* leaf_ = nullptr;
  Order order_;
  size_t rank_ = 0;
  Entry next_leaf_entry_ = nullptr;  // The first entry of the next leaf.
};

}  // namespace walshift::storage
