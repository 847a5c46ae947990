#pragma once

#include <map>
#include <string>

#include "sql/parser/node.h"

// Reads the option lists of statements, which consist of DefElem nodes. Thread-safe.
namespace walshift::sql {

// Returns the arguments by name, as pointers into `options`. Throws 42601 for a repeated name.
std::map<std::string, const Node*> read_options(const Node& options);

std::string read_string_option(const Node& argument);
// An absent `argument` means true. Throws 42601, naming the option `name`.
bool read_boolean_option(std::string_view name, const Node& argument);

}  // namespace walshift::sql
