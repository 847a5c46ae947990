#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "common/file.h"
#include "common/memory_budget.h"

namespace walshift::transaction {
class SpillDirectory;
}

namespace walshift::decoding {

// Blocks of output that a consumer has yet to read. All queues of the process share a sixteenth of
// the memory budget, and keep the rest in temporary files. Not thread-safe.
class OutputQueue {
 public:
  // `directory` must outlive the queue. If it is null, all blocks stay in memory.
  explicit OutputQueue(transaction::SpillDirectory* directory) : directory_(directory) {}
  OutputQueue(const OutputQueue&) = delete;
  OutputQueue& operator=(const OutputQueue&) = delete;
  ~OutputQueue();

  void add_block(std::string_view bytes);

  // Removes the oldest block and appends it to `output`.
  void take_block(std::string& output);
  size_t get_next_block_size() const { return blocks_.front().size; }

  bool is_empty() const { return blocks_.empty(); }
  size_t get_size() const { return size_; }

  // True if a block is in memory only because no file could take it. The caller should stop adding.
  bool is_over_limit() const { return is_over_limit_; }

 private:
  struct Block {
    std::string bytes;  // Empty if the block is in the file.
    size_t size;
    uint64_t checksum = 0;  // Of a block in the file.
  };

  bool try_write_block(std::string_view bytes);
  void close_file();

  transaction::SpillDirectory* const directory_;
  std::deque<Block> blocks_;
  size_t size_ = 0;
  bool is_over_limit_ = false;
  MemoryReservation reservation_;
  std::optional<File> file_;
  uint64_t read_offset_ = 0;
  uint64_t write_offset_ = 0;
};

}  // namespace walshift::decoding
