#pragma once

#include <memory>

#include "sql/executor/operator.h"

// Lets a sort or an aggregation produce its first rows early, and keep few in memory, when its
// input is already ordered by some of its keys. A run is a sequence of rows in which those keys are
// equal.
namespace walshift::sql {

struct RunSource {
  Operator input;
  Expressions keys;
  Variables saved_variables;  // Those of an input row that the operator above RunScan overwrites.
  // Each batch is one run. Otherwise short runs share a batch, which costs less.
  bool separates_runs = false;
};

// Produces the current batch of the ForEachRun with the same `source`.
struct RunScan {
  std::shared_ptr<const RunSource> source;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Opens `body` for each batch of whole runs. `body` must read its RunScan to the end.
struct ForEachRun {
  std::shared_ptr<const RunSource> source;
  Operator body;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
