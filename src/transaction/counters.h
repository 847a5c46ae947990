#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "catalog/objects.h"
#include "common/clock.h"
#include "storage/store.h"

namespace walshift::transaction {

class PrimaryState;

// The sequences that number transactions, catalog objects and rows without a primary key.
const catalog::Sequence& get_xid_sequence();
const catalog::Sequence& get_oid_sequence();
const catalog::Sequence& get_row_id_sequence();

struct CounterPosition {
  int64_t value = 0;
  bool is_called = false;  // If false, `value` is the next value instead of the last.
};

// Returns the position from which a new primary would continue.
CounterPosition read_stored_position(const storage::Store& store,
                                     const catalog::Sequence& sequence);

// Allocates the values of sequences during one term. A value is returned only after a WAL record
// that reserves it has committed, so that no later primary repeats it. The next range is reserved
// while half of the previous one remains, so a steady caller does not wait. Thread-safe.
class Counters {
 public:
  Counters(PrimaryState& primary_state, const storage::Store& store)
      : primary_state_(primary_state), store_(store) {}

  // Throws 2200H at the sequence's limit.
  int64_t allocate_value(const catalog::Sequence& sequence);
  CounterPosition get_position(const catalog::Sequence& sequence);
  void set_position(const catalog::Sequence& sequence, CounterPosition position);

 private:
  struct Counter {
    CounterPosition position;
    int64_t increment = 0;       // For which the values were reserved.
    int64_t reserved_count = 0;  // Values after `position`.
    int64_t range_size = 0;      // The last this many are reserved by the record at `range_lsn`.
    Lsn range_lsn = kInvalidLsn;
    Lsn previous_range_lsn = kInvalidLsn;
    TimePoint range_time;
  };

  // May release `guard` temporarily. The result is valid while `guard` stays locked.
  Counter& load_counter(const catalog::Sequence& sequence, std::unique_lock<std::mutex>& guard);
  void reserve_range(const catalog::Sequence& sequence, Counter& counter);
  Lsn log_position(const catalog::Sequence& sequence, CounterPosition position);

  PrimaryState& primary_state_;
  const storage::Store& store_;
  std::mutex mutex_;  // Guards counters_. Taken before the WAL's mutex.
  absl::flat_hash_map<Oid, Counter> counters_;
};

}  // namespace walshift::transaction
