#include "sql/parser/lexer.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

namespace walshift::sql {
namespace {

constexpr bool is_word_start(unsigned char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         character == '_' || character >= 0x80;
}

constexpr bool is_word_part(unsigned char character) {
  return is_word_start(character) || (character >= '0' && character <= '9');
}

// The tokens between a pair of brackets, or between CASE and END. Each token can add one tree
// level, but the terms of a list, an AND, an OR or a CASE are siblings.
struct Group {
  bool is_case = false;
  size_t open_between_count = 0;
  size_t chain_length = 0;  // Joins and set operations nest across terms.
  size_t maximum_term_depth = 0;
  size_t term_token_count = 0;
  size_t term_child_depth = 0;

  void finish_term() {
    maximum_term_depth = std::max(maximum_term_depth, term_token_count + term_child_depth);
    term_token_count = term_child_depth = 0;
  }

  size_t finish_group() {
    finish_term();
    return chain_length + maximum_term_depth + 1;
  }

  void add_token(const Token& token) {
    if (token.is_keyword("between")) {
      ++open_between_count;
    } else if (token.is_keyword("and") && open_between_count > 0) {
      --open_between_count;
    } else if (token.text == "," || token.is_keyword("and") || token.is_keyword("or") ||
               token.is_keyword("when")) {
      finish_term();
    } else if (token.is_keyword("join") || token.is_keyword("union") ||
               token.is_keyword("intersect") || token.is_keyword("except")) {
      ++chain_length;
      finish_term();
    } else {
      ++term_token_count;
    }
  }
};

}  // namespace

constexpr std::array<Lexer::CharacterClass, 256> Lexer::kCharacterClasses = [] {
  std::array<CharacterClass, 256> classes{};
  for (size_t character = 0; character < classes.size(); ++character) {
    classes[character] = is_word_start(character)  ? kLetter
                         : is_word_part(character) ? kDigit
                                                   : kPlainSymbol;
  }
  for (const unsigned char character : std::string_view(" \t\n\v\f\r")) {
    classes[character] = kSpace;
  }
  for (const unsigned char character : std::string_view("-/'\"")) {
    classes[character] = kOpeningSymbol;
  }
  classes['$'] = kDollar;
  return classes;
}();

bool Token::has_letters_of(std::string_view keyword) const {
  return std::ranges::equal(text, keyword, {},
                            [](char character) { return absl::ascii_tolower(character); });
}

char Lexer::peek_character(size_t distance) const {
  return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
}

void Lexer::skip_whitespace(bool skips_block_comments) {
  while (true) {
    if (absl::ascii_isspace(peek_character())) {
      ++offset_;
    } else if (peek_character() == '-' && peek_character(1) == '-') {
      offset_ = std::min(text_.find_first_of("\n\r", offset_), text_.size());
    } else if (skips_block_comments && peek_character() == '/' && peek_character(1) == '*') {
      skip_block_comment();
    } else {
      return;
    }
  }
}

void Lexer::skip_block_comment() {
  size_t depth = 0;
  do {
    const std::string_view pair = text_.substr(offset_, 2);
    if (pair == "/*" || pair == "*/") {
      depth = pair == "/*" ? depth + 1 : depth - 1;
      ++offset_;
    }
    ++offset_;
  } while (depth > 0 && offset_ < text_.size());
}

void Lexer::skip_quoted_text(bool has_escapes) {
  const char quote = text_[offset_++];
  while (offset_ < text_.size()) {
    const char character = text_[offset_++];
    if (character == quote && peek_character() != quote) {
      return;
    }
    if (character == quote || (has_escapes && character == '\\')) {
      offset_ = std::min(offset_ + 1, text_.size());
    }
  }
}

// Backslash escapes stay in effect in the continuation lines of an E'' string.
void Lexer::skip_escape_string() {
  size_t end_offset = ++offset_;
  while (peek_character() == '\'') {
    skip_quoted_text(true);
    end_offset = offset_;
    skip_whitespace(false);
  }
  offset_ = end_offset;
}

bool Lexer::skip_dollar_quoted_string() {
  size_t length = 1;
  if (is_word_start(peek_character(length))) {
    while (is_word_part(peek_character(length))) {
      ++length;
    }
  }
  if (peek_character(length) != '$') {
    return false;
  }
  const std::string_view delimiter = text_.substr(offset_, length + 1);
  const size_t end_offset = text_.find(delimiter, offset_ + delimiter.size());
  offset_ = end_offset == std::string_view::npos ? text_.size() : end_offset + delimiter.size();
  return true;
}

TokenKind Lexer::skip_token() {
  const char first = peek_character();
  if ((first == 'e' || first == 'E') && peek_character(1) == '\'') {
    skip_escape_string();
    return TokenKind::kString;
  }
  if (is_word_start(first)) {
    while (get_character_class(peek_character()) >= kDollar) {
      ++offset_;
    }
    return TokenKind::kWord;
  }
  if (absl::ascii_isdigit(peek_character(first == '$' ? 1 : 0))) {
    do {
      ++offset_;
    } while (absl::ascii_isdigit(peek_character()));
    return first == '$' ? TokenKind::kParameter : TokenKind::kDigits;
  }
  if (first == '\'' || first == '"') {
    skip_quoted_text(false);
    return first == '"' ? TokenKind::kQuotedIdentifier : TokenKind::kString;
  }
  if (first == '$' && skip_dollar_quoted_string()) {
    return TokenKind::kString;
  }
  ++offset_;
  return TokenKind::kSymbol;
}

Token Lexer::read_any_token() {
  skip_whitespace(true);
  if (offset_ >= text_.size()) {
    return {};
  }
  const size_t start_offset = offset_;
  const TokenKind kind = skip_token();
  return {kind, text_.substr(start_offset, offset_ - start_offset)};
}

std::optional<std::string> unquote_string(std::string_view text) {
  if (text.size() < 2 || text.front() != '\'' || text.back() != '\'') {
    return std::nullopt;
  }
  const std::string_view body = text.substr(1, text.size() - 2);
  if (body.find('\'') == std::string_view::npos) {
    return std::string(body);
  }
  std::string value;
  for (size_t i = 0; i < body.size(); ++i) {
    if (body[i] == '\'' && (++i == body.size() || body[i] != '\'')) {
      return std::nullopt;
    }
    value += body[i];
  }
  return value;
}

size_t estimate_nesting_depth(std::string_view text, size_t limit) {
  absl::InlinedVector<Group, 8> groups(1);
  const auto close_group = [&] {
    const size_t depth = groups.back().finish_group();
    groups.pop_back();
    groups.back().term_child_depth = std::max(groups.back().term_child_depth, depth);
  };
  size_t maximum_depth = 0;
  Lexer lexer(text);
  // A keyword is a plain name in `t.end`, but not after the number in `1. end`.
  bool is_field_name = false;
  Token previous;
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd && groups.size() <= limit;
       previous = token, token = lexer.read_token()) {
    if (is_field_name && token.kind == TokenKind::kWord) {
      ++groups.back().term_token_count;
    } else if (token.text == "(" || token.text == "[" || token.is_keyword("case")) {
      groups.push_back({.is_case = token.kind == TokenKind::kWord});
    } else if (token.is_keyword("end") && groups.back().is_case) {
      close_group();
    } else if (token.text == ")" || token.text == "]") {
      while (groups.back().is_case) {  // CASE was a column label.
        close_group();
      }
      if (groups.size() > 1) {
        close_group();
      }
    } else if (token.text == ";" && groups.size() == 1) {
      maximum_depth = std::max(maximum_depth, groups.back().finish_group());
      groups.back() = {};
    } else {
      groups.back().add_token(token);
    }
    is_field_name = token.text == "." && previous.kind != TokenKind::kDigits;
  }
  while (groups.size() > 1) {
    close_group();
  }
  return std::max(maximum_depth, groups.back().finish_group());
}

}  // namespace walshift::sql
