#include "sql/functions/regular_expression.h"

#include <re2/re2.h>

#include "common/core_count.h"
#include "common/error.h"
#include "common/memory_budget.h"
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

constexpr char32_t kMaxAscii = 0x7F;
constexpr char32_t kMaxCharacter = 0x10FFFF;

struct TranslationOptions {
  bool ignores_case;
  CharacterRules rules;
  // Classes end here. All of Unicode takes a thousand times the instructions that ASCII does.
  char32_t max_class_member;
  bool has_frames;

  auto operator<=>(const TranslationOptions&) const = default;
};

// Returns the last character whose encoding is as long as the longest in `text`.
char32_t find_character_bound(std::string_view text) {
  uint8_t max_byte = 0;
  for (const char byte : text) {
    max_byte = std::max<uint8_t>(max_byte, byte);
  }
  return max_byte < 0x80   ? kMaxAscii
         : max_byte < 0xE0 ? 0x7FF
         : max_byte < 0xF0 ? 0xFFFF
                           : kMaxCharacter;
}

// Emits only constructs that both engines read alike.
class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, const TranslationOptions& options)
      : scanner_(pattern), options_(options) {
    if (pattern.starts_with("***")) {
      throw_unsupported("the prefix *** in a regular expression");
    }
    if (pattern.starts_with("(?i)")) {
      scanner_ = types::Scanner(pattern.substr(4));
      options_.ignores_case = true;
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
    has_ambiguous_groups |= follows_group_;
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
    follows_group_ = character == ')';
    if (character == '(' && scanner_.consume('?')) {
      if (!scanner_.consume(':')) {
        throw_unsupported("lookaround or an embedded option in a regular expression");
      }
      output += "(?:";
      return false;
    }
    if (std::string_view("()^$|").find(character) != std::string_view::npos) {
      has_ambiguous_groups |= character == '|';
      output += character;
      return follows_group_;
    }
    for (const auto& [letter, assertion] : {std::pair{'A', "\\A"}, {'Z', "\\z"}, {'y', "\\b"}}) {
      if (character == '\\' && scanner_.consume(letter)) {
        output += assertion;
        return false;
      }
    }
    output += options_.has_frames ? "(?:.\\x00" : "";
    if (character == '.') {
      output += character;
    } else if (character == '[') {
      translate_bracket_expression();
    } else {
      output += options_.ignores_case ? kClassStart : "[";
      translate_class_member(character, false);
      output += ']';
    }
    output += options_.has_frames ? ".)" : "";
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
        append_class(name, /*is_negated=*/scanner_.read_character() != letter);
        return;
      }
    }
    const char32_t low = read_literal(first);
    if (is_in_brackets && is_at_range_operator() && scanner_.consume('-')) {
      if (scanner_.peek_character() == '[') {
        throw_unsupported("a range that ends with [ in a regular expression");
      }
      translate_range(low, read_literal(scanner_.read_character()));
    } else if (options_.ignores_case) {
      append_both_cases(low);
    } else {
      append_range(low, low);
    }
  }

  void translate_range(char32_t low, char32_t high) {
    append_range(low, high);
    if (options_.ignores_case) {
      const std::span<const char32_t> letters = list_cased_characters();
      std::for_each(std::ranges::lower_bound(letters, std::min(low, high)),
                    std::ranges::upper_bound(letters, high),
                    [&](char32_t letter) { append_both_cases(letter); });
    }
  }

  void translate_named_class() {
    const std::string_view text = scanner_.read_while([](char byte) { return byte != ']'; });
    const std::string_view name = text.size() > 2 && text[0] == ':' && text.ends_with(':')
                                      ? text.substr(1, text.size() - 2)
                                      : "";
    if (!scanner_.consume(']') || list_class_ranges(name).empty()) {
      throw_unsupported(fmt::format("[{}] in a regular expression", text));
    }
    const bool is_folded = options_.ignores_case && (name == "lower" || name == "upper");
    append_class(is_folded ? "alpha" : name, /*is_negated=*/false);
  }

  void append_class(std::string_view name, bool is_negated) {
    char32_t gap_start = 0;
    for (const auto& [first, last] : list_class_ranges(name)) {
      if (first > options_.max_class_member) {
        break;
      }
      const char32_t end = std::min(last, options_.max_class_member);
      if (!is_negated) {
        append_range(first, end);
      } else if (first > gap_start) {
        append_range(gap_start, first - 1);
      }
      gap_start = end + 1;
    }
    if (is_negated) {
      append_range(gap_start, kMaxCharacter);
    }
  }

  void append_both_cases(char32_t character) {
    for (const auto map : {map_to_lower, map_to_upper}) {
      const char32_t mapped = map(character, options_.rules);
      append_range(mapped, mapped);
    }
  }

  void append_range(uint32_t low, uint32_t high) {
    constexpr size_t kMaxOutputSize = size_t{16} << 20;
    output += low == high ? fmt::format("\\x{{{:x}}}", low)
                          : fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", low, high);
    if (output.size() > kMaxOutputSize) {
      throw_invalid_pattern("regular expression is too complex");
    }
  }

  // Returns the character that starts with the consumed byte `first`.
  char32_t read_literal(char first) {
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
    const std::string bytes =
        first + std::string(scanner_.read_while([](char byte) { return (byte & 0xC0) == 0x80; }));
    std::string_view text = bytes;
    return take_code_point(text);
  }

  types::Scanner scanner_;
  TranslationOptions options_;
  bool follows_group_ = false;
};

// Values of RE2's max_mem, which bounds a program with the states that its searches cache.
constexpr size_t kProgramSizeLimits[] = {size_t{256} << 10, size_t{2} << 20, size_t{8} << 20};

// Uses the lowest limit that leaves room for those states.
std::shared_ptr<const RE2> compile_with_lowest_limit(const std::string& pattern) {
  constexpr size_t kSizePerInstruction = 512;
  std::shared_ptr<const RE2> program;
  for (const size_t limit : kProgramSizeLimits) {
    RE2::Options options(RE2::Quiet);
    options.set_dot_nl(true);
    options.set_longest_match(true);
    options.set_max_mem(static_cast<int64_t>(limit));
    program = std::make_shared<RE2>(pattern, options);
    if (program->ok() ? program->ProgramSize() * kSizePerInstruction <= limit
                      : program->error_code() != RE2::ErrorPatternTooLarge) {
      break;
    }
  }
  return program;
}

std::shared_ptr<const RE2> compile_program(const std::string& pattern) {
  constexpr size_t kMaxInlineSize = size_t{64} << 10;
  const auto result = std::make_shared<std::shared_ptr<const RE2>>();
  const auto compile = [result, pattern] { *result = compile_with_lowest_limit(pattern); };
  if (pattern.size() <= kMaxInlineSize) {
    compile();
  } else {
    runtime::run_abandonable(compile);
  }
  if (const RE2& program = **result; !program.ok()) {
    // The rest of the message quotes the translated pattern.
    throw_invalid_pattern(program.error().substr(0, program.error().find(':')));
  }
  return *result;
}

// The caches of all threads share a sixteenth of the memory budget, but any one program fits.
class ExpressionCache {
 public:
  using Key = std::pair<std::string, TranslationOptions>;

  const RegularExpression* find_expression(const Key& key) const {
    const auto entry = expressions_.find(key);
    return entry == expressions_.end() ? nullptr : &entry->second;
  }

  void add_expression(const Key& key, const RegularExpression& expression, size_t size) {
    constexpr size_t kMaxExpressionCount = 32;
    const size_t max_size =
        std::max(get_memory_budget() / 16 / get_core_count(), std::end(kProgramSizeLimits)[-1]);
    if (expressions_.size() == kMaxExpressionCount || size_ + size > max_size) {
      expressions_.clear();
      size_ = 0;
    }
    size_ += expressions_.emplace(key, expression).second ? size : 0;
  }

 private:
  std::map<Key, RegularExpression> expressions_;
  size_t size_ = 0;
};

// Not inlined, because a coroutine must not keep the address across a wait.
[[gnu::noinline]] ExpressionCache& get_cache() {
  thread_local ExpressionCache cache;
  return cache;
}

}  // namespace

RegularExpression RegularExpression::compile_pattern(std::string_view pattern, bool ignores_case,
                                                     CharacterRules rules, std::string_view text) {
  constexpr size_t kMaxPatternSize = 1 << 20;
  if (pattern.size() > kMaxPatternSize) {
    throw_invalid_pattern("pattern is longer than 1 MiB");
  }
  const char32_t bound = rules == CharacterRules::kAscii ? kMaxAscii : find_character_bound(text);
  const TranslationOptions translation{ignores_case, rules, bound,
                                       bound > kMaxAscii && pattern.find("\\y") != pattern.npos};
  const ExpressionCache::Key key(pattern, translation);
  if (const RegularExpression* cached = get_cache().find_expression(key)) {
    return *cached;
  }
  const PatternTranslator translator(pattern, translation);
  RegularExpression expression;
  expression.program_ = compile_program(translator.output);
  expression.has_frames_ = translation.has_frames;
  expression.has_non_greedy_quantifier_ = translator.has_non_greedy_quantifier;
  expression.has_ambiguous_groups_ = translator.has_ambiguous_groups;
  get_cache().add_expression(key, expression, expression.program_->options().max_mem());
  return expression;
}

}  // namespace walshift::sql
