#include "storage/memtable_tree.h"

#include <algorithm>

#include "common/bytes.h"
#include "storage/prefetch.h"

namespace walshift::storage {

rocksdb::Slice MemtableTree::get_internal_key(Entry entry) {
  constexpr size_t kMaxLengthSize = 5;
  ByteReader reader({entry, kMaxLengthSize});
  const size_t size = reader.read_varint();
  return {reader.get_remaining().data(), size};
}

MemtableTree::Order MemtableTree::Order::add_next_slot(size_t rank) const {
  const size_t shift = 4 * rank + 4;
  const uint64_t lower_bits = bits & ((uint64_t{1} << shift) - 1);
  return {((bits - lower_bits) << 4) | (get_count() << shift) | (lower_bits + 1)};
}

MemtableTree::MemtableTree(const rocksdb::MemTableRep::KeyComparator& comparator)
    : comparator_(comparator), root_(create_node(writers_[0], 0, {})) {}

MemtableTree::Boundary MemtableTree::make_boundary(rocksdb::Slice internal_key,
                                                   bool is_after_equal_entries) {
  return {make_key_prefix({internal_key.data(), internal_key.size() - sizeof(uint64_t)}),
          internal_key, is_after_equal_entries};
}

MemtableTree::Slot MemtableTree::read_slot(const Node& node, size_t slot_index) {
  return {
      node.prefixes[slot_index], node.entries[slot_index],
      node.height > 0 ? static_cast<const InnerNode&>(node).children[slot_index].load() : nullptr};
}

MemtableTree::Slot MemtableTree::make_parent_slot(Node& child) {
  Slot slot = read_slot(child, child.order.load().get_slot(0));
  slot.child = &child;
  return slot;
}

void MemtableTree::add_slot(Node& node, size_t rank, const Slot& slot) {
  const Order order = node.order.load(std::memory_order_relaxed);
  const size_t slot_index = order.get_count();
  node.prefixes[slot_index] = slot.prefix;
  node.entries[slot_index] = slot.entry;
  if (node.height > 0) {
    static_cast<InnerNode&>(node).children[slot_index].store(slot.child, std::memory_order_relaxed);
  }
  node.order.store(order.add_next_slot(rank), std::memory_order_release);
}

// Requests all cache lines of the child at once, so that its search waits for memory only once.
MemtableTree::Node* MemtableTree::load_child(const Node& node, size_t slot_index) {
  Node* child = static_cast<const InnerNode&>(node).children[slot_index].load();
  const size_t size = node.height > 1 ? sizeof(InnerNode) : sizeof(Node);
  for (size_t offset = 0; offset < size; offset += alignof(Node)) {
    __builtin_prefetch(reinterpret_cast<const char*>(child) + offset);
  }
  return child;
}

template <typename NodeType>
MemtableTree::Node& MemtableTree::allocate_node(NodePool<NodeType>& pool) {
  using Block = std::array<NodeType, NodePool<NodeType>::kBlockNodeCount>;
  const size_t index = pool.node_count++ % std::tuple_size_v<Block>;
  if (index == 0) {
    pool.blocks.push_back(std::make_unique_for_overwrite<Block>());
    memory_size_.fetch_add(sizeof(Block), std::memory_order_relaxed);
  }
  return (*pool.blocks.back())[index];
}

MemtableTree::Node* MemtableTree::create_node(Writer& writer, size_t height,
                                              std::span<const Slot> slots) {
  Node& node = height > 0 ? allocate_node(writer.inner_nodes) : allocate_node(writer.leaves);
  node.height = static_cast<uint8_t>(height);
  for (size_t rank = 0; rank < slots.size(); ++rank) {
    add_slot(node, rank, slots[rank]);
  }
  return &node;
}

bool MemtableTree::is_before(Prefix prefix, const Entry& entry, const Boundary& boundary) const {
  if (prefix != boundary.prefix) {
    return prefix < boundary.prefix;
  }
  const int comparison =
      boundary.internal_key.empty() ? 0 : comparator_(entry, boundary.internal_key);
  return comparison < 0 || (comparison == 0 && boundary.is_after_equal_entries);
}

size_t MemtableTree::count_slots_before(const Node& node, Order order,
                                        const Boundary& boundary) const {
  size_t low = node.height > 0 ? 1 : 0;
  for (size_t high = order.get_count(); low < high;) {
    const size_t middle = (low + high) / 2;
    const size_t slot_index = order.get_slot(middle);
    const bool is_lower = is_before(node.prefixes[slot_index], node.entries[slot_index], boundary);
    low = is_lower ? middle + 1 : low;
    high = is_lower ? high : middle;
  }
  return low;
}

void MemtableTree::insert_entry(Entry entry) {
  insert_entry(writers_[0], make_boundary(get_internal_key(entry), false), entry);
}

void MemtableTree::insert_entry(Writer& writer, const Boundary& boundary, Entry entry) {
  if (writer.last_leaf != nullptr && !writer.last_leaf->is_full() &&
      (writer.next_leaf_slot.entry == nullptr ||
       !is_before(writer.next_leaf_slot.prefix, writer.next_leaf_slot.entry, boundary)) &&
      is_before(writer.last_slot.prefix, writer.last_slot.entry, boundary)) {
    insert_below(writer, *writer.last_leaf, boundary, entry);
    return;
  }
  writer.last_leaf = nullptr;
  writer.next_leaf_slot = {};
  Node& root = *root_.load();
  const Split split = insert_below(writer, root, boundary, entry);
  if (split.right != nullptr) {
    root_ = create_node(writer, root.height + 1,
                        std::array{make_parent_slot(*split.left), make_parent_slot(*split.right)});
  }
}

// Descends one level at a time for all entries, so that a node arrives while others are searched.
void MemtableTree::find_paths(std::span<const Entry> entries, std::span<Path> paths) const {
  Node* root = root_.load();
  for (size_t index = 0; index < entries.size(); ++index) {
    paths[index] = {make_boundary(get_internal_key(entries[index]), false), entries[index], root};
  }
  for (size_t height = root->height; height > 0; --height) {
    const Node* parent = nullptr;
    Order order;
    size_t rank = 0;
    Node* child = nullptr;
    for (Path& path : paths) {
      // The entries ascend, so one comparison often shows that the previous child is the right one.
      if (path.node != parent ||
          (rank < order.get_count() &&
           is_before(parent->prefixes[order.get_slot(rank)], parent->entries[order.get_slot(rank)],
                     path.boundary))) {
        parent = path.node;
        order = parent->order.load();
        rank = count_slots_before(*parent, order, path.boundary);
        child = load_child(*parent, order.get_slot(rank - 1));
      }
      path.subtree = height == kSubtreeHeight ? path.node : path.subtree;
      path.node = child;
    }
  }
}

template <typename Predicate>
void MemtableTree::insert_in_groups(Writer& writer, std::span<const Entry> entries,
                                    const Predicate& should_insert) {
  std::array<Path, kPrefetchGroupSize> group;
  while (!entries.empty()) {
    const std::span paths = std::span(group).first(std::min(group.size(), entries.size()));
    find_paths(entries.first(paths.size()), paths);
    entries = entries.subspan(paths.size());
    for (const Path& path : paths) {
      if (!should_insert(path)) {
        continue;
      }
      // Only a full leaf is ever replaced, or loses a part of its key range.
      if (Node& leaf = *path.node; leaf.is_full()) {
        insert_entry(writer, path.boundary, path.entry);
      } else {
        add_slot(leaf, count_slots_before(leaf, leaf.order.load(), path.boundary),
                 {path.boundary.prefix, path.entry});
      }
    }
  }
}

void MemtableTree::insert_entries(std::span<const Entry> entries) {
  insert_in_groups(writers_[0], entries, [](const Path&) { return true; });
}

// No call changes the nodes above the subtrees, so all agree on which subtree has an entry.
void MemtableTree::insert_entries_concurrently(std::span<const Entry> entries, size_t thread_index,
                                               std::vector<Entry>& remaining_entries) {
  const Node* shared_subtree = nullptr;  // It can belong to a call with earlier entries.
  insert_in_groups(writers_[thread_index], entries, [&](const Path& path) {
    shared_subtree = shared_subtree != nullptr ? shared_subtree : path.subtree;
    if (path.subtree == shared_subtree || (path.node->is_full() && path.subtree->is_full())) {
      remaining_entries.push_back(path.entry);
      return false;
    }
    return true;
  });
}

MemtableTree::Split MemtableTree::insert_below(Writer& writer, Node& node, const Boundary& boundary,
                                               Entry entry) {
  const Order order = node.order.load();
  const size_t rank = count_slots_before(node, order, boundary);
  Slot slot{boundary.prefix, entry};
  Split child_split;
  if (node.height > 0) {
    if (rank < order.get_count()) {
      writer.next_leaf_slot = read_slot(node, order.get_slot(rank));
    }
    child_split =
        insert_below(writer, *load_child(node, order.get_slot(rank - 1)), boundary, entry);
    if (child_split.right == nullptr) {
      return {};
    }
    slot = make_parent_slot(*child_split.right);
  }
  if (order.get_count() == kSlotCount) {
    return split_node(writer, node, rank, slot, child_split.left);
  }
  add_slot(node, rank, slot);
  if (node.height > 0) {
    // After add_slot: a reader that finds the left half must also find the right half.
    static_cast<InnerNode&>(node).children[order.get_slot(rank - 1)].store(
        child_split.left, std::memory_order_release);
  } else {
    writer.last_leaf = &node;
    writer.last_slot = slot;
  }
  return {};
}

// Adds `slot` at `rank` of a copy, in which `previous_child` replaces the child that precedes it.
MemtableTree::Split MemtableTree::split_node(Writer& writer, Node& node, size_t rank,
                                             const Slot& slot, Node* previous_child) {
  const Order order = node.order.load();
  // Ascending keys fill their leaves completely, if each split follows the newest key.
  const bool is_ascending = node.height == 0 && !node.has_overflowed && rank > 0 &&
                            order.get_slot(rank - 1) == kSlotCount - 1;
  if (is_ascending && rank == kSlotCount) {
    node.has_overflowed = true;
    return {&node, create_node(writer, 0, {&slot, 1})};
  }
  std::array<Slot, kSlotCount + 1> slots;
  for (size_t index = 0; index < kSlotCount; ++index) {
    slots[index < rank ? index : index + 1] = read_slot(node, order.get_slot(index));
  }
  slots[rank] = slot;
  if (node.height > 0) {
    slots[rank - 1].child = previous_child;
  }
  const size_t left_count = is_ascending ? rank + 1 : slots.size() / 2;
  return {create_node(writer, node.height, std::span(slots).first(left_count)),
          create_node(writer, node.height, std::span(slots).subspan(left_count))};
}

void MemtableTree::Cursor::descend_to(const Boundary& boundary) {
  next_leaf_entry_ = nullptr;
  const Node* node = tree_.root_.load();
  while (true) {
    order_ = node->order.load();
    rank_ = tree_.count_slots_before(*node, order_, boundary);
    if (node->height == 0) {
      leaf_ = node;
      return;
    }
    const Node* child = load_child(*node, order_.get_slot(rank_ - 1));
    // Otherwise `child` may be only the left half of the child that `order_` refers to.
    if (node->order.load().bits == order_.bits) {
      if (rank_ < order_.get_count()) {
        next_leaf_entry_ = node->entries[order_.get_slot(rank_)];
      }
      node = child;
    }
  }
}

void MemtableTree::Cursor::seek_after(const Boundary& boundary) {
  seek_before(boundary);
  move_forward();
}

void MemtableTree::Cursor::seek_before(const Boundary& boundary) {
  descend_to(boundary);
  --rank_;  // Wraps around to an invalid rank if no entry is before `boundary`.
}

void MemtableTree::Cursor::seek_at_or_after(rocksdb::Slice internal_key) {
  seek_after(make_boundary(internal_key, false));
}

void MemtableTree::Cursor::seek_at_or_before(rocksdb::Slice internal_key) {
  seek_before(make_boundary(internal_key, true));
}

void MemtableTree::Cursor::seek_to_first() { seek_after({}); }

void MemtableTree::Cursor::seek_to_last() { seek_before({~Prefix{0}, {}, true}); }

void MemtableTree::Cursor::move_forward() {
  if (++rank_ != order_.get_count() || next_leaf_entry_ == nullptr) {
    return;
  }
  // A split publishes its right half first, so this leaf can be the one that it replaces.
  if (const Entry last_entry = leaf_->entries[order_.get_slot(rank_ - 1)];
      tree_.comparator_(next_leaf_entry_, last_entry) <= 0) [[unlikely]] {
    seek_after(make_boundary(get_internal_key(last_entry), true));
    return;
  }
  seek_at_or_before(get_internal_key(next_leaf_entry_));
  for (size_t slot_index = 0; slot_index < order_.get_count(); ++slot_index) {
    __builtin_prefetch(leaf_->entries[slot_index]);
  }
}

void MemtableTree::Cursor::move_backward() {
  if (rank_ > 0) {
    --rank_;
  } else {
    seek_before(make_boundary(get_internal_key(get_entry()), false));
  }
}

}  // namespace walshift::storage
