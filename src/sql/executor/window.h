#pragma once

#include "sql/executor/operator.h"

namespace walshift::sql {

// Sorts its input by the partition and order that `calls` have in common, and adds their results to
// each row.
struct Window {
  Operator input;
  std::vector<const WindowCall*> calls;
  Variables saved_variables;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
