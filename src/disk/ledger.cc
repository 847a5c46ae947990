#include "disk/ledger.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

#include "common/error.h"
#include "runtime/task.h"

namespace walshift::disk {

// Other programs free space too, so waiters measure instead of being woken.
constexpr Duration kRetryInterval = 10ms;

void Reservation::record_write(uint64_t size) {
  if (ledger_ != nullptr) {
    const LockGuard lock(ledger_->mutex_);
    ledger_->policy_.record_write(id_, size);
  }
}

void Reservation::release_space() {
  const LockGuard lock(ledger_->mutex_);
  ledger_->policy_.remove_reservation(id_, get_monotonic_time());
}

void Ledger::set_usage_source(UsageSource* source) {
  const LockGuard lock(measurement_mutex_);
  source_ = source;
}

Decision Ledger::get_decision() const {
  const LockGuard lock(mutex_);
  return policy_.get_decision();
}

Decision Ledger::measure_disk(Duration max_age, Lsn demanded_lsn) {
  const LockGuard measurement_lock(measurement_mutex_);
  const TimePoint now = get_monotonic_time();
  if (now < measurement_time_ + max_age) {
    return get_decision();
  }
  measurement_time_ = now;
  // In this order, a concurrent write counts twice instead of not at all.
  const Usage usage = source_ != nullptr ? source_->get_usage() : Usage();
  const Space space = measure_space_();
  UniqueLock lock(mutex_);
  const Decision decision = policy_.update_decision(space, usage, now, demanded_lsn);
  lock.unlock();
  unconditional_lsn_ = std::min(decision.bulk_credit.end_lsn, decision.bulk_limit_lsn);
  if (decision.needs_checkpoint && source_ != nullptr) {
    source_->request_checkpoint();
  }
  return decision;
}

uint64_t Ledger::measure_usable_size(Use use) {
  update_decision();
  const LockGuard lock(mutex_);
  return policy_.get_usable_size(use);
}

Reservation Ledger::reserve_space(Use use, uint64_t size) {
  update_decision();
  const LockGuard lock(mutex_);
  if (const uint64_t usable_size = policy_.get_usable_size(use); size > usable_size) {
    throw Error(sql_state::kDiskFull,
                "not enough disk space for {}: {} bytes are needed, and {} usable",
                use == Use::kSeed ? "a seed or repair" : "a large transaction or index build", size,
                usable_size)
        .with_hint("Free disk space.");
  }
  return {*this, policy_.add_reservation(use, size)};
}

Reservation Ledger::reserve_compaction(uint64_t input_size, const std::atomic<bool>& is_cancelled) {
  UniqueLock lock(mutex_);
  const Policy::ReservationId id = policy_.add_reservation(Use::kCompaction, input_size);
  lock.unlock();
  Reservation reservation(*this, id);
  for (Duration max_age = 0s; !is_cancelled; max_age = kRetryInterval) {
    measure_disk(max_age, kInvalidLsn);
    if (const LockGuard guard(mutex_); policy_.try_start_compaction(id)) {
      break;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return reservation;
}

Reservation Ledger::reserve_bulk_wal(const runtime::Watermark& end_watermark, uint64_t size) {
  const TimePoint deadline = make_deadline(kBulkWriteTimeout);
  Policy::ReservationId id = 0;
  const auto try_reserve = [&](bool is_measured) {
    const LockGuard lock(mutex_);
    const Decision& decision = policy_.get_decision();
    // The append of a write without space fails at once.
    if (policy_.can_write_wal(WalClass::kBulk, end_watermark.get_lsn(), size, is_measured) ||
        (is_measured && (decision.refuses_writes || decision.usage.has_failed_write ||
                         get_monotonic_time() >= deadline))) {
      id = policy_.add_reservation(Use::kWal, size);
    }
    return id != 0;
  };
  retry_write(try_reserve, [&] { return end_watermark.get_lsn() + size; });
  return {*this, id};
}

void Ledger::wait_for_stream_credit(Lsn start_lsn, uint64_t size,
                                    const std::function<WalClass()>& get_class) {
  const absl::Cleanup end_pause = [this] { is_stream_paused_ = false; };
  const auto can_write = [&](bool is_measured) {
    const WalClass wal_class = get_class();
    const LockGuard lock(mutex_);
    const bool has_credit = policy_.can_write_wal(wal_class, start_lsn, size, is_measured);
    is_stream_paused_ = is_measured && !has_credit;
    return has_credit;
  };
  retry_write(can_write, [&] { return start_lsn + size; });
}

void Ledger::retry_write(const std::function<bool(bool)>& try_write,
                         const std::function<Lsn()>& get_demanded_lsn) {
  if (try_write(false)) {
    return;
  }
  for (Duration max_age = 0s;; max_age = kRetryInterval) {
    runtime::run_blocking([&] { measure_disk(max_age, get_demanded_lsn()); });
    runtime::check_interrupts();
    if (try_write(true)) {
      return;
    }
    ++waiter_count_;
    const absl::Cleanup end_wait = [this, start_time = get_monotonic_time()] {
      --waiter_count_;
      wait_tick_count_ += (get_monotonic_time() - start_time).count();
    };
    runtime::sleep_for(kRetryInterval);
  }
}

bool Ledger::is_space_awaited() const {
  const LockGuard lock(mutex_);
  return waiter_count_ > 0 || policy_.get_decision().needs_checkpoint;
}

}  // namespace walshift::disk
