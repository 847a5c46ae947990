#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "types/value.h"

namespace walshift::transaction {
class SpillFile;
}

// Intermediate results that can exceed memory. Not thread-safe.
namespace walshift::sql {

// A row with the key by which it is sorted, if any. Its memory belongs to whatever returned it.
class PackedRow {
 public:
  PackedRow() = default;
  explicit PackedRow(std::string_view bytes) : bytes_(bytes) {}
  // Overwrites `buffer`.
  PackedRow(std::string_view key, std::span<const types::Value> values, std::string& buffer);

  std::string_view get_bytes() const { return bytes_; }
  std::string_view get_key() const { return ByteReader(bytes_).read_string(); }
  void unpack_values(types::Row& values) const;

 private:
  std::string_view bytes_;
};

// Appends `block` to `file` as one record, on the I/O pool, and returns its offset.
uint64_t write_spill_block(transaction::SpillFile& file, std::string_view block);

class Execution;

// Rows that are all added and then read once, in order. It keeps one block of them in memory.
class SpillQueue {
 public:
  static constexpr size_t kBlockSize = size_t{64} << 10;

  // The queue may outlive `execution`, whose spill file it shares.
  void add_row(PackedRow row, Execution& execution);
  void add_values(std::span<const types::Value> values, Execution& execution);

  // Moves the last block to disk too.
  void release_memory(Execution& execution);
  size_t get_last_block_capacity() const { return last_block_.capacity(); }

  bool has_rows() const {
    return read_offset_ < read_block_.size() || read_block_count_ < block_offsets_.size() ||
           !last_block_.empty();
  }
  // Returns the memory that reading needs.
  size_t get_max_block_size() const { return max_block_size_; }
  size_t get_buffered_size() const { return last_block_.capacity(); }

  // Requires has_rows. The result is valid until the next call, unless the queue is moved.
  PackedRow read_row();

 private:
  void write_last_block(Execution& execution);

  std::shared_ptr<transaction::SpillFile> file_;
  std::vector<uint64_t> block_offsets_;
  std::string last_block_;
  size_t max_block_size_ = 0;

  size_t read_block_count_ = 0;
  std::string read_block_;
  size_t read_offset_ = 0;
};

}  // namespace walshift::sql
