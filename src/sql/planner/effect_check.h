#pragma once

#include "sql/planner/usage.h"

// Refuses, with 0A000, the calls whose effect would depend on the plan: those that could consume
// changes which the statement never evaluates, or act on a slot or session which it filters out.
// The arguments are the binder's output, before any rewriting.
namespace walshift::sql {

// `discards_rows` is true for EXPLAIN ANALYZE.
void check_statement_effects(const BoundStatement& statement, bool discards_rows);

// See Plan::returns_consumed_changes. `usage` is that of `statement`, which may be rewritten.
bool returns_consumed_changes(const BoundStatement& statement, const Usage& usage);

// Throws if check_statement_effects would refuse every query of a view with this definition.
void check_view_effects(const Query& definition);

}  // namespace walshift::sql
