#pragma once

#include "sql/planner/planner.h"

// Plans a FROM clause and each kind of item in it. The results apply all of `conjuncts`.
namespace walshift::sql {

Candidate plan_from(const FromItems& items, Conjuncts conjuncts, const Goal& goal,
                    Planner& planner);

// Serves Planner::plan_item.
Candidate plan_new_item(const FromItem& item, Conjuncts conjuncts, const Goal& goal,
                        Planner& planner);

}  // namespace walshift::sql
