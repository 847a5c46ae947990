#include "sql/ddl/temporary_table.h"

#include "transaction/temporary_tables.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Catalog;
using catalog::kTemporarySchemaName;
using catalog::kTemporarySchemaOid;
using catalog::Table;
using transaction::CommitAction;

bool is_temporary_relation(Oid oid, const Catalog& catalog) {
  const catalog::Relation relation = catalog.find_relation(oid);
  return relation &&
         (relation.table != nullptr ? relation.table->schema_oid : relation.sequence->schema_oid) ==
             kTemporarySchemaOid;
}

void check_temporary_table(const Table& table, const Catalog& catalog) {
  if (!table.is_unlogged) {
    throw Error(sql_state::kInvalidTableDefinition,
                "cannot change logged status of table \"{}\" because it is temporary", table.name);
  }
  if (!table.foreign_keys.empty() || !table.child_oids.empty()) {
    throw_unsupported("a foreign key from or to a temporary table");
  }
  if (!table.triggers.empty()) {
    throw_unsupported("a trigger on a temporary table");
  }
  if (table.partition_key || table.partition_bound) {
    throw_unsupported("partitioning of a temporary table");
  }
  for (const catalog::Column& column : table.columns) {
    if (!column.is_dropped && catalog.find_row_type(types::get_scalar_type(column.type.oid))) {
      throw_unsupported("a composite column in a temporary table");
    }
  }
}

// A stored expression has qualified names. A string constant with this text is refused too.
void check_permanent_expression(std::string_view expression) {
  if (expression.find(fmt::format("{}.", kTemporarySchemaName)) != std::string_view::npos) {
    throw_unsupported("a reference to the schema pg_temp in a permanent object");
  }
}

void check_permanent_table(const Table& table, const Catalog& catalog) {
  for (const catalog::ViewSource& source : table.view_sources) {
    if (is_temporary_relation(source.relation_oid, catalog)) {
      throw_unsupported("a view on a temporary table");
    }
  }
  for (const catalog::CheckConstraint& check : table.checks) {
    check_permanent_expression(check.expression);
  }
  for (const catalog::Column& column : table.columns) {
    check_permanent_expression(column.default_expression);
    if (!column.is_dropped && types::is_user_type(column.type.oid) &&
        catalog.find_type_schema(column.type.oid) == kTemporarySchemaOid) {
      throw_unsupported("a column with the row type of a temporary table");
    }
  }
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    if (is_temporary_relation(key.parent_oid, catalog)) {
      throw_unsupported("a foreign key from or to a temporary table");
    }
  }
}

// True if `change` puts something other than a table or sequence into the temporary schema, changes
// that schema, or publishes it.
bool misuses_temporary_schema(const catalog::Change& change) {
  return std::visit(
      [&]<typename Pointer>(const Pointer& object) {
        if constexpr (std::is_same_v<Pointer, catalog::TablePtr>) {
          return object->is_temporary() && object->is_view();
        } else if constexpr (std::is_same_v<Pointer, catalog::SequencePtr>) {
          return false;
        } else if constexpr (std::is_same_v<Pointer, catalog::PublicationPtr>) {
          return std::ranges::count(object->schema_oids, kTemporarySchemaOid) > 0;
        } else if constexpr (requires { object->schema_oid; }) {
          return object->schema_oid == kTemporarySchemaOid;
        } else {
          return change.oid == kTemporarySchemaOid;
        }
      },
      change.object);
}

}  // namespace

bool is_temporary_target(const Node& range_variable) {
  return range_variable["relpersistence"].get_string() == "t" ||
         read_range_variable(range_variable).schema_name == kTemporarySchemaName;
}

Oid open_temporary_schema(const QualifiedName& name, Context& context) {
  context.check_database_name(name);
  if (!name.schema_name.empty() && name.schema_name != kTemporarySchemaName) {
    throw Error(sql_state::kInvalidTableDefinition,
                "cannot create temporary relation in non-temporary schema");
  }
  context.require_cluster_version_4("a temporary table");
  context.get_authorizer().check_privilege(kDatabaseOid, privilege::kTemporary);
  if (context.get_catalog().find_schema(kTemporarySchemaOid) == nullptr) {
    context.create_temporary_schema();
  }
  return kTemporarySchemaOid;
}

void set_commit_action(const Table& table, const Node& on_commit, Context& context) {
  const std::string& action = on_commit.get_string();
  if (action == "ONCOMMIT_NOOP") {
    return;
  }
  if (!table.is_temporary()) {
    throw Error(sql_state::kInvalidTableDefinition,
                "ON COMMIT can only be used on temporary tables");
  }
  context.get_transaction().get_context().find_temporary_tables()->set_commit_action(
      table.oid, action == "ONCOMMIT_DROP"          ? CommitAction::kDrop
                 : action == "ONCOMMIT_DELETE_ROWS" ? CommitAction::kDeleteRows
                                                    : CommitAction::kPreserveRows);
}

void check_temporary_objects(const catalog::Change& change, const Catalog& catalog) {
  if (catalog.find_schema(kTemporarySchemaOid) == nullptr) {
    return;
  }
  if (misuses_temporary_schema(change)) {
    throw_unsupported("this use of the schema pg_temp");
  }
  if (catalog.find_relation(change.oid) &&
      is_temporary_relation(change.oid, catalog) !=
          transaction::TemporaryTables::is_temporary_change(change, catalog)) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot move objects into or out of temporary schemas");
  }
  if (const auto* routine = std::get_if<catalog::RoutinePtr>(&change.object)) {
    for (const catalog::RoutineParameter& parameter : (*routine)->parameters) {
      check_permanent_expression(parameter.default_expression);
    }
  }
  if (const auto* table = std::get_if<catalog::TablePtr>(&change.object)) {
    (*table)->is_temporary() ? check_temporary_table(**table, catalog)
                             : check_permanent_table(**table, catalog);
  }
}

bool is_type_used_by_other_session(Oid type_oid, Context& context) {
  transaction::Transaction& transaction = context.get_transaction();
  return transaction::TemporaryTables::is_type_used(
      transaction.get_database(), type_oid, transaction.get_context().find_temporary_tables());
}

void check_temporary_dependents(Oid type_oid, const std::string& name, bool is_cascade,
                                Context& context) {
  if (is_type_used_by_other_session(type_oid, context)) {
    context.require_cascade(is_cascade, "type " + name, "a temporary table of another session");
  }
}

void drop_temporary_tables(SessionContext& session) {
  transaction::Transaction& transaction = session.get_transaction();
  const transaction::TemporaryTables* tables = transaction.get_context().find_temporary_tables();
  if (tables == nullptr) {
    return;
  }
  const QueryStarter no_queries;
  Context context(session, no_queries, /*is_write=*/true, "");
  for (const Oid oid : std::set(tables->get_oids())) {
    if (const catalog::Relation relation = context.get_catalog().find_relation(oid)) {
      if (relation.table != nullptr) {
        context.check_table_not_in_use(*relation.table, "DISCARD");
      }
      context.drop_object(oid);
    }
  }
}

}  // namespace walshift::sql::ddl
