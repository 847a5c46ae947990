#pragma once

#include <string>

#include "sql/binder/expression.h"
#include "sql/session_context.h"

namespace walshift::sql::ddl {

// True for a string constant that is read as timestamptz, or as an array of it.
bool is_time_literal(const Expression& node);

// True if `expression` gives the same result in every session, after resolve_time_literals.
bool is_immutable(const Expression& expression);

// Throws 0A000 if `expression` converts to a zone abbreviation such as MSK, whose offset has
// changed. A stored expression would fail for each row. `clause_name` names the definition.
void reject_variable_abbreviations(const Expression& expression, std::string_view clause_name);

// Returns `text`, whose bound form is `expression`, with its timestamptz constants in UTC. A stored
// expression then does not depend on the time zone of the session that evaluates it.
std::string resolve_time_literals(const std::string& text, const Expression& expression,
                                  const SessionContext& session);

}  // namespace walshift::sql::ddl
