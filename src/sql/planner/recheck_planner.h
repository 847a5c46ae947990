#pragma once

#include "sql/executor/recheck.h"
#include "sql/planner/planner.h"

namespace walshift::sql {

// Plans the recheck of a query level that joins `items` and applies `where`.
Recheck plan_recheck(const FromItems& items, const std::optional<Expression>& where,
                     Planner& planner);

}  // namespace walshift::sql
