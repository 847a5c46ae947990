#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"

namespace walshift::transaction {

struct LockWaitTotals {
  uint64_t count = 0;
  Duration duration{};
};

struct AwaitedRow {
  std::string key;
  Oid table_oid = kInvalidOid;
  LockWaitTotals totals;  // Of the finished waits.
  size_t waiter_count = 0;
  // The indexes of the columns that a waiting UPDATE needed to be reservable, if any would do.
  std::vector<size_t> reservable_column_indexes;
};

// The rows with the most wait time. A new row replaces the least one and inherits its rank, so a
// row that has become hot displaces those that once were. Not thread-safe.
class RowWaitStatistics {
 public:
  static constexpr size_t kMaxRowCount = 32;

  // Returns the number of waits that are recorded for `key`.
  uint64_t record_wait(std::string_view key, Oid table_oid, Duration duration);
  void set_reservable_columns(std::string_view key, std::vector<size_t> column_indexes);

  std::span<const AwaitedRow> get_rows() const { return rows_; }

 private:
  std::vector<AwaitedRow> rows_;
  std::vector<Duration> ranks_;  // Of each row.
};

}  // namespace walshift::transaction
