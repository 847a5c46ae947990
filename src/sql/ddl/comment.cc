#include "sql/ddl/composite_type.h"
#include "sql/ddl/domain.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/extension.h"
#include "sql/ddl/routine.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/trigger.h"
#include "sql/parser/statement_name.h"

namespace walshift::sql::ddl {
namespace {

// Conflicts with itself and with DROP, but not with reads and writes of rows.
constexpr LockMode kCommentLockMode = LockMode::kShareUpdateExclusive;

struct Target {
  Oid container_oid;  // The locked object whose ObjectComments has the comment.
  Oid object_oid = container_oid;
  catalog::AttributeNumber column = 0;
};

Oid require_constraint(const catalog::Table& table, const std::string& name) {
  if (!table.has_constraint(name)) {
    throw Error(sql_state::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                name, table.name);
  }
  const auto check = std::ranges::find(table.checks, name, &catalog::CheckConstraint::get_own_name);
  if (check != table.checks.end()) {
    return check->oid;
  }
  if (const auto* trigger = table.find_trigger(name);
      trigger && trigger->constraint_oid != kInvalidOid) {
    return trigger->constraint_oid;
  }
  const auto key = std::ranges::find(table.foreign_keys, name, &catalog::ForeignKey::name);
  return key != table.foreign_keys.end() ? key->oid : table.find_index(name)->constraint_oid;
}

Target open_table_part(std::vector<std::string> names, const std::string& kind, Context& context) {
  const std::string part_name = names.back();
  names.pop_back();
  if (names.empty()) {
    throw Error(sql_state::kSyntaxError, "column name must be qualified");
  }
  const QualifiedName name = make_qualified_name(names);
  const catalog::Table* match =
      context.get_catalog()
          .resolve_relation(name.schema_name, name.name, context.get_session().get_search_path())
          .table;
  const bool is_view = match != nullptr && match->is_view();
  const catalog::Table& table =
      *context
           .open_relation(name, is_view ? RelationKind::kView : RelationKind::kTable,
                          kCommentLockMode)
           .table;
  if (kind == "TRIGGER") {
    return {table.oid, require_trigger(table, part_name).oid};
  }
  return kind == "COLUMN" ? Target{table.oid, table.oid, require_column(table, part_name).number}
                          : Target{table.oid, require_constraint(table, part_name)};
}

Target open_target(const std::string& kind, const Node& name, Context& context) {
  static const std::map<std::string, RelationKind> kRelationKinds = {
      {"TABLE", RelationKind::kTable},
      {"INDEX", RelationKind::kIndex},
      {"SEQUENCE", RelationKind::kSequence},
      {"VIEW", RelationKind::kView}};
  if (kRelationKinds.contains(kind)) {
    const auto [table, index, sequence] = context.open_relation(
        make_qualified_name(name.get_strings()), kRelationKinds.at(kind), kCommentLockMode);
    return sequence != nullptr ? Target{sequence->oid}
                               : Target{table->oid, index != nullptr ? index->oid : table->oid};
  }
  if (kind == "COLUMN" || kind == "TABCONSTRAINT" || kind == "TRIGGER") {
    return open_table_part(name.get_strings(), kind, context);
  }
  if (kind == "DOMAIN") {
    const catalog::Domain* domain = open_domain(name["names"], kCommentLockMode, context);
    if (domain == nullptr) {
      throw make_missing_domain_error(name["names"], context);
    }
    return {domain->oid};
  }
  if (kind == "TYPE") {
    const auto* composite = open_composite_type(name["names"], kCommentLockMode, context);
    return composite != nullptr ? Target{composite->oid, types::get_row_type(composite->oid)}
                                : Target{open_enum(name["names"], kCommentLockMode, context)->oid};
  }
  if (is_routine_keyword(kind)) {
    return {open_routine(name, kCommentLockMode, context)->oid};
  }
  if (kind == "EXTENSION") {
    const auto [schema, extension] = open_extension(name.get_string(), context);
    return {schema->oid, extension->oid};
  }
  if (kind != "SCHEMA") {
    throw_unsupported("COMMENT ON " + kind);
  }
  const Oid oid = context.open_schema(name.get_string()).oid;
  context.get_authorizer().check_privilege(oid, privilege::kOwnership);
  context.lock_relation(oid, kCommentLockMode);
  return {oid};
}

}  // namespace

std::string execute_comment(const Node& statement, Context& context) {
  const Target target = open_target(describe_enumerator(statement["objtype"].get_string()),
                                    statement["object"], context);
  store_comment(target.container_oid,
                {target.object_oid, target.column, statement["comment"].get_string()}, context);
  return "COMMENT";
}

void store_comment(Oid container_oid, catalog::Comment comment, Context& context) {
  const catalog::ObjectComments* old_comments = context.get_catalog().find_comments(container_oid);
  catalog::ObjectComments comments =
      old_comments != nullptr ? *old_comments : catalog::ObjectComments{container_oid};
  std::erase_if(comments.entries, [&](const catalog::Comment& entry) {
    return entry.object_oid == comment.object_oid && entry.column == comment.column;
  });
  if (!comment.text.empty()) {
    comments.entries.push_back(std::move(comment));
  }
  context.put_object(std::move(comments));
}

}  // namespace walshift::sql::ddl
