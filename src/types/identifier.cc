#include "types/identifier.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/error.h"
#include "types/keywords.h"
#include "types/text.h"

namespace walshift::types {
namespace {

bool is_reserved_word(const std::string& name) {
  static const absl::flat_hash_set<std::string> words = [] {
    absl::flat_hash_set<std::string> result;
    for (const auto& [word, keyword] : get_keywords()) {
      if (keyword.category != KeywordCategory::kUnreserved) {
        result.emplace(word);
      }
    }
    return result;
  }();
  return words.contains(name);
}

bool is_plain_identifier(const std::string& name) {
  const auto is_plain = [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  };
  return !name.empty() && !absl::ascii_isdigit(name[0]) && std::ranges::all_of(name, is_plain) &&
         !is_reserved_word(name);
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
