#pragma once

#include "sql/plpgsql/name_scopes.h"

namespace walshift::sql::plpgsql {

// Reads one entry of a DECLARE section, with its semicolon, and declares its variable, cursor or
// alias in the innermost scope, which is that of `block`.
void parse_declaration(TokenReader& tokens, NameScopes& scopes, Block& block);

}  // namespace walshift::sql::plpgsql
