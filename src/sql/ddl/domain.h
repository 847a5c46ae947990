#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

std::string execute_create_domain(const Node& statement, Context& context);

// Locks a domain that the session's role must own. Returns nullptr if `names` is not a domain.
const catalog::Domain* open_domain(const Node& names, LockMode mode, Context& context);

// Returns the 42809 or 42704 for `names` that open_domain did not find.
Error make_missing_domain_error(const Node& names, Context& context);

// `domain` is locked. CASCADE drops its columns.
void drop_domain(const catalog::Domain& domain, bool is_cascade, Context& context);

}  // namespace walshift::sql::ddl
