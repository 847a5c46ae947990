#pragma once

#include "sql/executor/operator.h"

namespace walshift::sql {

// Produces the rows of `left` whose key is in `right`, or with `is_anti_join` the others. The keys
// of each input ascend, apart from NULLs.
struct MergeSemiJoin {
  Operator left;
  Operator right;
  const Expression* left_key;
  const Expression* right_key;
  bool is_anti_join;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
