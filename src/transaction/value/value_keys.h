#pragma once

#include "common/bytes.h"
#include "transaction/keys.h"
#include "types/external_value.h"

// The keys of external values. They are outside the table's key range, which a scan reads and a
// DROP TABLE erases at once.
namespace walshift::transaction {

inline std::string make_value_key(catalog::StorageId storage_id,
                                  const types::ValueReference& reference) {
  std::string key = make_system_key(SystemKey::kValue, storage_id);
  ByteWriter writer(key);
  writer.write_big_endian(reference.term);
  writer.write_big_endian(reference.number);
  return key;
}

inline storage::KeyRange make_value_range(catalog::StorageId storage_id) {
  return storage::make_prefix_range(make_system_key(SystemKey::kValue, storage_id));
}

// Returns a reader of what follows the SystemKey in `key`.
inline ByteReader read_system_key(std::string_view key) {
  ByteReader reader(key);
  reader.read_varint();
  reader.read_fixed<SystemKey>();
  return reader;
}

inline catalog::StorageId get_value_storage_id(std::string_view value_key) {
  return static_cast<catalog::StorageId>(read_system_key(value_key).read_big_endian<uint64_t>());
}

}  // namespace walshift::transaction
