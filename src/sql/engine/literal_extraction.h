#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"

namespace walshift::sql {

// A statement with $1, $2, ... in place of its literals. Both vectors have an element for each.
struct StatementTemplate {
  std::string text;
  std::vector<std::string> literals;  // In the text format of their type.
  std::vector<Oid> literal_types;     // 0 for a string, whose type depends on its context.
};

// Returns nullopt unless `text` is one SELECT, INSERT, UPDATE or DELETE with literals, and each of
// them means the same as a parameter would. Where the grammar requires a literal, as in
// numeric(10, 2), the result fails to parse or bind.
std::optional<StatementTemplate> extract_literals(std::string_view text);

}  // namespace walshift::sql
