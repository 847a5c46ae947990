#pragma once

#include <vector>

#include "sql/executor/recheck.h"
#include "sql/executor/table_scan.h"

// The operators that lock rows, for UPDATE, DELETE and SELECT ... FOR UPDATE. Each stores the
// newest version of a row in the table's variables, and its lock in Execution::get_locked_row.
namespace walshift::sql {

// Locks the row with the primary key of `path`, without reading the snapshot first. It can thus
// find a later insert, so it is only for an UPDATE or DELETE that reads nothing else.
//
// PostgreSQL does not wait for a row whose snapshot version fails the other `conditions`. If there
// are any, the equivalent `snapshot_plan` therefore runs instead, unless its read would have to
// wait for an unconfirmed commit while the transaction holds row locks.
struct LockByKey {
  const FromItem* item;
  AccessPath path;
  Expressions conditions;
  Operator snapshot_plan;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

struct LockTarget {
  const FromItem* item;
  VariableIndex row_key_variable;
};

// Locks the rows that `input` read from the snapshot, and rechecks those that have changed since.
struct LockRows {
  Operator input;
  std::vector<LockTarget> targets;
  Recheck recheck;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
