#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

// Converts names to and from SQL text, as PostgreSQL does.
namespace walshift::catalog {

inline constexpr size_t kMaxIdentifierSize = 63;

// Adds double quotes unless the parser reads `name` back unchanged without them.
std::string quote_identifier(std::string_view name);
std::string quote_qualified_name(std::string_view schema_name, std::string_view name);

// Returns a string constant for standard_conforming_strings = on.
std::string quote_literal(std::string_view text);

// Splits `text`, removes quotes and folds unquoted names to lower case. Returns nullopt for
// invalid syntax.
std::optional<std::vector<std::string>> split_identifiers(std::string_view text, char separator);

}  // namespace walshift::catalog
