#pragma once

#include <protozero/pbf_reader.hpp>

#include "common/codec_traits.h"

// The encoding from version 2 on: the Protocol Buffers wire format, with fields in ascending order.
// A signed integer is a sint64 and any other a uint64, a list is an unpacked repeated field, and a
// variant is a message with one field.
namespace walshift::codec::internal {

// Not protozero's writer, which needs three times the instructions for the resume point that
// follows each response.
class TaggedEncoder {
 public:
  TaggedEncoder(std::string& output, FormatVersion version) : output_(output), version_(version) {}

  template <typename T>
  void write_field(uint32_t number, const T& value) const {
    if constexpr (std::is_signed_v<T>) {
      write_varint_field(number, protozero::encode_zigzag64(value));
    } else if constexpr (FixedWidth<T>) {
      narrow_integer<T>(widen_integer(value), number, version_);
      write_varint_field(number, widen_integer(value));
    } else if constexpr (std::is_same_v<T, TimePoint>) {
      write_field(number, value.time_since_epoch());
    } else if constexpr (std::is_same_v<T, Duration>) {
      write_field(number, value.count());
    } else if constexpr (std::is_same_v<T, std::string>) {
      write_string_field(number, value);
    } else if constexpr (kIsInstance<T, std::shared_ptr> || kIsInstance<T, std::optional>) {
      if (value) {
        write_field(number, *value);
      }
    } else if constexpr (List<T>) {
      static_assert(!List<typename T::value_type>, "wrap the inner list in a struct");
      visit_elements(value, [&](const auto& element) { write_field(number, element); });
    } else {
      const size_t start_offset = begin_message(number);
      write_message(value);
      end_message(start_offset);
    }
  }

 private:
  template <typename T>
  void write_message(const T& value) const {
    if constexpr (kIsInstance<T, std::variant>) {
      check_alternative(value, version_);
      std::visit([&](const auto& part) { write_field(value.index() + 1, part); }, value);
    } else {
      visit_fields(value, version_, false,
                   [&](Field field, const auto& part) { write_field(field.number, part); });
    }
  }

  void write_varint_field(uint32_t number, uint64_t value) const;
  void write_string_field(uint32_t number, std::string_view value) const;
  // Returns the offset of the message's first field, which end_message needs.
  size_t begin_message(uint32_t number) const;
  void end_message(size_t start_offset) const;

  std::string& output_;
  const FormatVersion version_;
};

// Throws Error or protozero::exception for malformed input.
class TaggedDecoder {
 public:
  explicit TaggedDecoder(FormatVersion version) : version_(version) {}

  template <typename T>
  void read_message(protozero::pbf_reader reader, T& value) const {
    bool has_field = reader.next();
    const auto read_occurrences = [&](Field field, auto& part) {
      for (; has_field && reader.tag() == field.number; has_field = reader.next()) {
        read_field(reader, part);
      }
    };
    if constexpr (kIsInstance<T, std::variant>) {
      if (!has_field) {
        throw Error(sql_state::kDataCorrupted, "a variant has no alternative");
      }
      select_alternative(value, reader.tag() - 1, version_);
      std::visit([&](auto& part) { read_occurrences({reader.tag()}, part); }, value);
    } else {
      visit_fields(value, version_, false, read_occurrences);
    }
    if (has_field) {
      throw Error(sql_state::kDataCorrupted, "field {} is unknown or out of order", reader.tag());
    }
  }

 private:
  static void check_wire_type(const protozero::pbf_reader& reader,
                              protozero::pbf_wire_type expected_type);

  template <typename T>
  void read_field(protozero::pbf_reader& reader, T& value) const {
    if constexpr (FixedWidth<T>) {
      check_wire_type(reader, protozero::pbf_wire_type::varint);
      const uint32_t number = reader.tag();
      value = narrow_integer<T>(
          std::is_signed_v<T> ? widen_integer(reader.get_sint64()) : reader.get_uint64(), number,
          version_);
    } else if constexpr (std::is_same_v<T, TimePoint> || std::is_same_v<T, Duration>) {
      Duration::rep count = 0;
      read_field(reader, count);
      value = T(Duration(count));
    } else if constexpr (kIsInstance<T, std::shared_ptr>) {
      read_field(reader, create_pointee(value));
    } else if constexpr (kIsInstance<T, std::optional>) {
      read_field(reader, value.emplace());
    } else if constexpr (List<T>) {
      add_element(value, [&](auto& element) { read_field(reader, element); });
    } else {
      check_wire_type(reader, protozero::pbf_wire_type::length_delimited);
      if constexpr (std::is_same_v<T, std::string>) {
        value = reader.get_bytes();
      } else {
        read_message(reader.get_message(), value);
      }
    }
  }

  const FormatVersion version_;
};

}  // namespace walshift::codec::internal
