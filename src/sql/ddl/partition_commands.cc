#include "sql/ddl/partition_commands.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <span>

#include "catalog/partition_tree.h"
#include "sql/ddl/bounds_validator.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/partition_bounds.h"
#include "sql/ddl/table_editor.h"
#include "sql/executor/enclosing_write.h"
#include "sql/executor/partition_routing.h"
#include "transaction/conflict_errors.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;

void check_partitioned(const Table& table, Context& context) {
  if (!table.is_partitioned()) {
    throw Error(sql_state::kInvalidObjectDefinition, "table \"{}\" is not partitioned", table.name);
  }
  context.check_table_not_in_use(table, "change the partitions of");
  if (EnclosingWrite::is_using_table(context.get_session(), table.oid)) {
    throw Error(sql_state::kObjectInUse,
                "cannot change the partitions of \"{}\" because it is being used by active queries "
                "in this session",
                table.name);
  }
}

void check_depth(const Table& parent, Oid table_oid, const catalog::Catalog& catalog) {
  constexpr size_t kMaxLevelCount = 32;
  const size_t level_count =
      catalog.find_table(table_oid) == nullptr
          ? 1
          : catalog.list_lineage(*catalog.list_tree_tables(table_oid).back()).size();
  if (catalog.list_lineage(parent).size() + level_count > kMaxLevelCount) {
    throw Error(sql_state::kProgramLimitExceeded, "a partition tree can have at most {} levels",
                kMaxLevelCount);
  }
}

void check_same_column(const Table& table, const catalog::Column& parent_column) {
  const std::string& name = parent_column.name;
  const catalog::Column* column = table.find_column(name);
  const auto require = [&](bool is_satisfied, std::string_view problem) {
    if (!is_satisfied) {
      throw Error(sql_state::kDatatypeMismatch, R"(column "{}" in child table "{}" {})", name,
                  table.name, problem);
    }
  };
  require(column != nullptr, "is missing");
  require(column->type == parent_column.type && column->domain_oid == parent_column.domain_oid,
          "has a different type");
  if (column->collation != parent_column.collation) {
    constexpr SqlState kCollationMismatch = "42P21";
    throw Error(kCollationMismatch, R"(child table "{}" has different collation for column "{}")",
                table.name, name);
  }
  require(column->is_not_null || !parent_column.is_not_null, "must be marked NOT NULL");
  require(column->is_generated() == parent_column.is_generated(),
          column->is_generated() ? "must not be a generated column" : "must be a generated column");
  if (column->generation_expression != parent_column.generation_expression) {
    throw_unsupported("a partition with its own generation expression");
  }
}

void check_attachable(const Table& table, const Table& parent, const catalog::Catalog& catalog) {
  if (table.partition_bound) {
    throw Error(sql_state::kWrongObjectType, "\"{}\" is already a partition", table.name);
  }
  if (catalog.list_lineage(parent).back()->oid == table.oid) {
    throw Error(sql_state::kDuplicateTable, "circular inheritance not allowed");
  }
  check_depth(parent, table.oid, catalog);
  for (const catalog::Column& column : table.columns) {
    if (column.identity != catalog::Identity::kNone) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  R"(table "{}" being attached contains an identity column "{}")", table.name,
                  column.name);
    }
    if (!column.is_dropped && parent.find_column(column.name) == nullptr) {
      throw Error(sql_state::kDatatypeMismatch,
                  R"(table "{}" contains column "{}" not found in parent "{}")", table.name,
                  column.name, parent.name);
    }
  }
}

void check_has_definition(const Table& table, const Table& parent) {
  for (const catalog::Column& column : parent.columns) {
    if (!column.is_dropped) {
      check_same_column(table, column);
    }
  }
  for (const catalog::CheckConstraint& check : parent.checks) {
    if (!check.is_of_domain && std::ranges::count(table.checks, check.name,
                                                  &catalog::CheckConstraint::get_own_name) == 0) {
      throw Error(sql_state::kDatatypeMismatch, "child table is missing constraint \"{}\"",
                  check.name);
    }
  }
}

// The rows are checked before any lock that would block the writers of other tables.
void attach_partition(const Node& definition, const Table& parent, Context& context) {
  const Oid table_oid = context.open_table(definition["name"], LockMode::kShareUpdateExclusive).oid;
  lock_partition_tree(table_oid, LockMode::kShareUpdateExclusive, context);
  Table table = *context.get_catalog().find_table(table_oid);
  context.check_table_not_in_use(table, "ALTER TABLE");
  check_attachable(table, parent, context.get_catalog());
  table.partition_bound = read_partition_bound(definition["bound"], parent, table.name, context);
  check_has_definition(table, parent);
  BoundsValidator validator(table, context);

  lock_partition_tree(table_oid, LockMode::kAccessExclusive, context);
  TableEditor editor(context, std::move(table));
  editor.inherit_definition(parent, /*old_parent=*/nullptr);
  editor.apply_edits({LockMode::kAccessExclusive});
  validator.finish_validation();
}

// A writer that references a row of `table` holds its lock, so no other table needs one.
void check_unreferenced(const Table& table, const catalog::ForeignKey& key, const Table& child,
                        Context& context) {
  transaction::Transaction& transaction = context.get_transaction();
  const auto tree = context.get_catalog().share_partition_tree(key.parent_oid);
  const catalog::PartitionNode& node = *tree->find_node(table.oid);
  for (const catalog::TablePtr& leaf : context.get_catalog().list_tree_tables(child.oid)) {
    const auto columns = catalog::ColumnMap(child, *leaf).map_columns(key.columns);
    const auto scan = transaction.get_reader().open_latest_scan(*leaf);
    types::Row parent_row(tree->get_root().table->columns.size());
    for (transaction::TableRow row; scan->read_row(row);) {
      bool has_null = false;
      for (size_t index = 0; index < columns.size(); ++index) {
        const types::Value& value = row.values[columns[index] - 1];
        has_null |= value.is_null();
        parent_row[key.parent_columns[index] - 1] = value;
      }
      if (!has_null && is_in_partition(node, parent_row, transaction)) {
        throw Error(sql_state::kForeignKeyViolation,
                    R"(removing partition "{}" violates foreign key constraint "{}")", table.name,
                    key.name)
            .with_detail(fmt::format("A key is still referenced from table \"{}\".", child.name));
      }
    }
  }
}

// The commit looks for the rows of a deferred violation only in the partitions that its table has
// by then, and `table` keeps the foreign key.
void check_no_deferred_violation(const Table& table, std::span<const Table* const> ancestors,
                                 Context& context) {
  const DeferredChecks& checks = context.get_session().get_deferred_checks();
  for (const DeferredViolation& violation : checks.get_unchecked_violations()) {
    if (std::ranges::count(ancestors, violation.child_oid, &Table::oid) > 0) {
      throw Error(sql_state::kObjectInUse,
                  "cannot detach \"{}\" because a deferred foreign key check is pending",
                  table.name)
          .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.");
    }
  }
}

void detach_partition(const Node& definition, const Table& parent, Context& context) {
  if (definition["concurrent"].get_boolean()) {
    check_outside_transaction_block("ALTER TABLE ... DETACH CONCURRENTLY", context);
    if (context.get_catalog().find_default_partition(parent.oid) != nullptr) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "cannot detach partitions concurrently when a default partition exists");
    }
  }
  // The owner of the partitioned table needs no privilege, and so may lock no other table.
  const auto open_partition = [&](LockMode mode) -> const Table& {
    const Table& table = context.open_table(definition["name"], mode, privilege::kNone);
    if (!table.partition_bound || table.partition_bound->table_oid != parent.oid) {
      throw Error(sql_state::kUndefinedTable,
                  R"(relation "{}" is not a partition of relation "{}")", table.name, parent.name);
    }
    return table;
  };
  const Oid table_oid = open_partition(LockMode::kAccessShare).oid;
  const std::vector<Oid> oids = lock_partition_tree(table_oid, LockMode::kAccessExclusive, context);
  context.get_transaction().begin_statement();
  const catalog::Catalog& catalog = context.get_catalog();
  const Table& table = *catalog.find_table(table_oid);
  for (const Oid oid : oids) {
    context.check_table_not_in_use(*catalog.find_table(oid), "ALTER TABLE");
  }
  const std::vector<const Table*> lineage = catalog.list_lineage(parent);
  check_no_deferred_violation(table, lineage, context);
  for (const Oid child_oid : parent.child_oids) {
    const Table* child = catalog.find_table(child_oid);
    for (const catalog::ForeignKey& key :
         child != nullptr ? child->foreign_keys : std::span<const catalog::ForeignKey>()) {
      if (key.inherited_oid == kInvalidOid &&
          std::ranges::count(lineage, key.parent_oid, &Table::oid) > 0) {
        check_unreferenced(table, key, *child, context);
      }
    }
  }
  TableEditor editor(context, table);
  editor.detach_definition(lineage.back()->oid);
  editor.apply_edits({LockMode::kAccessExclusive});
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    if (key.inherited_oid != kInvalidOid) {
      register_child(key.parent_oid, table_oid, context,
                     transaction::WaitPolicy::kWaitIntermittently);
    }
  }
}

catalog::Index& get_mutable_index(Table& table, Oid index_oid) {
  return *const_cast<catalog::Index*>(table.find_index(index_oid));
}

// A partitioned index is valid once each partition has a valid one attached.
void validate_partitioned_index(Oid table_oid, Oid index_oid, Context& context) {
  context.lock_relation(table_oid, LockMode::kShareUpdateExclusive);
  Table table = *context.get_catalog().find_table(table_oid);
  catalog::Index& index = get_mutable_index(table, index_oid);
  const auto has_valid_index = [&](const catalog::TablePtr& partition) {
    const catalog::Index* inherited = partition->find_inherited_index(index_oid);
    return inherited != nullptr && inherited->is_valid;
  };
  if (index.is_valid ||
      !std::ranges::all_of(context.get_catalog().list_partitions(table_oid), has_valid_index)) {
    return;
  }
  index.is_valid = true;
  context.put_object(table);
  if (index.inherited_oid != kInvalidOid) {
    validate_partitioned_index(table.partition_bound->table_oid, index.inherited_oid, context);
  }
}

void attach_index(const Node& definition, const Table& parent, const catalog::Index& parent_index,
                  Context& context) {
  if (!parent.is_partitioned()) {
    throw Error(sql_state::kWrongObjectType, "\"{}\" is not a partitioned index",
                parent_index.name);
  }
  const catalog::Relation relation = context.open_relation(
      read_range_variable(definition["name"]), kAnyRelationKind, LockMode::kShareUpdateExclusive);
  if (relation.index == nullptr) {
    throw Error(sql_state::kInvalidObjectDefinition, "\"{}\" is not an index",
                definition["name"]["relname"].get_string());
  }
  Table table = *relation.table;
  catalog::Index& index = get_mutable_index(table, relation.index->oid);
  const auto require = [&](bool is_satisfied, SqlState state, std::string detail) {
    if (!is_satisfied) {
      throw Error(state, R"(cannot attach index "{}" as a partition of index "{}")", index.name,
                  parent_index.name)
          .with_detail(std::move(detail));
    }
  };
  if (index.inherited_oid != parent_index.oid) {
    constexpr SqlState kState = sql_state::kObjectNotInPrerequisiteState;
    require(table.find_inherited_index(parent_index.oid) == nullptr, kState,
            fmt::format("Another index is already attached for partition \"{}\".", table.name));
    require(index.inherited_oid == kInvalidOid, kState, "It is already attached to another index.");
    require(table.partition_bound && table.partition_bound->table_oid == parent.oid, kState,
            fmt::format("It is not an index on any partition of table \"{}\".", parent.name));
    require(can_inherit_index(index, catalog::ColumnMap(parent, table).map_index(parent_index)),
            sql_state::kInvalidObjectDefinition, "The index definitions do not match.");
    index.inherited_oid = parent_index.oid;
    context.put_object(std::move(table));
  }
  validate_partitioned_index(parent.oid, parent_index.oid, context);
}

bool is_inherited_constraint(const Table& table, const std::string& name) {
  const auto is_match = [&](const auto& object) {
    return object.name == name && object.inherited_oid != kInvalidOid;
  };
  const catalog::Index* index = table.find_index(name);
  const catalog::Trigger* trigger = table.find_trigger(name);
  return (index != nullptr && index->constraint_oid != kInvalidOid && is_match(*index)) ||
         (trigger != nullptr && trigger->constraint_oid != kInvalidOid && is_match(*trigger)) ||
         absl::c_any_of(table.checks, is_match) || absl::c_any_of(table.foreign_keys, is_match);
}

bool has_check(const Table& table, const std::string& name) {
  return std::ranges::count(table.checks, name, &catalog::CheckConstraint::name) > 0;
}

// True for the commands that a partitioned table and its partitions can only undergo together.
bool changes_inherited_column(const std::string& type) {
  return type == "AT_AddColumn" || type == "AT_DropColumn" || type == "AT_AlterColumnType" ||
         type == "AT_DropExpression" || type.ends_with("Identity");
}

void check_partition_command(const Node& command, const Table& table, const Table& parent) {
  const std::string& type = command["subtype"].get_string();
  const std::string& name = command["name"].get_string();
  if (type == "AT_AddColumn") {
    throw Error(sql_state::kWrongObjectType, "cannot add column to a partition");
  }
  if (type == "AT_DropConstraint" && is_inherited_constraint(table, name)) {
    throw Error(sql_state::kInvalidTableDefinition,
                R"(cannot drop inherited constraint "{}" of relation "{}")", name, table.name);
  }
  const catalog::Column* column = parent.find_column(name);
  if (column != nullptr &&
      (changes_inherited_column(type) || (type == "AT_DropNotNull" && column->is_not_null))) {
    throw Error(sql_state::kInvalidTableDefinition, "cannot {} inherited column \"{}\"",
                type == "AT_DropColumn" ? "drop" : "alter", name);
  }
}

void check_only_command(const Node& command, const Table& table) {
  const std::string& type = command["subtype"].get_string();
  const std::string& name = command["name"].get_string();
  const std::string& constraint_type = command["def"]["contype"].get_string();
  if ((changes_inherited_column(type) && type != "AT_ReplicaIdentity") ||
      type == "AT_ValidateConstraint" || constraint_type == "CONSTR_CHECK") {
    throw Error(sql_state::kInvalidTableDefinition,
                "the partitions of table \"{}\" must be changed too", table.name)
        .with_hint("Do not specify the ONLY keyword.");
  }
  if (type == "AT_DropConstraint" && has_check(table, name)) {
    throw_unsupported("ALTER TABLE ONLY ... DROP CONSTRAINT for a check of a partitioned table");
  }
}

}  // namespace

void create_partition(Table table, const Node& statement, Context& context) {
  const Table& parent =
      context.open_table(statement["inhRelations"].at(0), LockMode::kShareUpdateExclusive);
  check_partitioned(parent, context);
  check_depth(parent, table.oid, context.get_catalog());
  for (catalog::Column column : parent.columns) {
    if (!column.is_dropped) {
      column.number = get_next_column_number(table.columns);
      table.columns.push_back(std::move(column));
    }
  }
  const catalog::ColumnMap columns(parent, table);
  for (catalog::Column& column : table.columns) {
    column.generation_columns = columns.map_columns(column.generation_columns);
  }
  table.partition_bound = read_partition_bound(statement["partbound"], parent, table.name, context);

  BoundsValidator validator(table, context);
  TableEditor editor(context, std::move(table));
  std::vector<std::pair<const Node*, std::string>> constraints;
  std::set<std::string> column_names;
  for (const Node& element : statement["tableElts"]) {
    const std::string& name = element["colname"].get_string();
    if (!element.has_type("ColumnDef")) {
      constraints.emplace_back(&element, "");
    } else if (!column_names.insert(name).second) {
      throw Error(sql_state::kDuplicateColumn, "column \"{}\" specified more than once", name);
    } else {
      for (const Node* constraint : editor.override_column(element)) {
        constraints.emplace_back(constraint, name);
      }
    }
  }
  // A check merges with an inherited one of its name, whereas a key is added to the inherited ones.
  const auto add_constraints = [&](bool adds_checks) {
    for (const auto& [constraint, column_name] : constraints) {
      if (((*constraint)["contype"].get_string() == "CONSTR_CHECK") == adds_checks) {
        editor.add_constraint(*constraint, column_name);
      }
    }
  };
  add_constraints(true);
  editor.inherit_definition(parent, /*old_parent=*/nullptr);
  add_constraints(false);
  editor.set_partition_key(statement);
  editor.apply_edits();
  validator.finish_validation();
}

bool is_partition_command(const Node& command) { return command["def"].has_type("PartitionCmd"); }

void execute_partition_command(const Node& command, const catalog::Relation& relation,
                               Context& context) {
  const std::string& type = command["subtype"].get_string();
  if (relation.index != nullptr && type == "AT_AttachPartition" && !command["def"]["bound"]) {
    return attach_index(command["def"], *relation.table, *relation.index, context);
  }
  if (!relation.is_table() || !relation.table->is_partitioned()) {
    throw Error(sql_state::kWrongObjectType,
                "ALTER action {} PARTITION can only be performed on a partitioned table",
                type == "AT_AttachPartition" ? "ATTACH" : "DETACH");
  }
  check_partitioned(*relation.table, context);
  if (type == "AT_AttachPartition") {
    attach_partition(command["def"], *relation.table, context);
  } else if (type == "AT_DetachPartition") {
    detach_partition(command["def"], *relation.table, context);
  } else {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot complete detaching partition \"{}\"",
                command["def"]["name"]["relname"].get_string())
        .with_detail("There's no pending concurrent detach.");
  }
}

std::vector<Oid> lock_partition_tree(Oid table_oid, LockMode mode, Context& context,
                                     transaction::WaitPolicy policy) {
  std::vector<Oid> oids;
  std::vector<Oid> pending_oids{table_oid};
  for (size_t index = 0; index < pending_oids.size(); ++index) {
    runtime::yield_if_due();
    const Oid oid = pending_oids[index];
    context.lock_relation(oid, mode, policy);
    if (context.get_catalog().find_table(oid) == nullptr) {
      continue;
    }
    oids.push_back(oid);
    for (const catalog::TablePtr& partition : context.get_catalog().list_partitions(oid)) {
      pending_oids.push_back(partition->oid);
    }
  }
  return oids;
}

void lock_partitioned_table(const QualifiedName& name, Context& context) {
  const catalog::Relation relation = context.get_catalog().resolve_relation(
      name.schema_name, name.name, context.get_session().get_search_path());
  if (relation.is_table() && relation.table->partition_bound &&
      context.get_authorizer().has_privilege(relation.table->oid, privilege::kOwnership)) {
    context.lock_relation(relation.table->partition_bound->table_oid,
                          LockMode::kShareUpdateExclusive);
  }
}

void check_command_inheritance(const Node& command, const Table& table, bool is_only,
                               Context& context) {
  if (const Table* parent = context.get_catalog().find_partitioned_table(table)) {
    check_partition_command(command, table, *parent);
  }
  if (const std::string& type = command["subtype"].get_string();
      table.is_partitioned() && (type.ends_with("Logged") || type == "AT_SetRelOptions")) {
    throw Error(sql_state::kWrongObjectType,
                "partitioned table \"{}\" has no persistence or storage parameters", table.name);
  }
  if (!is_only || !table.is_partitioned()) {
    return;
  }
  if (command["def"]["contype"].get_string() == "CONSTR_FOREIGN") {
    throw Error(sql_state::kWrongObjectType,
                "cannot use ONLY for foreign key on partitioned table \"{}\"", table.name);
  }
  if (!context.get_catalog().list_partitions(table.oid).empty()) {
    check_only_command(command, table);
  }
}

void check_rename_inheritance(const std::string& old_name, bool is_column, const Table& table,
                              bool is_only, Context& context) {
  if (is_column ? table.find_column(old_name) == nullptr : !has_check(table, old_name)) {
    return;
  }
  const std::string_view kind = is_column ? "column" : "constraint";
  if (is_column ? table.partition_bound.has_value() : is_inherited_constraint(table, old_name)) {
    throw Error(sql_state::kInvalidTableDefinition, "cannot rename inherited {} \"{}\"", kind,
                old_name);
  }
  if (is_only && !context.get_catalog().list_partitions(table.oid).empty()) {
    throw Error(sql_state::kInvalidTableDefinition,
                "inherited {} \"{}\" must be renamed in child tables too", kind, old_name);
  }
}

}  // namespace walshift::sql::ddl
