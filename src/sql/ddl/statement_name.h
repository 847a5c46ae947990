#pragma once

#include <string>

#include "sql/parser/node.h"

namespace walshift::sql {

// Returns the SQL keywords of a statement that Walshift does not support, such as "CREATE TRIGGER".
std::string get_statement_name(const Node& statement);

}  // namespace walshift::sql
