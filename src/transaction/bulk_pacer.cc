#include "transaction/bulk_pacer.h"

#include <algorithm>

namespace walshift::transaction {
namespace {

constexpr double kAveragedCommitCount = 64;
constexpr Duration kActiveDuration = 1s;  // After the apply of a bulk write.

}  // namespace

void BulkPacer::record_bulk_write(Lsn end_lsn, TimePoint now) {
  const LockGuard lock(mutex_);
  bulk_end_lsn_ = std::max(bulk_end_lsn_, end_lsn);
  advance_time(now);
}

void BulkPacer::record_commit(TimePoint previous_time, TimePoint append_time, TimePoint now) {
  const double fraction =
      std::chrono::duration<double>(now - append_time) / std::max(now - previous_time, Duration(1));
  const LockGuard lock(mutex_);
  wait_fraction_ += (fraction - wait_fraction_) / kAveragedCommitCount;
  commit_time_ = now;
  if (has_unapplied_write_ || append_time < unapplied_time_) {
    wait_budget_ = std::min(wait_budget_ + (now - append_time) / kBulkWeight, kMaxPause);
  }
  advance_time(now);
}

bool BulkPacer::is_paused(TimePoint now) {
  const LockGuard lock(mutex_);
  advance_time(now);
  return is_paused_;
}

void BulkPacer::advance_time(TimePoint now) {
  now = std::max(now, time_);  // Callers read the clock before they lock mutex_.
  const Duration elapsed_time = now - std::exchange(time_, now);
  if (has_unapplied_write_) {
    time_budget_ = std::min(time_budget_ + kMaxPauseRatio * elapsed_time, kMaxPause);
  } else {
    time_budget_ -= std::min(time_budget_, elapsed_time);
    wait_budget_ -= std::min(wait_budget_, elapsed_time);
  }
  const bool had_unapplied_write =
      std::exchange(has_unapplied_write_, applied_watermark_.get_lsn() < bulk_end_lsn_);
  if (had_unapplied_write || has_unapplied_write_) {
    unapplied_time_ = now;
  }
  if (now - std::max(unapplied_time_, commit_time_) >= kIdleTimeout) {
    wait_fraction_ = 0;
  }
  is_paused_ = wait_fraction_ > kMaxWaitFraction &&
               std::min(time_budget_, wait_budget_) > (is_paused_ ? Duration() : kMinPause);
  if (const bool is_recent = now - unapplied_time_ < kActiveDuration; is_recent != is_active()) {
    is_active_.store(is_recent, std::memory_order_relaxed);
  }
}

}  // namespace walshift::transaction
