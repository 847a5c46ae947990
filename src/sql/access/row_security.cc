#include "sql/access/row_security.h"

#include "sql/access/privileges.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"

namespace walshift::sql {

bool hides_rows(SessionContext& session, const SecuredReference& reference) {
  const Oid role_oid =
      reference.view_oid == kInvalidOid
          ? session.get_role_oid()
          : get_owner_oid(*session.get_transaction().get_catalog(), reference.view_oid);
  return !Authorizer(session, role_oid).has_privilege(reference.table_oid, privilege::kOwnership);
}

void check_hidden_rows(SessionContext& session, const SecuredReference& reference) {
  if (reference.is_hidden && session.find_setting("row_security") == "off") {
    throw Error(sql_state::kInsufficientPrivilege,
                "query would be affected by row-level security policy for table \"{}\"",
                session.get_transaction().get_catalog()->find_table(reference.table_oid)->name);
  }
}

void check_new_rows(SessionContext& session, const catalog::Table& table) {
  if (table.has_row_security && hides_rows(session, {table.oid})) {
    throw Error(sql_state::kInsufficientPrivilege,
                "new row violates row-level security policy for table \"{}\"", table.name);
  }
}

}  // namespace walshift::sql
