#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

namespace walshift::sql {

enum class TokenKind { kEnd, kWord, kQuotedIdentifier, kString, kDigits, kParameter, kSymbol };

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string_view text;

  // `keyword` must be lower case.
  bool is_keyword(std::string_view keyword) const {
    return kind == TokenKind::kWord && text.size() == keyword.size() && has_letters_of(keyword);
  }
  bool is_any_keyword(std::initializer_list<std::string_view> keywords) const {
    return kind == TokenKind::kWord &&
           std::ranges::any_of(keywords, [this](auto keyword) { return is_keyword(keyword); });
  }

 private:
  bool has_letters_of(std::string_view keyword) const;
};

// Splits SQL text without recursion or allocation. It agrees with PostgreSQL on the extent of
// comments, strings and identifiers; each other character that is not a digit is one kSymbol.
// Malformed input is left for the parser to reject. `text` must outlive the lexer and its tokens.
class Lexer {
 public:
  explicit Lexer(std::string_view text) : text_(text) {}

  Token read_token();
  std::string_view get_unread_text() const { return text_.substr(offset_); }

 private:
  char peek_character(size_t distance = 0) const;
  void skip_whitespace(bool skips_block_comments);
  void skip_block_comment();
  void skip_quoted_text(bool has_escapes);
  void skip_escape_string();
  bool skip_dollar_quoted_string();
  TokenKind skip_token();

  std::string_view text_;
  size_t offset_ = 0;
};

// Returns nullopt unless `text` is one complete '...' literal.
std::optional<std::string> unquote_string(std::string_view text);

// Returns a bound, up to a small constant factor, on the depth of the parse tree of `text`. Stops
// reading once the result exceeds `limit`.
size_t estimate_nesting_depth(std::string_view text, size_t limit);

}  // namespace walshift::sql
