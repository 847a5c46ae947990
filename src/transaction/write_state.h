#pragma once

#include <array>
#include <memory_resource>
#include <string>
#include <vector>

#include "common/memory_budget.h"
#include "common/prefetch_list.h"
#include "runtime/row_admission.h"
#include "transaction/lock/fast_path_locks.h"
#include "transaction/lock/spilled_locks.h"
#include "transaction/notification.h"
#include "transaction/savepoint.h"
#include "transaction/write_set.h"

namespace walshift::transaction {

class KeyUpdateLog;
class ReservationSet;
struct ReservedUpdate;

// The memory, writes and locks of one transaction. Other transactions read its pending versions,
// so after release_written_keys it must live until the commit is applied. Not thread-safe.
class WriteState {
 public:
  struct KeyLock {
    LockRequest* new_lock =
        nullptr;                     // Null if the lock was already held. In the write set's arena.
    PendingVersion pending_version;  // Points into get_value_buffer.
  };

  WriteState(LockTable& lock_table, SpilledLocks& spilled_locks, SpillDirectory& spill_directory,
             std::atomic<bool>* is_waiting, std::shared_ptr<LockOwner> owner);
  ~WriteState();

  // A spill replaces the write set, which owns the results of copy_bytes.
  WriteSet& get_write_set() { return *write_set_; }
  const std::shared_ptr<WriteSet>& share_write_set() { return write_set_; }
  // Can wait for the memory of a large row.
  std::string_view copy_bytes(std::string_view bytes) {
    if (auto* admission = runtime::RowAdmission::find_for_row(bytes.size())) [[unlikely]] {
      admission->admit_row(bytes.size());
    }
    return write_set_->copy_bytes(bytes);
  }
  void add_keyless_write(EntryType type, std::string_view value);
  // Omits a duplicate. Throws like NotificationSet::add_notification.
  void add_notification(const Notification& notification);
  std::string& get_value_buffer() { return value_buffer_; }

  // find_reservations returns null before the first call of get_reservations.
  ReservationSet& get_reservations();
  ReservationSet* find_reservations() const { return reservations_.get(); }
  // Reserved rows are written inside the commit, which cannot spill, so their size is limited.
  bool can_add_reservation() const;
  bool try_charge_reservation(const ReservedUpdate& update, size_t row_size);

  // Returns nullopt if the lock is taken, and `should_wait` is false or `is_obsolete` ends the
  // wait. A kReserve lock belongs to the row of get_reservations that has `key`.
  std::optional<KeyLock> lock_key(std::string_view key, Oid table_oid, bool should_wait,
                                  TimePoint deadline, RowLockMode mode,
                                  const std::function<bool()>* is_obsolete = nullptr);

  // Makes the later kShare row locks internal. See LockRequest::is_internal.
  void begin_backfill() { is_backfill_ = true; }
  bool is_backfill() const { return is_backfill_; }

  // Makes the later waits call `is_obsolete` after each commit that writes their key.
  void enable_rechecks_after_writes() { rechecks_after_writes_ = true; }

  // A cheaper kNoKeyUpdate lock for the inserts of a transaction that has spilled. Only a
  // rollback releases it. Returns nullopt if the caller must use lock_key.
  std::optional<KeyLock> try_append_lock(std::string_view key);

  LockTable::Outcome lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy,
                                 TimePoint deadline);
  bool lock_advisory_key(std::string_view key, LockMode mode, bool should_wait, TimePoint deadline);

  // False if it has only the table locks that every statement takes.
  bool has_writes_or_explicit_locks() const;

  // These ignore catalog_change_count.
  Savepoint create_savepoint() const;
  void rollback_to_savepoint(const Savepoint& savepoint);

  // Spills if the writes and key locks exceed the threshold or the free work memory. Throws 54000
  // or 53100.
  void spill_if_due() {
    if (get_memory_size() >= next_check_size_) [[unlikely]] {
      reserve_memory_or_spill();
    }
  }

  // Moves the writes and key locks that are in memory to the spill.
  void spill_memory();

  // Adds the entries of `run` as one write (see SpillBlocks::add_run), and locks them if
  // `needs_locks` is set. Returns false if this or another transaction has written or locked one of
  // the keys, and the caller must then roll back to a savepoint. Never waits for a lock.
  bool try_spill_run(const BlockRun& run, Oid table_oid, bool needs_locks, bool is_sparse);

  // Null before the first spill.
  const std::shared_ptr<Spill>& get_spill() const { return spill_; }

  // Early lock release. A key that was locked but not written has no version that would make the
  // next holder depend on this commit, so it stays locked. So does a spilled key.
  void release_written_keys(Lsn commit_lsn, KeyUpdateLog& exclusive_update_log);

  // For a transaction that resumes on another core.
  void list_hot_memory(PrefetchList& list) const;

 private:
  // Approximates the memory of a request and its lock table entry.
  static constexpr size_t kLockSize = 300;
  static constexpr size_t kMinThresholdSize = 1024;

  struct ObjectLock {
    std::optional<uint64_t> object_id;  // An advisory lock has none.
    LockMode mode;
    LockRequest* request;
    FastPathLocks::Exclusion exclusion;
  };

  struct SpilledBatch {
    Savepoint end;
    uint64_t total_size;  // Of this batch and the earlier ones.
  };

  size_t get_memory_size() const {
    return write_set_->get_memory_size() + key_locks_.size() * kLockSize;
  }
  void reserve_memory_or_spill();

  LockTable::AcquireResult acquire_lock_after_spill(std::string_view key, LockRequest& request,
                                                    LockTable::AcquireOptions options);
  LockTable::AcquireResult acquire_key_lock(std::string_view key, LockRequest& request,
                                            LockTable::AcquireOptions options);
  LockTable::Outcome acquire_object_lock(std::string_view key, std::optional<uint64_t> object_id,
                                         LockMode mode, const LockTable::AcquireOptions& options);
  void add_object_lock(ObjectLock lock);
  void prefetch_key_locks() const;
  void register_spill();
  void release_key_locks_from(size_t lock_index);
  void release_object_locks_from(size_t lock_index);

  LockTable& lock_table_;
  SpilledLocks& spilled_locks_;
  SpillDirectory& spill_directory_;
  std::atomic<bool>* const is_waiting_;
  const std::shared_ptr<LockOwner> owner_;
  std::array<std::byte, 512> initial_buffer_;  // Holds a typical transaction.
  std::pmr::monotonic_buffer_resource arena_{initial_buffer_.data(), initial_buffer_.size()};
  std::pmr::vector<LockRequest*> key_locks_{&arena_};  // Null for an appended lock.
  std::pmr::vector<ObjectLock> object_locks_{&arena_};
  LockRequest* unused_request_ = nullptr;
  bool is_backfill_ = false;
  bool rechecks_after_writes_ = false;
  std::shared_ptr<WriteSet> write_set_ = std::make_shared<WriteSet>();
  std::string value_buffer_;
  std::unique_ptr<ReservationSet> reservations_;
  std::unique_ptr<NotificationSet> notifications_;

  MemoryReservation object_lock_memory_;
  MemoryReservation spillable_memory_;  // For what a spill frees.
  size_t next_check_size_ = kMinThresholdSize;
  std::shared_ptr<Spill> spill_;
  std::unique_ptr<SpilledLocks::Registration> registration_;
  size_t spilled_lock_count_ = 0;
  std::vector<SpilledBatch> spilled_batches_;  // Those that no rollback has touched.
};

}  // namespace walshift::transaction
