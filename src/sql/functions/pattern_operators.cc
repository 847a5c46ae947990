#include <re2/re2.h>

#include "common/error.h"
#include "runtime/task.h"
#include "sql/functions/builtins.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using namespace types;

// Backtracking to the latest % suffices, because it can absorb whatever an earlier one could.
bool match_like_pattern(std::string_view text, std::string_view pattern, bool ignores_case) {
  if (ignores_case) {
    return match_like_pattern(convert_to_lower(text), convert_to_lower(pattern), false);
  }
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  while (!text.empty()) {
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
      runtime::yield_if_due();
      retry_text.remove_prefix(get_character_prefix(retry_text, 1).size());
      pattern = *retry_pattern;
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
  for (std::string_view pattern = call[0].get_text(); !pattern.empty();) {
    const std::string_view character = get_character_prefix(pattern, 1);
    const bool is_escape = character == escape && !is_after_escape;
    result += is_escape ? "\\" : character == "\\" && !is_after_escape ? "\\\\" : character;
    is_after_escape = is_escape;
    pattern.remove_prefix(character.size());
  }
  return Value::from_text(result);
}

std::unique_ptr<RE2> compile_regular_expression(std::string_view pattern, bool ignores_case) {
  // RE2 reads these two as word boundaries, and PostgreSQL as a backspace and a backslash.
  for (Scanner scanner(pattern); !scanner.is_at_end(); scanner.read_character()) {
    if (scanner.consume('\\') && absl::ascii_tolower(scanner.peek_character()) == 'b') {
      throw_unsupported("\\b or \\B in a regular expression");
    }
  }
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  options.set_case_sensitive(!ignores_case);
  auto expression = std::make_unique<RE2>(std::string(pattern), options);
  if (!expression->ok()) {
    throw Error(sql_state::kInvalidRegularExpression, "invalid regular expression: {}",
                expression->error());
  }
  return expression;
}

bool match_regular_expression(std::string_view text, std::string_view pattern, bool ignores_case) {
  constexpr size_t kMaxCachedExpressions = 32;
  thread_local std::map<std::pair<std::string, bool>, std::unique_ptr<RE2>> cache;
  if (cache.size() > kMaxCachedExpressions) {
    cache.clear();
  }
  std::unique_ptr<RE2>& expression = cache[{std::string(pattern), ignores_case}];
  if (!expression) {
    expression = compile_regular_expression(pattern, ignores_case);
  }
  return RE2::PartialMatch({text.data(), text.size()}, *expression);
}

// Adds `symbol` with its negated (!) and case-insensitive (*) forms.
void add_match_operators(FunctionRegistry& registry, const std::string& symbol,
                         bool (*match)(std::string_view, std::string_view, bool)) {
  for (const bool is_negated : {false, true}) {
    for (const bool ignores_case : {false, true}) {
      const std::string name = (is_negated ? "!" : "") + symbol + (ignores_case ? "*" : "");
      // The overload for character(n) keeps the trailing spaces, which a cast to text would remove.
      for (const Oid type : {kText, kBpchar}) {
        registry.add_scalar(name, {type, kText}, kBool, [=](const FunctionCall& call) {
          return Value::from_bool(match(call[0].get_text(), call[1].get_text(), ignores_case) !=
                                  is_negated);
        });
      }
    }
  }
}

}  // namespace

void add_pattern_operators(FunctionRegistry& registry) {
  add_match_operators(registry, "~~", match_like_pattern);
  add_match_operators(registry, "~", match_regular_expression);
  registry.add_scalar("like_escape", {kText, kText}, kText, convert_like_escape);
  // Without these overloads, the pattern in substring(a FROM '2') would be read as a position.
  for (const size_t parameter_count : {2, 3}) {
    registry.add_scalar(
        "substring", std::vector<FunctionParameter>(parameter_count, {kText}), kText,
        [](const FunctionCall&) -> Value { throw_unsupported("substring with a pattern"); });
  }
}

}  // namespace walshift::sql
