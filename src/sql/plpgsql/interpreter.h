#pragma once

#include "sql/functions/compiled_routine.h"
#include "sql/nested/invocation.h"
#include "sql/nested/result.h"

// Runs PL/pgSQL. Each function is for the task of one session.
namespace walshift::sql::plpgsql {

void run_function(const CompiledRoutine& compiled, const FunctionCall& call, Invocation& invocation,
                  RoutineResult& result);

// `variables` are those of kTriggerVariableNames. Returns the value of RETURN.
TypedValue run_trigger_function(const CompiledRoutine& compiled, std::span<TypedValue> variables,
                                Invocation& invocation);

// Runs the body of a DO statement.
void run_anonymous_block(std::string body, Invocation& invocation);

// Parses the body, and resolves the types of its variables.
void validate_function(const CompiledRoutine& compiled, Invocation& invocation);

}  // namespace walshift::sql::plpgsql
