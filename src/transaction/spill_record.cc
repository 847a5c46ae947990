#include "transaction/spill_record.h"

namespace walshift::transaction {
namespace {

void write_optional(ByteWriter& writer, std::optional<std::string_view> bytes) {
  writer.write_varint(bytes ? bytes->size() + 1 : 0);
  writer.write_bytes(bytes.value_or(""));
}

std::optional<std::string_view> read_optional(ByteReader& reader) {
  const size_t size = reader.read_varint();
  return size == 0 ? std::nullopt : std::optional(reader.read_bytes(size - 1));
}

}  // namespace

void encode_spilled_write(const Write& write, uint64_t previous_offset, std::string& record) {
  record.clear();
  ByteWriter writer(record);
  writer.write_varint(previous_offset + 1);
  writer.write_fixed(write.type);
  writer.write_varint(write.table_oid);
  writer.write_string(write.key);
  write_optional(writer, write.value);
  write_optional(writer, write.old_value);
  writer.write_varint(write.index);
  writer.write_varint(write.is_move ? 1 : 0);
}

Write decode_spilled_write(std::string_view record, uint64_t& previous_offset) {
  ByteReader reader(record);
  previous_offset = reader.read_varint() - 1;
  return {reader.read_fixed<EntryType>(), static_cast<Oid>(reader.read_varint()),
          reader.read_string(),           read_optional(reader),
          read_optional(reader),          reader.read_varint(),
          reader.read_varint() != 0};
}

}  // namespace walshift::transaction
