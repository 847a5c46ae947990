#include <absl/algorithm/container.h>

#include <ranges>

#include "sql/ddl/composite_type.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/domain.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/extension.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/parameter_defaults.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/routine.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/trigger.h"
#include "sql/ddl/view.h"
#include "sql/parser/statement_name.h"

namespace walshift::sql::ddl {
namespace {

// The caller holds the lock of `sequence`. With `is_owner_dropped`, the partitions of its table
// lose the column or identity too.
void drop_sequence(const catalog::Sequence& sequence, bool is_cascade, Context& context,
                   bool is_owner_dropped = false) {
  const std::string constant = format_sequence_constant(sequence, context.get_catalog());
  drop_routines_of_defaults(
      [&](const std::string& text) { return text.find(constant) != text.npos; },
      "sequence " + sequence.name, is_cascade, context);
  edit_dependent_defaults(
      sequence, context, [&](const catalog::Table& table, catalog::Column& column) {
        if (is_owner_dropped && table.oid != sequence.owner_table_oid &&
            std::ranges::count(context.get_catalog().list_lineage(table), sequence.owner_table_oid,
                               &catalog::Table::oid) > 0) {
          column.identity = catalog::Identity::kNone;
          return column.default_expression.clear();
        }
        context.require_cascade(
            is_cascade && column.identity == catalog::Identity::kNone, "sequence " + sequence.name,
            fmt::format("default value for column {} of table {}", column.name, table.name));
        column.default_expression.clear();
      });
  context.drop_object(sequence.oid);
}

std::string describe_table(const catalog::Table& table) {
  return fmt::format("{} {}", get_kind_name(table.get_kind()), table.name);
}

// Returns the locked tables `oids`, each after its partitions, which it locks.
std::vector<Oid> add_partitions(const std::vector<Oid>& oids, Context& context) {
  std::vector<Oid> result;
  std::set<Oid> seen_oids;
  for (const Oid oid : oids) {
    const catalog::Table* table = context.get_catalog().find_table(oid);
    if (table != nullptr && table->partition_bound) {
      context.lock_relation(table->partition_bound->table_oid, LockMode::kShareUpdateExclusive);
    }
    std::ranges::copy_if(
        lock_partition_tree(oid, LockMode::kAccessExclusive, context) | std::views::reverse,
        std::back_inserter(result),
        [&](Oid table_oid) { return seen_oids.insert(table_oid).second; });
  }
  return result;
}

// The caller holds the tables' locks.
void drop_tables(const std::vector<Oid>& table_oids, bool is_cascade, Context& context) {
  const std::vector<Oid> oids = add_partitions(table_oids, context);
  const catalog::Catalog& old_catalog = context.get_catalog();
  // A function's signature needs its types, so it goes before the tables.
  for (const Oid oid : oids) {
    if (const catalog::Table* table = old_catalog.find_table(oid);
        table != nullptr && old_catalog.has_routines()) {
      drop_routines_of_type(oid, describe_table(*table), is_cascade, context);
    }
  }
  // The tables go next, so that their defaults and foreign keys do not count as dependents.
  for (const Oid oid : oids) {
    if (const catalog::Table* table = old_catalog.find_table(oid)) {
      context.check_table_not_in_use(*table, "DROP TABLE");
    }
    context.drop_object(oid);
  }
  for (const Oid oid : oids) {
    if (const catalog::Table* table = old_catalog.find_table(oid)) {
      const std::string object = describe_table(*table);
      drop_referencing_keys(*table, kInvalidOid, object, is_cascade, context);
      drop_dependent_views(oid, 0, object, is_cascade, context);
    }
    drop_owned_sequences(oid, 0, is_cascade, context);
    edit_publications(
        context, [&](catalog::Publication& publication) { return publication.remove_table(oid); });
  }
}

void drop_index(const catalog::Relation& relation, bool is_cascade, Context& context) {
  catalog::Table table = *relation.table;
  const catalog::Index& index = *relation.index;
  if (index.inherited_oid != kInvalidOid) {
    throw Error(sql_state::kDependentObjectsStillExist,
                "cannot drop index {} because index {} requires it", index.name,
                context.get_catalog().find_relation(index.inherited_oid).index->name);
  }
  if (index.constraint_oid != kInvalidOid) {
    throw Error(sql_state::kDependentObjectsStillExist,
                "cannot drop index {0} because constraint {0} on table {1} requires it", index.name,
                table.name)
        .with_hint(
            fmt::format("You can drop constraint {} on table {} instead.", index.name, table.name));
  }
  std::erase_if(table.indexes, [&](const catalog::Index& other) {
    return other.oid == index.oid || other.replaced_oid == index.oid;
  });
  put_inherited_table(std::move(table), LockMode::kAccessExclusive, is_cascade, context);
  drop_referencing_keys(*relation.table, index.oid, "index " + index.name, is_cascade, context);
}

void drop_schema(const std::string& name, bool is_missing_ok, bool is_cascade, Context& context) {
  const auto find_owned_schema = [&] {
    const catalog::Schema* schema = context.get_catalog().find_schema(name);
    if (schema != nullptr) {
      context.get_authorizer().check_privilege(schema->oid, privilege::kOwnership);
    }
    return schema;
  };
  find_owned_schema();  // Another role must not get the lock.
  context.lock_name(kInvalidOid, name, LockMode::kAccessExclusive);
  const catalog::Schema* schema = find_owned_schema();
  if (schema == nullptr) {
    context.throw_or_send_notice(
        is_missing_ok, Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name));
    return;
  }
  if (schema->is_system()) {
    throw Error(sql_state::kDependentObjectsStillExist,
                "cannot drop schema {} because it is required by the database system", name);
  }
  const auto lock_members = [&](const auto& relations, std::string_view kind) {
    std::vector<Oid> oids;
    for (const auto& [oid, relation] : relations) {
      if (relation->schema_oid == schema->oid) {
        context.require_cascade(is_cascade, "schema " + name,
                                fmt::format("{} {}.{}", kind, name, relation->name));
        context.lock_relation(oid, LockMode::kAccessExclusive);
        oids.push_back(oid);
      }
    }
    return oids;
  };
  drop_routines(lock_members(context.get_catalog().list_routines(), "function"), is_cascade,
                context);
  for (const Oid oid : lock_members(context.get_catalog().get_composite_types(), "type")) {
    if (const catalog::CompositeType* type = context.get_catalog().find_composite_type(oid)) {
      drop_composite_type(*type, is_cascade, context);
    }
  }
  drop_tables(lock_members(context.get_catalog().list_tables(), "table"), is_cascade, context);
  for (const Oid oid : lock_members(context.get_catalog().list_sequences(), "sequence")) {
    if (const catalog::Sequence* sequence = context.get_catalog().find_sequence(oid)) {
      drop_sequence(*sequence, is_cascade, context);
    }
  }
  for (const Oid oid : lock_members(context.get_catalog().get_enums(), "type")) {
    if (const catalog::Enum* type = context.get_catalog().find_enum(oid)) {
      drop_enum(*type, is_cascade, context);
    }
  }
  for (const Oid oid : lock_members(context.get_catalog().get_domains(), "type")) {
    if (const catalog::Domain* domain = context.get_catalog().find_domain(oid)) {
      drop_domain(*domain, is_cascade, context);
    }
  }
  for (const catalog::Extension& extension : schema->extensions) {
    context.require_cascade(is_cascade, "schema " + name, "extension " + extension.name);
    drop_extension({schema, &extension}, is_cascade, context);
  }
  edit_publications(context, [&](catalog::Publication& publication) {
    return std::erase(publication.schema_oids, schema->oid) > 0;
  });
  context.drop_object(schema->oid);
}

}  // namespace

void drop_owned_sequences(Oid table_oid, catalog::AttributeNumber column, bool is_cascade,
                          Context& context, std::string_view default_expression) {
  for (const catalog::Sequence& sequence : open_owned_sequences(table_oid, column, context)) {
    if (default_expression.empty() ||
        default_expression == format_sequence_reference(sequence, context.get_catalog())) {
      drop_sequence(sequence, is_cascade, context, /*is_owner_dropped=*/true);
    }
  }
}

std::string execute_drop(const Node& statement, Context& context) {
  const bool is_concurrent = statement["concurrent"].get_boolean();
  if (is_concurrent) {
    check_outside_transaction_block("DROP INDEX CONCURRENTLY", context);
  }
  const std::string kind = describe_enumerator(statement["removeType"].get_string());
  const bool is_missing_ok = statement["missing_ok"].get_boolean();
  const bool is_cascade = has_cascade(statement);
  const auto open_relation = [&](const Node& name, RelationKind relation_kind) {
    return context.open_relation(make_qualified_name(name.get_strings()), relation_kind,
                                 LockMode::kAccessExclusive, is_missing_ok, privilege::kOwnership,
                                 choose_wait_policy(is_concurrent));
  };
  std::vector<Oid> table_oids;
  std::vector<Oid> routine_oids;
  for (const Node& object : statement["objects"]) {
    if (kind == "TABLE" || kind == "VIEW") {
      lock_partitioned_table(make_qualified_name(object.get_strings()), context);
      if (const catalog::Relation relation =
              open_relation(object, kind == "VIEW" ? RelationKind::kView : RelationKind::kTable)) {
        table_oids.push_back(relation.table->oid);
      }
    } else if (kind == "INDEX") {
      if (const catalog::Relation relation = open_relation(object, RelationKind::kIndex)) {
        if (is_concurrent && relation.table->is_partitioned()) {
          throw_unsupported("DROP INDEX CONCURRENTLY for a partitioned index");
        }
        drop_index(relation, is_cascade, context);
      }
    } else if (kind == "SEQUENCE") {
      if (const catalog::Relation relation = open_relation(object, RelationKind::kSequence)) {
        drop_sequence(*relation.sequence, is_cascade, context);
      }
    } else if (kind == "TYPE" || kind == "DOMAIN") {
      if (const auto* domain = open_domain(object["names"], LockMode::kAccessExclusive, context)) {
        drop_domain(*domain, is_cascade, context);
      } else if (kind == "DOMAIN") {
        const Error error = make_missing_domain_error(object["names"], context);
        context.throw_or_send_notice(
            is_missing_ok && error.get_state() == sql_state::kUndefinedObject, error);
      } else if (const auto* composite =
                     open_composite_type(object["names"], LockMode::kAccessExclusive, context)) {
        drop_composite_type(*composite, is_cascade, context);
      } else if (const catalog::Enum* type = open_enum(object["names"], LockMode::kAccessExclusive,
                                                       context, is_missing_ok)) {
        drop_enum(*type, is_cascade, context);
      }
    } else if (is_routine_keyword(kind)) {
      if (const catalog::Routine* routine =
              open_routine(object, LockMode::kAccessExclusive, context, is_missing_ok)) {
        routine_oids.push_back(routine->oid);
      }
    } else if (kind == "TRIGGER") {
      drop_trigger(object.get_strings(), is_missing_ok, context);
    } else if (kind == "SCHEMA") {
      drop_schema(object.get_string(), is_missing_ok, is_cascade, context);
    } else if (kind == "EXTENSION") {
      if (const auto installed = open_extension(object.get_string(), context, is_missing_ok);
          installed.extension != nullptr) {
        drop_extension(installed, is_cascade, context);
      }
    } else if (kind == "PUBLICATION") {
      drop_publication(object.get_string(), is_missing_ok, context);
    } else {
      throw_unsupported("DROP " + kind);
    }
  }
  drop_routines(std::move(routine_oids), is_cascade, context);
  drop_tables(table_oids, is_cascade, context);
  return "DROP " + kind;
}

}  // namespace walshift::sql::ddl
