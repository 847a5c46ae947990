#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace walshift::types {

inline constexpr size_t kMaxNameSize = 63;

// Returns `name`, in double quotes if it is a keyword or not a plain lower-case identifier.
std::string quote_identifier(std::string_view name);

// Returns `text` as an SQL string literal.
std::string quote_literal(std::string_view text);

// Splits text such as `Public."Order Lines"` at `separator` into unquoted, case-folded names.
// Throws 42602 if it is malformed or empty.
std::vector<std::string> split_identifiers(std::string_view text, char separator = '.');

}  // namespace walshift::types
