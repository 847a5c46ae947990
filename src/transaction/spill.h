#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "common/mutex.h"
#include "transaction/lock_mode.h"
#include "transaction/spill_blocks.h"
#include "transaction/spill_index.h"
#include "transaction/spill_record.h"

namespace walshift::transaction {

struct SpilledLock {
  std::string_view key;
  LockMode mode;
  size_t index;            // The number of key locks that the transaction took earlier.
  size_t write_count = 0;  // The number of earlier writes.
};

// The writes and key locks that one transaction has moved to disk. A file has the writes in order,
// each linked to the previous write of its key. An index maps a key to its last write
// and its locks. A rollback only records the range of indexes that it cancels. The first write to a
// key can also be part of a sorted block in that file.
//
// Only the transaction changes a spill. Other threads may call get_lock_modes and has_any_key at
// any time, and use a Reader after the last change.
class Spill {
 public:
  class Reader;
  class Cursor;

  // Blocks the thread.
  explicit Spill(SpillDirectory& directory) : file_(directory), index_(directory) {}

  // `writes` follow the earlier ones. Returns the number of bytes added. Blocks the thread. Has no
  // effect if it throws.
  uint64_t add_batch(std::span<const Write* const> writes, std::vector<SpilledLock> locks);

  // Their write indexes must follow those of the earlier writes.
  SpillBlocks& get_blocks() { return blocks_; }
  const SpillBlocks& get_blocks() const { return blocks_; }

  // Returns true if a key of `run` has a write or a lock here, perhaps a cancelled one.
  bool has_any_key(const BlockRun& run) const;

  // Cancel the writes or locks from `begin_index` up to, and excluding, `end_index`.
  void cancel_writes(size_t begin_index, size_t end_index);
  void cancel_locks(size_t begin_index, size_t end_index);

  // Locks `key` in kExclusive mode without a lock table entry. The next batch takes the lock to
  // disk. May return false if `key` already has such a lock.
  bool try_append_lock(std::string_view key, size_t index);

  // Removes the appended locks from `begin_index` on. Returns false if there are none.
  bool remove_appended_locks(size_t begin_index);

  // Returns the bytes of all writes, with their old rows, and including the cancelled ones.
  uint64_t get_write_size() const { return file_.get_size(); }

  std::vector<LockMode> get_lock_modes(std::string_view key) const;
  bool may_have_key_updates(KeyUpdateKind kind) const {
    return kind == KeyUpdateKind::kRelocation ? has_key_updates_ : has_update_locks_;
  }

 private:
  struct KeyState;

  struct AppendedLock {
    std::string key;
    size_t index;
  };

  // Disjoint ranges of indexes, as the end of each by its beginning.
  using IndexRanges = std::map<size_t, size_t>;

  bool has_appended_lock(std::string_view key) const;
  KeyState read_key_state(std::string_view key) const;

  SpillFile file_;
  SpillIndex index_;
  SpillBlocks blocks_{file_};
  bool has_key_updates_ = false;
  bool has_update_locks_ = false;
  IndexRanges cancelled_writes_;

  mutable Mutex mutex_;
  IndexRanges cancelled_locks_ GUARDED_BY(mutex_);
  std::deque<AppendedLock> appended_locks_ GUARDED_BY(mutex_);  // By index.
  // Their keys. Each that exceeded the last ascending one saves the hashing.
  std::vector<std::string_view> ascending_keys_ GUARDED_BY(mutex_);
  absl::flat_hash_set<std::string_view> unordered_keys_ GUARDED_BY(mutex_);
};

// Reads the writes that are not cancelled. A result is valid until the next call.
class Spill::Reader {
 public:
  explicit Reader(const Spill& spill)
      : spill_(spill), records_(spill.file_), blocks_(spill.blocks_) {}

  // Returns the last write to `key` among the first `write_count`, or null.
  const Write* find_write(std::string_view key, size_t write_count);

  // Returns the write that follows the last result, at first the first one, or null. A sorted block
  // is one write without a key.
  const Write* read_next_write();

  // Returns false if the last result is the first write to its key outside a block.
  bool may_have_previous_write() const { return previous_offset_ != kNoSpillOffset; }

  // Returns the final key of the row that had `key` before the transaction, if it has an update of
  // `kind`. That key is empty if the row was deleted.
  std::optional<std::string> find_updated_key(std::string_view key, KeyUpdateKind kind);

  // Like read_next_write, but returns the next key for which find_updated_key can have a result.
  std::optional<std::string> read_next_candidate_key(KeyUpdateKind kind);

 private:
  friend class Cursor;

  // Returns false if the write is cancelled.
  bool load_write(uint64_t offset);
  const Write* find_linked_write(uint64_t offset, size_t write_count);
  bool has_exclusive_update(std::string_view key);

  const Spill& spill_;
  SpillFile::Reader records_;
  SpillBlocks::Finder blocks_;
  Write write_{};
  uint64_t previous_offset_ = kNoSpillOffset;  // Of the previous write to the key of write_.
  uint64_t next_offset_ = 0;
};

// Visits the last write, among the first `write_count`, to each key of a range of one storage id.
class Spill::Cursor {
 public:
  Cursor(const Spill& spill, size_t write_count, const storage::KeyRange& range,
         storage::Direction direction);

  // Returns null at the end. The result is valid until the next call.
  const Write* read_write();

 private:
  const Write* read_linked_write();

  Reader reader_;
  const size_t write_count_;
  const bool is_forward_;
  std::unique_ptr<storage::Iterator> keys_;
  const SpillBlocks::RunIterators runs_;
  const Write* linked_write_ = nullptr;  // The next one outside the blocks.
  const Write* write_ = nullptr;         // The last result.
};

}  // namespace walshift::transaction
