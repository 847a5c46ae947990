#include "sql/access/redaction.h"

#include <algorithm>

#include "sql/access/privileges.h"
#include "sql/access/row_security.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

std::string_view get_error_field(const Error& error, ErrorField field) {
  const auto entry =
      std::ranges::find(error.get_fields(), field, &Error::Fields::value_type::first);
  return entry != error.get_fields().end() ? entry->second : std::string_view();
}

}  // namespace

bool can_read_rows(const catalog::Table& table, SessionContext& session) {
  return Authorizer(session).has_privilege(table.oid, privilege::kSelect) &&
         !(table.has_row_security && hides_rows(session, {table.oid}));
}

Error redact_row_values(const Error& error, Oid target_oid, SessionContext& session) {
  if (!error.get_state().starts_with("23")) {
    return error;
  }
  // A foreign key can raise the error for another table.
  const catalog::Relation relation = session.get_transaction().get_catalog()->resolve_relation(
      get_error_field(error, ErrorField::kSchema), get_error_field(error, ErrorField::kTable), {});
  const Authorizer authorizer(session);
  if (authorizer.is_superuser() ||
      (authorizer.has_privilege(target_oid, privilege::kSelect) && relation.table != nullptr &&
       can_read_rows(*relation.table, session))) {
    return error;
  }
  Error redacted(error.get_state(), "{}", error.get_message());
  for (const auto& [field, value] : error.get_fields()) {
    if (field != ErrorField::kDetail) {
      redacted = Error(redacted).with_field(field, value);
    }
  }
  return redacted;
}

}  // namespace walshift::sql
