#include "sql/engine/literal_extraction.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "sql/parser/lexer.h"
#include "types/type.h"

namespace walshift::sql {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";

bool starts_plannable_statement(const Token& token) {
  return token.is_any_keyword({"select", "insert", "update", "delete", "with"});
}

// libpg_query reads `name $1` as a cast, which is right only for a string.
bool can_end_type_name(const Token& token) {
  return token.kind == TokenKind::kQuotedIdentifier || token.text == ")" ||
         (token.kind == TokenKind::kWord &&
          !token.is_any_keyword({"limit", "between", "and", "select", "offset", "then", "else",
                                 "when", "where", "or", "from", "for", "returning"}));
}

// A key list follows ORDER BY, GROUP BY, PARTITION BY or DISTINCT ON. A literal there can be a
// column position, or part of an expression that has to match one in the select list.
enum class ExtractionScope {
  kAll,         // Fails if a literal follows a key list.
  kConditions,  // Only the outermost WHERE, LIMIT and OFFSET, which no key list refers to.
};

class LiteralExtractor {
 public:
  LiteralExtractor(std::string_view text, ExtractionScope scope)
      : lexer_(text), uncopied_text_(text), scope_(scope) {}

  std::optional<StatementTemplate> extract_all() {
    advance();
    if (!starts_plannable_statement(token_)) {
      return std::nullopt;
    }
    while (token_.kind != TokenKind::kEnd) {
      if (previous_.text == ";" || token_.kind == TokenKind::kParameter) {
        return std::nullopt;
      }
      if (token_.kind != TokenKind::kString && token_.kind != TokenKind::kDigits) {
        track_clause();
        advance();
      } else if (!process_literal()) {
        return std::nullopt;
      }
    }
    if (result_.literals.empty()) {
      return std::nullopt;
    }
    result_.text += uncopied_text_;
    return std::move(result_);
  }

  bool follows_key_list() const { return follows_key_list_; }

 private:
  [[gnu::noinline]] void advance() {
    is_previous_qualified_ = previous_.text == ".";
    previous_ = std::exchange(token_, lexer_.read_token());
    // A trailing comment stays in the template, because it can be malformed.
    if (token_.text == ";" &&
        &uncopied_text_[uncopied_text_.find_last_not_of(kWhitespace)] == token_.text.data()) {
      uncopied_text_ = {uncopied_text_.begin(), token_.text.begin()};
    }
  }

  void track_clause() {
    if (token_.text == "(") {
      ++depth_;
      is_in_type_modifier_ = previous_.is_any_keyword(
          {"numeric", "decimal", "varchar", "char", "varying", "timestamp", "timestamptz"});
    } else if (token_.text == ")") {
      --depth_;
      is_in_type_modifier_ = false;
    } else if (token_.is_keyword("by") ||
               (token_.is_keyword("on") && previous_.is_keyword("distinct"))) {
      follows_key_list_ = true;
      is_in_condition_ &= depth_ > 0;
    } else if (scope_ == ExtractionScope::kConditions && depth_ == 0) {
      if (token_.is_any_keyword({"select", "having", "window", "returning"})) {
        is_in_condition_ = false;
      } else if (token_.is_keyword("where") && previous_.text != "." &&
                 !previous_.is_keyword("as")) {
        is_in_condition_ = true;
        follows_key_list_ = false;
      }
    }
  }

  // Replaces or skips the literal. Returns false if the statement can have no template in scope_.
  bool process_literal() {
    const bool is_row_count = previous_.is_any_keyword({"limit", "offset"});
    const bool is_in_scope =
        scope_ == ExtractionScope::kAll || is_in_condition_ || (is_row_count && depth_ == 0);
    if (is_in_scope && follows_key_list_ && !is_row_count) {
      return false;
    }
    const bool should_replace = is_in_scope && is_replaceable();
    const bool is_replaced = token_.kind == TokenKind::kString ? process_string(should_replace)
                                                               : process_number(should_replace);
    return !is_replaced || !is_indirection();
  }

  bool is_adjacent() const {
    return token_.kind != TokenKind::kEnd && previous_.text.end() == token_.text.begin();
  }

  // The grammar allows this after a parameter, but not after a literal.
  bool is_indirection() const { return token_.text == "." || token_.text == "["; }

  bool is_replaceable() const {
    // The token is only the end of a literal such as B'01', U&'a' or .5.
    const bool is_suffix = is_adjacent() && (previous_.kind == TokenKind::kWord ||
                                             previous_.text == "&" || previous_.text == ".");
    // The key after -> or ->> rarely varies, and has to match the expression of an index.
    const bool is_json_key = previous_.text == ">" &&
                             (previous_.text.data()[-1] == '-' || previous_.text.data()[-1] == '>');
    return !is_suffix && !is_json_key && !is_in_type_modifier_;
  }

  // Both advance past the literal, and return whether they have replaced it.
  bool process_string(bool should_replace) {
    std::optional<std::string> value = should_replace ? unquote_string(token_.text) : std::nullopt;
    advance();
    if (!value) {
      return false;
    }
    add_parameter(previous_.text, *std::move(value), kInvalidOid);
    return true;
  }

  bool process_number(bool should_replace) {
    should_replace &= !is_previous_qualified_ && !can_end_type_name(previous_);
    const bool is_first_argument = previous_.text == "(";
    const auto begin = token_.text.begin();
    std::optional<Oid> type = find_integer_type(token_.text);
    advance();
    if (skip_adjacent_if(token_.text == ".")) {
      type = types::kNumeric;
      should_replace &= skip_adjacent_if(token_.kind == TokenKind::kDigits);
    }
    if (is_adjacent() && token_.kind == TokenKind::kWord) {
      if (skip_adjacent_if(token_.is_keyword("e")) &&
          skip_adjacent_if(token_.text == "-" || token_.text == "+")) {
        skip_adjacent_if(token_.kind == TokenKind::kDigits);
      }
      return false;
    }
    const bool is_extract_field = is_first_argument && token_.is_keyword("from");
    if (!should_replace || !type || is_extract_field) {
      return false;
    }
    const std::string_view source(begin, previous_.text.end());
    add_parameter(source, source, *type);
    return true;
  }

  bool skip_adjacent_if(bool is_match) {
    if (!is_match || !is_adjacent()) {
      return false;
    }
    advance();
    return true;
  }

  template <typename Text>
  void add_parameter(std::string_view source, Text&& value, Oid type) {
    constexpr size_t kTypicalLiteralCount = 16;
    if (result_.literals.empty()) {
      result_.text.reserve(uncopied_text_.size() + 4 * kTypicalLiteralCount);
      result_.literals.reserve(kTypicalLiteralCount);
      result_.literal_types.reserve(kTypicalLiteralCount);
      result_.parameter_offsets.reserve(kTypicalLiteralCount);
    }
    result_.literals.emplace_back(std::forward<Text>(value));
    result_.literal_types.push_back(type);
    std::array<char, 24> name{' ', '$'};
    char* name_end = std::to_chars(&name[2], &name.back(), result_.literals.size()).ptr;
    *name_end++ = ' ';
    result_.text.append(uncopied_text_.data(), source.data() - uncopied_text_.data());
    result_.parameter_offsets.push_back(result_.text.size());
    result_.text.append(name.data(), name_end - name.data());
    uncopied_text_ = {source.end(), uncopied_text_.end()};
  }

  Lexer lexer_;
  std::string_view uncopied_text_;
  const ExtractionScope scope_;
  Token previous_;
  bool is_previous_qualified_ = false;  // After a dot, a keyword is a name.
  Token token_;
  int depth_ = 0;  // In parentheses.
  bool follows_key_list_ = false;
  bool is_in_condition_ = false;
  bool is_in_type_modifier_ = false;
  StatementTemplate result_;
};

}  // namespace

std::optional<Oid> find_integer_type(std::string_view digits) {
  constexpr size_t kMaxSmallDigitCount = 9;
  if (digits.size() <= kMaxSmallDigitCount) {
    return types::kInt4;
  }
  int64_t value = 0;
  if (std::from_chars(digits.begin(), digits.end(), value).ec != std::errc() ||
      value == -int64_t{INT32_MIN}) {
    return std::nullopt;
  }
  return value <= INT32_MAX ? types::kInt4 : types::kInt8;
}

std::optional<StatementTemplate> extract_literals(std::string_view text) {
  LiteralExtractor extractor(text, ExtractionScope::kAll);
  std::optional<StatementTemplate> result = extractor.extract_all();
  if (!result && extractor.follows_key_list()) {
    result = LiteralExtractor(text, ExtractionScope::kConditions).extract_all();
  }
  return result;
}

std::vector<std::string_view> split_statements(std::string_view text) {
  std::vector<std::string_view> statements;
  if (text.find_first_not_of(kWhitespace, std::min(text.find(';'), text.size()) + 1) ==
      std::string_view::npos) {
    return {};
  }
  for (size_t start = 0; (start = text.find_first_not_of(kWhitespace, start)) < text.size();) {
    Lexer lexer(text.substr(start));
    Token token = lexer.read_token();
    if (!starts_plannable_statement(token) &&
        !token.is_any_keyword({"begin", "start", "commit", "end", "rollback"})) {
      return {};
    }
    while (token.kind != TokenKind::kEnd && token.text != ";") {
      token = lexer.read_token();
    }
    const size_t end =
        token.kind == TokenKind::kEnd ? text.size() : token.text.data() - text.data();
    statements.push_back(text.substr(start, end - start));
    start = end + 1;
  }
  if (statements.size() == 1) {
    statements.clear();
  }
  return statements;
}

}  // namespace walshift::sql
