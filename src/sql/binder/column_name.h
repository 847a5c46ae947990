#pragma once

#include <string>

#include "sql/parser/node.h"

namespace walshift::sql {

// Returns the name that PostgreSQL gives a select list entry without an alias. Thread-safe.
std::string derive_column_name(const Node& expression);

// Returns the lower-case keyword of a SQLValueFunction node, such as "current_date".
std::string get_value_function_name(const Node& node);

}  // namespace walshift::sql
