#pragma once

#include "common/codec_tagged.h"
#include "common/codec_version_1.h"

// Encodes a struct (common/codec_fields.h), a tuple or a variant in any format version. From
// version 2 on, an encoding starts with its version and size, so a decoder needs to be told
// neither.
namespace walshift::codec {
namespace internal {

// An overlong varint. Every encoding of version 1 starts with a minimal one.
inline constexpr std::string_view kTaggedPrefix{"\xFF\x00", 2};

// Consumes the prefix and the version, if `reader` has them.
FormatVersion read_version(ByteReader& reader);

// Call it in a catch block.
[[noreturn]] void rethrow_decoding_error(std::string_view subject, SqlState error_state);

}  // namespace internal

// Returns the oldest version that has the current alternative of a variant.
using internal::get_first_version;

// Appends to `output`. Throws if `version` lacks an enumerator or an alternative in `value`.
void encode(const auto& value, FormatVersion version, std::string& output) {
  if (version == kFormatVersion1) {
    ByteWriter writer(output);
    internal::write_untagged(writer, {}, value);
  } else {
    internal::TaggedEncoder(output.append(internal::kTaggedPrefix), version)
        .write_field(version, value);
  }
}

std::string encode(const auto& value, FormatVersion version) {
  std::string bytes;
  encode(value, version, bytes);
  return bytes;
}

// Returns the version of the encoding at the start of `bytes`.
FormatVersion get_version(std::string_view bytes);

// Consumes one encoding, and returns its version. The lists in `value` must be empty. Throws 55000
// for a version above kNewestFormatVersion, and `error_state` for malformed input or an unknown
// field, enumerator or alternative. The message names `subject`.
FormatVersion read_value(ByteReader& reader, auto&& value, std::string_view subject,
                         SqlState error_state = sql_state::kDataCorrupted) {
  try {
    const FormatVersion version = internal::read_version(reader);
    if (version == kFormatVersion1) {
      internal::read_untagged(reader, {}, value);
    } else {
      const std::string_view message = reader.read_string();
      internal::TaggedDecoder(version).read_message({message.data(), message.size()}, value);
    }
    return version;
  } catch (const std::exception&) {
    internal::rethrow_decoding_error(subject, error_state);
  }
}

// Like read_value, for `bytes` that hold exactly one encoding.
FormatVersion decode_into(std::string_view bytes, auto&& value, std::string_view subject,
                          SqlState error_state = sql_state::kDataCorrupted) {
  ByteReader reader(bytes);
  const FormatVersion version = read_value(reader, value, subject, error_state);
  if (!reader.is_at_end()) {
    throw Error(error_state, "cannot decode {}: {} trailing bytes", subject,
                reader.get_remaining().size());
  }
  return version;
}

template <typename T>
T decode(std::string_view bytes, std::string_view subject,
         SqlState error_state = sql_state::kDataCorrupted) {
  T value;
  decode_into(bytes, value, subject, error_state);
  return value;
}

}  // namespace walshift::codec
