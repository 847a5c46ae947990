#pragma once

#include <string>
#include <vector>

#include "sql/executor/pipeline.h"
#include "types/key_codec.h"

// The operators for WHERE, the select list, ORDER BY, DISTINCT, LIMIT and set operations.
namespace walshift::sql {

struct KeyColumn {
  VariableIndex variable;
  Oid type;
  types::KeyOrder order;
};

// Returns the visible outputs of `query`, which are stored in `outputs`.
std::vector<KeyColumn> list_output_columns(const Query& query, VariableRange outputs);

// Overwrites and returns `key`.
const std::string& encode_key(const std::vector<KeyColumn>& columns, Execution& execution,
                              std::string& key);

struct Filter {
  Operator input;
  Expressions conditions;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;
};

// Stores expressions[i] in outputs[i].
struct Project {
  Operator input;
  Expressions expressions;
  Variables outputs;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;
};

struct Sort {
  Operator input;
  std::vector<KeyColumn> keys;
  Variables saved_variables;
  // The row_count_variable of a Limit that reads every row of this operator.
  std::optional<VariableIndex> row_count_variable;
  std::optional<Pipeline> pipeline;  // Of `input`.

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Keeps the first row of each key.
struct Distinct {
  enum class InputOrder {
    kNone,
    kOther,   // The result keeps it, also after a spill.
    kByKeys,  // Equal keys are adjacent.
  };

  Operator input;
  std::vector<KeyColumn> keys;
  Variables saved_variables;
  InputOrder input_order = InputOrder::kNone;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

struct Limit {
  Operator input;
  const Query* query;
  VariableIndex row_count_variable;  // Receives OFFSET + LIMIT before `input` is opened.

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Produces the first row in which `expression` is not NULL.
struct FirstNonNull {
  Operator input;
  const Expression* expression;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Both inputs store their rows in item->variables.
struct SetOperation {
  Operator left;
  Operator right;
  const FromItem* item;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
