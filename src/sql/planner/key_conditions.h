#pragma once

#include "sql/executor/index_range.h"
#include "sql/planner/candidate.h"
#include "sql/planner/conditions.h"

// The forms of a condition that an index can serve and that statistics can estimate.
namespace walshift::sql {

// Matches a test of an operand that reads `variables` against a value that does not.
std::optional<KeyCondition> match_key_condition(const Expression& condition,
                                                const VariableSet& variables);

// Removes a wrapper that only turns NULL into false, such as IS TRUE.
const Expression& remove_truth_test(const Expression& condition);

// An IN, = ANY or EXISTS condition. It can be true only if in some row of `rows`, the values of
// `inner_keys` equal those of `outer_keys`.
struct MembershipTest {
  Candidate rows;
  // For IN (SELECT ...): produces one row if the condition is true. It has a root only if an index
  // serves it. EXISTS needs none, since its subquery is such a plan.
  Candidate probe;
  Candidate ordered_rows;  // For a large EXISTS with one key, by which an index orders `rows`.
  Expressions outer_keys;
  Expressions inner_keys;
  VariableSet read_variables;         // Includes the outer variables that `rows` reads.
  bool is_exact = true;               // Such a row is also sufficient.
  const Expression* array = nullptr;  // Set if `rows` are the elements of this array.
};

}  // namespace walshift::sql
