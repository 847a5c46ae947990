#pragma once

#include "sql/executor/operator.h"

namespace walshift::sql {

// Sorts its input by the window's partition and order, and adds the result of `call` to each row.
struct Window {
  Operator input;
  const WindowCall* call;
  Variables saved_variables;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
