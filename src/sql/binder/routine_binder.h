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

// Returns the schema with which stored text qualifies `call`, whose name has none, or nullptr for a
// built-in function. `table` has the columns that a call in a new definition can read.
const catalog::Schema* find_called_schema(const Node& call, const catalog::Table* table,
                                          const BindEnvironment& environment);

// Makes the record-valued `call` of a FROM clause produce its fields as columns, which are
// returned. `definitions` is its column definition list, and may be absent.
std::vector<OutputColumn> expand_record_function(Expression& call, const Node& definitions,
                                                 Scope& scope);

// Returns the name of the only output parameter of the function in `call`, or an empty string.
std::string find_output_parameter_name(const Expression& call);

// Returns the enum to which `call` casts its only argument, because it has the name of that type
// and of no function. Otherwise returns kInvalidOid.
Oid find_called_enum(const Node& call, const BindEnvironment& environment);

}  // namespace walshift::sql
