#pragma once

#include "sql/planner/planner.h"

namespace walshift::sql {

inline constexpr double kNoRowLimit = 1e30;

// What the reader of a query adds to it.
struct QueryRequest {
  Conjuncts conjuncts;  // They read the FROM clause.
  Goal goal;            // Its order consists of the expressions of outputs.
  double row_limit = kNoRowLimit;
};

// The plan stores each result row in `outputs`.
Candidate plan_query(const Query& query, VariableRange outputs, const QueryRequest& request,
                     Planner& planner);

}  // namespace walshift::sql
