#pragma once

#include <span>
#include <string>
#include <string_view>

// Letter case and character classes. Thread-safe.
namespace walshift::sql {

// Those of PostgreSQL's collations C and pg_c_utf8.
enum class CharacterRules { kAscii, kUnicode };

enum class LetterCase { kLower, kUpper, kCapitalized };

// Maps each character to one character. Throws interrupts.
std::string convert_case(std::string_view text, LetterCase letter_case, CharacterRules rules);

// Removes and returns the first character of `text`. Throws 22021 if it is not valid UTF-8, which
// release 0.2.0 could store.
char32_t take_code_point(std::string_view& text);

char32_t map_to_lower(char32_t character, CharacterRules rules);
char32_t map_to_upper(char32_t character, CharacterRules rules);

// Returns the characters that one of these two functions changes, in ascending order.
std::span<const char32_t> list_cased_characters();

struct CharacterRange {
  char32_t first;
  char32_t last;
};

// Returns the ascending ranges of a POSIX class such as "alpha", or of "word", under kUnicode. The
// result is empty for an unknown `name`.
std::span<const CharacterRange> list_class_ranges(std::string_view name);

}  // namespace walshift::sql
