#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

// The catalog stores checks and index expressions as text, so their constants take their types from
// the current columns, whereas PostgreSQL's keep theirs. Throws 0A000 if a constant of `original`
// would have another value with the column types of `altered`.
void check_stored_constants(const catalog::Table& original, const catalog::Table& altered,
                            Context& context);

}  // namespace walshift::sql::ddl
