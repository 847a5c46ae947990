#include "sql/plpgsql/token_reader.h"

#include <absl/strings/ascii.h>

#include "common/error.h"
#include "sql/nested/fragment.h"
#include "sql/parser/parser.h"

namespace walshift::sql::plpgsql {

TokenReader::TokenReader(std::string_view text) : uncounted_text_(text) {
  Lexer lexer(text);
  while (tokens_.emplace_back(lexer.read_token()).kind != TokenKind::kEnd) {
  }
  tokens_.back().text = text.substr(text.size());
}

const Token& TokenReader::peek_token(size_t distance) const {
  return tokens_[std::min(position_ + distance, tokens_.size() - 1)];
}

const Token& TokenReader::read_token() {
  if (peek_token().kind == TokenKind::kEnd) {
    throw_syntax_error();
  }
  return tokens_[position_++];
}

uint32_t TokenReader::get_line_number() {
  const std::string_view passed_text = uncounted_text_.substr(
      0, std::max<ptrdiff_t>(peek_token().text.data() - uncounted_text_.data(), 0));
  uncounted_text_.remove_prefix(passed_text.size());
  return line_number_ += std::ranges::count(passed_text, '\n');
}

bool TokenReader::is_at(std::string_view word, size_t distance) const {
  const Token& token = peek_token(distance);
  if (absl::ascii_isalpha(word[0])) {
    return token.is_keyword(word);
  }
  if (token.kind != TokenKind::kSymbol || token.text[0] != word[0]) {
    return false;
  }
  const Token& next = peek_token(distance + 1);
  return word.size() == 1 || (next.text == word.substr(1) && next.text.begin() == token.text.end());
}

bool TokenReader::is_at_any(Words words) const {
  return std::ranges::any_of(words, [this](std::string_view word) { return is_at(word); });
}

bool TokenReader::accept_word(std::string_view word) {
  if (!is_at(word)) {
    return false;
  }
  position_ += absl::ascii_isalpha(word[0]) ? 1 : word.size();
  return true;
}

void TokenReader::require_word(std::string_view word) {
  if (!accept_word(word)) {
    throw_syntax_error(fmt::format("syntax error, expected \"{}\"", word));
  }
}

std::string TokenReader::require_identifier() {
  std::optional<std::string> identifier = read_identifier(peek_token());
  if (!identifier) {
    throw_syntax_error();
  }
  ++position_;
  return *std::move(identifier);
}

std::string TokenReader::require_string() {
  const size_t first_position = position_;
  // A literal can continue on the next line.
  while (peek_token().kind == TokenKind::kString) {
    ++position_;
  }
  if (position_ == first_position) {
    throw_syntax_error();
  }
  return (*parse_expression(get_text_since(first_position)))["sval"]["sval"].get_string();
}

std::string_view TokenReader::read_until(Words terminators) {
  const size_t first_position = position_;
  size_t bracket_depth = 0;
  size_t case_depth = 0;
  while (!is_at(";") && (bracket_depth + case_depth > 0 || !is_at_any(terminators))) {
    // After a period or AS, a keyword is a name.
    const bool is_name = position_ > first_position && (tokens_[position_ - 1].text == "." ||
                                                        tokens_[position_ - 1].is_keyword("as"));
    if (is_at_any({"(", "["})) {
      ++bracket_depth;
    } else if (is_at_any({")", "]"}) && bracket_depth-- == 0) {
      throw_syntax_error("mismatched parentheses");
    } else if (is_at("case") && !is_name) {
      ++case_depth;
    } else if (is_at("end") && !is_name && case_depth > 0) {
      --case_depth;
    }
    read_token();
  }
  return get_text_since(first_position);
}

std::string_view TokenReader::get_text_since(size_t first_position) const {
  return first_position == position_ ? std::string_view()
                                     : std::string_view(tokens_[first_position].text.begin(),
                                                        tokens_[position_ - 1].text.end());
}

void TokenReader::throw_syntax_error(std::string_view problem) const {
  if (peek_token().kind == TokenKind::kEnd) {
    throw Error(sql_state::kSyntaxError, "{} at end of input", problem);
  }
  throw Error(sql_state::kSyntaxError, "{} at or near \"{}\"", problem, peek_token().text);
}

}  // namespace walshift::sql::plpgsql
