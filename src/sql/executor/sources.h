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

enum class KeyRole : uint8_t;

struct VirtualTableScan {
  // Becomes a VirtualKey when the scan opens.
  struct Key {
    KeyRole role;
    const Expression* value;
    bool has_names;
    bool is_list;        // `value` is an array.
    bool is_correlated;  // `value` reads outer variables.
  };

  const FromItem* item;
  std::vector<Key> keys;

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

// Reads all of `input`, which is the plan of `item`, in its first scan. Later scans repeat those
// rows, until a StoredScanScope discards them. The rows spill to disk.
struct StoredScan {
  Operator input;
  const FromItem* item;
  Variables saved_variables;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Discards the rows of the StoredScan of each of `items` when `input` starts.
struct StoredScanScope {
  Operator input;
  std::vector<const FromItem*> items;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
