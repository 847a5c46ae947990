#pragma once

#include <list>
#include <map>
#include <span>

#include "common/adaptive_mutex.h"
#include "transaction/lock/reserved_update.h"

namespace walshift::transaction {

// The lowest and the highest value that each column of one row can reach, whichever of the row's
// outstanding reservations commit, and the conditions on which those rely. It exists while anyone
// holds the row in the mode kReserve, so only reservations change the row. Thread-safe.
// See journal/reservable-columns.md.
class Escrow {
  // With the number of reservations that rely on each. Most share a few bounds.
  using Bounds = std::map<LowerBound, size_t>;

  // The lowest possible value of `sum` satisfies every element of `bounds`.
  struct BoundedSum {
    ColumnSum sum;
    Bounds bounds;
  };

  struct BoundPosition {
    std::list<BoundedSum>::iterator sum;
    Bounds::iterator bound;
  };

 public:
  struct Reservation {
    ReservedUpdate update;
    size_t write_index = 0;  // Of its marker in the write set.
    absl::InlinedVector<BoundPosition, 2> bounds;
  };

  // Grants the last of one transaction's `reservations` if its conditions and those of all
  // outstanding ones hold for every outcome. `row` was read under the lock. Returns the end LSN of
  // the last commit that the decision included, or nullopt for a refusal.
  std::optional<Lsn> try_grant(std::span<Reservation> reservations, const types::Row& row);

  void cancel(Reservation& reservation);
  void commit(std::span<Reservation> reservations, Lsn end_lsn);

  // Forgets the row, which the only holder of reservations has overwritten.
  void reset();

 private:
  // Only equal uses of a column are compatible. A column keeps its use as long as the escrow lives,
  // because a holder may have read the row before the last commit.
  enum class ColumnUse : uint8_t { kInterval, kRead, kAssignment };

  struct Column {
    size_t index = 0;
    ColumnUse use = ColumnUse::kInterval;
    Amount lowest;
    Amount highest;
  };

  bool try_use_columns(const ReservedUpdate& update, const types::Row& row) REQUIRES(mutex_);
  bool try_use_column(size_t index, ColumnUse use, const types::Row& row) REQUIRES(mutex_);
  Column& get_column(size_t index) REQUIRES(mutex_);
  bool is_satisfied(const BoundedSum& bounded_sum) REQUIRES(mutex_);
  void add_bound(Reservation& reservation, const ColumnSum& sum, LowerBound bound) REQUIRES(mutex_);
  void remove_reservation(Reservation& reservation, bool is_committed) REQUIRES(mutex_);

  AdaptiveMutex mutex_;
  absl::InlinedVector<Column, 2> columns_ GUARDED_BY(mutex_);
  std::list<BoundedSum> bounded_sums_ GUARDED_BY(mutex_);
  Lsn last_commit_lsn_ GUARDED_BY(mutex_) = kInvalidLsn;
};

}  // namespace walshift::transaction
