#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "common/error.h"

// The primitives of every stored and transmitted format. Byte strings are std::string.
namespace walshift {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept FixedWidth = std::is_integral_v<T> || std::is_enum_v<T>;

template <std::integral T>
T swap_bytes(T value) {
  return static_cast<T>(__builtin_bswap64(static_cast<uint64_t>(value)) >> (64 - 8 * sizeof(T)));
}

// Appends to a string, which must outlive the writer.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  // Little-endian.
  template <FixedWidth T>
  void write_fixed(T value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  template <std::integral T>
  void write_big_endian(T value) {
    write_fixed(swap_bytes(value));
  }

  // Unsigned LEB128.
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<char>(value | 0x80));
    }
    output_.push_back(static_cast<char>(value));
  }

  void write_bytes(std::string_view bytes) { output_.append(bytes); }

  // A varint length, then the bytes.
  void write_string(std::string_view bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

 private:
  std::string& output_;
};

// Reads what ByteWriter wrote. Returned views point into `input`. Truncated or malformed input
// throws an Error with `error_state`.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input, SqlState error_state = sql_state::kDataCorrupted)
      : input_(input), error_state_(error_state) {}

  template <FixedWidth T>
  T read_fixed() {
    if constexpr (std::is_same_v<T, bool>) {
      return read_fixed<uint8_t>() != 0;
    } else {
      T value;
      std::memcpy(&value, read_bytes(sizeof(value)).data(), sizeof(value));
      return value;
    }
  }

  template <std::integral T>
  T read_big_endian() {
    return swap_bytes(read_fixed<T>());
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_fixed<uint8_t>();
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    throw Error(error_state_, "varint exceeds 64 bits");
  }

  std::string_view read_bytes(size_t size) {
    if (size > input_.size()) [[unlikely]] {
      throw_truncated(size);
    }
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  std::string_view read_string() { return read_bytes(read_varint()); }

  std::string_view get_remaining() const { return input_; }
  bool is_at_end() const { return input_.empty(); }

 private:
  [[noreturn, gnu::noinline]] void throw_truncated(size_t size) const {
    throw Error(error_state_, "input is truncated: expected {} bytes, found {}", size,
                input_.size());
  }

  std::string_view input_;
  SqlState error_state_;
};

}  // namespace walshift
