#pragma once

#include "catalog/catalog.h"

// Row-level security. No table has a policy, so it denies all rows to each role but the owner.
namespace walshift::sql {

class SessionContext;

// One reference of a statement to a table with row-level security.
struct SecuredReference {
  Oid table_oid = kInvalidOid;
  Oid view_oid = kInvalidOid;  // If set, that view's owner reads the table.
  bool is_hidden = false;      // The plan reads no row through it.
};

// Returns the value of `is_hidden` for the session's current role.
bool hides_rows(SessionContext& session, const SecuredReference& reference);

// Throws 42501 if `reference` omits rows although the setting row_security is off.
void check_hidden_rows(SessionContext& session, const SecuredReference& reference);

// Throws 42501 unless the session's current role may insert into `table`.
void check_new_rows(SessionContext& session, const catalog::Table& table);

}  // namespace walshift::sql
