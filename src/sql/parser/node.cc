#include "sql/parser/node.h"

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
      return child;
    }
  }
  return get_absent_node();
}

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
