#include "common/error.h"
#include "sql/functions/builtins.h"
#include "sql/functions/regular_expression.h"
#include "types/byte_loops.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using namespace types;

// Returns the first offset of `text` at which the first byte of `pattern` can match, or its size.
size_t find_match_candidate(std::string_view text, std::string_view pattern) {
  if (pattern.empty()) {
    return text.size();
  }
  const bool is_literal = pattern[0] != '_' && pattern[0] != '\\';
  return is_literal ? std::min(text.find(pattern[0]), text.size()) : 0;
}

// Backtracking to the latest % suffices, because it can absorb whatever an earlier one could.
bool match_like_pattern(std::string_view text, std::string_view pattern) {
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  for (YieldCounter counter; !text.empty(); counter.count_iteration()) {
    if (pattern == "\\") {
      throw Error(sql_state::kInvalidEscapeSequence,
                  "LIKE pattern must not end with escape character");
    }
    const size_t literal_offset = pattern.starts_with('\\') ? 1 : 0;
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      retry_pattern = pattern;
      retry_text = text;
    } else if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      text.remove_prefix(get_character_prefix(text, 1).size());
    } else if (!pattern.empty() && pattern[literal_offset] == text[0]) {
      pattern.remove_prefix(literal_offset + 1);
      text.remove_prefix(1);
    } else if (retry_pattern) {
      retry_text.remove_prefix(get_character_prefix(retry_text, 1).size());
      pattern = *retry_pattern;
      retry_text.remove_prefix(find_match_candidate(retry_text, pattern));
      text = retry_text;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == std::string_view::npos;
}

// Rewrites a LIKE pattern with another escape character to use the backslash.
Value convert_like_escape(const FunctionCall& call) {
  const std::string_view escape = call[1].get_text();
  if (count_characters(escape) > 1) {
    throw Error(sql_state::kInvalidEscapeSequence,
                "invalid escape string \"{}\": expected at most one character", escape);
  }
  std::string result;
  bool is_after_escape = false;
  YieldCounter counter;
  for (std::string_view pattern = call[0].get_text(); !pattern.empty(); counter.count_iteration()) {
    const std::string_view character = get_character_prefix(pattern, 1);
    const bool is_escape = character == escape && !is_after_escape;
    result += is_escape ? "\\" : character == "\\" && !is_after_escape ? "\\\\" : character;
    is_after_escape = is_escape;
    pattern.remove_prefix(character.size());
  }
  return Value::from_text(result);
}

bool match_like(const Value& text, std::string_view pattern, bool ignores_case,
                CharacterRules rules) {
  return ignores_case ? match_like_pattern(convert_case(text.get_text(), LetterCase::kLower, rules),
                                           convert_case(pattern, LetterCase::kLower, rules))
                      : match_like_pattern(text.get_text(), pattern);
}

bool match_regular_expression(const Value& text, std::string_view pattern, bool ignores_case,
                              CharacterRules rules) {
  return RegularExpression::compile_pattern(pattern, ignores_case, rules, text.get_text())
      .has_match(text);
}

// Adds the operator `symbol` and its negation. A final * makes it ignore case.
void add_match_operators(FunctionRegistry& registry, const std::string& symbol,
                         CharacterRules rules) {
  const auto match = symbol.starts_with("~~") ? match_like : match_regular_expression;
  const bool ignores_case = symbol.ends_with('*');
  for (const bool is_negated : {false, true}) {
    // The overload for character(n) keeps the trailing spaces, which a cast to text would remove.
    for (const Oid type : {kText, kBpchar}) {
      registry.add_scalar(
          (is_negated ? "!" : "") + symbol, {type, kText}, kBool, [=](const FunctionCall& call) {
            return Value::from_bool(match(call[0], call[1].get_text(), ignores_case, rules) !=
                                    is_negated);
          });
    }
  }
}

void add_collated_operators(FunctionRegistry& registry, CharacterRules rules) {
  for (const char* symbol : {"~~*", "~", "~*"}) {
    add_match_operators(registry, symbol, rules);
  }
}

}  // namespace

void add_pattern_operators(FunctionRegistry& registry) {
  add_match_operators(registry, "~~", CharacterRules::kAscii);
  registry.add_collated_functions(add_collated_operators);
  registry.add_scalar("like_escape", {kText, kText}, kText, convert_like_escape);
}

}  // namespace walshift::sql
