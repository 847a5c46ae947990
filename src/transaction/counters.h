#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "catalog/objects.h"
#include "common/adaptive_mutex.h"
#include "common/clock.h"
#include "storage/store.h"

namespace walshift::transaction {

class TermLog;

// The sequences that number transactions, catalog objects and rows without a primary key.
const catalog::Sequence& get_xid_sequence();
const catalog::Sequence& get_oid_sequence();
const catalog::Sequence& get_row_id_sequence();

struct CounterPosition {
  int64_t value = 0;
  bool is_called = false;  // If false, `value` is the next value instead of the last.
};

// PostgreSQL reserves the lowest xids of each epoch.
constexpr bool is_normal_xid(Xid xid) { return static_cast<uint32_t>(xid) >= 3; }

constexpr Xid get_next_xid(Xid xid) {
  while (!is_normal_xid(++xid)) {
  }
  return xid;
}

// Appends the entry for a transaction that has an xid and no rich commit record. It is an ordinary
// put, which every format can apply, and must be the first of its record.
void encode_xid_end(Xid xid, std::string& payload);

// `value` is that of a SystemKey::kCounter.
// Throws 2200H beyond a bound of `sequence`.
int64_t get_next_value(const catalog::Sequence& sequence, CounterPosition position);

CounterPosition decode_position(std::string_view value);

// Returns the position from which a new primary would continue.
CounterPosition read_stored_position(const storage::Store& store,
                                     const catalog::Sequence& sequence);

// Allocates the values of sequences during one term. A value is returned only after a WAL record
// that reserves it has committed, so that no later primary repeats it. The next range is reserved
// while half of the previous one remains, so a steady caller does not wait. Thread-safe.
class Counters {
 public:
  Counters(TermLog& log, const storage::Store& store) : log_(log), store_(store) {}

  // Throws 2200H at the sequence's limit.
  int64_t allocate_value(const catalog::Sequence& sequence);
  CounterPosition get_position(const catalog::Sequence& sequence);
  void set_position(const catalog::Sequence& sequence, CounterPosition position);

  // Each xid must reach the WAL, in a commit record or by log_xid_end. That returns the end of its
  // record, or kInvalidLsn if the term has ended or if a full disk defers it.
  Xid allocate_xid();
  Lsn log_xid_end(Xid xid) noexcept;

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

  // May release mutex_ temporarily. The result is valid while mutex_ stays locked.
  Counter& load_counter(const catalog::Sequence& sequence) REQUIRES(mutex_);
  // Returns the value, and the LSN that must be visible before it is used.
  std::pair<int64_t, Lsn> take_value(const catalog::Sequence& sequence) REQUIRES(mutex_);
  Lsn flush_xid_ends() REQUIRES(mutex_);
  void reserve_range(const catalog::Sequence& sequence, Counter& counter) REQUIRES(mutex_);
  Lsn log_position(const catalog::Sequence& sequence, CounterPosition position) REQUIRES(mutex_);

  TermLog& log_;
  const storage::Store& store_;
  AdaptiveMutex mutex_;  // Taken before the WAL's mutex.
  absl::flat_hash_map<Oid, Counter> counters_ GUARDED_BY(mutex_);
  std::vector<Xid> unlogged_xid_ends_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
