#pragma once

#include <span>

#include "sql/executor/operator.h"

namespace walshift::sql {

// Hash aggregation. Without group keys it produces exactly one row.
struct Aggregate {
  Operator input;
  std::span<const GroupKey> group_keys;
  std::span<const AggregateCall> calls;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
