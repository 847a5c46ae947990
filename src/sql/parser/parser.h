#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/node.h"

// Thread-safe entry points to PostgreSQL's grammar. They throw 42601 for a syntax error and 54001
// for input that is nested too deeply.
namespace walshift::sql {

struct Statement {
  // For example a "SelectStmt" node. Never null.
  std::shared_ptr<const Node> root;
  // This statement's part of the input, without the semicolon.
  std::string text;
  // Byte offset of `text` in the input. "location" fields are also relative to the whole input.
  size_t offset = 0;
};

// Parses zero or more statements.
std::vector<Statement> parse_sql(std::string_view text);

// Parses one scalar expression, such as a stored DEFAULT or CHECK.
std::shared_ptr<const Node> parse_expression(std::string_view text);

}  // namespace walshift::sql
