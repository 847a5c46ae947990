#pragma once

#include "sql/executor/relational.h"

namespace walshift::sql {

// A UNION ALL that keeps the order of its inputs, which are both ordered by `keys`.
struct MergeAppend {
  SetOperation operation;
  std::vector<KeyColumn> keys;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
