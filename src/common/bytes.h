#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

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

inline constexpr size_t kMaxVarintSize = 10;

constexpr size_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

// The encodings that both writers derive from their write_bytes and write_varint.
template <typename Writer>
class WriterMethods {
 public:
  // Little-endian.
  template <FixedWidth T>
  void write_fixed(T value) {
    get_writer().write_bytes({reinterpret_cast<const char*>(&value), sizeof(value)});
  }

  template <std::integral T>
  void write_big_endian(T value) {
    write_fixed(swap_bytes(value));
  }

  // A varint length, then the bytes.
  void write_string(std::string_view bytes) {
    get_writer().write_varint(bytes.size());
    get_writer().write_bytes(bytes);
  }

 private:
  Writer& get_writer() { return static_cast<Writer&>(*this); }
};

// Writes to memory that is known to be large enough. See append_bounded.
class BufferWriter : public WriterMethods<BufferWriter> {
 public:
  explicit BufferWriter(char* buffer) : end_(buffer) {}

  // Unsigned LEB128.
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      *end_++ = static_cast<char>(value | 0x80);
    }
    *end_++ = static_cast<char>(value);
  }

  void write_bytes(std::string_view bytes) { end_ = std::copy_n(bytes.data(), bytes.size(), end_); }

  char* get_end() const { return end_; }

 private:
  char* end_;
};

namespace internal {

// Changes the size within the capacity, and keeps the bytes. C++20 has no way to do that, but an
// explicit instantiation may name libstdc++'s private method.
void set_string_size(std::string& text, size_t size);

template <auto kMethod>
struct StringSizeSetter {
  friend inline void set_string_size(std::string& text, size_t size) { (text.*kMethod)(size); }
};
template struct StringSizeSetter<&std::string::_M_set_length>;

[[gnu::noinline]] inline void grow_string(std::string& text, size_t extra_size) {
  text.reserve(std::max(text.size() + extra_size, 2 * text.capacity()));
}

}  // namespace internal

// Appends what `write(BufferWriter&)` writes, which is at most `max_size` bytes, like C++23's
// resize_and_overwrite. `write` must neither throw nor read `output`. An append to a string costs
// more than most fields do.
[[gnu::always_inline]] inline void append_bounded(std::string& output, size_t max_size,
                                                  const auto& write) {
  if (max_size > output.capacity() - output.size()) [[unlikely]] {
    internal::grow_string(output, max_size);
  }
  BufferWriter writer(output.data() + output.size());
  write(writer);
  internal::set_string_size(output, writer.get_end() - output.data());
}

// Appends to a string, which must outlive the writer.
class ByteWriter : public WriterMethods<ByteWriter> {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  void write_varint(uint64_t value) {
    append_bounded(output_, get_varint_size(value),
                   [value](BufferWriter& writer) { writer.write_varint(value); });
  }

  void write_bytes(std::string_view bytes) { output_.append(bytes); }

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
    if (!input_.empty() && static_cast<uint8_t>(input_[0]) < 0x80) [[likely]] {
      return read_fixed<uint8_t>();
    }
    const auto [value, size] = decode_long_varint(input_, error_state_);
    input_.remove_prefix(size);
    return value;
  }

  std::string_view read_bytes(size_t size) {
    if (size > input_.size()) [[unlikely]] {
      throw_truncated(size, input_.size(), error_state_);
    }
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  std::string_view read_string() { return read_bytes(read_varint()); }

  std::string_view get_remaining() const { return input_; }
  bool is_at_end() const { return input_.empty(); }

 private:
  // These are static, so that a local reader can stay in registers.
  [[noreturn, gnu::noinline]] static void throw_truncated(size_t size, size_t remaining_size,
                                                          SqlState error_state) {
    throw Error(error_state, "input is truncated: expected {} bytes, found {}", size,
                remaining_size);
  }

  [[noreturn, gnu::noinline]] static void throw_long_varint(SqlState error_state) {
    throw Error(error_state, "varint exceeds 64 bits");
  }

  // Returns the value and the size of the varint at the start of `input`.
  [[gnu::noinline]] static std::pair<uint64_t, size_t> decode_long_varint(std::string_view input,
                                                                          SqlState error_state) {
    uint64_t value = 0;
#pragma clang loop unroll(full)
    for (size_t index = 0; index < kMaxVarintSize; ++index) {
      if (index == input.size()) [[unlikely]] {
        throw_truncated(1, 0, error_state);
      }
      const auto byte = static_cast<uint8_t>(input[index]);
      value |= uint64_t{byte & 0x7FU} << (7 * index);
      if (byte < 0x80) {
        return {value, index + 1};
      }
    }
    throw_long_varint(error_state);
  }

  std::string_view input_;
  SqlState error_state_;
};

}  // namespace walshift
