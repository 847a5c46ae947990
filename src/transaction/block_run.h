#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "storage/sorted_block.h"
#include "storage/store.h"

namespace walshift::transaction {

// Entries of one storage with ascending keys, as sorted blocks in memory. Not thread-safe.
class BlockRun {
 public:
  struct Block {
    std::string bytes;
    std::string first_key;
    std::string last_key;
  };

  explicit BlockRun(size_t block_size = 0) : block_size_(block_size) {}

  // `key` must exceed the previous one.
  void add_entry(std::string_view key, std::string_view value);
  // Empty if finish_block has followed that entry.
  std::string_view get_last_key() const { return writer_.get_last_key(); }
  // Must follow the last entry, and precede the methods below.
  void finish_block();

  size_t get_entry_count() const { return entry_count_; }
  const std::vector<Block>& get_blocks() const { return blocks_; }
  // The smallest with all keys, of which there must be one.
  storage::KeyRange get_range() const {
    return {blocks_.front().first_key, blocks_.back().last_key + '\0'};
  }

  void visit_entries(absl::FunctionRef<void(std::string_view, std::string_view)> visit) const;

  // Returns true if the run shares a key with another set. `keys` has that set's keys in
  // get_range, and `has_key`, which replaces it if they far outnumber the run's, tests one.
  bool has_any_key(storage::Iterator& keys,
                   absl::FunctionRef<bool(std::string_view)> has_key) const;
  bool has_any_key(std::vector<std::string> keys) const;

 private:
  bool matches_any_key(absl::FunctionRef<bool(std::string_view)> predicate) const;

  size_t block_size_;
  size_t entry_count_ = 0;
  std::vector<Block> blocks_;
  storage::SortedBlockWriter writer_;
  std::string first_key_;  // Of writer_.
};

}  // namespace walshift::transaction
