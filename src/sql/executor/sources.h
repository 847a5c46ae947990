#pragma once

#include <optional>
#include <span>

#include "sql/executor/operator.h"

// The operators that compute rows without reading a table.
namespace walshift::sql {

// The input of a SELECT without FROM.
struct SingleRow {
  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

struct ValuesScan {
  const FromItem* item;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

struct VirtualTableScan {
  const FromItem* item;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Advances `functions` together, and pads those that end early with NULL.
struct FunctionScan {
  std::span<const RowFunction> functions;
  std::optional<VariableIndex> ordinality_variable;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
