#include "types/enum.h"

namespace walshift::types {

Value make_enum_value(std::string_view sort_key, std::string_view label) {
  return Value::from_bytes(std::string(sort_key).append(1, '\0').append(label));
}

std::string_view get_enum_label(const Value& value) {
  const std::string_view bytes = value.get_bytes();
  return bytes.substr(bytes.find('\0') + 1);
}

// A key is a fraction with the digits 1 to 255. None ends with the lowest digit, so there is always
// another key before it.
std::string make_enum_sort_key(std::string_view lower_key, std::string_view upper_key) {
  constexpr int kLowestDigit = 1;
  constexpr int kDigitEnd = 256;
  std::string key;
  for (size_t i = 0;; ++i) {
    const int lower = i < lower_key.size() ? static_cast<uint8_t>(lower_key[i]) : kLowestDigit;
    const int upper = i < upper_key.size() ? static_cast<uint8_t>(upper_key[i]) : kDigitEnd;
    if (upper - lower > 1) {
      return key + static_cast<char>(lower + 1);
    }
    key += static_cast<char>(lower);
    if (lower < upper) {
      upper_key = {};
    }
  }
}

}  // namespace walshift::types
