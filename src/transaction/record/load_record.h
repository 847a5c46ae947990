#pragma once

#include <string>
#include <string_view>

#include "catalog/objects.h"

// The payload of a kLoad record: a step of filling a storage that nobody reads or writes yet, in
// key order and outside any transaction. It has the step (1), the storage id (varint) and a block.
namespace walshift::transaction {

enum class LoadStep : uint8_t {
  kEntries,  // The block (storage/sorted_block.h) follows all earlier ones.
  kSubmit,   // No entries follow, so each node can write its last file before kEnd.
  kEnd,      // The storage has all entries, and may be used from here on.
  kDiscard,  // Erases the storage, unless the catalog has it.
};

struct LoadRecord {
  LoadStep step = LoadStep::kEntries;
  catalog::StorageId storage_id = 0;
  std::string_view block;  // Empty except for kEntries.
};

std::string encode_load_record(const LoadRecord& record);

// Throws XX001 if `payload` is malformed. Does not read the block.
LoadRecord decode_load_record(std::string_view payload);

// What the applied records of a load have done.
struct LoadState {
  // Adds a block of the load of `storage_id`. Throws XX001 unless its keys belong to that storage
  // and ascend from last_key.
  void add_block(catalog::StorageId storage_id, std::string_view block);

  bool is_complete = false;
  uint64_t entry_count = 0;
  std::string last_key;
};

std::string encode_load_state(const LoadState& state);
LoadState decode_load_state(std::string_view bytes);

}  // namespace walshift::transaction
