#pragma once

#include "catalog/routine.h"
#include "sql/plpgsql/program.h"

namespace walshift::sql::plpgsql {

// Parses the body of `routine`, and checks the syntax of its SQL. Throws 42601, 0A000 for an
// unsupported construct, and 54001 for statements that are nested too deeply. Thread-safe, and can
// yield.
//
// libpg_query's parser of PL/pgSQL knows no types, and so rejects valid bodies. See
// journal/functions.md.
Program parse_program(const catalog::Routine& routine);

}  // namespace walshift::sql::plpgsql
