#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/mutex.h"
#include "slot/slot.h"
#include "wal/wal.h"

namespace walshift::node {

// Finds the age of each slot's oldest unconfirmed commit in the WAL, which every node has, so the
// result does not depend on a connected consumer. Thread-safe. `wal` must outlive it.
class SlotLagMeter {
 public:
  explicit SlotLagMeter(const wal::Wal& wal) : wal_(wal) {}

  // Returns a value for each of `slots`, which should be all of the node's: 0 without such a commit
  // up to `applied_lsn`, and nullopt if the slot is invalid, its WAL is unreadable, or the search
  // continues in the next call. May wait for the disk.
  std::vector<std::optional<double>> measure_lag_seconds(std::span<const slot::Slot> slots,
                                                         Lsn applied_lsn);

 private:
  struct Search {
    Lsn next_lsn = kInvalidLsn;  // A record boundary.
    std::optional<WallTime> commit_time;
  };

  Lsn find_start_lsn(const slot::Slot& slot, Lsn applied_lsn) const;
  void continue_search(const slot::Slot& slot, Lsn applied_lsn, Search& search) const;

  const wal::Wal& wal_;
  Mutex mutex_;
  std::map<Lsn, Search> searches_ GUARDED_BY(mutex_);  // By confirmed_lsn.
};

}  // namespace walshift::node
