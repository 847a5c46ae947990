#pragma once

#include <algorithm>
#include <optional>

#include "common/clock.h"
#include "common/identifiers.h"

namespace walshift::replication {

// Measures how long a standby or consumer takes to report a WAL position, with one sample in flight
// at a time. Not thread-safe.
class LagMeter {
 public:
  bool has_sample() const { return sample_lsn_ != kInvalidLsn; }

  // Starts a measurement unless one is in flight or the receiver has reported `end_lsn`.
  void add_sample(Lsn end_lsn) {
    if (!has_sample() && end_lsn > reported_lsn_) {
      const TimePoint now = get_monotonic_time();
      lag_ = find_lag(now).value_or(Duration());
      sample_lsn_ = end_lsn;
      change_time_ = now;
    }
  }

  void add_report(Lsn lsn, TimePoint now) {
    reported_lsn_ = lsn;
    if (has_sample() && lsn >= sample_lsn_) {
      lag_ = now - change_time_;
      sample_lsn_ = kInvalidLsn;
      change_time_ = now;
    }
  }

  // Unlike PostgreSQL's, the lag grows while a receiver is stalled. It is nullopt for one that
  // reports no position, or that has been idle and up to date for a while.
  std::optional<Duration> find_lag(TimePoint now) const {
    constexpr Duration kMaxIdleTime = 10s;
    if (reported_lsn_ == kInvalidLsn || (!has_sample() && now - change_time_ > kMaxIdleTime)) {
      return std::nullopt;
    }
    return has_sample() ? std::max(lag_, now - change_time_) : lag_;
  }

 private:
  Lsn reported_lsn_ = kInvalidLsn;
  Lsn sample_lsn_ = kInvalidLsn;
  TimePoint change_time_;  // When the last measurement started or ended.
  Duration lag_{};         // The last result.
};

}  // namespace walshift::replication
