#pragma once

#include <atomic>
#include <functional>
#include <utility>

#include "common/mutex.h"
#include "disk/policy.h"
#include "runtime/wait.h"

namespace walshift::disk {

class Ledger;

// Disk space that is promised to one writer until the object ends. Must not outlive its ledger.
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&& other) noexcept
      : ledger_(std::exchange(other.ledger_, nullptr)), id_(other.id_) {}
  Reservation& operator=(Reservation other) noexcept {
    std::swap(ledger_, other.ledger_);
    std::swap(id_, other.id_);
    return *this;
  }
  ~Reservation() {
    if (ledger_ != nullptr) {
      release_space();
    }
  }

  // Reports that `size` of the reserved bytes are now in files, where measurements find them.
  void record_write(uint64_t size);

 private:
  friend class Ledger;

  Reservation(Ledger& ledger, Policy::ReservationId id) : ledger_(&ledger), id_(id) {}
  void release_space();

  Ledger* ledger_ = nullptr;
  Policy::ReservationId id_ = 0;
};

// The part of a running node that the ledger observes and drives.
class UsageSource {
 public:
  virtual ~UsageSource() = default;
  virtual Usage get_usage() = 0;
  virtual void request_checkpoint() = 0;  // Must not block.
};

// Feeds measurements of one node's disk to its Policy, and makes writers wait for that policy.
// Thread-safe.
class Ledger {
 public:
  // A bulk write holds locks, so it proceeds after this long.
  static constexpr Duration kBulkWriteTimeout = 5s;

  // The default is a disk without limits.
  explicit Ledger(std::function<Space()> measure_space = [] { return Space(); })
      : measure_space_(std::move(measure_space)) {}

  // `source` may be null. No call to the previous one is running when this returns.
  void set_usage_source(UsageSource* source);

  // Returns the latest decision, which a running node renews at least every 200 ms.
  Decision get_decision() const;

  // Measures the disk. Blocks the thread, as do the next three.
  Decision update_decision() { return measure_disk(0s, kInvalidLsn); }
  uint64_t measure_usable_size(Use use = Use::kTransaction);

  // Throws 53100 unless `size` bytes are usable. `use` is kTransaction or kSeed.
  Reservation reserve_space(Use use, uint64_t size);

  // Waits until the compaction may start, or `is_cancelled` is set.
  Reservation reserve_compaction(uint64_t input_size, const std::atomic<bool>& is_cancelled);

  // Waits until a bulk write may add `size` bytes to the WAL. Throws on an interrupt.
  Reservation reserve_bulk_wal(const runtime::Watermark& end_watermark, uint64_t size);

  // Waits until a standby may store `size` bytes from `start_lsn`. Lock-free while it has credit.
  // Throws on an interrupt.
  template <typename GetClass>
  void wait_for_credit(Lsn start_lsn, uint64_t size, GetClass get_class) {
    if (start_lsn + size > unconditional_lsn_.load(std::memory_order_relaxed)) [[unlikely]] {
      wait_for_stream_credit(start_lsn, size, get_class);
    }
  }

  bool is_stream_paused() const { return is_stream_paused_; }

  // Returns whether WAL waits for space, or soon will.
  bool is_space_awaited() const;

  // Returns the total time for which WAL has waited for credit.
  Duration get_wait_duration() const { return Duration(wait_tick_count_); }

 private:
  friend class Reservation;

  // Returns the previous decision if it is younger than `max_age`.
  Decision measure_disk(Duration max_age, Lsn demanded_lsn);
  void wait_for_stream_credit(Lsn start_lsn, uint64_t size,
                              const std::function<WalClass()>& get_class);
  // `try_write` gets whether the decision is new.
  void retry_write(const std::function<bool(bool)>& try_write,
                   const std::function<Lsn()>& get_demanded_lsn);

  const std::function<Space()> measure_space_;
  std::atomic<Lsn> unconditional_lsn_ = kInvalidLsn;  // Up to here, every class has credit.
  std::atomic<bool> is_stream_paused_ = false;
  std::atomic<int> waiter_count_ = 0;
  std::atomic<Duration::rep> wait_tick_count_ = 0;

  Mutex measurement_mutex_;  // Orders the measurements. Taken before mutex_.
  UsageSource* source_ GUARDED_BY(measurement_mutex_) = nullptr;
  TimePoint measurement_time_ GUARDED_BY(measurement_mutex_);
  mutable Mutex mutex_;
  Policy policy_ GUARDED_BY(mutex_);
};

}  // namespace walshift::disk
