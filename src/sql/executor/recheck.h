#pragma once

#include <vector>

#include "sql/executor/execution.h"

// Under READ COMMITTED, a lock can find a newer version of its row. The recheck decides whether
// that version still qualifies together with the same rows of all other FROM items. It never
// searches for other rows: where one could decide the result, it fails. See
// journal/lock-recheck.md.
namespace walshift::sql {

struct RecheckStep {
  enum class Kind : uint8_t {
    kFilter,     // `condition` must be true.
    kOuterJoin,  // Unless `condition` is true, `nullable_variables` become NULL.
    // The other kinds pass unless one of their inputs has changed.
    kUnchanged,  // Has no condition, and cannot be repeated.
    // PostgreSQL either evaluates these tests again or, in a join, keeps the subquery's matching
    // row. Their result must be the same in both cases.
    kExists,
    kNotExists,
    kIn,
  };

  Kind kind;
  const Expression* condition = nullptr;
  std::vector<size_t> input_indexes;  // In Recheck::variables.
  Variables nullable_variables;
  bool has_alternatives = false;  // If `condition` is false, another row could satisfy it.
};

struct Recheck {
  Variables variables;  // Those of all FROM items.
  std::vector<RecheckStep> steps;

  // Returns whether the rows in the frame qualify. `snapshot_values` are the values that
  // `variables` had before the locks. Throws 40001 if the result depends on other rows.
  bool evaluate_steps(const types::Row& snapshot_values, Execution& execution) const;
};

}  // namespace walshift::sql
