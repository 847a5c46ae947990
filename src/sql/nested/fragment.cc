#include "sql/nested/fragment.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <charconv>
#include <ranges>

#include "common/bytes.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql {

std::optional<std::string> read_identifier(const Token& token) {
  if (token.kind == TokenKind::kWord) {
    return std::string(types::truncate_name(absl::AsciiStrToLower(std::string(token.text))));
  }
  if (token.kind != TokenKind::kQuotedIdentifier || token.text.size() < 3) {
    return std::nullopt;
  }
  return std::string(types::truncate_name(absl::StrReplaceAll(
      std::string(token.text.substr(1, token.text.size() - 2)), {{"\"\"", "\""}})));
}

uint32_t read_parameter_number(const Token& token) {
  uint32_t number = 0;
  if (token.kind == TokenKind::kParameter) {
    std::from_chars(token.text.begin() + 1, token.text.end(), number);
  }
  return number;
}

SqlFragment make_fragment(std::string text, std::span<const VariableName> visible_names,
                          NameConflict conflict, uint32_t index) {
  SqlFragment fragment{.text = std::move(text), .conflict = conflict, .index = index};
  absl::flat_hash_set<std::string> identifiers;
  absl::flat_hash_set<uint32_t> numbers;
  size_t token_count = 0;
  Lexer lexer(fragment.text);
  const bool is_select = lexer.read_token().is_keyword("select");
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token(), ++token_count) {
    if (std::optional<std::string> identifier = read_identifier(token)) {
      identifiers.insert(*std::move(identifier));
    } else if (const uint32_t number = read_parameter_number(token)) {
      numbers.insert(number);
    }
  }
  ByteWriter key_writer(fragment.cache_key);
  key_writer.write_fixed(uint8_t{0});
  key_writer.write_fixed(conflict);
  key_writer.write_string(fragment.text);
  for (const VariableName& variable : std::views::reverse(visible_names)) {
    if (const ParameterName& name = variable.name;
        identifiers.contains(name.name) || numbers.contains(name.number)) {
      fragment.variables.push_back(variable);
      key_writer.write_string(name.name);
      key_writer.write_string(identifiers.contains(name.label) ? name.label : "");
      key_writer.write_varint(name.number);
    }
  }
  key_writer.write_varint(fragment.variables.size());
  // A keyword such as NULL or current_date stays one, even if a quoted variable has its name.
  fragment.is_variable = is_select && token_count == 1 && !fragment.variables.empty() &&
                         (identifiers.empty() ||
                          types::quote_identifier(*identifiers.begin()) == *identifiers.begin());
  return fragment;
}

}  // namespace walshift::sql
