#include "common/codec.h"

namespace walshift::codec {
namespace internal {

void throw_unknown_value(uint32_t field_number, uint64_t value) {
  throw Error(sql_state::kDataCorrupted, "field {} has unknown value {}", field_number, value);
}

void throw_unknown_alternative(uint64_t index) {
  throw Error(sql_state::kDataCorrupted, "a variant has unknown alternative {}", index);
}

namespace {

uint64_t make_tag(uint32_t number, protozero::pbf_wire_type type) {
  return uint64_t{number} << 3 | static_cast<uint32_t>(type);
}

}  // namespace

void TaggedEncoder::write_varint_field(uint32_t number, uint64_t value) const {
  append_bounded(output_, 2 * kMaxVarintSize, [&](BufferWriter& writer) {
    writer.write_varint(make_tag(number, protozero::pbf_wire_type::varint));
    writer.write_varint(value);
  });
}

void TaggedEncoder::write_string_field(uint32_t number, std::string_view value) const {
  append_bounded(output_, 2 * kMaxVarintSize + value.size(), [&](BufferWriter& writer) {
    writer.write_varint(make_tag(number, protozero::pbf_wire_type::length_delimited));
    writer.write_string(value);
  });
}

size_t TaggedEncoder::begin_message(uint32_t number) const {
  write_string_field(number, "");  // The size of most messages has one byte too.
  return output_.size();
}

void TaggedEncoder::end_message(size_t start_offset) const {
  char size[kMaxVarintSize];
  BufferWriter writer(size);
  writer.write_varint(output_.size() - start_offset);
  output_[start_offset - 1] = size[0];
  if (const size_t extra_size = writer.get_end() - size - 1; extra_size != 0) {
    output_.insert(start_offset, size + 1, extra_size);
  }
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
