#include "sql/ddl/trigger.h"

#include <absl/algorithm/container.h>

#include "sql/binder/column_name.h"
#include "sql/binder/deparse.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/time_literals.h"
#include "sql/functions/registry.h"
#include "sql/functions/signature.h"
#include "sql/parser/parser.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;
using catalog::Trigger;
using catalog::TriggerState;
using namespace catalog::trigger_type;

constexpr int64_t kInsteadOfTiming = 1 << 6;

// A ColumnRef node of a WHEN clause.
struct RowReference {
  std::string row_name;
  std::string column_name;  // Empty for the whole row.
};

void append_row_references(const Node& node, std::vector<RowReference>& references) {
  if (node.has_type("ColumnRef")) {
    const std::vector<std::string> names = node["fields"].get_strings();
    references.push_back({names[0], names.size() > 1 ? names[1] : ""});
    return;
  }
  for (const Node& child : node) {
    append_row_references(child, references);
  }
}

std::vector<RowReference> list_row_references(const Node& condition) {
  std::vector<RowReference> references;
  append_row_references(condition, references);
  return references;
}

void check_row_reference(const RowReference& reference, const Trigger& trigger,
                         const Table& table) {
  const auto reject_if = [](bool is_invalid, std::string_view kind, std::string_view values) {
    if (is_invalid) {
      throw Error(sql_state::kInvalidObjectDefinition,
                  "{} trigger's WHEN condition cannot reference {}", kind, values);
    }
  };
  const bool is_new = reference.row_name == "new";
  reject_if(!trigger.has_type(kRow), "statement", "column values");
  reject_if(!is_new && trigger.has_type(kInsert), "INSERT", "OLD values");
  reject_if(is_new && trigger.has_type(kDelete), "DELETE", "NEW values");
  const auto is_referenced_and_generated = [&](const catalog::Column& column) {
    return column.is_generated() &&
           (reference.column_name.empty() || reference.column_name == column.name);
  };
  reject_if(is_new && trigger.has_type(kBefore) &&
                absl::c_any_of(table.columns, is_referenced_and_generated),
            "BEFORE", "NEW generated columns");
}

std::string read_condition(const Node& condition, const Trigger& trigger, const Table& table,
                           Context& context) {
  const BindEnvironment environment = context.make_bind_environment();
  const std::vector<RowReference> references = list_row_references(condition);
  if (absl::c_any_of(references, [](const RowReference& reference) {
        return is_system_column_name(reference.column_name);
      })) {
    throw_unsupported("a system column in a trigger's WHEN condition");
  }
  check_routine_schemas(bind_trigger_condition(condition, table, environment),
                        context.get_session());
  for (const RowReference& reference : references) {
    check_row_reference(reference, trigger, table);
  }
  const std::string text =
      deparse_definition(condition, table, environment, {.keeps_qualifiers = true});
  return resolve_time_literals(
      text, bind_trigger_condition(*parse_expression(text), table, environment).expression,
      context.get_session());
}

Oid resolve_trigger_function(const Node& function_name, Context& context) {
  const QualifiedName name = make_qualified_name(function_name.get_strings());
  context.check_database_name(name);
  const catalog::Catalog& catalog = context.get_catalog();
  if (!name.schema_name.empty() && catalog.find_schema(name.schema_name) == nullptr) {
    throw Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema_name);
  }
  for (const catalog::Routine* routine : list_named_routines(
           catalog, name.schema_name, name.name, context.get_session().get_search_path())) {
    if (!routine->list_input_types().empty()) {
      continue;
    }
    context.get_authorizer().check_privilege(routine->schema_oid, privilege::kUsage);
    context.get_authorizer().check_privilege(routine->oid, privilege::kExecute);
    if (routine->result_type_oid != types::kTrigger) {
      throw Error(sql_state::kInvalidObjectDefinition, "function {} must return type trigger",
                  name.name);
    }
    return routine->oid;
  }
  if (name.name == "suppress_redundant_updates_trigger" ||
      name.name.starts_with("tsvector_update_trigger")) {
    throw_unsupported(fmt::format("the trigger function {}", name.name));
  }
  throw Error(sql_state::kUndefinedFunction, "function {}() does not exist", name.name);
}

Trigger read_trigger(const Node& statement, const Table& table, Context& context) {
  Trigger trigger{.name = statement["trigname"].get_string(),
                  .type = static_cast<uint32_t>(statement["timing"].get_integer() |
                                                statement["events"].get_integer()) |
                          (statement["row"].get_boolean() ? kRow : 0),
                  .arguments = statement["args"].get_strings(),
                  .is_deferrable = statement["deferrable"].get_boolean(),
                  .is_initially_deferred = statement["initdeferred"].get_boolean()};
  if (trigger.has_type(kTruncate) && trigger.has_type(kRow)) {
    throw Error(sql_state::kFeatureNotSupported,
                "TRUNCATE FOR EACH ROW triggers are not supported");
  }
  if (const Node& condition = statement["whenClause"]) {
    trigger.condition = read_condition(condition, trigger, table, context);
  }
  trigger.routine_oid = resolve_trigger_function(statement["funcname"], context);
  trigger.columns = resolve_columns(table, statement["columns"].get_strings());
  for (const catalog::AttributeNumber number : trigger.columns) {
    if (absl::c_count(trigger.columns, number) > 1) {
      throw Error(sql_state::kDuplicateColumn, "column \"{}\" specified more than once",
                  table.get_column(number).name);
    }
  }
  return trigger;
}

Error make_duplicate_trigger_error(const Table& table, std::string_view name) {
  return {sql_state::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)", name,
          table.name};
}

// Replaces the trigger with the OID of `trigger`, if there is one.
void put_trigger(Table table, Trigger trigger, Context& context) {
  std::erase_if(table.triggers,
                [&](const Trigger& existing) { return existing.oid == trigger.oid; });
  if (trigger.constraint_oid != kInvalidOid) {
    check_constraint_name(table, trigger.name);
  }
  table.triggers.push_back(std::move(trigger));
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  put_inherited_table(std::move(table), LockMode::kShareRowExclusive, /*is_cascade=*/false,
                      context);
}

}  // namespace

std::string execute_create_trigger(const Node& statement, Context& context) {
  reject_fields(statement, {{"transitionRels", "a transition table"},
                            {"constrrel", "FROM in CREATE CONSTRAINT TRIGGER"}});
  context.require_cluster_version_4("CREATE TRIGGER");
  const QualifiedName name = read_range_variable(statement["relation"]);
  const catalog::Relation relation = context.open_relation(
      name, kAnyRelationKind, LockMode::kShareRowExclusive, false, privilege::kTrigger);
  if (!relation.is_table()) {
    throw Error(sql_state::kWrongObjectType, "relation \"{}\" cannot have triggers", name.name);
  }
  const Table& table = *relation.table;
  if (table.is_view()) {
    throw_unsupported("a trigger on a view");
  }
  if (statement["timing"].get_integer() == kInsteadOfTiming) {
    throw Error(sql_state::kWrongObjectType, "\"{}\" is a table", name.name)
        .with_detail("Tables cannot have INSTEAD OF triggers.");
  }
  Trigger trigger = read_trigger(statement, table, context);
  const Trigger* old_trigger = table.find_trigger(trigger.name);
  if (old_trigger != nullptr &&
      (!statement["replace"].get_boolean() || old_trigger->constraint_oid != kInvalidOid ||
       old_trigger->inherited_oid != kInvalidOid)) {
    throw make_duplicate_trigger_error(table, trigger.name);
  }
  trigger.oid = old_trigger != nullptr ? old_trigger->oid : context.allocate_oid();
  if (statement["isconstraint"].get_boolean()) {
    trigger.constraint_oid = context.allocate_oid();
  }
  put_trigger(table, std::move(trigger), context);
  return "CREATE TRIGGER";
}

std::string execute_rename_trigger(const Node& statement, Context& context) {
  const Table& table = context.open_table(statement["relation"], LockMode::kAccessExclusive);
  Trigger trigger = require_trigger(table, statement["subname"].get_string());
  const std::string& new_name = statement["newname"].get_string();
  if (trigger.inherited_oid != kInvalidOid) {
    throw_unsupported("renaming a trigger that a partition has inherited");
  }
  if (new_name != trigger.name && table.find_trigger(new_name) != nullptr) {
    throw make_duplicate_trigger_error(table, new_name);
  }
  trigger.name = new_name;
  put_trigger(table, std::move(trigger), context);
  return "ALTER TRIGGER";
}

void drop_trigger(std::vector<std::string> names, bool is_missing_ok, Context& context) {
  const std::string name = names.back();
  names.pop_back();
  const catalog::Relation relation = context.open_relation(
      make_qualified_name(names), kAnyRelationKind, LockMode::kAccessExclusive, is_missing_ok);
  if (!relation) {
    return;
  }
  if (!relation.is_table() || relation.table->find_trigger(name) == nullptr) {
    context.throw_or_send_notice(
        is_missing_ok,
        Error(sql_state::kUndefinedObject, R"(trigger "{}" for {} "{}" does not exist)", name,
              is_missing_ok ? "relation" : "table", names.back()));
    return;
  }
  Table table = *relation.table;
  if (table.find_trigger(name)->inherited_oid != kInvalidOid) {
    throw Error(sql_state::kDependentObjectsStillExist,
                "cannot drop trigger {0} on table {1} because trigger {0} on table {2} requires it",
                name, table.name, context.get_catalog().find_partitioned_table(table)->name);
  }
  std::erase_if(table.triggers, [&](const Trigger& trigger) { return trigger.name == name; });
  put_inherited_table(std::move(table), LockMode::kAccessExclusive, /*is_cascade=*/false, context);
}

const Trigger& require_trigger(const Table& table, std::string_view name) {
  const Trigger* trigger = table.find_trigger(name);
  if (trigger == nullptr) {
    throw Error(sql_state::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)", name,
                table.name);
  }
  return *trigger;
}

bool is_trigger_command(const Node& command) {
  return command["subtype"].get_string().find("Trig") != std::string::npos;
}

void apply_trigger_command(const Node& command, Table& table, Context& context) {
  const std::string& type = command["subtype"].get_string();
  const std::string& name = command["name"].get_string();
  const auto references_table = [&](Oid child_oid) {
    const Table* child = context.get_catalog().find_table(child_oid);
    return child != nullptr && child->has_foreign_key_to(table.oid);
  };
  // In PostgreSQL it would also disable the foreign keys.
  if (type == "AT_DisableTrigAll" &&
      (!table.foreign_keys.empty() || absl::c_any_of(table.child_oids, references_table))) {
    throw Error(sql_state::kFeatureNotSupported,
                "DISABLE TRIGGER ALL is not supported for a table with foreign keys")
        .with_hint("Use DISABLE TRIGGER USER, or SET session_replication_role = replica.");
  }
  if (!name.empty()) {
    require_trigger(table, name);
  }
  for (Trigger& trigger : table.triggers) {
    if (name.empty() || trigger.name == name) {
      trigger.state = type.starts_with("AT_Disable")   ? TriggerState::kDisabled
                      : type == "AT_EnableAlwaysTrig"  ? TriggerState::kAlways
                      : type == "AT_EnableReplicaTrig" ? TriggerState::kReplica
                                                       : TriggerState::kOrigin;
    }
  }
}

bool trigger_uses_column(const Trigger& trigger, const catalog::Column& column) {
  return absl::c_linear_search(trigger.columns, column.number) ||
         (!trigger.condition.empty() &&
          std::ranges::count(list_row_references(*parse_expression(trigger.condition)), column.name,
                             &RowReference::column_name) > 0);
}

}  // namespace walshift::sql::ddl
