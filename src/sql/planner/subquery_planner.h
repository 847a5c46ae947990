#pragma once

#include "sql/planner/planner.h"

namespace walshift::sql {

// Plans a kSubquery or kSetOperation item. Beyond the conditions that the rewriter has copied into
// it, it passes down join conditions, and those that only an index may use.
Candidate plan_subquery_item(const FromItem& item, Conjuncts conjuncts, const Goal& goal,
                             Planner& planner);

}  // namespace walshift::sql
