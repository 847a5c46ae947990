#pragma once

#include <array>
#include <memory_resource>
#include <string>
#include <vector>

#include "storage/batch.h"
#include "transaction/lock_table.h"
#include "transaction/write_set.h"

namespace walshift::transaction {

// The memory, writes and locks of one transaction. Other transactions read its pending versions,
// so after release_written_keys it must live until the commit is applied. Not thread-safe.
class Workspace {
 public:
  struct KeyLock {
    LockRequest* new_lock = nullptr;  // Null if the lock was already held.
    PendingVersion pending_version;   // Points into get_value_buffer.
  };

  Workspace(LockTable& lock_table, std::atomic<bool>* is_waiting, std::shared_ptr<LockOwner> owner)
      : lock_table_(lock_table), is_waiting_(is_waiting), owner_(std::move(owner)) {}
  ~Workspace() { release_locks_from(0); }

  WriteSet& get_write_set() { return write_set_; }
  std::string& get_value_buffer() { return value_buffer_; }
  std::string_view copy_bytes(std::string_view bytes) {
    return storage::copy_to_arena(arena_, bytes);
  }

  // Returns nullopt if the lock is taken and `should_wait` is false.
  std::optional<KeyLock> lock_key(std::string_view key, bool should_wait, TimePoint deadline,
                                  RowLockMode mode);
  LockTable::Outcome lock_object(uint64_t object_id, LockMode mode, bool should_wait,
                                 TimePoint deadline);
  bool lock_advisory_key(std::string_view key, LockMode mode, bool should_wait, TimePoint deadline);

  size_t get_lock_count() const { return locks_.size(); }
  void release_locks_from(size_t lock_index);

  // Early lock release. A key that was locked but not written has no version that would make the
  // next holder depend on this commit, so it stays locked.
  void release_written_keys(Lsn commit_lsn);

 private:
  struct ObjectLock {
    uint64_t object_id;
    LockMode mode;
    size_t lock_index;
  };

  LockTable::AcquireResult acquire_lock(std::string_view key, LockMode mode,
                                        const LockTable::AcquireOptions& options);

  LockTable& lock_table_;
  std::atomic<bool>* const is_waiting_;
  const std::shared_ptr<LockOwner> owner_;
  std::array<std::byte, 1536> initial_buffer_;  // Holds a typical transaction.
  std::pmr::monotonic_buffer_resource arena_{initial_buffer_.data(), initial_buffer_.size()};
  std::pmr::vector<LockRequest*> locks_{&arena_};
  std::pmr::vector<ObjectLock> object_locks_{&arena_};
  LockRequest* unused_request_ = nullptr;
  WriteSet write_set_{arena_};
  std::string value_buffer_;
};

}  // namespace walshift::transaction
