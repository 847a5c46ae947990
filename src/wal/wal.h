#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "common/file.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "wal/batch.h"
#include "wal/inspection.h"
#include "wal/open_transactions.h"
#include "wal/record.h"
#include "wal/retention.h"
#include "wal/sync_marker.h"
#include "wal/term_history.h"

namespace walshift::wal {

class SegmentStore;
class TailCache;

struct WalOptions {
  Path directory;
  size_t segment_size = size_t{16} << 20;
  size_t tail_cache_size = size_t{8} << 20;  // Flushed WAL that stays in memory for readers.
  Lsn redo_lsn = kInvalidLsn;                // See inspect_log.

  // Called if the synced records from `end_lsn` on are corrupt or missing. Returns whether it has
  // copied their files, so that the log may be truncated there.
  std::function<bool(Lsn end_lsn)> try_quarantine_records = [](Lsn) { return false; };
};

enum class AppendStatus {
  kAppended,
  kRejectedByBarrier,  // Encode the transaction again, rich.
  kConditionFailed,
  kWrongTerm,  // This node is not the primary of the given term.
};

// Holds while `counter`, if set, has `expected_count`.
struct AppendCondition {
  const std::atomic<uint64_t>* counter = nullptr;
  uint64_t expected_count = 0;
  bool needs_free_space = true;  // False for a short record that frees disk space.
};

struct AppendResult {
  AppendStatus status = AppendStatus::kAppended;
  Lsn start_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;
};

// One node's write-ahead log. Appends only copy to memory and never wait; a thread writes and
// syncs whatever has accumulated (group commit). Thread-safe.
class Wal {
 public:
  // Creates an empty log that continues at `start_lsn`, for a node that is seeded from a peer.
  static void initialize(const Path& directory, Lsn start_lsn, TermHistory history);

  // Opens the log and truncates a torn tail. A missing directory becomes a log at kFirstLsn.
  // Throws XX001, and changes no file, if the log has lost synced records that are not quarantined.
  explicit Wal(const WalOptions& options);
  ~Wal();

  // Appends the term-start record and accepts appends of `term` until end_term.
  // Client LSNs jump there if `is_restore`, or if the term begins a history epoch.
  AppendResult begin_term(Term term, bool is_restore = false);
  void end_term();

  // Appends the record that raises the cluster version.
  [[nodiscard]] AppendResult append_cluster_version(FormatVersion version, Term term);

  // An appended record is committed once the node has applied its end_lsn and
  // contains({term, end_lsn}) still holds; otherwise a later primary has replaced it.
  [[nodiscard]] AppendResult append(RecordType type, std::string_view payload, Term term,
                                    AppendCondition condition = {});

  // Appends whole records from an upstream node. Returns false, with no effect, unless the log
  // ends at `previous` and no term of this node is open. Throws XX001 for a bad checksum.
  // Large input is verified on the I/O pool; `can_append` may refuse it after that wait.
  [[nodiscard]] bool append_replicated(LogPosition previous, std::string_view records,
                                       const std::function<bool()>& can_append = {});

  // Durably removes the uncommitted records from `end_lsn` onward. Blocks on the disk.
  void truncate(Lsn end_lsn);

  // Step 1 of the mode switch: the flag that writers read each time they encode.
  void set_log_logical_info(bool is_set) { log_logical_info_ = is_set; }
  bool get_log_logical_info() const { return log_logical_info_; }

  // Step 2: once set_barrier(true) returns, no kLeanTransaction or kLeanBegin enters the log.
  void set_barrier(bool is_raised);
  // Returns whether each lean chunked transaction of the open term has its commit or abort record.
  bool is_barrier_complete() const;
  uint64_t get_barrier_rejection_count() const { return barrier_rejection_count_; }

  // Whether lean commits record their time (transaction/record/commit_time.h).
  void set_commit_times_needed(bool is_needed) { needs_commit_times_ = is_needed; }
  bool needs_commit_times() const {
    return needs_commit_times_ && cluster_version_ >= kFormatVersion4;
  }
  // The WallTime of the open term's last time record, or 0. For an AppendCondition.
  const std::atomic<uint64_t>& get_base_time() const { return base_time_; }

  // Returns the earliest time for a sync or a send that follows one at `previous_time`. It is later
  // only while the writers queue for their threads, which then gain more from the CPU time of fewer
  // groups than they lose by waiting. See journal/group-interval.md.
  TimePoint get_next_group_time(TimePoint previous_time) const;

  // The end of the last appended record, and of the last durable one.
  const runtime::Watermark& get_insert_watermark() const { return insert_watermark_; }
  const runtime::Watermark& get_flush_watermark() const { return flush_watermark_; }
  LogPosition get_insert_position() const;
  LogPosition get_flush_position() const;

  // Blocks until the log is durable up to `end_lsn`. Throws 53100 if it waits for disk space.
  void wait_for_flush(Lsn end_lsn) const;

  // While this is set, a flush ends only when a second sync has recorded it in the SyncMarker.
  // Otherwise, after a power loss, damage to the last flush can look like a torn write.
  void set_marker_sync(bool is_enabled) { is_marker_sync_enabled_ = is_enabled; }

  // Returns how far replay may pass the flush position: up to `commit_lsn`, in the records that
  // this node has appended as a primary, unless its disk is full and they can still be written.
  Lsn permit_early_replay(Lsn commit_lsn);
  // Blocks until those records are durable. Call it between capturing replayed state and writing it
  // to a file (I2). Throws 53100 if the records wait for disk space.
  void wait_for_replayed_records() const { wait_for_flush(early_replay_lsn_); }

  bool contains(LogPosition position) const;
  Term get_term_at(Lsn end_lsn) const;
  TermHistory get_term_history() const;

  // Returns the newest format that an appended record may have. Only a truncation lowers it, so it
  // never falls while this node is the primary. Lock-free.
  FormatVersion get_cluster_version() const { return cluster_version_; }
  // Returns the version of the prefix that ends at `end_lsn`. With a committed LSN, that is the
  // newest format that a local file may have.
  FormatVersion get_cluster_version_at(Lsn end_lsn) const;

  LsnJumps get_lsn_jumps() const;
  Lsn get_client_lsn(Lsn lsn) const { return get_lsn_jumps().get_client_lsn(lsn); }
  Lsn get_wal_position(Lsn client_lsn) const {
    return get_lsn_jumps().get_wal_position(client_lsn);
  }

  // Whether opening found the log shorter than it had been synced: corruption, not a torn tail.
  // This stays true across restarts until it is cleared.
  bool has_lost_durable_records() const;
  void clear_lost_durable_records();

  // Returns when the flusher began its current write and sync, which cover a few MiB at most, or
  // kNoDeadline if it is idle.
  TimePoint get_disk_wait_start() const { return disk_wait_start_; }

  // While this is set, or the flusher is retrying a write that failed for lack of space, append
  // throws 53100 for transactions and sequence reservations.
  void set_space_exhausted(bool is_exhausted) { is_space_exhausted_ = is_exhausted; }
  bool has_failed_write() const { return is_disk_full_; }  // For lack of space.
  bool is_out_of_space() const { return is_space_exhausted_ || is_disk_full_; }

  // Returns the records from `start_lsn` up to `limit_lsn` or the end of the log, flushed or not:
  // at most `max_size` bytes, but at least one record if there is any. Both LSNs are record
  // boundaries. WAL that has left memory is read through the I/O pool. Throws 58P01 if it was
  // removed and XX001 if it is corrupt. For committed WAL only, which truncation cannot touch.
  // A first record that exceeds `max_record_size` is not read from disk.
  Batch read_batch(Lsn start_lsn, Lsn limit_lsn, size_t max_size,
                   size_t max_record_size = SIZE_MAX) const;

  // Like read_batch, for WAL that may be uncommitted. Returns nullopt if the log does not contain
  // `previous`, or was truncated during the call.
  std::optional<Batch> read_batch_after(LogPosition previous, Lsn limit_lsn, size_t max_size) const;

  // Like read_batch, for flushed records, but always reads the files, and does not record
  // corruption (common/corruption.h). Blocks on the disk.
  Batch read_stored_batch(Lsn start_lsn, size_t max_size) const;

  // Returns whether a readable record starts before `lsn` and ends after it. A read from there
  // would look like corruption, so check an LSN that a peer has sent. May block on the disk.
  bool is_inside_record(Lsn lsn) const;

  // Calls `visit` with the record that has the byte before `lsn`, if that record is retained and
  // readable. May block on the disk, and scans a segment unless the record is exactly the bytes
  // from `expected_start_lsn` to `lsn`.
  void visit_record_before(Lsn lsn, const std::function<void(const Record&)>& visit,
                           Lsn expected_start_lsn = kInvalidLsn) const;

  RetentionRegistry& get_retention() { return retention_; }

  // Deletes the segments that no holder needs. Blocks on the disk.
  void remove_unretained_segments();

  // Returns the start of the first segment after `lsn`, or kMaxLsn if there is none.
  Lsn find_segment_end(Lsn lsn) const;

 private:
  Wal(const WalOptions& options, const LogExtent& extent);

  void truncate_files(Lsn end_lsn) REQUIRES(flush_mutex_);
  LogPosition get_position_unlocked(const runtime::Watermark& watermark) const REQUIRES(mutex_);
  // `block`, unless null, already has the payload at its offset in the record.
  AppendResult append_unlocked(const RecordEncoder& encoder, std::shared_ptr<char[]> block,
                               runtime::WakeupList& wakeups) REQUIRES(mutex_);
  // Adds to history_ what it keeps of `record`, which is about to be appended.
  void update_history_unlocked(const Record& record) REQUIRES(mutex_);
  void publish_insertion_unlocked(runtime::WakeupList& wakeups) REQUIRES(mutex_);
  Batch fetch_batch(Lsn start_lsn, Lsn limit_lsn, size_t disk_read_size,
                    size_t max_record_size = SIZE_MAX) const;
  void run_flusher();
  void flush_pending_records() REQUIRES(flush_mutex_);

  const Path directory_;

  // Held while the files are written or truncated. Lock order: flush_mutex_, then mutex_.
  Mutex flush_mutex_;
  const std::unique_ptr<SegmentStore> segments_;
  TermHistory saved_history_ GUARDED_BY(flush_mutex_);
  SyncMarker sync_marker_ GUARDED_BY(flush_mutex_);

  mutable AdaptiveMutex mutex_;
  // Set while the flusher waits for work.
  std::shared_ptr<runtime::Task> idle_flusher_ GUARDED_BY(mutex_);
  const std::unique_ptr<TailCache> tail_ PT_GUARDED_BY(mutex_);
  TermHistory history_ GUARDED_BY(mutex_);
  Term open_term_ GUARDED_BY(mutex_) = 0;
  // Where the previous open_term_ ended.
  Lsn closed_term_end_lsn_ GUARDED_BY(mutex_) = kInvalidLsn;
  bool is_barrier_raised_ GUARDED_BY(mutex_) = false;
  OpenTransactions lean_transactions_ GUARDED_BY(mutex_);  // Of open_term_.
  bool is_stopping_ GUARDED_BY(mutex_) = false;

  std::atomic<FormatVersion> cluster_version_ = kFormatVersion1;  // The last one in history_.
  std::atomic<bool> log_logical_info_ = false;
  std::atomic<bool> needs_commit_times_ = false;
  std::atomic<uint64_t> base_time_ = 0;  // Written under mutex_.
  std::atomic<Duration> group_interval_{};
  std::atomic<bool> is_disk_full_ = false;
  std::atomic<bool> is_flush_blocked_ = false;  // The last write failed for lack of space.
  std::atomic<bool> is_marker_sync_enabled_ = false;
  std::atomic<TimePoint> disk_wait_start_ = kNoDeadline;
  std::atomic<bool> is_space_exhausted_ = false;
  std::atomic<uint64_t> barrier_rejection_count_ = 0;
  std::atomic<uint64_t> truncation_count_ = 0;
  std::atomic<Lsn> early_replay_lsn_ = kInvalidLsn;
  runtime::Watermark insert_watermark_;
  runtime::Watermark flush_watermark_;
  RetentionRegistry retention_;
  std::thread flusher_;
};

}  // namespace walshift::wal
