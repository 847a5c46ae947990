#include "sql/engine/literal_extraction.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "sql/parser/lexer.h"
#include "types/type.h"

namespace walshift::sql {
namespace {

// Returns the value of a complete '...' literal.
std::optional<std::string> unquote_string(std::string_view text) {
  if (text.size() < 2 || text.front() != '\'' || text.back() != '\'') {
    return std::nullopt;
  }
  const std::string_view body = text.substr(1, text.size() - 2);
  std::string value;
  for (size_t i = 0; i < body.size(); ++i) {
    if (body[i] == '\'' && (++i == body.size() || body[i] != '\'')) {
      return std::nullopt;
    }
    value += body[i];
  }
  return value;
}

// Returns nullopt if a preceding minus sign could change the type.
std::optional<Oid> find_integer_type(std::string_view digits) {
  int64_t value = 0;
  if (std::from_chars(digits.begin(), digits.end(), value).ec != std::errc() ||
      value == -int64_t{INT32_MIN}) {
    return std::nullopt;
  }
  return value <= INT32_MAX ? types::kInt4 : types::kInt8;
}

// libpg_query reads `name $1` as a cast, which is right only for a string.
bool can_end_type_name(const Token& token) {
  constexpr std::string_view kKeywordsBeforeNumber[] = {
      "limit", "between", "and", "select", "offset", "then",     "else",
      "when",  "where",   "or",  "from",   "for",    "returning"};
  return token.kind == TokenKind::kQuotedIdentifier || token.text == ")" ||
         (token.kind == TokenKind::kWord &&
          std::ranges::none_of(kKeywordsBeforeNumber,
                               [&](auto keyword) { return token.is_keyword(keyword); }));
}

class LiteralExtractor {
 public:
  explicit LiteralExtractor(std::string_view text) : lexer_(text), uncopied_text_(text) {}

  std::optional<StatementTemplate> extract_all() {
    advance();
    if (!token_.is_keyword("select") && !token_.is_keyword("insert") &&
        !token_.is_keyword("update") && !token_.is_keyword("delete")) {
      return std::nullopt;
    }
    while (token_.kind != TokenKind::kEnd) {
      if (previous_.text == ";" || token_.kind == TokenKind::kParameter) {
        return std::nullopt;
      }
      if (token_.kind != TokenKind::kString && token_.kind != TokenKind::kDigits) {
        follows_key_list_ |= token_.is_keyword("by") ||
                             (token_.is_keyword("on") && previous_.is_keyword("distinct"));
        advance();
      } else if (!is_replaceable() ||
                 !(token_.kind == TokenKind::kString ? extract_string() : extract_number()) ||
                 is_indirection()) {
        return std::nullopt;
      }
    }
    result_.text += uncopied_text_;
    return result_.literals.empty() ? std::nullopt : std::optional(std::move(result_));
  }

 private:
  void advance() {
    is_previous_qualified_ = previous_.text == ".";
    previous_ = std::exchange(token_, lexer_.read_token());
    // A trailing comment stays in the template, because it can be malformed.
    if (token_.text == ";" &&
        &uncopied_text_[uncopied_text_.find_last_not_of(" \t\r\n")] == token_.text.data()) {
      uncopied_text_ = {uncopied_text_.begin(), token_.text.begin()};
    }
  }

  bool is_adjacent() const {
    return token_.kind != TokenKind::kEnd && previous_.text.end() == token_.text.begin();
  }

  // The grammar allows this after a parameter, but not after a literal.
  bool is_indirection() const { return token_.text == "." || token_.text == "["; }

  bool is_replaceable() const {
    // After ORDER BY, GROUP BY or DISTINCT ON, a literal can be a column position or part of an
    // expression that has to match the select list.
    if (follows_key_list_ && !previous_.is_keyword("limit") && !previous_.is_keyword("offset")) {
      return false;
    }
    // The token is only the end of a literal such as B'01', U&'a' or .5.
    return !is_adjacent() ||
           (previous_.kind != TokenKind::kWord && previous_.text != "&" && previous_.text != ".");
  }

  bool extract_string() {
    std::optional<std::string> value = unquote_string(token_.text);
    if (!value) {
      return false;
    }
    add_parameter(token_.text, *std::move(value), kInvalidOid);
    advance();
    return true;
  }

  bool extract_number() {
    if (is_previous_qualified_ || can_end_type_name(previous_)) {
      return false;
    }
    const bool is_first_argument = previous_.text == "(";
    const auto begin = token_.text.begin();
    std::optional<Oid> type = find_integer_type(token_.text);
    advance();
    if (is_adjacent() && token_.text == ".") {
      advance();
      if (!is_adjacent() || token_.kind != TokenKind::kDigits) {
        return false;
      }
      type = types::kNumeric;
      advance();
    }
    const bool has_exponent = is_adjacent() && token_.kind == TokenKind::kWord;
    const bool is_extract_field = is_first_argument && token_.is_keyword("from");
    if (!type || has_exponent || is_extract_field) {
      return false;
    }
    const std::string_view source(begin, previous_.text.end());
    add_parameter(source, std::string(source), *type);
    return true;
  }

  void add_parameter(std::string_view source, std::string value, Oid type) {
    result_.literals.push_back(std::move(value));
    result_.literal_types.push_back(type);
    result_.text.append(uncopied_text_.begin(), source.begin());
    result_.text.append(" $").append(std::to_string(result_.literals.size())).append(" ");
    uncopied_text_ = {source.end(), uncopied_text_.end()};
  }

  Lexer lexer_;
  std::string_view uncopied_text_;
  Token previous_;
  bool is_previous_qualified_ = false;  // After a dot, a keyword is a name.
  Token token_;
  bool follows_key_list_ = false;
  StatementTemplate result_;
};

}  // namespace

std::optional<StatementTemplate> extract_literals(std::string_view text) {
  return LiteralExtractor(text).extract_all();
}

}  // namespace walshift::sql
