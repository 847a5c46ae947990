#pragma once

#include <string>

#include "sql/binder/expression.h"
#include "sql/session_context.h"

namespace walshift::sql::ddl {

// True for a string constant that is read as timestamptz, or as an array of it.
bool is_time_literal(const Expression& node);

// True if `expression` gives the same result in every session, after resolve_time_literals.
bool is_immutable(const Expression& expression);

// Returns `text`, whose bound form is `expression`, with its timestamptz constants in UTC. A stored
// expression then does not depend on the time zone of the session that evaluates it.
std::string resolve_time_literals(const std::string& text, const Expression& expression,
                                  const SessionContext& session);

}  // namespace walshift::sql::ddl
