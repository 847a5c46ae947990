#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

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

// An EXISTS or IN test that PostgreSQL runs as a join. A recheck therefore keeps the row of the
// subquery that the snapshot's version has matched.
struct SemiJoin {
  Expressions bindings;  // The kLet expressions around `test`, outermost first.
  const Expression* test;
  Expressions conditions;  // They read the variables of that row.
};

struct Rescan {
  Operator plan;
  // The columns of an uncorrelated item. Its current row is tried first, unless all are NULL.
  Variables columns;
};

// Locks the rows that `input` read from the snapshot. If one has changed since, the conditions are
// evaluated again on its newest version and the same rows of the other tables, as in PostgreSQL.
struct LockRows {
  Operator input;
  std::vector<LockTarget> targets;
  std::vector<const FromItem*> items;
  const std::optional<Expression>* where;
  std::vector<SemiJoin> semi_joins;  // Each precedes those that are nested in it.
  // The tests that a recheck does not run again: semi-joins, and the NOT EXISTS tests that
  // PostgreSQL runs as joins. Those matched no row, and so pass.
  absl::flat_hash_set<const Expression*> joined_tests;
  // The items whose row a recheck computes again. The variable is NULL if an outer join has
  // produced no row of the item.
  absl::flat_hash_map<const FromItem*, VariableIndex> presence_variables;
  // The items that a recheck scans again, until a row satisfies the conditions.
  absl::flat_hash_map<const FromItem*, Rescan> rescans;
  Variables input_variables;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
