#pragma once

#include "common/mutex.h"
#include "node/directory.h"
#include "node/slot_service.h"
#include "runtime/worker.h"
#include "transaction/database.h"
#include "transaction/record/commit_time.h"

namespace walshift::node {

// Applies the WAL that is quorum-committed (I2), on its own thread, until it is stopped. The
// primary, the standbys and crash recovery all use this one path. Only a primary whose sync is late
// applies records that are not yet locally durable.
class Replayer {
 public:
  // The arguments, except `checkpoint`, must outlive the Replayer.
  Replayer(const Checkpoint& checkpoint, wal::Wal& wal, const runtime::Watermark& commit_watermark,
           transaction::Database& database, SlotService& slot_service);

  // Returns the applied LSN with the slot state at exactly that LSN. Throws XX001 once replay has
  // failed. Thread-safe.
  Checkpoint capture_checkpoint();

  // Returns whether replay has stopped at corrupt data or an invalid record. Thread-safe.
  bool has_failed() const { return has_failed_; }
  // Requires has_failed.
  const std::string& get_failure() const { return failure_; }

  // Returns the number of records that replay has begun. Thread-safe.
  uint64_t get_record_count() const { return record_count_.load(std::memory_order_relaxed); }

  // Returns the bytes of WAL that replay has published. Thread-safe.
  uint64_t get_replayed_size() const {
    return database_.get_applied_watermark().get_lsn() - start_lsn_;
  }

  // Returns 0 until replay has reached a commit with a time. Thread-safe.
  WallTime get_last_commit_time() const {
    return last_commit_time_.load(std::memory_order_relaxed);
  }

  // Returns the end of the last replayed time record, or kInvalidLsn. Thread-safe.
  Lsn get_time_record_lsn() const { return time_record_lsn_; }

  // A paused replay waits for up to a second after each publication. Thread-safe.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

  // Blocks until the thread has ended. Idempotent.
  void stop() { worker_.reset(); }

 private:
  void replay_records(Lsn redo_lsn);
  // Returns the end of the records that may be applied, which can be `replayed_lsn` or less.
  Lsn wait_for_records(Lsn replayed_lsn, TimePoint deadline);
  // Applies `record`, and publishes it unless more records up to `limit_lsn` can share its batch.
  void apply_record(const wal::Record& record, Lsn limit_lsn);
  void wait_while_paused(Lsn replayed_lsn) const;
  void track_commit_time(const wal::Record& record);
  // Excludes capture_checkpoint while `record` changes the slot state. The lock outlives the
  // caller, which the analysis cannot follow.
  void lock_slot_state(const wal::Record& record) ASSERT_CAPABILITY(control_record_mutex_);

  wal::Wal& wal_;
  const runtime::Watermark& commit_watermark_;
  transaction::Database& database_;
  SlotService& slot_service_;
  const Lsn start_lsn_;
  Mutex control_record_mutex_;  // Held while the slot state is behind the applied LSN.
  bool is_rich_ GUARDED_BY(control_record_mutex_);
  std::unique_lock<Mutex> control_record_lock_;  // Held until a failure is recorded, too.
  std::atomic<uint64_t> record_count_ = 0;
  transaction::TimeReader time_reader_;
  std::atomic<WallTime> last_commit_time_ = 0;
  std::atomic<Lsn> time_record_lsn_ = kInvalidLsn;
  std::atomic<bool> is_paused_ = false;
  std::string failure_;
  std::atomic<bool> has_failed_ = false;
  std::optional<runtime::Worker> worker_;
};

}  // namespace walshift::node
