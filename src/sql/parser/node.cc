#include "sql/parser/node.h"

#include <atomic>

namespace walshift::sql {
namespace {

const Node& get_absent_node() {
  static const Node absent;
  return absent;
}

}  // namespace

const Node& Node::operator[](std::string_view field_name) const {
  for (const Node& child : children_) {
    if (child.field_name_ == field_name) {
      // Threads share the trees of cached plans, so a repeated read must not write.
      if (!child.is_read()) {
        std::atomic_ref(child.is_read_).store(true, std::memory_order_relaxed);
      }
      return child;
    }
  }
  return get_absent_node();
}

bool Node::is_read() const { return std::atomic_ref(is_read_).load(std::memory_order_relaxed); }

const Node& Node::at(size_t index) const {
  return index < children_.size() ? children_[index] : get_absent_node();
}

std::vector<std::string> Node::get_strings() const {
  std::vector<std::string> strings;
  strings.reserve(children_.size());
  for (const Node& child : children_) {
    strings.push_back(child.string_);
  }
  return strings;
}

}  // namespace walshift::sql
