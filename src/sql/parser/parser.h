#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/node.h"

// Thread-safe entry points to PostgreSQL's grammar. They throw 42601 for a syntax error and 54001
// for input that is nested too deeply.
namespace walshift::sql {

struct ParameterNames;

struct Statement {
  // For example a "SelectStmt" node. Never null.
  std::shared_ptr<const Node> root;
  // This statement's part of the input, without the semicolon.
  std::string text;
  // Byte offset of `text` in the input. "location" fields are also relative to the whole input.
  size_t offset = 0;

  // Set for a statement in a function's body. `text` is then only its key in the plan cache.
  std::shared_ptr<const ParameterNames> parameter_names{};
};

// Returns the measured peak memory of parsing and binding `text`. Stops counting when the result
// exceeds what any statement may use.
size_t estimate_statement_memory(std::string_view text);

// Returns the memory of `node` and its descendants.
size_t measure_tree_size(const Node& node);

// Parses zero or more statements. The trees of a long `text` hold work memory; throws 53200.
std::vector<Statement> parse_sql(std::string_view text);

// Like parse_sql, for a caller that has reserved estimate_statement_memory(text).
std::vector<Statement> parse_reserved_sql(std::string_view text);

// Parses one scalar expression, such as a stored DEFAULT or CHECK.
std::shared_ptr<const Node> parse_expression(std::string_view text);

}  // namespace walshift::sql
