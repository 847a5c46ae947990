#pragma once

#include "sql/binder/scope.h"
#include "sql/functions/registry.h"

// Binds the calls of user-defined functions.
//
// A view records the function of each call, as it does relations. Any other stored expression has
// qualified names, and there a name without a schema is that of a built-in function if one exists.
namespace walshift::sql {

// Returns what the name of a FuncCall node can mean, apart from built-in functions.
UserOverloads find_user_overloads(const Node& call, const Scope& scope);

// Like make_call, for a `resolved` function that is user-defined.
Expression make_routine_call(const Node& call, ResolvedFunction resolved,
                             std::vector<Expression> arguments, Scope& scope);

// For a call that can only mean the built-in function `name`. Throws 0A000 if the search path puts
// a user-defined function of that name first.
void reject_preceding_overloads(const std::string& name, const BindEnvironment& environment);
// The same for each call in `expression`, which is bound like a stored one.
void reject_preceding_overloads(const Node& expression, const BindEnvironment& environment);

// Returns the schema with which stored text qualifies the function `name`, or nullptr for none.
const catalog::Schema* find_stored_function_schema(const std::string& name,
                                                   const BindEnvironment& environment);

// Makes the record-valued `call` of a FROM clause produce its fields as columns, which are
// returned. `definitions` is its column definition list, and may be absent.
std::vector<OutputColumn> expand_record_function(Expression& call, const Node& definitions,
                                                 Scope& scope);

// Returns the name of the only output parameter of the function in `call`, or an empty string.
std::string find_output_parameter_name(const Expression& call);

}  // namespace walshift::sql
