#pragma once

#include <span>

#include "sql/executor/pipeline.h"

namespace walshift::sql {

// Hash aggregation. Without group keys it produces exactly one row.
struct Aggregate {
  Operator input;
  std::span<const GroupKey> group_keys;
  std::span<const AggregateCall> calls;
  std::optional<Pipeline> pipeline = find_parallel_input();

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;

  // Returns nullopt unless workers can aggregate parts of `input`.
  std::optional<Pipeline> find_parallel_input() const;
};

}  // namespace walshift::sql
