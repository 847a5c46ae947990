#pragma once

#include "sql/planner/planner.h"

namespace walshift::sql {

// Chooses among the access paths of the table `item`, and applies the remaining `conjuncts`.
Candidate plan_table(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal,
                     Planner& planner);

}  // namespace walshift::sql
