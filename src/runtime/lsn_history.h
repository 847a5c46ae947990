#pragma once

#include <array>
#include <atomic>

#include "common/clock.h"
#include "common/identifiers.h"

namespace walshift::runtime {

// The times of a watermark's latest advances. One thread at a time adds, and any number search
// without a lock. It serves statistics: a search that races with the reuse of an entry, or follows
// a rewind of the watermark, can return the time of another advance.
class LsnHistory {
 public:
  static constexpr uint64_t kCapacity = 4096;

  void add_entry(Lsn lsn, TimePoint time);

  // Returns when the watermark reached `lsn`, or kNoDeadline if it has not. If that entry has been
  // overwritten, returns the oldest time.
  TimePoint find_time(Lsn lsn) const;

 private:
  struct Entry {
    std::atomic<Lsn> lsn = kInvalidLsn;
    std::atomic<TimePoint> time;
  };

  std::atomic<uint64_t> entry_count_ = 0;
  std::array<Entry, kCapacity> entries_;
};

}  // namespace walshift::runtime
