#pragma once

#include <optional>
#include <set>

#include "common/mutex.h"
#include "wal/retention.h"
#include "wal/segment.h"

namespace walshift::wal {

// The segment files of one log. Every method blocks on the disk. Reading and removal are
// thread-safe; one thread at a time calls the other methods.
class SegmentStore {
 public:
  // Call truncate, with the end of the log, before anything else.
  SegmentStore(Path directory, size_t segment_size);

  // After an exception the log's end is unchanged, and the call may be repeated.
  void write_records(std::string_view records, const std::function<void()>& on_progress);
  void sync();
  void enable_trailer_key() { last_segment_->enable_trailer_key(); }

  // Syncs a trailer that covers the whole log. Between flushes it covers all but the last group.
  void seal();

  // Durably removes what follows `end_lsn`, also what a failed write has left there.
  void truncate(Lsn end_lsn);

  // Like Segment::read_records, but throws 58P01 or XX001 if there is no valid record.
  Batch read_records(Lsn start_lsn, size_t max_size, size_t max_record_size = SIZE_MAX) const;

  void remove_unretained_segments(RetentionRegistry& retention);

  Lsn find_segment_end(Lsn lsn) const;

  // Calls `visit` for the valid records of the segment that has `lsn`, unless it was removed.
  void scan_segment(Lsn lsn, const std::function<void(const Record&)>& visit) const;

  Lsn get_end_lsn() const { return end_lsn_; }

  // Returns false if the last write or seal could not reserve disk space for later writes.
  bool has_reserved_space() const { return has_reserved_space_; }

 private:
  void try_start_segment();

  const Path directory_;
  const size_t segment_size_;

  Mutex removal_mutex_;  // Keeps removals in LSN order. Taken before mutex_.
  mutable Mutex mutex_;
  std::set<Lsn> start_lsns_ GUARDED_BY(mutex_);

  std::optional<Segment> last_segment_;
  Lsn end_lsn_ = kInvalidLsn;
  Lsn synced_lsn_ = kInvalidLsn;
  bool has_reserved_space_ = true;
};

}  // namespace walshift::wal
