#include "types/identifier.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/error.h"
#include "types/text.h"

namespace walshift::types {
namespace {

// PostgreSQL 18's keywords, without the unreserved ones.
constexpr const char* kKeywords =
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

bool is_plain_identifier(const std::string& name) {
  static const absl::flat_hash_set<std::string> keywords = absl::StrSplit(kKeywords, ' ');
  const auto is_plain = [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  };
  return !name.empty() && !absl::ascii_isdigit(name[0]) && std::ranges::all_of(name, is_plain) &&
         !keywords.contains(name);
}

// Returns an empty string for a missing or unterminated identifier.
std::string read_identifier(Scanner& scanner, char separator) {
  if (!scanner.consume('"')) {
    return convert_to_lower(scanner.read_while(
        [&](char character) { return character != separator && !absl::ascii_isspace(character); }));
  }
  std::string name;
  while (!scanner.is_at_end()) {
    const char character = scanner.read_character();
    if (character == '"' && !scanner.consume('"')) {
      return name;
    }
    name += character;
  }
  return {};
}

}  // namespace

std::string quote_identifier(std::string_view name) {
  const std::string text(name);
  return is_plain_identifier(text) ? text : '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string quote_literal(std::string_view text) {
  return (text.find('\\') == std::string_view::npos ? "'" : "E'") +
         absl::StrReplaceAll(std::string(text), {{"'", "''"}, {"\\", "\\\\"}}) + '\'';
}

std::vector<std::string> split_identifiers(std::string_view text, char separator) {
  Scanner scanner(text);
  std::vector<std::string> names;
  do {
    scanner.skip_spaces();
    names.emplace_back(truncate_name(read_identifier(scanner, separator)));
    scanner.skip_spaces();
  } while (!names.back().empty() && scanner.consume(separator));
  if (names.back().empty() || !scanner.is_at_end()) {
    throw Error(sql_state::kInvalidName, "invalid name syntax: \"{}\"", text);
  }
  return names;
}

}  // namespace walshift::types
