#pragma once

#include "common/clock.h"
#include "wal/record.h"

namespace walshift::wal {

// Spaces the syncs on a disk that limits operations per second. Such a disk completes small groups
// quickly until its token bucket is empty, and then stalls every session until the refill. See
// journal/sync-pacing.md. Not thread-safe.
class SyncPacer {
 public:
  // Records a sync, and the log's LSNs at its end. Returns the earliest start of the next sync.
  TimePoint record_sync(TimePoint start_time, TimePoint end_time, Lsn flush_lsn, Lsn insert_lsn);

 private:
  // The unpaced syncs since the last stall, up to and including the next one.
  struct Cycle {
    TimePoint start_time;
    Lsn start_lsn = kInvalidLsn;
    int64_t sync_count = 0;
  };

  // Records a paced sync, and returns the time from its start to that of the next one.
  Duration update_paced_interval(TimePoint start_time, TimePoint end_time);

  Cycle cycle_;
  size_t throttled_cycle_count_ = 0;  // Consecutive, apart from paced syncs between them.
  Duration interval_{};
  TimePoint pacing_end_time_;
};

}  // namespace walshift::wal
