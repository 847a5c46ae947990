#include "sql/ddl/foreign_keys.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "runtime/task.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/table_editor.h"
#include "sql/executor/foreign_keys.h"
#include "types/cast.h"

namespace walshift::sql::ddl {
namespace {

using catalog::ForeignKey;
using catalog::Table;
using Columns = std::vector<catalog::AttributeNumber>;

// Without `columns`, returns the primary key.
const catalog::Index& resolve_parent_index(const Table& parent, const Columns& columns) {
  if (columns.empty()) {
    if (!parent.primary_key || !parent.primary_key->is_valid) {
      throw Error(sql_state::kUndefinedObject,
                  "there is no primary key for referenced table \"{}\"", parent.name);
    }
    return *parent.primary_key;
  }
  if (absl::c_any_of(columns, [&](auto number) { return absl::c_count(columns, number) > 1; })) {
    throw Error(sql_state::kInvalidForeignKey,
                "foreign key referenced-columns list must not contain duplicates");
  }
  for (const catalog::Index* index : parent.list_indexes()) {
    if (index->is_unique_key() && index->is_valid && !index->has_expressions() &&
        std::ranges::is_permutation(index->columns, columns)) {
      return *index;
    }
  }
  throw Error(sql_state::kInvalidForeignKey,
              "there is no unique constraint matching given keys for referenced table \"{}\"",
              parent.name);
}

// Requires types whose values can be compared and used as each other's keys without a conversion.
void check_key_types(const ForeignKey& key, Oid child_type, Oid parent_type) {
  if (types::have_same_encoding(child_type, parent_type)) {
    return;
  }
  const std::string type_names =
      fmt::format("{} and {}", types::format_type(child_type), types::format_type(parent_type));
  if (types::can_cast(child_type, parent_type, types::CastContext::kImplicit)) {
    throw_unsupported("a foreign key between the types " + type_names);
  }
  throw Error(sql_state::kDatatypeMismatch, "foreign key constraint \"{}\" cannot be implemented",
              key.name)
      .with_detail(fmt::format("Key columns are of incompatible types: {}.", type_names));
}

void check_no_generated_column_is_set(const Table& child, const ForeignKey& key) {
  using enum catalog::ReferentialAction;
  const bool sets_columns = (key.update_action != kNoAction && key.update_action != kRestrict) ||
                            key.delete_action == kSetNull || key.delete_action == kSetDefault;
  for (const catalog::AttributeNumber number : key.columns) {
    if (sets_columns && child.get_column(number).is_generated()) {
      throw Error(sql_state::kSyntaxError,
                  "invalid action for foreign key constraint containing generated column \"{}\"",
                  child.get_column(number).name);
    }
  }
}

// A key to a partitioned table also depends on its partitions. An inherited key follows its
// original.
auto make_dependency_test(const Table& parent, Oid index_oid, Context& context) {
  return [index_oid, lineage = context.get_catalog().list_lineage(parent)](const ForeignKey& key) {
    return key.inherited_oid == kInvalidOid &&
           std::ranges::count(lineage, key.parent_oid, &Table::oid) > 0 &&
           (index_oid == kInvalidOid || key.parent_index_oid == index_oid);
  };
}

// Appends the key `key_oid` of `table`, and its copies in the partitions.
void append_inherited_keys(const Table& table, Oid key_oid, const catalog::Catalog& catalog,
                           std::vector<Oid>& key_oids) {
  key_oids.push_back(key_oid);
  for (const catalog::TablePtr& partition : catalog.list_partitions(table.oid)) {
    const auto key =
        std::ranges::find(partition->foreign_keys, key_oid, &ForeignKey::inherited_oid);
    append_inherited_keys(*partition, key->oid, catalog, key_oids);
  }
}

// Returns the keys with that name in the first schema that has such a constraint.
std::vector<Oid> resolve_deferrable_keys(const Node& range_variable, bool is_deferred,
                                         Context& context) {
  const std::string& name = range_variable["relname"].get_string();
  const catalog::Catalog& catalog = context.get_catalog();
  for (const std::string& schema_name : range_variable["schemaname"]
                                            ? std::vector{range_variable["schemaname"].get_string()}
                                            : context.get_session().get_search_path()) {
    std::vector<Oid> key_oids;
    bool is_found = false;
    for (const auto& [oid, table] : catalog.list_tables()) {
      if (!table->has_constraint(name) ||
          catalog.find_schema(table->schema_oid)->name != schema_name) {
        continue;
      }
      is_found = true;
      const auto key = std::ranges::find(table->foreign_keys, name, &ForeignKey::name);
      if (key != table->foreign_keys.end() && key->is_deferrable) {
        append_inherited_keys(*table, key->oid, catalog, key_oids);
      } else if (const catalog::Trigger* trigger = table->find_trigger(name);
                 trigger != nullptr && trigger->is_deferrable) {
        for (const catalog::TablePtr& partition : catalog.list_tree_tables(oid)) {
          key_oids.push_back(partition->find_trigger(name)->constraint_oid);
        }
      } else if (is_deferred) {
        throw Error(sql_state::kWrongObjectType, "constraint \"{}\" is not deferrable", name);
      }
    }
    if (is_found) {
      return key_oids;
    }
  }
  throw Error(sql_state::kUndefinedObject, "constraint \"{}\" does not exist", name);
}

}  // namespace

// Stores each table even if it lists `child_oid` already: the new version makes a REPEATABLE READ
// writer whose snapshot lacks the key fail.
void register_child(Oid parent_oid, Oid child_oid, Context& context,
                    transaction::WaitPolicy policy) {
  for (const Oid table_oid :
       lock_partition_tree(parent_oid, LockMode::kShareRowExclusive, context, policy)) {
    Table parent = *context.get_catalog().find_table(table_oid);
    std::erase_if(parent.child_oids, [&](Oid oid) {
      return oid == child_oid || context.get_catalog().find_table(oid) == nullptr;
    });
    parent.child_oids.push_back(child_oid);
    context.put_object(std::move(parent));
  }
}

std::string execute_set_constraints(const Node& statement, Context& context) {
  ConstraintModes& modes = context.get_session().get_deferred_checks().modes;
  const bool is_deferred = statement["deferred"].get_boolean();
  if (!statement["constraints"]) {
    modes.for_all_keys = is_deferred;
    modes.by_key_oid.clear();
  }
  for (const Node& name : statement["constraints"]) {
    for (const Oid oid : resolve_deferrable_keys(name, is_deferred, context)) {
      modes.by_key_oid[oid] = is_deferred;
    }
  }
  check_deferred_violations(context.get_session(), /*is_commit=*/false);
  return "SET CONSTRAINTS";
}

void validate_key(const Table& child, const ForeignKey& key, Context& context, bool checks_rows) {
  lock_partition_tree(key.parent_oid, LockMode::kShareRowExclusive, context);
  const Table& parent = *context.get_catalog().find_table(key.parent_oid);
  for (size_t i = 0; i < key.columns.size(); ++i) {
    check_key_types(key, child.get_column(key.columns[i]).type.oid,
                    parent.get_column(key.parent_columns[i]).type.oid);
  }
  if (key.is_validated && checks_rows) {
    runtime::pause_at_injection_point("foreign_key_before_validation");
    validate_foreign_key(child, key, context.get_session());
  }
}

void check_key_persistence(const Table& child, const Table& parent) {
  if (parent.is_unlogged && !child.is_unlogged) {
    throw Error(sql_state::kInvalidTableDefinition,
                R"(logged table "{}" cannot reference unlogged table "{}")", child.name,
                parent.name);
  }
}

void add_foreign_key(Oid table_oid, const ForeignKeyDefinition& definition, Context& context) {
  const Node& constraint = *definition.constraint;
  const std::vector<std::string>& column_names = definition.column_names;
  const Table& parent = context.open_table(constraint["pktable"], LockMode::kShareRowExclusive,
                                           privilege::kReferences);
  Table child = *context.get_catalog().find_table(table_oid);
  check_key_persistence(child, parent);
  const auto read_action = [&](std::string_view field_name) {
    return static_cast<catalog::ReferentialAction>(constraint[field_name].get_string()[0]);
  };
  const Columns parent_columns = resolve_columns(parent, constraint["pk_attrs"].get_strings());
  const catalog::Index& index = resolve_parent_index(parent, parent_columns);
  ForeignKey key{
      .oid = context.allocate_oid(),
      .name = constraint["conname"].get_string(),
      .columns = resolve_columns(child, column_names),
      .parent_oid = parent.oid,
      .parent_index_oid = index.oid,
      .parent_columns = parent_columns.empty() ? index.columns : parent_columns,
      .is_match_full = constraint["fk_matchtype"].get_string() == "f",
      .update_action = read_action("fk_upd_action"),
      .delete_action = read_action("fk_del_action"),
      .delete_set_columns = resolve_columns(child, constraint["fk_del_set_cols"].get_strings()),
      .is_deferrable = definition.is_deferrable || definition.is_initially_deferred,
      .is_initially_deferred = definition.is_initially_deferred,
      .is_validated = definition.is_validated};
  if (key.columns.size() != key.parent_columns.size()) {
    throw Error(sql_state::kInvalidForeignKey,
                "number of referencing and referenced columns for foreign key disagree");
  }
  for (const catalog::AttributeNumber number : key.delete_set_columns) {
    if (!absl::c_linear_search(key.columns, number)) {
      throw Error(sql_state::kInvalidColumnReference,
                  "column \"{}\" referenced in ON DELETE SET action must be part of foreign key",
                  child.get_column(number).name);
    }
  }
  check_no_generated_column_is_set(child, key);
  if (key.name.empty()) {
    key.name = generate_name(child.name, absl::StrJoin(column_names, "_"), "fkey",
                             [&](const std::string& name) { return !child.has_constraint(name); });
  }
  check_constraint_name(child, key.name);
  child.foreign_keys.push_back(key);
  context.put_object(child);
  register_child(parent.oid, table_oid, context);
  validate_key(child, key, context);
}

void revalidate_foreign_keys(const Table& table, catalog::AttributeNumber column,
                             bool has_new_values, Context& context) {
  for (const ForeignKey& key : table.foreign_keys) {
    if (absl::c_linear_search(key.columns, column)) {
      validate_key(table, key, context, has_new_values);
    }
  }
  for (const catalog::Index* index : table.list_indexes()) {
    if (!absl::c_linear_search(index->columns, column)) {
      continue;
    }
    for (const Table* child : open_child_tables(table, index->oid, context)) {
      for (const Oid oid : lock_partition_tree(child->oid, LockMode::kAccessExclusive, context)) {
        const Table& referencing_table = *context.get_catalog().find_table(oid);
        for (const ForeignKey& key : referencing_table.foreign_keys) {
          if (key.parent_index_oid == index->oid) {
            validate_key(referencing_table, key, context, has_new_values);
          }
        }
      }
    }
  }
}

std::vector<const Table*> open_child_tables(const Table& parent, Oid index_oid, Context& context) {
  const auto find_child = [&](Oid oid) {
    const Table* child = context.get_catalog().find_table(oid);
    return child != nullptr && absl::c_any_of(child->foreign_keys,
                                              make_dependency_test(parent, index_oid, context))
               ? child
               : nullptr;
  };
  std::vector<const Table*> children;
  for (const Oid oid : parent.child_oids) {
    if (find_child(oid) != nullptr) {
      context.lock_relation(oid, LockMode::kAccessExclusive);
      if (const Table* child = find_child(oid)) {
        children.push_back(child);
      }
    }
  }
  return children;
}

void drop_referencing_keys(const Table& parent, Oid index_oid, std::string_view object,
                           bool is_cascade, Context& context) {
  const auto is_dependent = make_dependency_test(parent, index_oid, context);
  for (const Table* old_child : open_child_tables(parent, index_oid, context)) {
    Table child = *old_child;
    for (const ForeignKey& key : child.foreign_keys) {
      if (is_dependent(key)) {
        context.require_cascade(is_cascade, object,
                                fmt::format("constraint {} on table {}", key.name, child.name));
      }
    }
    std::erase_if(child.foreign_keys, is_dependent);
    put_inherited_table(std::move(child), LockMode::kAccessExclusive, is_cascade, context);
  }
}

}  // namespace walshift::sql::ddl
