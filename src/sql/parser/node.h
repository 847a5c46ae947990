#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace walshift::sql {

// A read-only parse tree node. Type and field names are those of PostgreSQL 15's parsenodes.h.
//
// libpg_query omits fields that are null, false, zero or empty. Reading one gives the absent node,
// whose getters return those defaults, so lookups can be chained: `node["ival"]["ival"]`.
// Enumerations are strings ("JOIN_LEFT") and are always present.
//
// A chain of set operations is flat: "larg" is its first operand, and the list "leadingOperations"
// has the "op", "all" and "rarg" of each operation before the last.
//
// A node owns its children. Thread-safe: only the flag of is_read changes.
class Node {
 public:
  // False for the absent node and for a null list element.
  explicit operator bool() const { return is_present_; }

  // "SelectStmt", "A_Const", "List", ... Empty for scalars, for list fields, and for fields whose
  // C type is one specific struct (InsertStmt.relation, TypeCast.typeName, SelectStmt.larg).
  std::string_view get_type() const { return type_; }
  bool has_type(std::string_view type) const { return type_ == type; }

  // Marks the field as read (unread_fields.h).
  const Node& operator[](std::string_view field_name) const;
  bool is_read() const;
  // Empty for an element of a list.
  const std::string& get_field_name() const { return field_name_; }

  // True in a result of parse_expression, which has text from the catalog.
  bool is_stored() const { return is_stored_; }

  // The 1-based character position in the input, or 0 if the node has no location.
  uint32_t get_position() const { return position_; }

  // Elements of a list field or a List node; fields of any other node.
  std::vector<Node>::const_iterator begin() const { return children_.begin(); }
  std::vector<Node>::const_iterator end() const { return children_.end(); }
  size_t size() const { return children_.size(); }
  bool empty() const { return children_.empty(); }
  // Returns the absent node if `index` is out of range.
  const Node& at(size_t index) const;

  // Scalar fields, and the values of String, Float (as a string), Integer and Boolean nodes.
  const std::string& get_string() const { return string_; }
  int64_t get_integer() const { return integer_; }
  bool get_boolean() const { return integer_ != 0; }
  // Returns the values of a list of String nodes, such as a qualified name.
  std::vector<std::string> get_strings() const;

 private:
  friend class TreeBuilder;

  bool is_present_ = false;
  bool is_stored_ = false;
  mutable bool is_read_ = false;
  uint32_t position_ = 0;
  std::string type_;
  std::string field_name_;
  std::string string_;
  int64_t integer_ = 0;
  std::vector<Node> children_;
};

}  // namespace walshift::sql
