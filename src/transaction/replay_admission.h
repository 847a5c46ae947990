#pragma once

#include <functional>
#include <map>

#include "common/mutex.h"
#include "runtime/wait.h"
#include "transaction/bulk_pacer.h"

namespace walshift::transaction {

// Returns for how long the best successor of this primary has been behind in replay.
using StandbyLagSource = std::function<Duration()>;

// Holds bulk writes before their append, so that little unapplied work precedes any commit (I11)
// and a standby can take over soon (I12). Thread-safe. See journal/replay-admission.md.
//
// The waiters get equal shares of the replay thread, so a small write passes large ones.
class ReplayAdmission {
 public:
  // A unit of cost is about one key, or 0.4-0.7 µs of replay.
  static constexpr size_t kMaxUnappliedCost = 16384;
  static constexpr Duration kMaxStandbyLag = 100ms;
  // A write waits at most this long per unit after the previous admission, so that none starves.
  static constexpr Duration kTimeoutPerCost = 50us;

  // Counts an admitted write until the ticket ends, or until its record is applied.
  class Ticket {
   public:
    Ticket() = default;
    Ticket(ReplayAdmission& admission, size_t cost, bool is_paced)
        : admission_(&admission), cost_(cost), is_paced_(is_paced) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { report_append(kInvalidLsn); }

    // `end_lsn` is kInvalidLsn if nothing was appended. Only the first call has an effect.
    void report_append(Lsn end_lsn) {
      if (admission_ != nullptr) [[unlikely]] {
        std::exchange(admission_, nullptr)->add_record(end_lsn, cost_, is_paced_);
      }
    }

   private:
    ReplayAdmission* admission_ = nullptr;
    const size_t cost_ = 0;
    const bool is_paced_ = false;
  };

  // The arguments must outlive it.
  ReplayAdmission(const runtime::Watermark& applied_watermark, const StandbyLagSource& lag_source)
      : applied_watermark_(applied_watermark), lag_source_(lag_source) {}

  // Wide rows cost more than their keys.
  static size_t estimate_cost(size_t size, size_t key_count) { return key_count + size / 1024; }

  // With `is_paced`, it also waits for a pause of the pacer, unless another task waits for its
  // locks. Throws on an interrupt.
  Ticket admit_write(size_t cost, bool is_paced = false);

  BulkPacer& get_pacer() { return pacer_; }

  size_t get_waiter_count() const;

 private:
  // By the virtual time at which an equal share would have served the write.
  using Waiters = std::multimap<double, runtime::Task*>;

  void add_record(Lsn end_lsn, size_t cost, bool is_paced);
  bool has_capacity(size_t cost, TimePoint now) REQUIRES(mutex_);
  void wake_first_waiter(runtime::WakeupList& wakeups) REQUIRES(mutex_);

  const runtime::Watermark& applied_watermark_;
  const StandbyLagSource& lag_source_;
  BulkPacer pacer_{applied_watermark_};

  mutable Mutex mutex_;
  Waiters waiters_ GUARDED_BY(mutex_);
  double virtual_time_ GUARDED_BY(mutex_) = 0;  // The cost that each waiter has been served.
  size_t unapplied_cost_ GUARDED_BY(mutex_) = 0;
  std::map<Lsn, size_t> record_costs_ GUARDED_BY(mutex_);  // By end LSN.
  TimePoint admission_time_ GUARDED_BY(mutex_);
  TimePoint next_lag_check_time_ GUARDED_BY(mutex_);
  bool is_standby_lagging_ GUARDED_BY(mutex_) = false;
};

}  // namespace walshift::transaction
