#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "common/identifiers.h"

// UTF-8 operations and the primitives of the text input functions.
namespace walshift::types {

// Throws 22021 for invalid UTF-8 or a zero byte.
void check_utf8(std::string_view text);

size_t count_characters(std::string_view text);

// Returns the first `character_count` characters, or all of a shorter `text`.
std::string_view get_character_prefix(std::string_view text, size_t character_count);

// Returns the longest prefix of whole characters that has at most `byte_count` bytes.
std::string_view get_byte_prefix(std::string_view text, size_t byte_count);

// Returns the prefix that fits the type name.
std::string_view truncate_name(std::string_view text);

// Removes the trailing spaces of a character(n) value.
inline std::string_view remove_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

std::string_view trim_spaces(std::string_view text);

// Converts ASCII letters only, as the C collation does.
std::string convert_to_lower(std::string_view text);

// Throws 22P02.
[[noreturn]] void throw_invalid_text(Oid type, std::string_view text);

// Reads `text`, which must outlive it, from left to right. Past the end it reads '\0'.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : text_(text) {}

  bool is_at_end() const { return text_.empty(); }
  size_t get_remaining_size() const { return text_.size(); }
  char peek_character(size_t offset = 0) const {
    return offset < text_.size() ? text_[offset] : '\0';
  }

  char read_character() {
    const char character = peek_character();
    text_.remove_prefix(text_.empty() ? 0 : 1);
    return character;
  }

  // Skips the next character and returns true if it is `expected`.
  bool consume(char expected) {
    const bool is_match = text_.starts_with(expected);
    text_.remove_prefix(is_match ? 1 : 0);
    return is_match;
  }

  // Skips an optional sign and returns -1 or 1.
  int read_sign() { return !consume('+') && consume('-') ? -1 : 1; }

  template <typename Predicate>
  std::string_view read_while(Predicate predicate) {
    const std::string_view token(text_.begin(), std::ranges::find_if_not(text_, predicate));
    text_.remove_prefix(token.size());
    return token;
  }
  std::string_view read_digits() { return read_while(absl::ascii_isdigit); }
  void skip_spaces() { read_while(absl::ascii_isspace); }

  // Skips 0x, 0o or 0b and one following underscore, and returns the base, by default 10.
  int read_base_prefix();

  // Returns the digits of a sequence such as 1_000, without the underscores.
  std::string read_grouped_digits(int base);

 private:
  std::string_view text_;
};

// Returns the value of a hexadecimal digit, or 16 for another character.
constexpr int get_digit_value(char character) {
  if (character >= '0' && character <= '9') {
    return character - '0';
  }
  const int lower = character | 0x20;
  return lower >= 'a' && lower <= 'f' ? lower - 'a' + 10 : 16;
}

}  // namespace walshift::types
