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

bool match_like(const Value& text, std::string_view pattern, bool ignores_case) {
  return ignores_case
             ? match_like_pattern(convert_to_lower(text.get_text()), convert_to_lower(pattern))
             : match_like_pattern(text.get_text(), pattern);
}

bool match_regular_expression(const Value& text, std::string_view pattern, bool ignores_case) {
  return RegularExpression::compile_pattern(pattern, ignores_case).has_match(text);
}

// Adds `symbol` with its negated (!) and case-insensitive (*) forms.
void add_match_operators(FunctionRegistry& registry, const std::string& symbol,
                         bool (*match)(const Value&, std::string_view, bool)) {
  for (const bool is_negated : {false, true}) {
    for (const bool ignores_case : {false, true}) {
      const std::string name = (is_negated ? "!" : "") + symbol + (ignores_case ? "*" : "");
      // The overload for character(n) keeps the trailing spaces, which a cast to text would remove.
      for (const Oid type : {kText, kBpchar}) {
        registry.add_scalar(name, {type, kText}, kBool, [=](const FunctionCall& call) {
          return Value::from_bool(match(call[0], call[1].get_text(), ignores_case) != is_negated);
        });
      }
    }
  }
}

}  // namespace

void add_pattern_operators(FunctionRegistry& registry) {
  add_match_operators(registry, "~~", match_like);
  add_match_operators(registry, "~", match_regular_expression);
  registry.add_scalar("like_escape", {kText, kText}, kText, convert_like_escape);
}

}  // namespace walshift::sql
