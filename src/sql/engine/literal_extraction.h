#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"

namespace walshift::sql {

// A statement with $1, $2, ... in place of its literals. The vectors have an element for each.
struct StatementTemplate {
  std::string text;
  std::vector<std::string> literals;      // In the text format of their type.
  std::vector<Oid> literal_types;         // 0 for a string, whose type depends on its context.
  std::vector<size_t> parameter_offsets;  // In `text`, where " $n " begins.
};

// Returns the type of an integer literal, or nullopt if a preceding minus sign could change it.
std::optional<Oid> find_integer_type(std::string_view digits);

// Replaces the literals that mean the same as a parameter would. Returns nullopt unless `text` is
// one SELECT, INSERT, UPDATE or DELETE with such a literal. In the rare places where the grammar
// requires a literal and this does not know it, the result fails to parse or bind.
std::optional<StatementTemplate> extract_literals(std::string_view text);

// Splits `text` at its semicolons if it has several statements, and each is of the kinds above or
// begins or ends a transaction. Otherwise the result is empty. It does not check their syntax.
std::vector<std::string_view> split_statements(std::string_view text);

}  // namespace walshift::sql
