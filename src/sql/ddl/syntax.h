#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "sql/parser/node.h"

// Reads the parse tree fragments that several DDL statements share.
namespace walshift::sql::ddl {

struct QualifiedName {
  std::string database_name;
  std::string schema_name;
  std::string name;
};

QualifiedName read_range_variable(const Node& range_variable);
QualifiedName make_qualified_name(std::vector<std::string> parts);

// Throws 0A000 if `node` has one of the fields. Each pair is a field name and its SQL construct.
void reject_fields(const Node& node,
                   std::initializer_list<std::pair<std::string_view, std::string_view>> fields);

// Throws 0A000 for a TEMPORARY or UNLOGGED relation.
void require_permanent_relation(const Node& range_variable);

// Accepts the WITH parameters that only tune PostgreSQL's heap, and throws 0A000 for others.
void check_storage_parameters(const Node& options);

inline bool has_cascade(const Node& statement) {
  return statement["behavior"].get_string() == "DROP_CASCADE";
}

}  // namespace walshift::sql::ddl
