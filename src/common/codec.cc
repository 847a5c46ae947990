#include "common/codec.h"

namespace walshift::codec {
namespace internal {

void throw_unknown_value(uint32_t field_number, uint64_t value) {
  throw Error(sql_state::kDataCorrupted, "field {} has unknown value {}", field_number, value);
}

void throw_unknown_alternative(uint64_t index) {
  throw Error(sql_state::kDataCorrupted, "a variant has unknown alternative {}", index);
}

void TaggedDecoder::check_wire_type(const protozero::pbf_reader& reader,
                                    protozero::pbf_wire_type expected_type) {
  if (reader.wire_type() != expected_type) {
    throw Error(sql_state::kDataCorrupted, "field {} has wire type {}, expected {}", reader.tag(),
                static_cast<int>(reader.wire_type()), static_cast<int>(expected_type));
  }
}

FormatVersion read_version(ByteReader& reader) {
  if (!reader.get_remaining().starts_with(kTaggedPrefix)) {
    return kFormatVersion1;
  }
  reader.read_bytes(kTaggedPrefix.size());
  protozero::pbf_reader header(reader.get_remaining().data(), reader.get_remaining().size());
  reader.read_varint();
  header.next();
  if (header.tag() == kFormatVersion1 ||
      header.wire_type() != protozero::pbf_wire_type::length_delimited) {
    throw Error(sql_state::kDataCorrupted, "the header is malformed");
  }
  if (header.tag() > kNewestFormatVersion) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "it has format version {}, but this binary supports versions up to {}",
                header.tag(), kNewestFormatVersion);
  }
  return header.tag();
}

void rethrow_decoding_error(std::string_view subject, SqlState error_state) {
  try {
    throw;
  } catch (const Error& error) {
    throw Error(error.get_state() == sql_state::kDataCorrupted ? error_state : error.get_state(),
                "cannot decode {}: {}", subject, error.what());
  } catch (const protozero::exception& error) {
    throw Error(error_state, "cannot decode {}: {}", subject, error.what());
  }
}

}  // namespace internal

FormatVersion get_version(std::string_view bytes) {
  ByteReader reader(bytes);
  return internal::read_version(reader);
}

}  // namespace walshift::codec
