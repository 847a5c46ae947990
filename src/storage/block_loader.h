#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdlib>
#include <memory>
#include <span>

#include "storage/table_descriptor.h"

namespace walshift::storage {

// Reads the blocks that the attempts of one lookup have missed, and keeps them for the next
// attempt. A coroutine cannot wait inside RocksDB, which has per-thread state. Not thread-safe.
class BlockLoader {
 public:
  // Returns false unless that block has been loaded.
  bool try_copy_block(const TableDescriptor& file, uint64_t offset, std::span<char> output) const;

  void record_miss(std::shared_ptr<TableDescriptor> file, uint64_t offset, size_t size,
                   bool is_direct);

  // Waits for the block of the last record_miss. Returns false if that is already loaded, too large
  // or unreadable. The lookup must then continue on the I/O pool.
  bool load_missed_block();

  bool is_last_block_direct() const { return !blocks_.empty() && blocks_.back().is_direct; }

 private:
  struct Block {
    std::shared_ptr<TableDescriptor> file;  // A compaction can replace it between two attempts.
    uint64_t offset = 0;
    size_t size = 0;
    bool is_direct = false;
    std::unique_ptr<char[]> buffer;
    const char* bytes = nullptr;  // In `buffer`, once it is loaded.
  };

  absl::InlinedVector<Block, 2> blocks_;
  size_t buffer_size_ = 0;  // Of all blocks.
};

}  // namespace walshift::storage
