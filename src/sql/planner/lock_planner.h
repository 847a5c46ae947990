#pragma once

#include "sql/planner/planner.h"

// Plans row locks. In both functions, `plan` joins `items` and applies `where`.
namespace walshift::sql {

bool has_row_locks(const FromItem& item);

// Locks the rows of the tables that have locks_rows set.
void add_row_locks(Candidate& plan, const FromItems& items, const std::optional<Expression>& where,
                   Planner& planner);

// For UPDATE and DELETE. After add_row_locks, omits the read of the snapshot if `where` gives the
// row's primary key.
void use_locking_lookup(Candidate& plan, const FromItems& items,
                        const std::optional<Expression>& where, Planner& planner);

}  // namespace walshift::sql
