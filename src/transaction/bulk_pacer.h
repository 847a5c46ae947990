#pragma once

#include <atomic>

#include "common/mutex.h"
#include "runtime/wait.h"

namespace walshift::transaction {

// Pauses bulk writes while the sessions of short transactions spend most of their time in commits.
// Such sessions cannot keep their rate, and the backlog grows in their clients, where no latency
// that the server measures shows it. The time is then shared by weight, with 1 for each
// waiting session, but bulk writes keep a third. Thread-safe. See journal/bulk-pacing.md.
class BulkPacer {
 public:
  // Of the time from the end of one commit of a session to the end of its next.
  static constexpr double kMaxWaitFraction = 0.5;
  static constexpr int kBulkWeight = 16;
  static constexpr int kMaxPauseRatio = 2;  // To the time for which bulk writes were unapplied.
  // With shorter pauses, a large transaction would never have several chunks in flight.
  static constexpr Duration kMinPause = 10ms;
  static constexpr Duration kMaxPause = 100ms;
  // A pause without a commit for this long helps nobody, and ends.
  static constexpr Duration kIdleTimeout = 10ms;

  // `applied_watermark` must outlive the pacer.
  explicit BulkPacer(const runtime::Watermark& applied_watermark)
      : applied_watermark_(applied_watermark) {}

  void record_bulk_write(Lsn end_lsn, TimePoint now);

  // False unless there was a recent bulk write. Commits then need not call record_commit.
  bool is_active() const { return is_active_.load(std::memory_order_relaxed); }

  // For a short commit that ends at `now`. `previous_time` is the end of its session's previous
  // one.
  void record_commit(TimePoint previous_time, TimePoint append_time, TimePoint now);

  bool is_paused(TimePoint now);

 private:
  void advance_time(TimePoint now) REQUIRES(mutex_);

  const runtime::Watermark& applied_watermark_;
  std::atomic<bool> is_active_ = false;

  Mutex mutex_;
  TimePoint time_ GUARDED_BY(mutex_);
  Lsn bulk_end_lsn_ GUARDED_BY(mutex_) = kInvalidLsn;
  bool has_unapplied_write_ GUARDED_BY(mutex_) = false;  // As of time_.
  TimePoint unapplied_time_ GUARDED_BY(mutex_);          // The last time at which that was true.
  TimePoint commit_time_ GUARDED_BY(mutex_);
  double wait_fraction_ GUARDED_BY(mutex_) = 0;  // A moving average over the commits.
  // A pause uses up both. They grow with the time for which bulk writes are unapplied, and with the
  // waits of the commits behind those.
  Duration time_budget_ GUARDED_BY(mutex_){};
  Duration wait_budget_ GUARDED_BY(mutex_){};
  bool is_paused_ GUARDED_BY(mutex_) = false;
};

}  // namespace walshift::transaction
