#include "types/invalid_text.h"

#include <simdjson.h>

#include <boost/locale/utf.hpp>

#include "types/input_memory.h"

namespace walshift::types {

Value escape_invalid_text(Value bytes, std::string_view prefix) {
  namespace utf = boost::locale::utf;
  const std::string_view input = bytes.get_bytes();
  if (input.find('\0') == std::string_view::npos && simdjson::validate_utf8(input)) {
    return bytes;
  }
  std::string text;
  for (auto start = input.begin(); start != input.end(); continue_building_value(text.size())) {
    auto end = start;
    const utf::code_point character = utf::utf_traits<char>::decode(end, input.end());
    if (character == 0 || character == utf::illegal || character == utf::incomplete) {
      text += fmt::format("{}{:02x}", prefix, static_cast<uint8_t>(*start++));
    } else {
      text.append(start, end);
      start = end;
    }
  }
  return Value::from_text(text);
}

}  // namespace walshift::types
