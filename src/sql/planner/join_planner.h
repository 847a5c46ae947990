#pragma once

#include "sql/planner/planner.h"

// Chooses the order of joins. The results apply all of `conjuncts`.
namespace walshift::sql {

// Joins `items` and the inputs of their inner, left and right joins.
Candidate plan_joins(const FromItems& items, const Conjuncts& conjuncts, const Goal& goal,
                     Planner& planner);

Candidate plan_full_join(const FromItem& join, const Conjuncts& conjuncts, Planner& planner);

}  // namespace walshift::sql
