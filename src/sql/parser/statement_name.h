#pragma once

#include <string>

#include "sql/parser/node.h"

namespace walshift::sql {

// Returns the SQL keywords of a statement that Walshift does not support, such as "CREATE DOMAIN".
std::string get_statement_name(const Node& statement);

// Turns an enumerator such as "OBJECT_FOREIGN_TABLE" or "AT_ChangeOwner" into upper-case words.
std::string describe_enumerator(std::string_view enumerator);

}  // namespace walshift::sql
