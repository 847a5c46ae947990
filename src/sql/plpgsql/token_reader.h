#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "sql/parser/lexer.h"

namespace walshift::sql::plpgsql {

// Reads the tokens of a body, with any lookahead. A `word` is a lower-case keyword, or a symbol of
// one or two characters. The require and throw functions throw 42601. Not thread-safe.
class TokenReader {
 public:
  using Words = std::initializer_list<std::string_view>;

  // `text` must outlive the reader.
  explicit TokenReader(std::string_view text);

  // Returns the end token past the end.
  const Token& peek_token(size_t distance = 0) const;
  const Token& read_token();
  size_t get_position() const { return position_; }
  void set_position(size_t position) { position_ = position; }
  uint32_t get_line_number();

  bool is_at(std::string_view word, size_t distance = 0) const;
  bool is_at_any(Words words) const;
  bool accept_word(std::string_view word);
  void require_word(std::string_view word);
  // Accepts = or :=.
  bool accept_assignment_operator() { return accept_word(":=") || accept_word("="); }
  std::string require_identifier();
  // Returns the value of a string literal.
  std::string require_string();

  // Advances to the first of `terminators` outside brackets and CASE expressions, or to a
  // semicolon, and returns the text before it.
  std::string_view read_until(Words terminators);

  // Returns the text of the tokens from `first_position` to the current one, which it omits.
  std::string_view get_text_since(size_t first_position) const;

  [[noreturn]] void throw_syntax_error(std::string_view problem = "syntax error") const;

 private:
  std::vector<Token> tokens_;  // The last is the end token.
  size_t position_ = 0;
  std::string_view uncounted_text_;
  uint32_t line_number_ = 1;  // Of the start of uncounted_text_.
};

}  // namespace walshift::sql::plpgsql
