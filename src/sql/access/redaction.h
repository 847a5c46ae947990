#pragma once

#include "catalog/objects.h"
#include "common/error.h"
#include "sql/session_context.h"

namespace walshift::sql {

// True if the session's role has SELECT on `table`, and row-level security hides no row from it.
bool can_read_rows(const catalog::Table& table, SessionContext& session);

// Returns `error`, which a write to `target_oid` raised, without its detail if that could show
// rows that the session's role may not read.
Error redact_row_values(const Error& error, Oid target_oid, SessionContext& session);

}  // namespace walshift::sql
