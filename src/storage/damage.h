#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/store.h"

// Finds the key ranges whose rows a store has lost to damage that no parity covers. Thread-safe.
namespace walshift::storage {

// Returns the name of the table file that one of RocksDB's messages mentions.
std::optional<std::string> find_table_file_name(std::string_view message);

// Calls record_checksum_failure, and notes the table file in `message` for locate_damage.
void record_damage(std::string_view message);
void clear_recorded_damage();

struct BlockExtent {
  uint64_t offset = 0;
  uint64_t size = 0;  // With the block's trailer.
};

struct DamagedFile {
  TableFile file;
  std::vector<BlockExtent> blocks;  // The damaged data blocks. None if the whole file is lost.
};

struct Damage {
  std::vector<DamagedFile> files;
  std::vector<KeyRange> ranges;  // Ascending and disjoint.
};

// Inspects the recorded files, those that are missing or truncated, and all that overlap a damaged
// range. So only the damaged blocks and files of the result keep a scan from reading its ranges.
// Blocks on the disk, and is interruptible.
Damage locate_damage(const Store& store);

// Returns a valid data block without entries, of `size` bytes with its trailer.
std::string make_empty_block(uint64_t size);

}  // namespace walshift::storage
