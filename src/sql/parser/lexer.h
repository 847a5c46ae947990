#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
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
    return kind == TokenKind::kWord && text.size() == keyword.size() &&
           (text[0] | 0x20) == (keyword[0] | 0x20) && has_letters_of(keyword);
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

  // Inline for the tokens that most statements consist of, since each unprepared one is split.
  [[gnu::always_inline]] Token read_token() {
    const char* const end = text_.data() + text_.size();
    const char* start = text_.data() + offset_;
    while (start < end && get_character_class(*start) == kSpace) {
      ++start;
    }
    if (start >= end) {
      offset_ = text_.size();
      return {};
    }
    const char* next = start + 1;
    TokenKind kind = TokenKind::kSymbol;
    if (const CharacterClass first = get_character_class(*start); first == kLetter) {
      while (next != end && get_character_class(*next) >= kDollar) {
        ++next;
      }
      if (next != end && *next == '\'') [[unlikely]] {
        return read_any_token();
      }
      kind = TokenKind::kWord;
    } else if (first == kDigit) {
      while (next != end && get_character_class(*next) == kDigit) {
        ++next;
      }
      kind = TokenKind::kDigits;
    } else if (first != kPlainSymbol) {
      return read_any_token();
    }
    offset_ = next - text_.data();
    return {kind, {start, next}};
  }
  std::string_view get_unread_text() const { return text_.substr(offset_); }

 private:
  // The last three can continue an identifier. A kOpeningSymbol can begin a comment or a quotation.
  enum CharacterClass : uint8_t { kPlainSymbol, kOpeningSymbol, kSpace, kDollar, kDigit, kLetter };
  static const std::array<CharacterClass, 256> kCharacterClasses;

  static CharacterClass get_character_class(char character) {
    return kCharacterClasses[static_cast<unsigned char>(character)];
  }

  Token read_any_token();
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
