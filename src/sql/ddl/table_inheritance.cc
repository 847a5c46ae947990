// The methods of TableEditor that give partitions the definition of their partitioned table.

#include <absl/algorithm/container.h>

#include <algorithm>

#include "catalog/partition_tree.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/view.h"
#include "sql/executor/foreign_keys.h"
#include "sql/parser/parser.h"

namespace walshift::sql::ddl {
namespace {

using catalog::CheckConstraint;
using catalog::Column;
using catalog::ColumnMap;
using catalog::ForeignKey;
using catalog::Index;
using catalog::Table;
using catalog::Trigger;

template <typename Objects, typename Value, typename Member>
auto* find_object(Objects& objects, const Value& value, Member member) {
  const auto match = std::ranges::find(objects, value, member);
  return match != objects.end() ? &*match : nullptr;
}

// Returns the version of `object` in the `objects` of `old_table`, which can be null.
template <typename Object>
const Object* find_old_object(const Table* old_table, std::vector<Object> Table::* objects,
                              const Object& object) {
  return old_table != nullptr ? find_object(old_table->*objects, object.oid, &Object::oid)
                              : nullptr;
}

template <typename Object>
void erase_orphans(std::vector<Object>& objects, const std::vector<Object>& parent_objects) {
  std::erase_if(objects, [&](const Object& object) {
    return object.inherited_oid != kInvalidOid &&
           find_object(parent_objects, object.inherited_oid, &Object::oid) == nullptr;
  });
}

auto list_behavior(const ForeignKey& key) {
  return std::tie(key.columns, key.parent_oid, key.parent_columns, key.is_match_full,
                  key.update_action, key.delete_action, key.delete_set_columns, key.is_deferrable,
                  key.is_initially_deferred);
}

auto list_behavior(const Trigger& trigger) {
  return std::tie(trigger.name, trigger.routine_oid, trigger.type, trigger.columns,
                  trigger.condition, trigger.arguments);
}

ForeignKey map_foreign_key(ForeignKey key, const ColumnMap& columns) {
  key.inherited_oid = key.oid;
  key.columns = columns.map_columns(key.columns);
  key.delete_set_columns = columns.map_columns(key.delete_set_columns);
  return key;
}

}  // namespace

bool can_inherit_index(const Index& index, const Index& parent_index) {
  return make_index_signature(index) == make_index_signature(parent_index) &&
         index.included_columns == parent_index.included_columns &&
         index.rebuilt_oid == kInvalidOid &&
         (index.constraint_oid != kInvalidOid || parent_index.constraint_oid == kInvalidOid) &&
         (index.is_primary_key() || !parent_index.is_primary_key());
}

std::vector<const Node*> TableEditor::override_column(const Node& definition) {
  const std::string& name = definition["colname"].get_string();
  const bool is_generated = get_mutable_column(name).is_generated();
  std::vector<const Node*> table_constraints;
  for (const Node& constraint : definition["constraints"]) {
    const std::string& type = constraint["contype"].get_string();
    if (type == "CONSTR_NOTNULL") {
      set_column_not_null(name, true);
    } else if (type == "CONSTR_DEFAULT") {
      set_column_default(name, constraint["raw_expr"]);
    } else if (type == "CONSTR_GENERATED" && !is_generated) {
      constexpr SqlState kInvalidColumnDefinition = "42611";
      throw Error(kInvalidColumnDefinition, "child column \"{}\" specifies generation expression",
                  name);
    } else if (type == "CONSTR_IDENTITY" || type == "CONSTR_GENERATED") {
      throw_unsupported("an identity or a generation expression of a partition's own");
    } else if (type != "CONSTR_NULL" && type != "CONSTR_ATTR_NOT_DEFERRABLE" &&
               type != "CONSTR_ATTR_IMMEDIATE") {
      table_constraints.push_back(&constraint);
    }
  }
  check_deferral_clauses(definition["constraints"]);
  return table_constraints;
}

void TableEditor::edit_partitions(const Recursion& recursion, std::deque<TableEditor>& editors) {
  const Table& parent = *context_.get_catalog().find_table(table_.oid);
  for (const catalog::TablePtr& partition : context_.get_catalog().list_partitions(table_.oid)) {
    runtime::yield_if_due();
    if (recursion.repeat_commands) {
      context_.get_authorizer().check_privilege(partition->oid, privilege::kOwnership);
    }
    context_.lock_relation(partition->oid, *recursion.lock_mode);
    const Table& table = *context_.get_catalog().find_table(partition->oid);
    context_.check_table_not_in_use(table, "ALTER TABLE");
    TableEditor& editor = editors.emplace_back(context_, table);
    const auto repeat_commands = [&](bool has_new_columns) {
      if (recursion.repeat_commands) {
        recursion.repeat_commands(editor, has_new_columns);
      }
    };
    editor.drop_orphans(parent, *original_, recursion.is_cascade);
    repeat_commands(false);
    if (!recursion.is_only) {
      editor.inherit_columns(parent, *original_);
      repeat_commands(true);
      editor.inherit_definition(parent, original_);
    }
    for (const Column& column : parent.columns) {
      if (column.is_not_null && !editor.table_.find_column(column.name)->is_not_null) {
        throw Error(sql_state::kInvalidTableDefinition,
                    R"(column "{}" of partition "{}" must be marked NOT NULL too)", column.name,
                    table.name)
            .with_hint("Do not specify the ONLY keyword.");
      }
    }
    editor.store_edits(recursion, editors);
  }
}

void TableEditor::drop_orphans(const Table& parent, const Table& old_parent, bool is_cascade) {
  erase_orphans(table_.checks, parent.checks);
  erase_orphans(table_.foreign_keys, parent.foreign_keys);
  erase_orphans(table_.triggers, parent.triggers);
  for (const Index* index : original_->list_indexes()) {
    if (index->inherited_oid == kInvalidOid || parent.find_index(index->inherited_oid) != nullptr) {
      continue;
    }
    drop_index_dependents(index->oid, "index " + index->name, is_cascade);
    if (index->is_primary_key()) {
      drop_views_grouped_by_key(table_.oid, "index " + index->name, is_cascade, context_);
      table_.primary_key.reset();
    }
    std::erase_if(table_.indexes, [&](const Index& other) { return other.oid == index->oid; });
    context_.put_object(table_);  // Frees the name for a new index.
  }
  for (const Column& column : old_parent.columns) {
    if (parent.get_column(column.number).is_dropped && table_.find_column(column.name) != nullptr) {
      drop_column(column.name, /*is_missing_ok=*/false, is_cascade);
    }
  }
}

void TableEditor::inherit_columns(const Table& parent, const Table& old_parent) {
  const size_t first_index = table_.columns.size();
  for (Column column : std::span(parent.columns).subspan(old_parent.columns.size())) {
    column.number = get_next_column_number(table_.columns);
    if (!column.default_expression.empty()) {
      conversions_.push_back({column.number, bind_default(column)});
      needs_rewrite_ |= is_volatile(conversions_.back().expression.expression);
    }
    table_.columns.push_back(std::move(column));
  }
  for (Column& column : std::span(table_.columns).subspan(first_index)) {
    if (column.is_generated()) {
      StandaloneExpression bound = bind_table_expression(
          *parse_expression(column.generation_expression), table_, column.type,
          "column generation expressions", context_.make_bind_environment());
      column.generation_columns = bound.columns;
      generations_.push_back({column.number, std::move(bound)});
      needs_rewrite_ = true;
    }
  }
}

void TableEditor::inherit_definition(const Table& parent, const Table* old_parent) {
  inheritance_ = {parent.oid, old_parent};
  for (const Column& parent_column : parent.columns) {
    if (parent_column.is_dropped) {
      continue;
    }
    if (parent_column.is_not_null) {
      set_column_not_null(parent_column.name, true);
    }
    if (Column& column = get_mutable_column(parent_column.name);
        column.identity != parent_column.identity) {
      column.identity = parent_column.identity;
      column.default_expression = parent_column.default_expression;
    }
  }
  const ColumnMap columns(parent, table_);
  for (const CheckConstraint& check : parent.checks) {
    inherit_check(check, find_old_object(old_parent, &Table::checks, check), columns);
  }
  std::ranges::sort(table_.checks, {}, &CheckConstraint::name);
  for (const Index* index : parent.list_indexes()) {
    if (old_parent == nullptr || old_parent->find_index(index->oid) == nullptr) {
      inherit_index(columns.map_index(*index));
    }
  }
  for (const Trigger& trigger : parent.triggers) {
    inherit_trigger(trigger, find_old_object(old_parent, &Table::triggers, trigger), columns);
  }
  std::ranges::sort(table_.triggers, {}, &Trigger::name);
  for (ForeignKey& key : table_.foreign_keys) {
    if (const ForeignKey* parent_key =
            find_object(parent.foreign_keys, key.inherited_oid, &ForeignKey::oid)) {
      key.is_validated |= parent_key->is_validated;
    }
  }
  for (const Oid oid : parent.child_oids) {
    if (!absl::c_linear_search(table_.child_oids, oid)) {
      table_.child_oids.push_back(oid);
    }
  }
}

void TableEditor::inherit_check(const CheckConstraint& parent_check,
                                const CheckConstraint* old_check, const ColumnMap& columns) {
  const auto match = std::ranges::find_if(table_.checks, [&](const CheckConstraint& candidate) {
    if (old_check != nullptr) {
      return candidate.inherited_oid == parent_check.oid;
    }
    // The name of a domain's check is unique only within its column.
    return candidate.name == parent_check.name &&
           candidate.is_of_domain == parent_check.is_of_domain &&
           (!candidate.is_of_domain ||
            candidate.columns == columns.map_columns(parent_check.columns));
  });
  CheckConstraint* check = match != table_.checks.end() ? &*match : nullptr;
  if (check == nullptr) {
    if (!parent_check.is_of_domain) {
      check_constraint_name(table_, parent_check.name);
    }
    check = &table_.checks.emplace_back(parent_check);
    check->oid = context_.allocate_oid();
    check->columns = columns.map_columns(check->columns);
    check->is_validated = original_ == nullptr;
  } else if (old_check == nullptr &&
             !are_expressions_equal(
                 bind_check(*parse_expression(check->expression)).expression,
                 bind_check(*parse_expression(parent_check.expression)).expression)) {
    const bool is_attached = original_ != nullptr && inheritance_->old_parent == nullptr;
    throw Error(is_attached ? sql_state::kDatatypeMismatch : sql_state::kDuplicateObject,
                R"(child table "{}" has different definition for check constraint "{}")",
                table_.name, check->name);
  } else if (check->name != parent_check.name) {
    check_constraint_name(table_, parent_check.name);
    check->name = parent_check.name;
  }
  check->inherited_oid = parent_check.oid;
  if (parent_check.is_validated && !std::exchange(check->is_validated, true)) {
    needs_validation_ = true;
  }
}

// `index` is that of the partitioned table, on the columns of this one.
void TableEditor::inherit_index(Index index) {
  const auto try_attach = [&](Index& candidate) {
    const bool is_match = candidate.inherited_oid == kInvalidOid && candidate.is_valid &&
                          can_inherit_index(candidate, index);
    if (is_match) {
      candidate.inherited_oid = index.oid;
    }
    return is_match;
  };
  if ((table_.primary_key && try_attach(*table_.primary_key)) ||
      std::ranges::any_of(table_.indexes, try_attach)) {
    return;
  }
  const bool is_primary = index.is_primary_key();
  const bool is_constraint = index.constraint_oid != kInvalidOid;
  if (is_primary) {
    check_no_primary_key();
  }
  index.name.clear();
  index.inherited_oid = index.oid;
  index.is_valid = true;
  index.constraint_oid = is_constraint ? context_.allocate_oid() : kInvalidOid;
  assign_index_identifiers(index, is_primary           ? "pkey"
                                  : index.is_exclusion ? "excl"
                                  : is_constraint      ? "key"
                                                       : "idx");
  (is_primary ? table_.primary_key.emplace() : table_.indexes.emplace_back()) = std::move(index);
}

void TableEditor::inherit_trigger(const Trigger& parent_trigger, const Trigger* old_trigger,
                                  const ColumnMap& columns) {
  Trigger* trigger = find_object(table_.triggers, parent_trigger.oid, &Trigger::inherited_oid);
  if (trigger != nullptr && list_behavior(*old_trigger) == list_behavior(parent_trigger)) {
    trigger->state =
        old_trigger->state != parent_trigger.state ? parent_trigger.state : trigger->state;
    return;
  }
  Trigger copy = parent_trigger;
  copy.oid = trigger != nullptr ? trigger->oid : context_.allocate_oid();
  copy.inherited_oid = parent_trigger.oid;
  copy.columns = columns.map_columns(copy.columns);
  std::erase_if(table_.triggers, [&](const Trigger& other) { return other.oid == copy.oid; });
  if (!copy.has_type(catalog::trigger_type::kRow)) {
    return;
  }
  if (table_.find_trigger(copy.name) != nullptr) {
    throw Error(sql_state::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)",
                copy.name, table_.name);
  }
  if (copy.constraint_oid != kInvalidOid) {
    check_constraint_name(table_, copy.name);
    copy.constraint_oid = context_.allocate_oid();
  }
  table_.triggers.push_back(std::move(copy));
}

// Writers have obeyed the key since it was added, so they may continue.
void TableEditor::validate_key_tree(Oid table_oid, Oid key_oid) {
  Table table = *context_.get_catalog().find_table(table_oid);
  ForeignKey& key = *find_object(table.foreign_keys, key_oid, &ForeignKey::oid);
  key.is_validated = true;
  context_.put_object(table);
  context_.lock_relation(key.parent_oid, LockMode::kRowShare);
  validate_foreign_key(table, key, context_.get_session());
  for (const catalog::TablePtr& partition : context_.get_catalog().list_partitions(table_oid)) {
    validate_key_tree(
        partition->oid,
        find_object(partition->foreign_keys, key_oid, &ForeignKey::inherited_oid)->oid);
  }
}

// The referenced tables list only the table that defines a key, and not its partitions.
void TableEditor::inherit_foreign_keys() {
  const Table& parent = *context_.get_catalog().find_table(inheritance_->parent_oid);
  for (const ForeignKey& parent_key : parent.foreign_keys) {
    if (find_old_object(inheritance_->old_parent, &Table::foreign_keys, parent_key) != nullptr) {
      continue;
    }
    Table table = *context_.get_catalog().find_table(table_.oid);
    ForeignKey key = map_foreign_key(parent_key, ColumnMap(parent, table));
    const auto match = std::ranges::find_if(table.foreign_keys, [&](const ForeignKey& candidate) {
      return candidate.inherited_oid == kInvalidOid &&
             list_behavior(candidate) == list_behavior(key);
    });
    if (match != table.foreign_keys.end()) {
      const bool needs_validation = key.is_validated && !match->is_validated;
      match->inherited_oid = parent_key.oid;
      context_.put_object(table);
      if (needs_validation) {
        validate_key_tree(table.oid, match->oid);
      }
      continue;
    }
    key.oid = context_.allocate_oid();
    for (int number = 1; table.has_constraint(key.name); ++number) {
      key.name = generate_name(parent_key.name, "", std::to_string(number),
                               [](const std::string&) { return true; });
    }
    table.foreign_keys.push_back(key);
    context_.put_object(table);
    // The table is locked, so without rows it need not block the writers of the referenced one.
    if (transaction::TableRow row;
        key.is_validated &&
        context_.get_transaction().get_reader().open_latest_scan(table)->read_row(row)) {
      validate_key(table, key, context_);
    }
  }
}

void TableEditor::detach_definition(Oid root_oid) {
  table_.partition_bound.reset();
  table_.detached_from_oid = root_oid;
  std::erase_if(table_.triggers,
                [](const Trigger& trigger) { return trigger.inherited_oid != kInvalidOid; });
  const auto make_local = [](auto& object) { object.inherited_oid = kInvalidOid; };
  std::ranges::for_each(table_.checks, make_local);
  std::ranges::for_each(table_.foreign_keys, make_local);
  std::ranges::for_each(table_.indexes, make_local);
  if (table_.primary_key) {
    make_local(*table_.primary_key);
  }
  for (Column& column : table_.columns) {
    if (std::exchange(column.identity, catalog::Identity::kNone) != catalog::Identity::kNone) {
      column.default_expression.clear();
    }
  }
}

}  // namespace walshift::sql::ddl
