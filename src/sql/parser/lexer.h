#pragma once

#include <string_view>

namespace walshift::sql {

enum class TokenKind { kEnd, kWord, kQuotedIdentifier, kString, kDigits, kParameter, kSymbol };

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string_view text;

  // `keyword` must be lower case.
  bool is_keyword(std::string_view keyword) const;
};

// Splits SQL text without recursion or allocation. It agrees with PostgreSQL on the extent of
// comments, strings and identifiers; each other character that is not a digit is one kSymbol.
// Malformed input is left for the parser to reject. `text` must outlive the lexer and its tokens.
class Lexer {
 public:
  explicit Lexer(std::string_view text) : text_(text) {}

  Token read_token();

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

// Returns a bound, up to a small constant factor, on the depth of the parse tree of `text`. Stops
// reading once the result exceeds `limit`.
size_t estimate_nesting_depth(std::string_view text, size_t limit);

}  // namespace walshift::sql
