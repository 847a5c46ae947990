#include "types/bit_string.h"

#include <absl/strings/ascii.h>

#include "common/error.h"
#include "types/input_memory.h"

namespace walshift::types {

std::string parse_bits(std::string_view text) {
  const char prefix = text.empty() ? '\0' : absl::ascii_tolower(text.front());
  const std::string_view digits = prefix == 'x' ? "0123456789abcdef" : "01";
  const size_t digit_length = prefix == 'x' ? 4 : 1;
  text.remove_prefix(prefix == 'x' || prefix == 'b' ? 1 : 0);
  check_new_value_size(text.size() * digit_length);
  std::string bits;
  for (const char character : text) {
    const size_t digit = digits.find(absl::ascii_tolower(character));
    if (digit == digits.npos) {
      throw Error(sql_state::kInvalidTextRepresentation,
                  "a bit string has an invalid {} digit at position {}",
                  prefix == 'x' ? "hexadecimal" : "binary", bits.size() / digit_length + 1);
    }
    bits += convert_integer_to_bits(static_cast<int64_t>(digit), digit_length);
  }
  return bits;
}

std::string read_bits_binary(ByteReader& reader) {
  const auto length = reader.read_big_endian<int32_t>();
  if (length < 0) {
    throw Error(sql_state::kInvalidBinaryRepresentation, "a bit string has the length {}", length);
  }
  const std::string_view bytes = reader.read_bytes((static_cast<size_t>(length) + 7) / 8);
  check_new_value_size(length);
  std::string bits;
  for (const char byte : bytes) {
    bits += convert_integer_to_bits(byte, 8);
  }
  bits.resize(length);
  return bits;
}

void append_bits_binary(std::string& output, std::string_view bits) {
  ByteWriter(output).write_big_endian(static_cast<int32_t>(bits.size()));
  for (size_t offset = 0; offset < bits.size(); offset += 8) {
    const std::string_view part = bits.substr(offset, 8);
    output += static_cast<char>(convert_bits_to_integer(part, kInt4) << (8 - part.size()));
  }
}

std::string convert_integer_to_bits(int64_t value, size_t length) {
  std::string bits(length, '0');
  for (size_t index = length; index-- > 0; value >>= 1) {
    bits[index] = (value & 1) != 0 ? '1' : '0';
  }
  return bits;
}

int64_t convert_bits_to_integer(std::string_view bits, Oid target) {
  if (bits.size() > (target == kInt4 ? 32U : 64U)) {
    throw Error(sql_state::kNumericValueOutOfRange, "{} out of range", format_type(target));
  }
  uint64_t value = 0;
  for (const char bit : bits) {
    value = value << 1 | (bit == '1' ? 1 : 0);
  }
  return target == kInt4 ? static_cast<int32_t>(value) : static_cast<int64_t>(value);
}

std::string constrain_bits(std::string_view bits, Type type, CastContext context) {
  constexpr SqlState kStringDataLengthMismatch = "22026";
  const size_t length = type.oid == kBit ? type.typmod : std::min<size_t>(type.typmod, bits.size());
  if (length != bits.size() && context != CastContext::kExplicit) {
    throw Error(
        type.oid == kBit ? kStringDataLengthMismatch : sql_state::kStringDataRightTruncation,
        "bit string length {} does not match type {}", bits.size(), format_type(type));
  }
  check_new_value_size(length);
  std::string result(bits);
  result.resize(length, '0');
  return result;
}

}  // namespace walshift::types
