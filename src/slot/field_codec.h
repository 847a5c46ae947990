#pragma once

#include <string>
#include <tuple>

#include "common/bytes.h"

// Encodes a tuple of references to strings, integers and enumerations, so that each format lists
// its fields once.
namespace walshift::slot {

inline void write_field(ByteWriter& writer, const std::string& field) {
  writer.write_string(field);
}
inline void read_field(ByteReader& reader, std::string& field) { field = reader.read_string(); }

template <FixedWidth T>
void write_field(ByteWriter& writer, T field) {
  writer.write_varint(static_cast<uint64_t>(field));
}

template <FixedWidth T>
void read_field(ByteReader& reader, T& field) {
  field = static_cast<T>(reader.read_varint());
}

void write_fields(ByteWriter& writer, const auto& fields) {
  std::apply([&](const auto&... field) { (write_field(writer, field), ...); }, fields);
}

void read_fields(ByteReader& reader, const auto& fields) {
  std::apply([&](auto&... field) { (read_field(reader, field), ...); }, fields);
}

}  // namespace walshift::slot
