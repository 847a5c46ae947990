#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/executor/operator.h"
#include "sql/executor/spill_queue.h"

// Subqueries in expressions, ANY tests and WITH queries.
namespace walshift::sql {

struct SubqueryPlan {
  Operator root;
  VariableRange outputs;
  bool is_correlated = false;  // Otherwise it runs at most once per execution.
};

struct CommonTablePlan {
  Operator root;            // For a write, the source of its TableWriter.
  Operator recursive_root;  // Empty unless the WITH query is recursive.
  VariableRange outputs;
};

// An ANY test for equality over candidates that are the same for every row. probes[i] is compared
// with candidates[i], which reads only the array element or the subquery's row.
struct HashedAnyPlan {
  Expressions probes;
  Expressions candidates;
  bool is_null_false = false;  // The test's reader does not tell NULL from false.
};

// The plans of one statement that its operator tree reaches only through expressions or names.
struct Subplans {
  absl::flat_hash_map<const Query*, SubqueryPlan> subqueries;
  absl::flat_hash_map<const CommonTable*, CommonTablePlan> common_tables;
  absl::flat_hash_map<const Expression*, HashedAnyPlan> hashed_tests;
  // The statement locks existing rows, and so can read the versions of unconfirmed commits.
  bool locks_rows = false;
};

// For kScalarSubquery, kExists and kArraySubquery.
types::Value evaluate_subquery(const Expression& expression, Execution& execution);

// For kAnyElement and kAnyRow.
types::Value evaluate_any(const Expression& expression, Execution& execution);

// Stores each array element or subquery row of a kAnyElement or kAnyRow in its variables.
RowStream open_candidate_stream(const Expression& expression, Execution& execution);

// Makes `rows` the result of a write in WITH. Call it before anything reads `table`.
void store_returned_rows(const CommonTable& table, SpillQueue rows, Execution& execution);

// Starts a new evaluation of the WITH queries that read outer variables.
struct CommonTableScope {
  Operator input;
  std::vector<const CommonTable*> correlated_tables;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

// Reads a kCommonTable or kWorkingTable item. The WITH query runs only as far as it is read.
struct CommonTableScan {
  const FromItem* item;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
