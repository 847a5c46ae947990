#pragma once

#include "sql/planner/planner.h"

namespace walshift::sql {

// Plans the clauses of `query` from FROM to HAVING, with `conjuncts` in place of WHERE.
Candidate plan_filtered_rows(const Query& query, const Conjuncts& conjuncts, const Goal& goal,
                             Planner& planner);

}  // namespace walshift::sql
