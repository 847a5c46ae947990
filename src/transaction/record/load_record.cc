#include "transaction/record/load_record.h"

#include "storage/sorted_block.h"
#include "transaction/keys.h"

namespace walshift::transaction {

std::string encode_load_record(const LoadRecord& record) {
  std::string payload;
  ByteWriter writer(payload);
  writer.write_fixed(record.step);
  writer.write_varint(record.storage_id);
  writer.write_bytes(record.block);
  return payload;
}

LoadRecord decode_load_record(std::string_view payload) {
  ByteReader reader(payload);
  const auto step = reader.read_fixed<LoadStep>();
  const uint64_t storage_id = reader.read_varint();
  if (step > LoadStep::kDiscard || storage_id == 0 || storage_id > UINT32_MAX ||
      (step == LoadStep::kEntries) == reader.is_at_end()) {
    throw Error(sql_state::kDataCorrupted, "invalid load record with step {} and storage id {}",
                static_cast<int>(step), storage_id);
  }
  return {step, static_cast<catalog::StorageId>(storage_id), reader.get_remaining()};
}

void LoadState::add_block(catalog::StorageId storage_id, std::string_view block) {
  const std::string prefix = make_storage_prefix(storage_id);
  for (storage::SortedBlockReader reader(block); reader.read_entry(); ++entry_count) {
    if (is_complete || reader.get_key() <= last_key || !reader.get_key().starts_with(prefix)) {
      throw Error(sql_state::kDataCorrupted, "entry {} of the load of storage {} is out of order",
                  entry_count, storage_id);
    }
    last_key = reader.get_key();
  }
}

std::string encode_load_state(const LoadState& state) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(state.is_complete);
  writer.write_varint(state.entry_count);
  writer.write_bytes(state.last_key);
  return bytes;
}

LoadState decode_load_state(std::string_view bytes) {
  ByteReader reader(bytes);
  return {reader.read_fixed<bool>(), reader.read_varint(), std::string(reader.get_remaining())};
}

}  // namespace walshift::transaction
