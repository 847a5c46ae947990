#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/binder/column_name.h"
#include "sql/binder/deparse.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/time_literals.h"
#include "sql/ddl/trigger.h"
#include "sql/ddl/vector_types.h"
#include "sql/ddl/view.h"
#include "sql/functions/object_names.h"
#include "sql/parser/parser.h"
#include "sql/parser/statement_name.h"
#include "types/identifier.h"

namespace walshift::sql::ddl {
namespace {

constexpr size_t kMaxIndexColumnCount = 32;

// A stored check uses the sequences that it names without USAGE on their schemas, so its author
// needs that privilege.
void check_named_sequences(const Expression& check, SessionContext& session) {
  visit_nodes(check, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kCast || node.type.oid != types::kRegclass) {
      return;
    }
    const Expression& name = node.arguments[0];
    if (name.kind != ExpressionKind::kConstant || name.value.is_null() ||
        (name.type.oid != types::kUnknown && !types::is_string_type(name.type.oid))) {
      return;
    }
    try {
      CatalogNameResolver(session).resolve_object_name(types::kRegclass, name.value.get_text());
    } catch (const Error& error) {
      // The statement may be about to create the relation.
      if (error.get_state() == sql_state::kInsufficientPrivilege) {
        throw;
      }
    }
  });
}

bool has_conjunct(const Expression& condition, const Expression& conjunct) {
  return are_expressions_equal(condition, conjunct) ||
         (condition.kind == ExpressionKind::kAnd &&
          std::ranges::any_of(condition.arguments, [&](const Expression& operand) {
            return has_conjunct(operand, conjunct);
          }));
}

}  // namespace

void TableEditor::reserve_index_name(const std::string& name) {
  context_.reserve_relation_name(table_.schema_oid, name);
  // A new table is not in the catalog yet.
  if (name == table_.name || table_.find_index(name) != nullptr) {
    throw Error(sql_state::kDuplicateTable, "relation \"{}\" already exists", name);
  }
}

StandaloneExpression TableEditor::bind_check(const Node& expression) {
  return bind_table_expression(expression, table_, types::kBool, "check constraints",
                               context_.make_bind_environment());
}

void TableEditor::add_constraint(const Node& constraint, const std::string& column_name) {
  const std::string& type = constraint["contype"].get_string();
  if (constraint["deferrable"] && type != "CONSTR_FOREIGN") {
    throw_unsupported("DEFERRABLE for a constraint other than a foreign key");
  }
  reject_fields(constraint,
                {{"indexspace", "TABLESPACE"}, {"generated_when", "a generated column"}});
  check_storage_parameters(constraint["options"]);
  if (type == "CONSTR_CHECK") {
    add_check(constraint);
  } else if (type == "CONSTR_FOREIGN") {
    new_foreign_keys_.push_back(
        {&constraint,
         column_name.empty() ? constraint["fk_attrs"].get_strings() : std::vector{column_name},
         constraint["deferrable"].get_boolean(), constraint["initdeferred"].get_boolean(),
         !constraint["skip_validation"] || original_ == nullptr});
  } else if (type == "CONSTR_ATTR_DEFERRABLE") {
    new_foreign_keys_.back().is_deferrable = true;
  } else if (type == "CONSTR_ATTR_DEFERRED") {
    new_foreign_keys_.back().is_initially_deferred = true;
  } else if (type == "CONSTR_EXCLUSION") {
    add_exclusion(constraint);
  } else if (constraint["indexname"]) {
    add_key_using_index(constraint);
  } else if (type == "CONSTR_PRIMARY" || type == "CONSTR_UNIQUE") {
    add_key(constraint,
            column_name.empty() ? constraint["keys"].get_strings() : std::vector{column_name});
  } else {
    throw_unsupported(describe_enumerator(type));
  }
}

void TableEditor::add_check(const Node& constraint) {
  if (constraint["is_no_inherit"]) {
    has_no_inherit_check_ = true;
  }
  const Node& expression = constraint["raw_expr"];
  const StandaloneExpression bound = bind_check(expression);
  check_routine_schemas(bound, context_.get_session());
  reject_oidvector(bound.expression, "a check constraint");
  reject_variable_abbreviations(bound.expression, "a check constraint");
  check_named_sequences(bound.expression, context_.get_session());
  catalog::CheckConstraint check{
      context_.allocate_oid(), constraint["conname"].get_string(),
      resolve_time_literals(
          deparse_definition(expression, table_, context_.make_bind_environment()),
          bound.expression, context_.get_session()),
      bound.columns, !constraint["skip_validation"] || original_ == nullptr};
  if (check.name.empty()) {
    check.name = generate_name(
        table_.name, check.columns.size() == 1 ? table_.get_column(check.columns[0]).name : "",
        "check", [&](const std::string& name) { return !table_.has_constraint(name); });
  }
  check_constraint_name(table_, check.name);
  needs_validation_ |= check.is_validated;
  table_.checks.push_back(std::move(check));
  // PostgreSQL evaluates checks in the order of their names.
  std::ranges::sort(table_.checks, {}, &catalog::CheckConstraint::name);
}

void TableEditor::validate_constraint(const std::string& name) {
  const auto key = std::ranges::find(table_.foreign_keys, name, &catalog::ForeignKey::name);
  const auto check =
      std::ranges::find(table_.checks, name, &catalog::CheckConstraint::get_own_name);
  if (key != table_.foreign_keys.end()) {
    key->is_validated = true;
  } else if (check != table_.checks.end()) {
    needs_validation_ |= !std::exchange(check->is_validated, true);
  } else {
    throw Error(
        table_.has_constraint(name) ? sql_state::kWrongObjectType : sql_state::kUndefinedObject,
        R"(relation "{}" has no foreign key or check constraint "{}")", table_.name, name);
  }
}

void TableEditor::assign_index_identifiers(catalog::Index& index, std::string_view label) {
  if (index.columns.size() + index.included_columns.size() > kMaxIndexColumnCount) {
    throw Error(sql_state::kTooManyColumns, "cannot use more than {} columns in an index",
                kMaxIndexColumnCount);
  }
  const bool is_primary_key = label == "pkey";
  index.oid = context_.allocate_oid();
  index.storage_id = is_primary_key ? 0 : context_.allocate_oid();
  index.has_verified_keys = true;
  if (index.name.empty()) {
    index.name = context_.generate_relation_name(
        table_, is_primary_key ? "" : absl::StrJoin(list_index_column_names(table_, index), "_"),
        label);
  } else {
    reserve_index_name(index.name);
  }
}

bool TableEditor::is_proven_not_null(const catalog::Column& column) {
  return std::ranges::any_of(table_.checks, [&](const catalog::CheckConstraint& check) {
    if (!check.is_validated || !absl::c_linear_search(check.columns, column.number)) {
      return false;
    }
    const std::string test = types::quote_identifier(column.name) + " IS NOT NULL";
    return has_conjunct(bind_check(*parse_expression(check.expression)).expression,
                        bind_check(*parse_expression(test)).expression);
  });
}

void TableEditor::check_no_primary_key() const {
  if (table_.primary_key) {
    throw Error(sql_state::kInvalidTableDefinition,
                "multiple primary keys for table \"{}\" are not allowed", table_.name);
  }
}

void TableEditor::add_key_using_index(const Node& constraint) {
  if (original_ == nullptr) {
    throw_unsupported("an existing index in CREATE TABLE");
  }
  if (table_.is_partitioned()) {
    throw_unsupported("ADD CONSTRAINT ... USING INDEX on a partitioned table");
  }
  const std::string& index_name = constraint["indexname"].get_string();
  const catalog::Relation relation =
      context_.get_catalog().find_relation(table_.schema_oid, index_name);
  if (relation.index == nullptr) {
    throw relation ? Error(sql_state::kWrongObjectType, "\"{}\" is not an index", index_name)
                   : Error(sql_state::kUndefinedObject, "index \"{}\" does not exist", index_name);
  }
  const auto index = std::ranges::find(table_.indexes, index_name, &catalog::Index::name);
  if (index == table_.indexes.end() || index->constraint_oid != kInvalidOid || !index->is_valid) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                R"("{}" is not a valid index of table "{}" that belongs to no constraint)",
                index_name, table_.name);
  }
  const auto has_default_order = [](const catalog::IndexElement& element) {
    return !element.order.is_descending && !element.order.are_nulls_first;
  };
  if (!index->is_unique || index->has_expressions() ||
      !std::ranges::all_of(index->elements, has_default_order)) {
    throw Error(sql_state::kWrongObjectType, "cannot create a constraint using index \"{}\"",
                index_name)
        .with_detail("The index must be unique, not partial, and on columns in the default order.");
  }
  if (const std::string& name = constraint["conname"].get_string();
      !name.empty() && name != index_name) {
    rename_index(index_name, name);
  }
  check_constraint_name(table_, index->name);
  index->constraint_oid = context_.allocate_oid();
  if (constraint["contype"].get_string() != "CONSTR_PRIMARY") {
    return;
  }
  check_no_primary_key();
  if (!index->are_nulls_distinct) {
    throw Error(sql_state::kInvalidTableDefinition,
                "primary keys cannot use NULLS NOT DISTINCT indexes");
  }
  for (const std::string& name : table_.get_column_names(index->columns)) {
    set_column_not_null(name, true);
  }
  index->storage_id = 0;
  index->elements.clear();
  table_.primary_key = std::move(*index);
  table_.indexes.erase(index);
}

void TableEditor::add_key(const Node& constraint, const std::vector<std::string>& column_names) {
  const bool is_primary = constraint["contype"].get_string() == "CONSTR_PRIMARY";
  if (is_primary) {
    check_no_primary_key();
  }
  catalog::Index index{
      .name = constraint["conname"].get_string(),
      .columns = resolve_columns(table_, column_names),
      .is_unique = true,
      .included_columns = resolve_columns(table_, constraint["including"].get_strings()),
      .are_nulls_distinct = !constraint["nulls_not_distinct"]};
  // Like PostgreSQL, CREATE TABLE omits a UNIQUE constraint that repeats another key.
  for (const catalog::Index* key : table_.list_indexes()) {
    if (original_ == nullptr && !is_primary && !constraint["conname"] && !key->is_exclusion &&
        key->columns == index.columns && key->included_columns == index.included_columns &&
        key->are_nulls_distinct == index.are_nulls_distinct) {
      return;
    }
  }
  assign_index_identifiers(index, is_primary ? "pkey" : "key");
  check_constraint_name(table_, index.name);
  for (const std::string& name : column_names) {
    if (absl::c_count(column_names, name) > 1) {
      throw Error(sql_state::kDuplicateColumn, "column \"{}\" appears twice in {} constraint", name,
                  is_primary ? "primary key" : "unique");
    }
    if (is_primary) {
      set_column_not_null(name, true);
    }
  }

  index.constraint_oid = context_.allocate_oid();
  if (is_primary) {
    table_.primary_key = std::move(index);
  } else {
    table_.indexes.push_back(std::move(index));
  }
}

void TableEditor::drop_constraint(const std::string& name, bool is_missing_ok, bool is_cascade) {
  if (!table_.has_constraint(name)) {
    context_.throw_or_send_notice(
        is_missing_ok,
        Error(sql_state::kUndefinedObject, "constraint \"{}\" of relation \"{}\" does not exist",
              name, table_.name));
  }
  if (const catalog::Index* index = table_.find_index(name);
      index != nullptr && index->constraint_oid != kInvalidOid) {
    drop_index_dependents(index->oid, fmt::format("constraint {} on table {}", name, table_.name),
                          is_cascade);
  }
  for (const catalog::ForeignKey& key : table_.foreign_keys) {
    if (const catalog::Table* parent = context_.get_catalog().find_table(key.parent_oid);
        key.name == name && parent != nullptr) {
      context_.check_table_not_in_use(*parent, "ALTER TABLE");
    }
  }
  std::erase_if(table_.triggers, [&](const catalog::Trigger& trigger) {
    return trigger.name == name && trigger.constraint_oid != kInvalidOid;
  });
  std::erase_if(table_.foreign_keys,
                [&](const catalog::ForeignKey& key) { return key.name == name; });
  if (table_.primary_key && table_.primary_key->name == name) {
    drop_views_grouped_by_key(table_.oid,
                              fmt::format("constraint {} on table {}", name, table_.name),
                              is_cascade, context_);
    table_.primary_key.reset();
  }
  if (const auto dropped =
          std::ranges::find(table_.checks, name, &catalog::CheckConstraint::get_own_name);
      dropped != table_.checks.end()) {
    std::erase_if(table_.checks, [oid = dropped->oid](const catalog::CheckConstraint& check) {
      return check.oid == oid || check.replaced_oid == oid;
    });
  }
  std::erase_if(table_.indexes, [&](const catalog::Index& index) {
    return index.name == name && index.constraint_oid != kInvalidOid;
  });
  // Frees the name for the later commands of the statement.
  context_.put_object(table_);
}

void TableEditor::rename_constraint(const std::string& old_name, const std::string& new_name) {
  if (!table_.has_constraint(old_name)) {
    throw Error(sql_state::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                old_name, table_.name);
  }
  if (const catalog::Trigger* trigger = table_.find_trigger(old_name);
      trigger != nullptr && trigger->constraint_oid != kInvalidOid) {
    throw_unsupported("RENAME CONSTRAINT for a constraint trigger");
  }
  const auto key = std::ranges::find(table_.foreign_keys, old_name, &catalog::ForeignKey::name);
  if (key != table_.foreign_keys.end()) {
    check_constraint_name(table_, new_name);
    key->name = new_name;
    return;
  }
  const auto check =
      std::ranges::find(table_.checks, old_name, &catalog::CheckConstraint::get_own_name);
  if (check == table_.checks.end()) {
    rename_index(old_name, new_name);
    return;
  }
  check_constraint_name(table_, new_name);
  check->name = new_name;
  std::ranges::sort(table_.checks, {}, &catalog::CheckConstraint::name);
}

void TableEditor::rename_index(const std::string& old_name, const std::string& new_name) {
  reserve_index_name(new_name);
  const auto match = std::ranges::find(table_.indexes, old_name, &catalog::Index::name);
  catalog::Index& index = match == table_.indexes.end() ? *table_.primary_key : *match;
  if (index.constraint_oid != kInvalidOid) {
    check_constraint_name(table_, new_name);
  }
  index.name = new_name;
}

void TableEditor::set_trigger_state(const Node& command) {
  apply_trigger_command(command, table_, context_);
}

void TableEditor::set_replica_identity(const Node& definition) {
  table_.replica_identity =
      static_cast<catalog::ReplicaIdentity>(definition["identity_type"].get_string()[0]);
  table_.replica_identity_index_oid = kInvalidOid;
  if (table_.replica_identity != catalog::ReplicaIdentity::kIndex) {
    return;
  }
  const std::string& name = definition["name"].get_string();
  const catalog::Index* index = table_.find_index(name);
  if (index == nullptr) {
    throw Error(sql_state::kUndefinedObject, "index \"{}\" for table \"{}\" does not exist", name,
                table_.name);
  }
  if (!index->is_valid) {
    throw Error(sql_state::kWrongObjectType, "cannot use invalid index \"{}\" as replica identity",
                name);
  }
  if (!index->is_unique_key()) {
    throw Error(sql_state::kWrongObjectType,
                "cannot use non-unique index \"{}\" as replica identity", name);
  }
  if (index->has_expressions()) {
    throw_unsupported("a partial or expression index as replica identity");
  }
  for (const catalog::AttributeNumber number : index->columns) {
    if (const catalog::Column& column = table_.get_column(number); !column.is_not_null) {
      throw Error(
          sql_state::kWrongObjectType,
          "index \"{}\" cannot be used as replica identity because column \"{}\" is nullable", name,
          column.name);
    }
  }
  table_.replica_identity_index_oid = index->oid;
}

}  // namespace walshift::sql::ddl
