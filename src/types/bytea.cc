#include "types/bytea.h"

#include <absl/strings/escaping.h>

#include "common/error.h"
#include "types/byte_loops.h"
#include "types/text.h"
#include "types/type.h"

namespace walshift::types {

std::string encode_hex(std::string_view bytes) {
  std::string text;
  text.reserve(2 * bytes.size());
  visit_blocks(bytes, [&](std::string_view block) {
    text += absl::BytesToHexString({block.data(), block.size()});
  });
  return text;
}

std::string decode_hex(std::string_view text) {
  std::string bytes;
  YieldCounter counter;
  for (Scanner scanner(trim_spaces(text)); !scanner.is_at_end(); scanner.skip_spaces()) {
    counter.count_iteration();
    const int high = get_digit_value(scanner.read_character());
    const int low = get_digit_value(scanner.read_character());
    if (high > 15 || low > 15) {
      throw Error(sql_state::kInvalidParameterValue,
                  "invalid hexadecimal data: expected two digits for byte {}", bytes.size() + 1);
    }
    bytes += static_cast<char>(high * 16 + low);
  }
  return bytes;
}

std::string encode_escape(std::string_view bytes) {
  std::string text;
  YieldCounter counter;
  for (const char byte : bytes) {
    counter.count_iteration();
    if (byte == '\0' || !absl::ascii_isascii(byte)) {
      text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
    } else {
      text.append(byte == '\\' ? 2 : 1, byte);
    }
  }
  return text;
}

std::string decode_escape(std::string_view text) {
  std::string bytes;
  YieldCounter counter;
  for (Scanner scanner(text); !scanner.is_at_end();) {
    counter.count_iteration();
    if (!scanner.consume('\\') || scanner.peek_character() == '\\') {
      bytes += scanner.read_character();
      continue;
    }
    int byte = 0;
    for (const int max_digit : {3, 7, 7}) {
      const int digit = get_digit_value(scanner.read_character());
      if (digit > max_digit) {
        throw_invalid_text(kBytea, text);
      }
      byte = byte * 8 + digit;
    }
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

}  // namespace walshift::types
