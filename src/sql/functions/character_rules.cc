#include "sql/functions/character_rules.h"

#include <absl/strings/ascii.h>
#include <unicode/uchar.h>

#include <boost/locale/utf.hpp>
#include <numeric>
#include <vector>

#include "common/error.h"
#include "types/byte_loops.h"

namespace walshift::sql {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

bool is_digit(UChar32 character) { return character >= '0' && character <= '9'; }

bool is_alphanumeric(UChar32 character) {
  return is_digit(character) || u_isUAlphabetic(character);
}

bool is_graphic(UChar32 character) {
  return (U_GET_GC_MASK(character) & (U_GC_CC_MASK | U_GC_CS_MASK | U_GC_CN_MASK)) == 0 &&
         !u_isUWhiteSpace(character);
}

bool is_punctuation(UChar32 character) {
  return (U_GET_GC_MASK(character) & (U_GC_P_MASK | U_GC_S_MASK)) != 0 &&
         !u_isUAlphabetic(character);
}

// Appends `text` with the case of the 26 letters from `first_letter` on reversed. Returns whether
// it is all ASCII. The compiler vectorizes the loop.
bool append_with_ascii_case(std::string& output, std::string_view text, char first_letter) {
  uint8_t all_bits = 0;
  types::visit_blocks(text, [&](std::string_view block) {
    uint8_t bits = 0;
    for (char& byte : std::span(output.append(block)).last(block.size())) {
      bits |= byte;
      byte ^= static_cast<uint8_t>(byte - first_letter) < 26 ? 0x20 : 0;
    }
    all_bits |= bits;
  });
  return all_bits < 0x80;
}

}  // namespace

char32_t take_code_point(std::string_view& text) {
  auto position = text.begin();
  const char32_t character = Utf8::decode(position, text.end());
  if (character == boost::locale::utf::illegal || character == boost::locale::utf::incomplete) {
    throw Error(sql_state::kCharacterNotInRepertoire,
                "invalid byte sequence for encoding \"UTF8\"");
  }
  text = {position, text.end()};
  return character;
}

char32_t map_to_lower(char32_t character, CharacterRules rules) {
  return character < 0x80                  ? absl::ascii_tolower(character)
         : rules == CharacterRules::kAscii ? character
                                           : u_tolower(static_cast<UChar32>(character));
}

char32_t map_to_upper(char32_t character, CharacterRules rules) {
  return character < 0x80                  ? absl::ascii_toupper(character)
         : rules == CharacterRules::kAscii ? character
                                           : u_toupper(static_cast<UChar32>(character));
}

std::string convert_case(std::string_view text, LetterCase letter_case, CharacterRules rules) {
  std::string result;
  const bool is_unicode = rules == CharacterRules::kUnicode;
  const bool capitalizes = letter_case == LetterCase::kCapitalized;
  bool is_upper = letter_case != LetterCase::kLower;
  if (!capitalizes && (append_with_ascii_case(result, text, is_upper ? 'a' : 'A') || !is_unicode)) {
    return result;
  }
  result.clear();
  types::YieldCounter counter;
  for (; !text.empty(); counter.count_iteration()) {
    const char32_t character = take_code_point(text);
    Utf8::encode(is_upper ? map_to_upper(character, rules) : map_to_lower(character, rules),
                 std::back_inserter(result));
    if (capitalizes) {
      is_upper =
          (character >= 0x80 && !is_unicode) || !is_alphanumeric(static_cast<UChar32>(character));
    }
  }
  return result;
}

std::span<const char32_t> list_cased_characters() {
  static const auto characters = [] {
    std::vector<char32_t> result;
    for (UChar32 character = 0; character <= UCHAR_MAX_VALUE; ++character) {
      if (u_tolower(character) != character || u_toupper(character) != character) {
        result.push_back(character);
      }
    }
    return result;
  }();
  return characters;
}

std::span<const CharacterRange> list_class_ranges(std::string_view name) {
  struct CharacterClass {
    std::string_view name;
    bool (*is_member)(UChar32);
    std::once_flag initialization;
    std::vector<CharacterRange> ranges;
  };
  static CharacterClass classes[] = {
      {"alnum", is_alphanumeric},
      {"alpha", [](UChar32 code) -> bool { return u_isUAlphabetic(code); }},
      {"ascii", [](UChar32 code) { return code < 0x80; }},
      {"blank", [](UChar32 code) { return code == ' ' || code == '\t'; }},
      {"cntrl", [](UChar32 code) { return u_charType(code) == U_CONTROL_CHAR; }},
      {"digit", is_digit},
      {"graph", is_graphic},
      {"lower", [](UChar32 code) -> bool { return u_isULowercase(code); }},
      {"print",
       [](UChar32 code) { return is_graphic(code) || u_charType(code) == U_SPACE_SEPARATOR; }},
      {"punct", is_punctuation},
      {"space", [](UChar32 code) -> bool { return u_isUWhiteSpace(code); }},
      {"upper", [](UChar32 code) -> bool { return u_isUUppercase(code); }},
      {"word", [](UChar32 code) { return code == '_' || is_alphanumeric(code); }},
      {"xdigit", [](UChar32 code) { return code < 0x80 && absl::ascii_isxdigit(code); }},
  };
  CharacterClass* match = std::ranges::find(classes, name, &CharacterClass::name);
  if (match == std::end(classes)) {
    return {};
  }
  std::call_once(match->initialization, [match] {
    for (char32_t character = 0; character <= UCHAR_MAX_VALUE; ++character) {
      if (match->is_member(static_cast<UChar32>(character))) {
        if (match->ranges.empty() || match->ranges.back().last + 1 != character) {
          match->ranges.push_back({character, character});
        }
        match->ranges.back().last = character;
      }
    }
  });
  return match->ranges;
}

}  // namespace walshift::sql
