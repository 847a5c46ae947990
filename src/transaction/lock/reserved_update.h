#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "transaction/lock/amount.h"

// Column indexes in this file are those of catalog::Table::columns.
namespace walshift::transaction {

struct ColumnAmount {
  size_t column_index = 0;
  Amount amount;

  bool operator==(const ColumnAmount&) const = default;
};

// The sum of distinct columns in ascending order, each multiplied by its amount.
using ColumnSum = absl::InlinedVector<ColumnAmount, 2>;

// A greater bound is stricter.
struct LowerBound {
  Amount amount;
  bool is_exclusive = false;

  auto operator<=>(const LowerBound&) const = default;
};

struct LinearCondition {
  ColumnSum sum;
  LowerBound bound;
};

struct ColumnValue {
  size_t column_index = 0;
  types::Value value;
};

// An UPDATE of one row, in a form that is right for every version of the row on which `conditions`
// hold and whose `read_column_indexes` are unchanged.
struct ReservedUpdate {
  absl::InlinedVector<ColumnAmount, 2> deltas;
  std::vector<ColumnValue> assignments;
  absl::InlinedVector<LinearCondition, 2> conditions;  // On the values before the update.
  absl::InlinedVector<size_t, 2> read_column_indexes;
  bool returns_row = false;
};

}  // namespace walshift::transaction
