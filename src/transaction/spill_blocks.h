#pragma once

#include <deque>
#include <map>
#include <memory_resource>

#include "catalog/objects.h"
#include "common/memory_budget.h"
#include "common/mutex.h"
#include "storage/bloom_filter.h"
#include "transaction/block_run.h"
#include "transaction/spill_file.h"
#include "transaction/write.h"

namespace walshift::transaction {

// The sorted blocks in the file of a Spill. An entry of a block is the first write to its key, an
// insert, and also an exclusive lock. It costs no memory and no entry of the SpillIndex: only the
// bounds of each block are indexed. The blocks of a storage form a few ascending runs.
//
// One task at a time may add and remove blocks. The other methods are thread-safe.
class SpillBlocks {
 public:
  class Finder;
  class RunIterator;
  using RunIterators = std::vector<std::unique_ptr<RunIterator>>;

  // `file` must outlive it.
  explicit SpillBlocks(SpillFile& file) : file_(file) {}

  // Small blocks make a lookup fast, and large ones keep the index of a huge transaction small.
  size_t choose_block_size() const;

  // Returns false if a lookup would have to search too many runs.
  bool can_add_run(const BlockRun& run) const;

  // Requires can_add_run. `table_oid` is invalid for index entries. Set `is_sparse` if lookups of
  // other keys in the range of `run` are likely. Returns the number of bytes added. Blocks the
  // thread. Has no effect if it throws.
  uint64_t add_run(const BlockRun& run, Oid table_oid, size_t write_index, bool is_sparse);

  // Removes the blocks whose write index is `begin_index` or more.
  void remove_blocks(size_t begin_index);

  std::vector<catalog::StorageId> list_storage_ids() const;
  bool has_any_key(const BlockRun& run) const;

  // Returns one for each run that has a key in `range`, which lies within one storage id, among the
  // first `write_count` writes. They must not outlive this object.
  RunIterators create_iterators(const storage::KeyRange& range, storage::Direction direction,
                                size_t write_count) const;

 private:
  static constexpr size_t kMinBlockSize = size_t{4} << 10;
  static constexpr size_t kReadSize = 2 * kMinBlockSize;  // A block ends after that size.

  struct Block {
    std::string first_key;
    std::string last_key;
    uint64_t offset = 0;
    size_t write_index = 0;
    bool is_filtered = false;  // filter_ has its keys.
  };
  using Run = std::deque<Block>;

  static bool can_extend_run(const Run& run, const BlockRun& addition) {
    return run.empty() || run.back().last_key < addition.get_blocks().front().first_key;
  }
  // Returns the first block that can have a key of `range` in `direction`, or null.
  static const Block* find_block(const Run& run, const storage::KeyRange& range, bool is_forward);
  void filter_keys(const BlockRun& run);

  SpillFile& file_;
  MemoryReservation memory_;
  MemoryReservation filter_memory_;
  std::atomic<bool> is_empty_ = true;

  mutable Mutex mutex_;
  // A run is never removed.
  std::map<catalog::StorageId, std::vector<Run>> runs_ GUARDED_BY(mutex_);
  // Null before its first key, and once it has exceeded its share of memory.
  std::unique_ptr<storage::BloomFilter> filter_ GUARDED_BY(mutex_);
  bool has_discarded_filter_ = false;
};

// Looks up keys, fastest in ascending order. Not thread-safe.
class SpillBlocks::Finder {
 public:
  explicit Finder(const SpillBlocks& blocks) : blocks_(blocks), records_(blocks.file_, kReadSize) {}

  // Returns null if no block has `key`. The result is valid until the next call.
  const Write* find_write(std::string_view key);

 private:
  bool find_in_block(uint64_t offset, std::string_view key);

  const SpillBlocks& blocks_;
  SpillFile::Reader records_;
  std::optional<uint64_t> offset_;  // Of the block in entries_.
  Write block_{};
  storage::SortedBlockReader entries_;
  Write write_{};
};

class SpillBlocks::RunIterator final : public storage::Iterator {
 public:
  RunIterator(const SpillBlocks& blocks, size_t run_index, storage::KeyRange range,
              storage::Direction direction, size_t write_count);

  bool is_valid() const override { return !writes_.empty(); }
  std::string_view get_key() const override { return get_write().key; }
  storage::VersionedValue get_value() const override { return {kInvalidLsn, *get_write().value}; }
  const Write& get_write() const { return writes_.back(); }
  void advance() override;

 private:
  void load_blocks();

  const SpillBlocks& blocks_;
  const catalog::StorageId storage_id_;
  const size_t run_index_;
  const bool is_forward_;
  const size_t write_count_;
  storage::KeyRange range_;  // Excludes the loaded blocks.
  SpillFile::Reader records_;
  std::pmr::monotonic_buffer_resource keys_;
  std::vector<Write> writes_;  // The unvisited ones of the current block. The next is the last.
};

}  // namespace walshift::transaction
