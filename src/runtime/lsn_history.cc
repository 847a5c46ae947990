#include "runtime/lsn_history.h"

#include <algorithm>

namespace walshift::runtime {

void LsnHistory::add_entry(Lsn lsn, TimePoint time) {
  const uint64_t count = entry_count_.load(std::memory_order_relaxed);
  Entry& entry = entries_[count % kCapacity];
  entry.lsn.store(lsn, std::memory_order_relaxed);
  entry.time.store(time, std::memory_order_relaxed);
  entry_count_.store(count + 1, std::memory_order_release);
}

TimePoint LsnHistory::find_time(Lsn lsn) const {
  const uint64_t count = entry_count_.load(std::memory_order_acquire);
  // The newest entry has the age 1.
  const auto get_entry = [&](uint64_t age) -> const Entry& {
    return entries_[(count - age) % kCapacity];
  };
  const auto has_reached = [&](uint64_t age) {
    return age <= std::min(count, kCapacity) &&
           get_entry(age).lsn.load(std::memory_order_relaxed) >= lsn;
  };
  // An exponential search, because the entry is nearly always among the newest.
  uint64_t age = 0;
  uint64_t step = 1;
  for (; has_reached(age + step); step *= 2) {
    age += step;
  }
  while ((step /= 2) > 0) {
    age += has_reached(age + step) ? step : 0;
  }
  return age == 0 ? kNoDeadline : get_entry(age).time.load(std::memory_order_relaxed);
}

}  // namespace walshift::runtime
