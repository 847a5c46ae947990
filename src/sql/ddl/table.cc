#include <absl/algorithm/container.h>

#include <deque>

#include "sql/ddl/access_statements.h"
#include "sql/ddl/column_options.h"
#include "sql/ddl/composite_type.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/routine.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/temporary_table.h"
#include "sql/ddl/trigger.h"
#include "sql/ddl/view.h"
#include "sql/executor/triggers.h"
#include "sql/parser/statement_name.h"

namespace walshift::sql::ddl {
namespace {

void apply_table_command(const Node& command, TableEditor& editor) {
  const std::string& type = command["subtype"].get_string();
  const std::string& name = command["name"].get_string();
  const Node& definition = command["def"];
  const bool is_conditional = command["missing_ok"].get_boolean();
  if (type == "AT_AddColumn") {
    for (const Node* constraint : editor.add_column(definition, is_conditional)) {
      editor.add_constraint(*constraint, definition["colname"].get_string());
    }
  } else if (type == "AT_DropColumn") {
    editor.drop_column(name, is_conditional, has_cascade(command));
  } else if (type == "AT_ColumnDefault") {
    editor.set_column_default(name, definition);
  } else if (type == "AT_SetNotNull" || type == "AT_DropNotNull") {
    editor.set_column_not_null(name, type == "AT_SetNotNull");
  } else if (type == "AT_AlterColumnType") {
    editor.set_column_type(name, definition);
  } else if (is_column_option_command(command)) {
    editor.set_column_options(name, command);
  } else if (type == "AT_AddIdentity") {
    editor.add_identity(name, definition);
  } else if (type == "AT_SetIdentity") {
    editor.alter_identity(name, definition);
  } else if (type == "AT_DropIdentity") {
    editor.drop_identity(name, is_conditional);
  } else if (type == "AT_DropExpression") {
    editor.drop_generation_expression(name, is_conditional);
  } else if (type == "AT_AddConstraint") {
    editor.add_constraint(definition);
  } else if (type == "AT_ValidateConstraint") {
    editor.validate_constraint(name);
  } else if (type == "AT_DropConstraint") {
    editor.drop_constraint(name, is_conditional, has_cascade(command));
  } else if (is_trigger_command(command)) {
    editor.set_trigger_state(command);
  } else if (type == "AT_SetLogged" || type == "AT_SetUnLogged") {
    editor.set_unlogged(type == "AT_SetUnLogged");
  } else if (type == "AT_EnableRowSecurity" || type == "AT_DisableRowSecurity") {
    editor.set_row_security(type == "AT_EnableRowSecurity");
  } else if (type == "AT_ReplicaIdentity") {
    editor.set_replica_identity(definition);
  } else if (type == "AT_SetRelOptions" || type == "AT_ResetRelOptions") {
    check_storage_parameters(definition);
  } else {
    throw_unsupported("ALTER TABLE ... " + describe_enumerator(type));
  }
}

// PostgreSQL runs the commands of one ALTER TABLE in these passes, whatever their written order.
int get_command_pass(const Node& command) {
  const std::string& type = command["subtype"].get_string();
  if (type.starts_with("AT_Drop") || (type == "AT_ColumnDefault" && !command["def"])) {
    return 0;
  }
  if (type == "AT_AlterColumnType") {
    return 1;
  }
  return type == "AT_AddColumn" ? 2 : 3;
}
constexpr int kPassCount = 4;

// A partition derives the effects of the other commands from its partitioned table's definition.
void repeat_column_commands(const Node& statement, TableEditor& editor, bool has_new_columns) {
  constexpr std::string_view kRepeatedTypes[] = {"AT_ColumnDefault", "AT_DropNotNull",
                                                 "AT_AlterColumnType", "AT_DropExpression"};
  for (const int pass : has_new_columns ? std::vector{3} : std::vector{0, 1}) {
    for (const Node& command : statement["cmds"]) {
      if (get_command_pass(command) == pass &&
          (absl::c_linear_search(kRepeatedTypes, command["subtype"].get_string()) ||
           is_column_option_command(command))) {
        apply_table_command(command, editor);
      }
    }
  }
}

bool reaches_partitions(const Node& command, bool is_only) {
  const std::string& type = command["subtype"].get_string();
  return is_only ? type == "AT_DropConstraint" || type == "AT_SetNotNull" ||
                       command["def"]["contype"].get_string() == "CONSTR_PRIMARY"
                 : type != "AT_ReplicaIdentity" && !type.ends_with("RelOptions");
}

// Returns PostgreSQL's lock mode, also for the commands that are refused.
LockMode get_command_lock_mode(const Node& command) {
  constexpr std::string_view kOnlineTypes[] = {"AT_ClusterOn", "AT_DropCluster",
                                               "AT_ResetRelOptions", "AT_SetRelOptions",
                                               "AT_ValidateConstraint"};
  const std::string& type = command["subtype"].get_string();
  if (absl::c_linear_search(kOnlineTypes, type) || is_partition_command(command) ||
      is_column_option_command(command)) {
    return LockMode::kShareUpdateExclusive;
  }
  return is_trigger_command(command) || (type == "AT_AddConstraint" &&
                                         command["def"]["contype"].get_string() == "CONSTR_FOREIGN")
             ? LockMode::kShareRowExclusive
             : LockMode::kAccessExclusive;
}

// Accepts ATTACH PARTITION, and storage parameters, which have no effect.
std::string execute_alter_index(const Node& statement, Context& context) {
  for (const Node& command : statement["cmds"]) {
    if (is_partition_command(command)) {
      execute_partition_command(
          command,
          context.open_relation(read_range_variable(statement["relation"]), RelationKind::kIndex,
                                LockMode::kShareUpdateExclusive),
          context);
      return "ALTER INDEX";
    }
    if (!command["subtype"].get_string().ends_with("RelOptions")) {
      throw_unsupported("this form of ALTER INDEX");
    }
    check_storage_parameters(command["def"]);
  }
  context.open_relation(read_range_variable(statement["relation"]), RelationKind::kIndex,
                        LockMode::kShareUpdateExclusive, statement["missing_ok"].get_boolean());
  return "ALTER INDEX";
}

// Throws unless `relation` is a table: 0A000 for a command that PostgreSQL allows on its kind.
void check_alterable(const catalog::Relation& relation, const Node& statement) {
  const bool is_view = relation.is_table() && relation.table->is_view();
  if (relation.is_table() && !is_view) {
    return;
  }
  const std::string& type = statement["cmds"].at(0)["subtype"].get_string();
  if (type.ends_with("RelOptions") || (is_view && type == "AT_ColumnDefault")) {
    throw_unsupported(
        fmt::format("ALTER TABLE ... {} on a view or index", describe_enumerator(type)));
  }
  throw Error(sql_state::kWrongObjectType, "\"{}\" is not a table",
              statement["relation"]["relname"].get_string());
}

// Returns the named tables, followed by those that CASCADE adds, each with its partitions.
std::vector<Oid> lock_truncated_tables(const Node& statement, Context& context) {
  std::vector<Oid> oids;
  std::set<Oid> seen_oids;
  std::vector<Oid> requested_oids;  // Partitions need no privilege of their own.
  const auto add_table = [&](const catalog::Table& table) {
    const bool is_new = !seen_oids.contains(table.oid);
    if (is_new) {
      requested_oids.push_back(table.oid);
      for (const Oid oid : lock_partition_tree(table.oid, LockMode::kAccessExclusive, context)) {
        if (seen_oids.insert(oid).second) {
          oids.push_back(oid);
        }
      }
    }
    return is_new;
  };
  for (const Node& relation : statement["relations"]) {
    const catalog::Table& table =
        context.open_table(relation, LockMode::kAccessExclusive, privilege::kTruncate);
    if (table.is_partitioned() && !relation["inh"]) {
      throw Error(sql_state::kWrongObjectType, "cannot truncate only a partitioned table");
    }
    add_table(table);
  }
  for (size_t visited_count = 0; visited_count < oids.size();) {
    const catalog::Table& parent = *context.get_catalog().find_table(oids[visited_count++]);
    for (const catalog::Table* child : open_child_tables(parent, kInvalidOid, context)) {
      if (add_table(*child) && !has_cascade(statement)) {
        throw Error(sql_state::kFeatureNotSupported,
                    "cannot truncate a table referenced in a foreign key constraint")
            .with_detail(fmt::format(R"(Table "{}" references "{}".)", child->name, parent.name))
            .with_hint(
                fmt::format(R"(Truncate table "{}" at the same time, or use TRUNCATE ... CASCADE.)",
                            child->name));
      }
    }
  }
  for (const Oid oid : requested_oids) {
    context.get_authorizer().check_privilege(oid, privilege::kTruncate);
  }
  return oids;
}

}  // namespace

std::optional<catalog::Table> reserve_table(const Node& range_variable, const Node& on_commit,
                                            const Node& options, bool is_duplicate_ok,
                                            Context& context) {
  const bool is_unlogged = range_variable["relpersistence"].get_string() == "u";
  if (is_unlogged) {
    context.require_cluster_version_4("UNLOGGED");
  }
  check_storage_parameters(options);
  const QualifiedName name = read_range_variable(range_variable);
  const Oid schema_oid = is_temporary_target(range_variable) ? open_temporary_schema(name, context)
                                                             : context.open_creation_schema(name);
  if (!context.reserve_relation_name(schema_oid, name.name, is_duplicate_ok)) {
    return std::nullopt;
  }
  catalog::Table table{context.allocate_oid(), schema_oid, name.name, context.allocate_oid()};
  table.is_unlogged = is_unlogged || table.is_temporary();
  set_commit_action(table, on_commit, context);
  return table;
}

std::string execute_create_table(const Node& statement, Context& context) {
  reject_fields(statement, {{"ofTypename", "CREATE TABLE OF"},
                            {"tablespacename", "TABLESPACE"},
                            {"accessMethod", "a table access method"}});
  if (statement["inhRelations"] && !statement["partbound"]) {
    throw_unsupported("INHERITS");
  }
  std::optional<catalog::Table> table =
      reserve_table(statement["relation"], statement["oncommit"], statement["options"],
                    statement["if_not_exists"].get_boolean(), context);
  if (!table) {
    return "CREATE TABLE";
  }
  if (statement["partbound"]) {
    create_partition(*std::move(table), statement, context);
    return "CREATE TABLE";
  }
  TableEditor editor(context, std::move(*table));
  // A constraint can reference columns that are defined after it.
  std::vector<std::pair<const Node*, std::string>> constraints;
  for (const Node& element : statement["tableElts"]) {
    if (element.has_type("ColumnDef")) {
      for (const Node* constraint : editor.add_column(element)) {
        constraints.emplace_back(constraint, element["colname"].get_string());
      }
    } else if (element.has_type("Constraint")) {
      constraints.emplace_back(&element, "");
    } else {
      editor.copy_columns(element);
    }
  }
  for (const bool is_primary_pass : {true, false}) {
    for (const auto& [constraint, column_name] : constraints) {
      if (((*constraint)["contype"].get_string() == "CONSTR_PRIMARY") == is_primary_pass) {
        editor.add_constraint(*constraint, column_name);
      }
    }
  }
  for (const Node& element : statement["tableElts"]) {
    if (element.has_type("TableLikeClause")) {
      editor.copy_constraints(element);
    }
  }
  editor.set_partition_key(statement);
  editor.apply_edits();
  return "CREATE TABLE";
}

std::string execute_alter_table(const Node& statement, Context& context) {
  if (const Node& commands = statement["cmds"];
      commands.size() == 1 && commands.at(0)["subtype"].get_string() == "AT_ChangeOwner") {
    return execute_alter_relation_owner(statement, context);
  }
  if (const std::string& type = statement["objtype"].get_string(); type == "OBJECT_VIEW") {
    return execute_alter_view(statement, context);
  } else if (type == "OBJECT_TYPE") {
    return execute_alter_fields(statement, context);
  } else if (type == "OBJECT_INDEX") {
    return execute_alter_index(statement, context);
  } else if (type != "OBJECT_TABLE") {
    throw_unsupported("this form of ALTER " + describe_enumerator(type));
  }
  LockMode lock_mode = LockMode::kShareUpdateExclusive;
  bool is_online = true;
  for (const Node& command : statement["cmds"]) {
    const std::string& type = command["subtype"].get_string();
    lock_mode = std::max(lock_mode, get_command_lock_mode(command));
    is_online &=
        type == "AT_AddColumn" || (type == "AT_AddConstraint" && command["def"]["indexname"]);
  }
  if (const catalog::Relation relation =
          context.open_relation(read_range_variable(statement["relation"]), kAnyRelationKind,
                                lock_mode, statement["missing_ok"].get_boolean(),
                                privilege::kOwnership, choose_wait_policy(is_online))) {
    if (const Node& command = statement["cmds"].at(0); is_partition_command(command)) {
      execute_partition_command(command, relation, context);
      return "ALTER TABLE";
    }
    check_alterable(relation, statement);
    context.check_table_not_in_use(*relation.table, "ALTER TABLE");
    TableEditor::Recursion recursion{.is_only = !statement["relation"]["inh"]};
    for (const Node& command : statement["cmds"]) {
      check_command_inheritance(command, *relation.table, recursion.is_only, context);
      recursion.lock_mode =
          reaches_partitions(command, recursion.is_only) ? lock_mode : recursion.lock_mode;
      recursion.is_cascade |= has_cascade(command);
    }
    if (!recursion.is_only) {
      recursion.repeat_commands = std::bind_front(repeat_column_commands, std::cref(statement));
    }
    TableEditor editor(context, *relation.table);
    for (int pass = 0; pass < kPassCount; ++pass) {
      for (const Node& command : statement["cmds"]) {
        if (get_command_pass(command) == pass) {
          apply_table_command(command, editor);
        }
      }
    }
    editor.apply_edits(recursion);
  }
  return "ALTER TABLE";
}

std::string execute_create_index(const Node& statement, Context& context) {
  reject_fields(statement, {{"tableSpace", "TABLESPACE"}});
  const bool is_concurrent = statement["concurrent"].get_boolean();
  if (is_concurrent) {
    check_outside_transaction_block("CREATE INDEX CONCURRENTLY", context);
  }
  check_storage_parameters(statement["options"]);
  const catalog::Table& table =
      *context
           .open_relation(read_range_variable(statement["relation"]), RelationKind::kTable,
                          LockMode::kShareRowExclusive, false, privilege::kOwnership,
                          choose_wait_policy(is_concurrent))
           .table;
  context.check_table_not_in_use(table, "CREATE INDEX");
  if (is_concurrent && table.is_partitioned()) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot create index on partitioned table \"{}\" concurrently", table.name);
  }
  if (!statement["if_not_exists"] ||
      context.reserve_relation_name(table.schema_oid, statement["idxname"].get_string(), true)) {
    TableEditor editor(context, table);
    editor.add_index(statement);
    editor.apply_edits(statement["relation"]["inh"]
                           ? TableEditor::Recursion{LockMode::kShareRowExclusive}
                           : TableEditor::Recursion{.is_only = true});
    if (is_concurrent) {
      build_index_concurrently(
          table.oid, context.get_catalog().find_table(table.oid)->indexes.back().oid, context);
    }
  } else {
    TableEditor(context, table).check_index_columns(statement);
  }
  return "CREATE INDEX";
}

std::string execute_rename(const Node& statement, Context& context) {
  const std::string& type = statement["renameType"].get_string();
  const std::string& old_name = statement["subname"].get_string();
  const std::string& new_name = statement["newname"].get_string();
  if (type == "OBJECT_ATTRIBUTE" && statement["relationType"].get_string() == "OBJECT_TYPE") {
    return execute_rename_field(statement, context);
  }
  if (type == "OBJECT_TRIGGER") {
    return execute_rename_trigger(statement, context);
  }
  if (type == "OBJECT_PUBLICATION") {
    rename_publication(statement["object"].get_string(), new_name, context);
    return "ALTER PUBLICATION";
  }
  if (const std::string keyword = describe_enumerator(type); is_routine_keyword(keyword)) {
    rename_routine(*open_routine(statement["object"], LockMode::kAccessExclusive, context),
                   new_name, context);
    return "ALTER " + keyword;
  }
  if (const auto* composite =
          type == "OBJECT_TYPE"
              ? open_composite_type(statement["object"], LockMode::kAccessExclusive, context)
              : nullptr) {
    rename_composite_type(*composite, new_name, context);
    return "ALTER TYPE";
  }
  if (type == "OBJECT_TYPE") {
    rename_enum(*open_enum(statement["object"], LockMode::kAccessExclusive, context), new_name,
                context);
    return "ALTER TYPE";
  }
  const bool is_column = type == "OBJECT_COLUMN";
  const bool is_constraint = type == "OBJECT_TABCONSTRAINT";
  const std::string keyword =
      is_constraint
          ? "TABLE"
          : describe_enumerator(is_column ? statement["relationType"].get_string() : type);
  if (keyword != "TABLE" && keyword != "INDEX" && keyword != "VIEW" && keyword != "SEQUENCE") {
    throw_unsupported(fmt::format("ALTER {} ... RENAME", keyword));
  }
  // ALTER TABLE and ALTER INDEX rename a relation of any kind.
  const std::optional<RelationKind> kind = keyword == "VIEW" && !is_column ? RelationKind::kView
                                           : keyword == "SEQUENCE"         ? RelationKind::kSequence
                                                                           : kAnyRelationKind;
  const QualifiedName name = read_range_variable(statement["relation"]);
  const auto open_relation = [&](LockMode mode) {
    return context.open_relation(name, kind, mode, statement["missing_ok"].get_boolean());
  };
  // No running statement depends on the name of an index.
  const bool is_index =
      context.get_catalog()
          .resolve_relation(name.schema_name, name.name, context.get_session().get_search_path())
          .index != nullptr;
  catalog::Relation relation =
      open_relation(is_index ? LockMode::kShareUpdateExclusive : LockMode::kAccessExclusive);
  if (is_index && relation && relation.index == nullptr) {
    relation = open_relation(LockMode::kAccessExclusive);
  }
  if (relation && !relation.is_table() && (is_column || is_constraint)) {
    throw Error(sql_state::kWrongObjectType, "\"{}\" is not a table or view", name.name);
  }
  if (relation.sequence != nullptr) {
    rename_sequence(*relation.sequence, new_name, context);
  } else if (relation) {
    catalog::Table table = *relation.table;
    if (relation.is_table() && !is_column && !is_constraint) {
      context.reserve_relation_name(table.schema_oid, new_name);
      table.name = new_name;
    }
    TableEditor editor(context, std::move(table));
    TableEditor::Recursion recursion;
    if (is_column || is_constraint) {
      check_rename_inheritance(old_name, is_column, *relation.table, !statement["relation"]["inh"],
                               context);
      recursion.lock_mode = LockMode::kAccessExclusive;
    }
    if (is_column) {
      editor.rename_column(old_name, new_name);
      recursion.repeat_commands = [&](TableEditor& partition, bool has_new_columns) {
        if (!has_new_columns) {
          partition.rename_column(old_name, new_name);
        }
      };
    } else if (is_constraint) {
      editor.rename_constraint(old_name, new_name);
    } else if (relation.index != nullptr) {
      editor.rename_index(relation.index->name, new_name);
    }
    editor.apply_edits(recursion);
  }
  return "ALTER " + keyword;
}

std::string execute_truncate(const Node& statement, Context& context) {
  transaction::Truncation truncation{lock_truncated_tables(statement, context),
                                     has_cascade(statement),
                                     statement["restart_seqs"].get_boolean()};
  std::deque<TableTriggers> triggers;
  for (const Oid oid : truncation.table_oids) {
    triggers.emplace_back(context.get_catalog().share_table(oid), context.get_session());
  }
  for (TableTriggers& table_triggers : triggers) {
    table_triggers.begin_statement(catalog::trigger_type::kTruncate);
  }
  for (const Oid oid : truncation.table_oids) {
    catalog::Table table = *context.get_catalog().find_table(oid);
    context.check_table_not_in_use(table, "TRUNCATE");
    if (truncation.restarts_identity) {
      for (catalog::Sequence& sequence : open_owned_sequences(table.oid, 0, context)) {
        context.get_authorizer().check_privilege(sequence.oid, privilege::kOwnership);
        sequence.counter_id = context.allocate_oid();
        sequence.first_value = sequence.start_value;
        context.put_object(std::move(sequence));
      }
    }
    assign_new_storage(table, context);
    context.put_object(std::move(table));
  }
  std::erase_if(truncation.table_oids,
                [&](Oid oid) { return context.get_catalog().find_table(oid)->is_temporary(); });
  if (!truncation.table_oids.empty()) {
    context.get_transaction().get_schema_writer().log_truncation(truncation);
  }
  std::ranges::for_each(triggers, &TableTriggers::fire_queued_triggers);
  return "TRUNCATE TABLE";
}

}  // namespace walshift::sql::ddl
