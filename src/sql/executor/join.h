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
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;
};

// Buffers `right` and streams `left`. Without keys, it compares every pair of rows.
//
// If `right` exceeds its share of memory, the remainder is partitioned on disk. Each left row
// probes the table and then follows into its partition, so the result is not in the left order.
struct HashJoin {
  // A semi-join or anti-join produces rows of the side that `kind` preserves, kLeft or kRight.
  enum class Output { kPairs, kMatched, kUnmatched };

  Operator left;
  Operator right;
  JoinKind kind;
  Expressions left_keys;
  Expressions right_keys;
  Expressions conditions;
  Variables left_variables;
  Variables right_variables;
  Output output = Output::kPairs;

  bool preserves_left() const { return kind == JoinKind::kLeft || kind == JoinKind::kFull; }
  bool preserves_right() const { return kind == JoinKind::kRight || kind == JoinKind::kFull; }
  // Keeps the result, apart from its order. Requires kInner or kLeft.
  void swap_sides();
  // Unless it is empty: the whole join condition. It replaces the keys where one of them raises a
  // data exception, which an earlier operand of the condition may prevent.
  Expressions unhashed_conditions;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;
};

// For an `input` that a join or a correlated subquery reads repeatedly, and that is the same each
// time. Produces at least the rows whose `keys` equal `probes`: at first all rows, and after a few
// scans the matches from a hash table, which can spill.
//
// With `index_lookup`, which produces exactly the matches, `input` is a scan of a whole table. Row
// estimates can be wrong, so each lookup after the first 2,048 hashes a few rows of it, while they
// fit in memory. The join thereby takes at most about twice the time of the better method.
struct CachedLookup {
  Operator input;
  Expressions probes;
  Expressions keys;
  Variables saved_variables;
  Operator index_lookup;
  // A data exception in `keys` or `probes` makes it produce all rows of `input`.
  bool defers_key_errors = false;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;

  // True while `execution` has an incomplete hash table.
  bool is_hashing(const Execution& execution) const;
};

}  // namespace walshift::sql
