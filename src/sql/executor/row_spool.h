#pragma once

#include "sql/executor/buffers.h"

namespace walshift::sql {

// Rows of one width that are read by index, also while more are added. Those that exceed the
// operator's share of memory are on disk, where a few interleaved sequential readers are fast. Not
// thread-safe.
class RowSpool {
 public:
  explicit RowSpool(Execution& execution)
      : execution_(execution), first_rows_(execution), cache_memory_(execution) {}

  void add_row(std::span<const types::Value> row);
  size_t size() const { return row_count_; }

  // The result is valid until the next call of either method.
  std::span<const types::Value> read_row(size_t index) {
    return index < first_rows_.size() ? first_rows_[index] : read_spilled_row(index);
  }

 private:
  struct BlockLocation {
    size_t first_index;
    uint64_t file_offset;
  };

  struct Block {
    bool contains_row(size_t index) const { return index - first_index < row_offsets.size(); }

    size_t first_index = 0;
    std::string bytes;
    std::vector<size_t> row_offsets;
  };

  std::span<const types::Value> read_spilled_row(size_t index);
  void write_last_block();
  const Block& load_block(size_t row_index);

  Execution& execution_;
  RowBuffer first_rows_;
  size_t row_count_ = 0;

  std::shared_ptr<transaction::SpillFile> file_;
  std::vector<BlockLocation> locations_;
  Block last_block_;
  std::vector<Block> cache_;  // The most recently used block is the first.
  OperatorMemory cache_memory_;
  std::string buffer_;
  types::Row values_;
};

}  // namespace walshift::sql
