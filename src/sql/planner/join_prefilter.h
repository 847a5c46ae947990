#pragma once

#include "sql/binder/statement.h"

namespace walshift::sql {

// The planner cannot move a join or condition into a view, a subquery or the nullable side of an
// outer join. Gives each lateral call there that acts on a slot or session a Prefilter, which tests
// on a copy of the enclosing joins whether the result can need the call's rows.
//
// Throws 0A000 if a volatile condition that cannot be copied would have to prevent such a call.
void add_join_prefilters(BoundStatement& statement);

}  // namespace walshift::sql
