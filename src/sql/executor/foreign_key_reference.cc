#include "sql/executor/foreign_key_reference.h"

#include "transaction/conflict_errors.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using catalog::ReferentialAction;
using types::Row;

Error describe_violation(Error error, const KeyReference& reference, std::string detail,
                         SessionContext& session) {
  const catalog::Catalog& catalog = *session.get_transaction().get_catalog();
  return std::move(error)
      .with_detail(std::move(detail))
      .with_field(ErrorField::kSchema, catalog.find_schema(reference.child->schema_oid)->name)
      .with_field(ErrorField::kTable, reference.child->name)
      .with_field(ErrorField::kConstraint, reference.key->name);
}

}  // namespace

Error make_child_error(const KeyReference& reference, const Row& row, SessionContext& session) {
  const auto& [child, key, parent] = reference;
  return describe_violation(
      Error(sql_state::kForeignKeyViolation,
            R"(insert or update on table "{}" violates foreign key constraint "{}")", child->name,
            key->name),
      reference,
      count_nulls(row, key->columns) > 0
          ? "MATCH FULL does not allow mixing of null and nonnull key values."
          : fmt::format("{} is not present in table \"{}\".",
                        transaction::format_key(*child, key->columns, row), parent->name),
      session);
}

Error make_parent_error(const KeyReference& reference, ReferentialAction action, const Row& row,
                        SessionContext& session) {
  constexpr SqlState kRestrictViolation = "23001";
  const auto& [child, key, parent] = reference;
  return describe_violation(
      Error(action == ReferentialAction::kRestrict ? kRestrictViolation
                                                   : sql_state::kForeignKeyViolation,
            R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
            parent->name, key->name, child->name),
      reference,
      fmt::format("{} is still referenced from table \"{}\".",
                  transaction::format_key(*parent, key->parent_columns, row), child->name),
      session);
}

}  // namespace walshift::sql
