#pragma once

#include "catalog/partition_tree.h"
#include "sql/executor/execution.h"

namespace walshift::sql {

// What is known about an UPDATE of reservable columns before its parameters and rows are.
struct ReservationPlan {
  const Update* update;
  Expressions key_conditions;   // The parts of WHERE that read no column outside the primary key.
  Expressions guards;           // The other parts.
  Expressions affected_checks;  // Those that read an assigned column.
  Expressions other_checks;
  std::vector<size_t> reservable_column_indexes;  // Those that the expressions above or SET read.
  std::vector<size_t> read_column_indexes;        // The other columns that must not change.
};

// Reserves the rows of one UPDATE, in place of locking and writing them. While it lives, the
// locking operators of `execution` offer it each row first. Not thread-safe.
class UpdateReserver {
 public:
  using Outcome = transaction::RowReserver::Outcome;

  UpdateReserver(const ReservationPlan& plan, Execution& execution);
  ~UpdateReserver() { execution_.set_reserver(nullptr); }

  // `is_scanned` is true if the snapshot's version of the row satisfies WHERE. After kReserved, the
  // execution has no locked row, and its frame has the new row apart from the reservable columns.
  static Outcome try_reserve_row(const FromItem& item, const catalog::PartitionNode* leaf,
                                 std::string_view key, bool is_scanned, Execution& execution) {
    UpdateReserver* reserver = execution.get_reserver();
    return reserver == nullptr ? Outcome::kRefused
                               : reserver->reserve_row(item, leaf, key, is_scanned);
  }

 private:
  Outcome reserve_row(const FromItem& item, const catalog::PartitionNode* leaf,
                      std::string_view key, bool is_scanned);
  bool describe_update(bool is_scanned, transaction::ReservedUpdate& update);

  const ReservationPlan& plan_;
  const ModifyTarget& target_;
  Execution& execution_;
};

}  // namespace walshift::sql
