#include "catalog/identifier.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

namespace walshift::catalog {
namespace {

// The keywords of PostgreSQL 18 that are not in the "unreserved" category.
constexpr char kReservedKeywords[] =
    "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit "
    "boolean both case cast char character check coalesce collate collation column concurrently "
    "constraint create cross current_catalog current_date current_role current_schema "
    "current_time current_timestamp current_user dec decimal default deferrable desc distinct do "
    "else end except exists extract false fetch float for foreign freeze from full grant "
    "greatest group grouping having ilike in initially inner inout int integer intersect "
    "interval into is isnull join json json_array json_arrayagg json_exists json_object "
    "json_objectagg json_query json_scalar json_serialize json_table json_value lateral leading "
    "least left like limit localtime localtimestamp merge_action national natural nchar none "
    "normalize not notnull null nullif numeric offset on only or order out outer overlaps "
    "overlay placing position precision primary real references returning right row select "
    "session_user setof similar smallint some substring symmetric system_user table tablesample "
    "then time timestamp to trailing treat trim true union unique user using values varchar "
    "variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists "
    "xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable ";

bool needs_quotes(std::string_view name) {
  static const std::set<std::string, std::less<>> keywords =
      absl::StrSplit(kReservedKeywords, ' ', absl::SkipEmpty());
  return name.empty() || absl::ascii_isdigit(name.front()) ||
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz_0123456789") != name.npos ||
         keywords.contains(name);
}

std::string add_quotes(std::string_view text, char quote) {
  std::string quoted(1, quote);
  for (const char character : text) {
    quoted.append(character == quote ? 2 : 1, character);
  }
  return quoted + quote;
}

void skip_whitespace(std::string_view& text) {
  text.remove_prefix(std::ranges::find_if_not(text, absl::ascii_isspace) - text.begin());
}

// Consumes one identifier of `text`. Returns an empty string for invalid syntax.
std::string read_identifier(std::string_view& text, char separator) {
  std::string name;
  if (!text.starts_with('"')) {
    for (; !text.empty() && text[0] != separator && !absl::ascii_isspace(text[0]);
         text.remove_prefix(1)) {
      name += absl::ascii_tolower(text[0]);
    }
    return name;
  }
  while (true) {
    const size_t end = text.find('"', 1);
    if (end == text.npos) {
      return {};
    }
    name += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (!text.starts_with('"')) {
      return name;
    }
    name += '"';
  }
}

}  // namespace

std::string quote_identifier(std::string_view name) {
  return needs_quotes(name) ? add_quotes(name, '"') : std::string(name);
}

std::string quote_qualified_name(std::string_view schema_name, std::string_view name) {
  return quote_identifier(schema_name) + '.' + quote_identifier(name);
}

std::string quote_literal(std::string_view text) { return add_quotes(text, '\''); }

std::optional<std::vector<std::string>> split_identifiers(std::string_view text, char separator) {
  std::vector<std::string> names;
  for (skip_whitespace(text); !text.empty(); skip_whitespace(text)) {
    if (!names.empty()) {
      if (text[0] != separator) {
        return std::nullopt;
      }
      text.remove_prefix(1);
      skip_whitespace(text);
    }
    if (names.emplace_back(read_identifier(text, separator)).empty()) {
      return std::nullopt;
    }
  }
  return names;
}

}  // namespace walshift::catalog
