#pragma once

#include "sql/planner/planner.h"

// A condition that can fail stays outside a view or subquery, but users write it to guard a call
// inside, as in `jsonb_typeof(a) = 'array'` for `jsonb_array_elements(a)`. A prefilter is a copy
// that ignores its errors, and so may run on any row.
namespace walshift::sql {

// Appends the prefilter of `condition` to `conjuncts`, if `from` joins a function that it could
// guard. `condition` must live as long as the plan.
void add_prefilter(Conjuncts& conjuncts, const Expression& condition, const FromItem& from,
                   Planner& planner);

// Likewise for those of `conjuncts` that read a column that a view in `join` computes.
void add_computed_column_prefilters(Conjuncts& conjuncts, const FromItem& join, Planner& planner);

}  // namespace walshift::sql
