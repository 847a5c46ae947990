#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/executor/operator.h"

namespace walshift::sql {

// Supplies values for an index column: one, or one per candidate of the ANY test `any_test`.
struct KeySource {
  const Expression* value;
  const Expression* column;  // The operand with which the statement compares `value`.
  const Expression* any_test = nullptr;
};

// An index column equals one of the values of `sources`.
struct KeyEquality {
  std::vector<KeySource> sources;

  bool has_single_value() const { return sources.size() == 1 && sources[0].any_test == nullptr; }
};

struct KeyBound {
  const Expression* value;
  bool is_inclusive;
};

// The part of an index to read. Its expressions do not read the table.
struct AccessPath {
  const catalog::Index* index = nullptr;  // Null for the whole table.
  std::vector<KeyEquality> equalities;    // For the first columns; at most one has several values.
  std::optional<KeyBound> lower_bound;    // For the column after `equalities`.
  std::optional<KeyBound> upper_bound;
  bool is_backward = false;
  bool has_whole_primary_key = false;  // `equalities` covers the primary key.
};

// Requires that `path` gives one value for each primary key column. Returns nullopt if one is NULL.
std::optional<std::string> evaluate_row_key(const catalog::Table& table, const AccessPath& path,
                                            Execution& execution);

// Reads the statement's snapshot in index order.
struct TableScan {
  const FromItem* item;
  AccessPath path;
  std::optional<VariableIndex> row_key_variable;  // Receives the key for Transaction::lock_row.
  types::ColumnMask unused_columns = 0;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
  bool extend_pipeline(Pipeline& pipeline) const;
};

}  // namespace walshift::sql
