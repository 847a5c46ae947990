#include "types/key_codec.h"

#include "common/bytes.h"
#include "runtime/task.h"
#include "types/key_decoder.h"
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

template <typename Integer>
void append_integer(std::string& output, Integer integer) {
  const auto magnitude =
      static_cast<std::make_unsigned_t<Integer>>(integer < 0 ? ~integer : integer);
  int size = (std::bit_width(magnitude) + 7) / 8;
  append_bounded(output, 1 + size, [&](BufferWriter& writer) {
    writer.write_fixed(static_cast<uint8_t>(integer < 0 ? ~(kZeroTag + size) : kZeroTag + size));
#pragma clang loop unroll(disable) vectorize(disable)
    while (size-- > 0) {
      writer.write_fixed(static_cast<uint8_t>(integer >> (8 * size)));
    }
  });
}

void append_bytes(std::string& output, std::string_view bytes) {
  const size_t escape_count =
      bytes.find('\0') == std::string_view::npos ? 0 : std::ranges::count(bytes, '\0');
  append_bounded(output, bytes.size() + escape_count + 3, [&](BufferWriter& writer) {
    writer.write_fixed(kBytesTag);
    if (escape_count == 0) {
      writer.write_bytes(bytes);
    } else {
      for (const char byte : bytes) {
        writer.write_fixed(byte);
        if (byte == '\0') {
          writer.write_fixed<uint8_t>(0xFF);
        }
      }
    }
    writer.write_fixed<uint16_t>(0);
  });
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
        const std::string_view bytes = reader.get_remaining();
        reader.read_bytes(std::min(bytes.find(static_cast<char>(mask)), bytes.size()) + 1);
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
    const __int128 integer = get_sort_integer(value, type);
    const auto narrow_integer = static_cast<int64_t>(integer);
    narrow_integer == integer ? append_integer(output, narrow_integer)
                              : append_integer(output, integer);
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
    append_integer<int64_t>(output, composite.get_lower_bound());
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

bool can_decode_key(Oid type) {
  return is_integer_type(type) || is_enum_type(type) || type == kBool || type == kDate ||
         type == kTime || type == kTimestamp || type == kTimestamptz || type == kText ||
         type == kVarchar || type == kUuid || type == kBytea;
}

Value decode_key_value(std::string_view& key, KeyOrder order) {
  // Most integers are ascending and not negative.
  if (const size_t size = key.empty() ? SIZE_MAX : static_cast<uint8_t>(key[0]) - size_t{kZeroTag};
      size <= sizeof(uint64_t) && size < key.size() && !order.is_descending) {
    uint64_t integer = 0;
    for (const char byte : key.substr(1, size)) {
      integer = integer << 8 | static_cast<uint8_t>(byte);
    }
    key.remove_prefix(1 + size);
    return Value::from_integer(static_cast<int64_t>(integer));
  }
  // Most strings are ascending and have no zero byte.
  if (const size_t end = key.starts_with(static_cast<char>(kBytesTag)) ? key.find('\0') : 0;
      end > 0 && end < key.size() - 1 && key[end + 1] == '\0' && !order.is_descending) {
    return Value::from_bytes(std::exchange(key, key.substr(end + 2)).substr(1, end - 1));
  }
  const std::string_view encoded = key.substr(0, get_key_value_size(key, order));
  key.remove_prefix(encoded.size());
  const auto get_byte = [&](size_t index) {
    return static_cast<uint8_t>(order.is_descending ? ~encoded[index] : encoded[index]);
  };
  const uint8_t tag = get_byte(0);
  if (tag == kLowNullTag || tag == kHighNullTag) {
    return {};
  }
  if (tag == kBytesTag) {
    std::string bytes;
    for (size_t index = 1; index + 2 < encoded.size(); index += get_byte(index) == 0 ? 2 : 1) {
      bytes += static_cast<char>(get_byte(index));
    }
    return Value::from_bytes(bytes);
  }
  uint64_t integer = tag < kZeroTag ? UINT64_MAX : 0;
  for (size_t index = 1; index < encoded.size(); ++index) {
    integer = integer << 8 | get_byte(index);
  }
  return Value::from_integer(static_cast<int64_t>(integer));
}

}  // namespace walshift::types
