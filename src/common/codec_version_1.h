#pragma once

#include "common/codec_traits.h"

// The encoding of version 1: the fields in list order, without tags. A list starts with its count
// and a variant with its index, both varints, and an optional with a bool.
namespace walshift::codec::internal {

template <typename T>
void write_untagged(ByteWriter& writer, Field field, const T& value) {
  const auto write_part = [&](const auto& part) {
    write_untagged(writer, {field.number, field.has_varints}, part);
  };
  if constexpr (FixedWidth<T>) {
    narrow_integer<T>(widen_integer(value), field.number, kFormatVersion1);
    field.has_varints ? writer.write_varint(widen_integer(value)) : writer.write_fixed(value);
  } else if constexpr (std::is_same_v<T, TimePoint>) {
    write_part(value.time_since_epoch());
  } else if constexpr (std::is_same_v<T, Duration>) {
    write_part(value.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.write_string(value);
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    write_part(*value);
  } else if constexpr (kIsInstance<T, std::optional>) {
    write_part(value.has_value());
    if (value) {
      write_part(*value);
    }
  } else if constexpr (kIsInstance<T, std::variant>) {
    check_alternative(value, kFormatVersion1);
    writer.write_varint(value.index());
    std::visit(write_part, value);
  } else if constexpr (List<T>) {
    if (field.layout != version_1::kUncounted) {
      writer.write_varint(value.size());
    }
    visit_elements(value, write_part);
  } else if (field.layout == version_1::kSized) {
    std::string bytes;
    ByteWriter nested_writer(bytes);
    write_untagged(nested_writer, {field.number, field.has_varints}, value);
    writer.write_string(bytes);
  } else {
    visit_fields(value, kFormatVersion1, field.has_varints,
                 [&](Field member, const auto& part) { write_untagged(writer, member, part); });
  }
}

template <typename T>
void read_untagged(ByteReader& reader, Field field, T& value) {
  const auto read_part = [&](auto& part) {
    read_untagged(reader, {field.number, field.has_varints}, part);
  };
  if constexpr (FixedWidth<T>) {
    value = narrow_integer<T>(
        field.has_varints ? reader.read_varint() : widen_integer(reader.read_fixed<T>()),
        field.number, kFormatVersion1);
  } else if constexpr (std::is_same_v<T, TimePoint> || std::is_same_v<T, Duration>) {
    Duration::rep count = 0;
    read_part(count);
    value = T(Duration(count));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = reader.read_string();
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    read_part(create_pointee(value));
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (reader.read_fixed<bool>()) {
      read_part(value.emplace());
    }
  } else if constexpr (kIsInstance<T, std::variant>) {
    select_alternative(value, reader.read_varint(), kFormatVersion1);
    std::visit(read_part, value);
  } else if constexpr (List<T>) {
    if (field.layout == version_1::kUncounted) {
      while (!reader.is_at_end()) {
        add_element(value, read_part);
      }
      return;
    }
    for (uint64_t count = reader.read_varint(); count > 0; --count) {
      add_element(value, read_part);
    }
  } else if (field.layout == version_1::kSized) {
    ByteReader nested_reader(reader.read_string());
    read_untagged(nested_reader, {field.number, field.has_varints}, value);
  } else {
    visit_fields(value, kFormatVersion1, field.has_varints,
                 [&](Field member, auto& part) { read_untagged(reader, member, part); });
  }
}

}  // namespace walshift::codec::internal
