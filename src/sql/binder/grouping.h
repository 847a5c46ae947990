#pragma once

#include "sql/binder/scope.h"

// Analyzes which columns expressions read, and applies GROUP BY. Internal to the binder.
namespace walshift::sql {

// Does not enter subqueries.
bool reads_variables(const Expression& expression, VariableRange variables);

// Returns the innermost level, up to that of `scope`, with a column that `expression` or its
// subqueries read, or 0 if there is none.
size_t find_column_level(const Expression& expression, const Scope& scope);

bool reads_only_outer_columns(std::span<const Expression> expressions, const Scope& scope);

// Makes everything that is evaluated after the grouping of scope.query read the group keys instead
// of the FROM clause. Throws 42803 for a column that is neither grouped nor aggregated.
void apply_grouping(Scope& scope);

}  // namespace walshift::sql
