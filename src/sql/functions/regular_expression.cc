#include "sql/functions/regular_expression.h"

#include <re2/re2.h>

#include <map>

#include "common/error.h"
#include "runtime/task.h"
#include "types/datetime.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

// RE2 rewrites [kK] as a case-insensitive k, which in an alternation also matches the Kelvin sign.
// A zero byte as a third member prevents that, and never occurs in a text value.
constexpr std::string_view kClassStart = "[\\x00";

[[noreturn]] void throw_invalid_pattern(std::string_view cause) {
  throw Error(sql_state::kInvalidRegularExpression, "invalid regular expression: {}", cause);
}

// Emits only constructs that both engines read alike. Classes and case folding cover ASCII, as in
// the C collation.
class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, bool ignores_case)
      : scanner_(pattern), ignores_case_(ignores_case) {
    if (pattern.starts_with("***")) {
      throw_unsupported("the prefix *** in a regular expression");
    }
    if (pattern.starts_with("(?i)")) {
      scanner_ = types::Scanner(pattern.substr(4));
      ignores_case_ = true;
    }
    for (bool is_repeatable = false; !scanner_.is_at_end();) {
      if (!translate_quantifier()) {
        is_repeatable = translate_token();
      } else if (!std::exchange(is_repeatable, false)) {
        throw_invalid_pattern("quantifier operand invalid");
      }
    }
  }

  std::string output;
  bool has_non_greedy_quantifier = false;
  // With alternation or a quantified group, the engines divide one match differently into groups.
  bool has_ambiguous_groups = false;

 private:
  bool translate_quantifier() {
    const char character = scanner_.peek_character();
    const bool is_bound = character == '{' && absl::ascii_isdigit(scanner_.peek_character(1));
    if (!is_bound && character != '*' && character != '+' && character != '?') {
      return false;
    }
    has_ambiguous_groups |= output.ends_with(')');
    output += scanner_.read_character();
    if (is_bound) {
      const int64_t minimum = translate_repetition_count(0);
      if (scanner_.consume(',')) {
        output += ',';
        if (absl::ascii_isdigit(scanner_.peek_character())) {
          translate_repetition_count(minimum);
        }
      }
      if (!scanner_.consume('}')) {
        throw_invalid_pattern("braces {} not balanced");
      }
      output += '}';
    }
    has_non_greedy_quantifier |= scanner_.consume('?');
    return true;
  }

  int64_t translate_repetition_count(int64_t minimum) {
    constexpr int64_t kMaxRepetitionCount = 255;
    const int64_t count = types::parse_digits(scanner_.read_digits());
    if (count < minimum || count > kMaxRepetitionCount) {
      throw_invalid_pattern("invalid repetition count(s)");
    }
    output += std::to_string(count);
    return count;
  }

  // Returns true if a quantifier may follow the token.
  bool translate_token() {
    const char character = scanner_.read_character();
    if (character == '(' && scanner_.consume('?')) {
      if (!scanner_.consume(':')) {
        throw_unsupported("lookaround or an embedded option in a regular expression");
      }
      output += "(?:";
      return false;
    }
    if (std::string_view("().^$|").find(character) != std::string_view::npos) {
      has_ambiguous_groups |= character == '|';
      output += character;
      return character == ')' || character == '.';
    }
    if (character == '[') {
      translate_bracket_expression();
      return true;
    }
    for (const auto& [letter, assertion] : {std::pair{'A', "\\A"}, {'Z', "\\z"}, {'y', "\\b"}}) {
      if (character == '\\' && scanner_.consume(letter)) {
        output += assertion;
        return false;
      }
    }
    output += ignores_case_ ? kClassStart : "[";
    translate_class_member(character, false);
    output += ']';
    return true;
  }

  void translate_bracket_expression() {
    output += scanner_.consume('^') ? "[^" : kClassStart;
    do {
      translate_class_member(scanner_.read_character(), true);
      if (is_at_range_operator()) {
        throw_invalid_pattern("invalid character range");
      }
    } while (!scanner_.consume(']'));
    output += ']';
  }

  bool is_at_range_operator() const {
    return scanner_.peek_character() == '-' && scanner_.peek_character(1) != ']';
  }

  // Translates the character, range or class that starts with the consumed byte `first`.
  void translate_class_member(char first, bool is_in_brackets) {
    const char next = scanner_.peek_character();
    if (is_in_brackets && first == '[' && (next == ':' || next == '.' || next == '=')) {
      translate_named_class();
      return;
    }
    for (const auto& [letter, name] : {std::pair{'d', "digit"}, {'s', "space"}, {'w', "word"}}) {
      if (first == '\\' && absl::ascii_tolower(next) == letter) {
        output += fmt::format("[:{}{}:]", scanner_.read_character() == letter ? "" : "^", name);
        return;
      }
    }
    const std::string low = read_literal(first);
    std::string high = low;
    if (is_in_brackets && is_at_range_operator() && scanner_.consume('-')) {
      if (scanner_.peek_character() == '[') {
        throw_unsupported("a range that ends with [ in a regular expression");
      }
      high = read_literal(scanner_.read_character());
    }
    output += escape_literal(low) + '-' + escape_literal(high);
    for (char letter = 'A'; ignores_case_ && letter <= 'z'; ++letter) {
      if (const std::string_view member(&letter, 1);
          absl::ascii_isalpha(letter) && low <= member && member <= high) {
        output += {absl::ascii_tolower(letter), absl::ascii_toupper(letter)};
      }
    }
  }

  void translate_named_class() {
    const std::string_view name = scanner_.read_while([](char byte) { return byte != ']'; });
    constexpr std::string_view kNames[] = {
        ":alnum:", ":alpha:", ":ascii:", ":blank:", ":digit:", ":graph:", ":lower:",
        ":print:", ":punct:", ":space:", ":upper:", ":word:",  ":xdigit:"};
    if (!scanner_.consume(']') || std::ranges::count(kNames, name) == 0) {
      throw_unsupported(fmt::format("[{}] in a regular expression", name));
    }
    const bool is_folded = ignores_case_ && (name == ":lower:" || name == ":upper:");
    output += fmt::format("[{}]", is_folded ? ":alpha:" : name);
  }

  // Returns the UTF-8 character that starts with the consumed byte `first`.
  std::string read_literal(char first) {
    const bool is_escaped = first == '\\';
    first = is_escaped ? scanner_.read_character() : first;
    if (first == '\0') {
      throw_invalid_pattern("unterminated escape or bracket expression");
    }
    if (is_escaped && absl::ascii_isalnum(first)) {
      const size_t index = std::string_view("abBfnrtv").find(first);
      if (index == std::string_view::npos) {
        throw_unsupported(fmt::format("\\{} in a regular expression", first));
      }
      first = "\a\b\\\f\n\r\t\v"[index];
    }
    return first +
           std::string(scanner_.read_while([](char byte) { return (byte & 0xC0) == 0x80; }));
  }

  static std::string escape_literal(const std::string& character) {
    return character.size() == 1 ? fmt::format("\\x{:02x}", int{character[0]}) : character;
  }

  types::Scanner scanner_;
  bool ignores_case_;
};

}  // namespace

RegularExpression RegularExpression::compile_pattern(std::string_view pattern, bool ignores_case) {
  constexpr size_t kMaxCachedExpressions = 32;
  constexpr size_t kMaxPatternSize = 1 << 20;
  if (pattern.size() > kMaxPatternSize) {
    throw_invalid_pattern("pattern is longer than 1 MiB");
  }
  thread_local std::map<std::pair<std::string, bool>, RegularExpression> cache;
  if (cache.size() > kMaxCachedExpressions) {
    cache.clear();
  }
  RegularExpression& expression = cache[{std::string(pattern), ignores_case}];
  if (!expression.program_) {
    const PatternTranslator translator(pattern, ignores_case);
    RE2::Options options(RE2::Quiet);
    options.set_dot_nl(true);
    options.set_longest_match(true);
    auto program = std::make_shared<RE2>(translator.output, options);
    if (!program->ok()) {
      // The rest of the message quotes the translated pattern.
      throw_invalid_pattern(program->error().substr(0, program->error().find(':')));
    }
    expression.program_ = std::move(program);
    expression.has_non_greedy_quantifier_ = translator.has_non_greedy_quantifier;
    expression.has_ambiguous_groups_ = translator.has_ambiguous_groups;
  }
  return expression;
}

}  // namespace walshift::sql
