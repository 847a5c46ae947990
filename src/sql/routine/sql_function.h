#pragma once

#include "sql/functions/compiled_routine.h"
#include "sql/nested/invocation.h"
#include "sql/nested/result.h"

// Functions in LANGUAGE sql: a list of statements, of which the last gives the result.
namespace walshift::sql {

void run_sql_function(const CompiledRoutine& compiled, const FunctionCall& call,
                      Invocation& invocation, RoutineResult& result);

// Plans the statements without running them, unless an argument is polymorphic. Throws their
// errors, or 42P13 if the last does not fit the result type.
void validate_sql_function(const CompiledRoutine& compiled, Invocation& invocation);

}  // namespace walshift::sql
