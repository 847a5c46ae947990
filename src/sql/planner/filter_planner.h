#pragma once

#include "sql/planner/planner.h"

namespace walshift::sql {

// Returns the cost of one evaluation, with that of its correlated subqueries.
double estimate_evaluation_cost(const Expression& expression, const Planner& planner);

// Returns the expressions that a filter evaluates for `conjuncts`, with the guards first.
Expressions list_ordered_expressions(Conjuncts conjuncts);

// Has no effect without `conditions`.
void add_filter(Candidate& plan, Expressions conditions, double selectivity,
                const Planner& planner);

// Applies `conjuncts` to `plan`, which sets `variables`. EXISTS, NOT EXISTS and IN become joins
// where that costs less. The rows are ordered by `ascending_variable`, if it is set.
void add_conditions(Candidate& plan, const Conjuncts& conjuncts, const VariableSet& variables,
                    const Goal& goal, Planner& planner,
                    std::optional<VariableIndex> ascending_variable = {});

// Evaluates `conjuncts`, which read no variable of `plan`, once before it opens.
void add_gate(Candidate& plan, const Conjuncts& conjuncts);

}  // namespace walshift::sql
