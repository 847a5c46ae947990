#include "types/text.h"

#include <simdjson.h>

#include <cstring>

#include "common/error.h"
#include "types/identifier.h"
#include "types/type.h"

namespace walshift::types {
namespace {

bool is_leading_byte(char byte) { return (byte & 0xC0) != 0x80; }

bool is_nonzero_ascii(std::string_view text) {
  if (text.size() < sizeof(uint64_t)) {
    return std::ranges::all_of(text, [](char byte) { return static_cast<int8_t>(byte) > 0; });
  }
  // The subtraction sets the high bit of the first zero byte.
  constexpr uint64_t kLowBits = 0x0101'0101'0101'0101;
  uint64_t bits = 0;
  for (size_t offset = 0; offset < text.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, text.data() + std::min(offset, text.size() - sizeof(word)), sizeof(word));
    bits |= word | (word - kLowBits);
  }
  return (bits & kLowBits << 7) == 0;
}

}  // namespace

void check_utf8(std::string_view text) {
  // Most values are short and ASCII, where the setup of the library's check would dominate.
  constexpr size_t kMaxShortSize = 128;
  if (text.size() <= kMaxShortSize && is_nonzero_ascii(text)) {
    return;
  }
  if (text.find('\0') != std::string_view::npos) {
    throw Error(sql_state::kCharacterNotInRepertoire,
                "invalid byte sequence for encoding \"UTF8\": 0x00");
  }
  if (!simdjson::validate_utf8(text)) {
    throw Error(sql_state::kCharacterNotInRepertoire,
                "invalid byte sequence for encoding \"UTF8\"");
  }
}

size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, is_leading_byte);
}

std::string_view get_character_prefix(std::string_view text, size_t character_count) {
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (is_leading_byte(text[offset]) && character_count-- == 0) {
      return text.substr(0, offset);
    }
  }
  return text;
}

std::string_view get_byte_prefix(std::string_view text, size_t byte_count) {
  while (byte_count > 0 && byte_count < text.size() && !is_leading_byte(text[byte_count])) {
    --byte_count;
  }
  return text.substr(0, byte_count);
}

std::string_view truncate_name(std::string_view text) {
  return get_byte_prefix(text, kMaxNameSize);
}

std::string_view trim_spaces(std::string_view text) {
  const auto trimmed = absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size()));
  return {trimmed.data(), trimmed.size()};
}

std::string convert_to_lower(std::string_view text) {
  return absl::AsciiStrToLower(absl::string_view(text.data(), text.size()));
}

void throw_invalid_text(Oid type, std::string_view text) {
  throw Error(sql_state::kInvalidTextRepresentation, "invalid input syntax for type {}: \"{}\"",
              format_type(type), text);
}

int Scanner::read_base_prefix() {
  const char letter = peek_character() == '0' ? absl::ascii_tolower(peek_character(1)) : '\0';
  if (letter != 'x' && letter != 'o' && letter != 'b') {
    return 10;
  }
  text_.remove_prefix(2);
  consume('_');
  return letter == 'x' ? 16 : letter == 'o' ? 8 : 2;
}

std::string Scanner::read_grouped_digits(int base) {
  std::string digits;
  while (get_digit_value(peek_character()) < base) {
    digits += read_character();
    if (get_digit_value(peek_character(1)) < base) {
      consume('_');
    }
  }
  return digits;
}

}  // namespace walshift::types
