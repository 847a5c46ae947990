#pragma once

#include <string>

#include "catalog/objects.h"
#include "sql/parser/node.h"

namespace walshift::sql {

// Returns the name that PostgreSQL gives a select list entry without an alias. Thread-safe.
std::string derive_column_name(const Node& expression);

bool is_system_column_name(std::string_view name);

// Returns the lower-case keyword of a SQLValueFunction node, such as "current_date".
std::string get_value_function_name(const Node& node);

// Returns the names that pg_attribute has for the key columns and included columns of `index`.
std::vector<std::string> list_index_column_names(const catalog::Table& table,
                                                 const catalog::Index& index);

}  // namespace walshift::sql
