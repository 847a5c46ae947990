#include "types/key_codec.h"

#include "common/bytes.h"
#include "runtime/task.h"
#include "types/sort_form.h"

namespace walshift::types {
namespace {

// Each value starts with a tag. Descending order complements every byte.
constexpr uint8_t kLowNullTag = 0x01;
constexpr uint8_t kHighNullTag = 0xFE;
// Followed by the bytes, with 0x00 escaped as 0x00 0xFF, and then 0x00 0x00.
constexpr uint8_t kBytesTag = 0x20;
// Followed by the members, kCompositeEndTag and the lower bound.
constexpr uint8_t kCompositeTag = 0x30;
constexpr uint8_t kCompositeEndTag = 0x02;
// An integer with n significant bytes, which follow in big-endian order, has the tag kZeroTag + n,
// or the complement of that if it is negative.
constexpr uint8_t kZeroTag = 0x80;

void append_integer(std::string& output, __int128 integer) {
  int size = (std::bit_width(static_cast<__uint128_t>(integer < 0 ? ~integer : integer)) + 7) / 8;
  output += static_cast<char>(integer < 0 ? ~(kZeroTag + size) : kZeroTag + size);
  while (size-- > 0) {
    output += static_cast<char>(integer >> (8 * size));
  }
}

void append_bytes(std::string& output, std::string_view bytes) {
  output += static_cast<char>(kBytesTag);
  for (size_t offset; (offset = bytes.find('\0')) != std::string_view::npos;) {
    output.append(bytes, 0, offset + 1).push_back('\xFF');
    bytes.remove_prefix(offset + 1);
  }
  output.append(bytes).append(2, '\0');
}

// Skips one value whose bytes were XORed with `mask`. Returns false if it read kCompositeEndTag.
bool skip_value(ByteReader& reader, uint8_t mask) {
  const auto read_byte = [&] { return reader.read_fixed<uint8_t>() ^ mask; };
  switch (const int tag = read_byte()) {
    case kCompositeEndTag:
      return false;
    case kLowNullTag:
    case kHighNullTag:
      return true;
    case kBytesTag:
      do {
        while (read_byte() != 0) {
        }
      } while (read_byte() != 0);
      return true;
    case kCompositeTag:
      while (skip_value(reader, mask)) {
      }
      return skip_value(reader, mask);
    default:
      reader.read_bytes((tag < kZeroTag ? tag ^ 0xFF : tag) - kZeroTag);
      return true;
  }
}

}  // namespace

void append_key(std::string& output, const Value& value, Oid type, KeyOrder order) {
  const size_t start_offset = output.size();
  if (value.is_null()) {
    output += static_cast<char>(order.are_nulls_first == order.is_descending ? kHighNullTag
                                                                             : kLowNullTag);
  } else if (has_sort_integer(value, type)) {
    append_integer(output, get_sort_integer(value, type));
  } else if (value.get_kind() == Value::Kind::kBytes) {
    std::string buffer;
    append_bytes(output, get_sort_bytes(value, type, buffer));
  } else {
    const CompositeView composite(value, type);
    output += static_cast<char>(kCompositeTag);
    for (size_t i = 0; i < composite.get_member_count(); ++i) {
      runtime::yield_if_due();
      append_key(output, composite.get_member(i), composite.get_member_type(i));
    }
    output += static_cast<char>(kCompositeEndTag);
    append_integer(output, composite.get_lower_bound());
  }
  if (order.is_descending) {
    for (char& byte : std::span(output).subspan(start_offset)) {
      byte = static_cast<char>(~byte);
    }
  }
}

size_t get_key_value_size(std::string_view key, KeyOrder order) {
  ByteReader reader(key);
  skip_value(reader, order.is_descending ? 0xFF : 0);
  return key.size() - reader.get_remaining().size();
}

}  // namespace walshift::types
