#pragma once

#include <absl/hash/hash.h>

#include <memory>
#include <utility>
#include <vector>

namespace walshift::catalog {

// An ordered map that is copied in constant time. An update copies O(log n) nodes and shares the
// rest with the map's copies, which other threads may read meanwhile. It is a treap whose
// priorities are the hashes of the keys.
template <typename Key, typename Value>
class PersistentMap {
 public:
  using Entry = std::pair<Key, Value>;

  // Returns nullptr if `key` is absent. The result is valid until this map changes.
  const Value* find_value(const Key& key) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      if (key == node->entry.first) {
        return &node->entry.second;
      }
      node = (key < node->entry.first ? node->left : node->right).get();
    }
    return nullptr;
  }

  bool is_empty() const { return root_ == nullptr; }

  void set_value(const Key& key, Value value) {
    root_ = insert_entry(root_, {key, std::move(value)});
  }

  void erase_key(const Key& key) {
    if (find_value(key) != nullptr) {
      root_ = remove_key(*root_, key);
    }
  }

  // In ascending key order.
  std::vector<Entry> list_entries() const {
    std::vector<Entry> entries;
    append_entries(root_, entries);
    return entries;
  }

 private:
  struct Node;
  using NodePtr = std::shared_ptr<const Node>;
  struct Node {
    Entry entry;
    NodePtr left;
    NodePtr right;

    size_t get_priority() const { return absl::Hash<Key>()(entry.first); }
  };

  static NodePtr make_node(const Entry& entry, NodePtr left, NodePtr right) {
    return std::make_shared<const Node>(Node{entry, std::move(left), std::move(right)});
  }

  static NodePtr insert_entry(const NodePtr& node, const Entry& entry) {
    if (node == nullptr) {
      return make_node(entry, nullptr, nullptr);
    }
    if (entry.first == node->entry.first) {
      return make_node(entry, node->left, node->right);
    }
    if (entry.first < node->entry.first) {
      const NodePtr child = insert_entry(node->left, entry);
      return child->get_priority() > node->get_priority()
                 ? make_node(child->entry, child->left,
                             make_node(node->entry, child->right, node->right))
                 : make_node(node->entry, child, node->right);
    }
    const NodePtr child = insert_entry(node->right, entry);
    return child->get_priority() > node->get_priority()
               ? make_node(child->entry, make_node(node->entry, node->left, child->left),
                           child->right)
               : make_node(node->entry, node->left, child);
  }

  // `key` must be present.
  static NodePtr remove_key(const Node& node, const Key& key) {
    if (key == node.entry.first) {
      return join_trees(node.left, node.right);
    }
    return key < node.entry.first ? make_node(node.entry, remove_key(*node.left, key), node.right)
                                  : make_node(node.entry, node.left, remove_key(*node.right, key));
  }

  // All keys of `left` must precede those of `right`.
  static NodePtr join_trees(const NodePtr& left, const NodePtr& right) {
    if (left == nullptr || right == nullptr) {
      return left == nullptr ? right : left;
    }
    return left->get_priority() > right->get_priority()
               ? make_node(left->entry, left->left, join_trees(left->right, right))
               : make_node(right->entry, join_trees(left, right->left), right->right);
  }

  static void append_entries(const NodePtr& node, std::vector<Entry>& entries) {
    if (node != nullptr) {
      append_entries(node->left, entries);
      entries.push_back(node->entry);
      append_entries(node->right, entries);
    }
  }

  NodePtr root_;
};

}  // namespace walshift::catalog
