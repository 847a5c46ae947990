#pragma once

#include "sql/executor/operator.h"

namespace walshift::sql {

// Opens `right`, which includes the join condition, once for each row of `left`.
struct NestedLoopJoin {
  Operator left;
  Operator right;
  bool keeps_unmatched_left = false;
  Variables right_variables;

  RowStream open_stream(Execution& execution) const;
};

// Buffers `right` and streams `left`. Without keys, it compares every pair of rows.
struct HashJoin {
  Operator left;
  Operator right;
  JoinKind kind;  // Not kRight.
  Expressions left_keys;
  Expressions right_keys;
  Expressions conditions;
  Variables left_variables;
  Variables right_variables;

  RowStream open_stream(Execution& execution) const;
};

// For an `input` that a correlated subquery or LATERAL item reads repeatedly, and that is the same
// each time. Produces at least the rows whose `keys` equal `probes`: all rows on the first few
// scans, and afterward the matches from a hash table, unless that would be too large.
struct CachedLookup {
  Operator input;
  Expressions probes;
  Expressions keys;
  Variables saved_variables;

  RowStream open_stream(Execution& execution) const;
};

}  // namespace walshift::sql
