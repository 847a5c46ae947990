#pragma once

#include "common/mutex.h"
#include "replication/replicator.h"
#include "runtime/worker.h"
#include "wal/wal.h"

namespace walshift::archive {
class ArchiveWriter;
}

namespace walshift::node {

struct ArchiveEvents {
  uint64_t count = 0;
  Lsn last_lsn = kInvalidLsn;  // The end of the archive at the last event.
  WallTime last_time = 0;

  void record_event(Lsn lsn) { *this = {count + 1, lsn, get_wall_time()}; }
};

struct ArchiveStatus {
  Lsn archived_lsn = kInvalidLsn;
  Duration lag{};  // For how long committed WAL has been missing from the archive.
  WallTime start_time = get_wall_time();  // Of the counts below.
  ArchiveEvents writes;
  ArchiveEvents failures;
  uint64_t gap_count = 0;
};

// Copies committed WAL to wal_archive_directory on its own thread, on the primary and on standbys
// alike. No commit waits for it. Thread-safe.
class Archiver {
 public:
  // The referenced objects must outlive the Archiver. It retains all WAL until update_retention.
  Archiver(uint64_t system_identifier, wal::Wal& wal, replication::Replicator& replicator);

  // Starts or redirects archiving. An empty `directory` stops it.
  void set_directory(const Path& directory);

  // First archives the remaining WAL, unless the archive fails or hangs. Idempotent.
  void stop();

  // The three methods below are for one thread, which calls them several times a second.

  // Retains up to `max_keep_size` bytes of WAL for this node's archive, and as much for the
  // archives of other members as the Replicator does for their logs.
  void update_retention(const replication::Status& status, uint64_t max_keep_size);
  // Returns the LSN at which a standby that catches up should wait for a working archive, whose WAL
  // it could otherwise not retain, or kMaxLsn.
  Lsn compute_backlog_limit() const;
  // Gives the WAL its times while any member archives.
  void update_commit_times(const replication::Status& status);

  // Returns the start of the WAL that this node has yet to archive, or kMaxLsn if it archives none.
  Lsn get_required_lsn() const { return required_lsn_; }
  // Returns the lowest such LSN of all members.
  Lsn find_cluster_required_lsn(const replication::Status& status) const;

  ArchiveStatus get_status() const;
  std::optional<Problem> find_problem() const;

 private:
  [[noreturn]] void run_rounds(const Path& directory);
  void archive_committed_wal(archive::ArchiveWriter& writer);
  void wait_for_round();
  Lsn get_durable_lsn() const;
  Lsn get_due_lsn() const;
  void record_progress(const archive::ArchiveWriter& writer, Lsn archived_lsn);

  const uint64_t system_identifier_;
  wal::Wal& wal_;
  replication::Replicator& replicator_;
  std::unique_ptr<wal::RetentionHold> hold_;
  TimePoint time_record_deadline_;
  std::atomic<Lsn> required_lsn_ = kMaxLsn;
  // With more unarchived WAL than this, a round starts without its delay.
  std::atomic<uint64_t> max_lag_size_ = 0;
  std::atomic<bool> is_stopping_ = false;

  mutable Mutex status_mutex_;
  ArchiveStatus status_ GUARDED_BY(status_mutex_);
  // Of the first round that has not succeeded.
  std::optional<TimePoint> round_start_time_ GUARDED_BY(status_mutex_);
  TimePoint progress_time_ GUARDED_BY(status_mutex_);
  std::string failure_ GUARDED_BY(status_mutex_);

  Mutex worker_mutex_;  // Taken before status_mutex_.
  Path directory_ GUARDED_BY(worker_mutex_);
  std::optional<runtime::Worker> worker_ GUARDED_BY(worker_mutex_);
};

}  // namespace walshift::node
