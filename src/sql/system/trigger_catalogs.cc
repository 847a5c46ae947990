// The relations and functions that describe triggers.
#include <fmt/ranges.h>

#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"
#include "sql/system/system_catalog.h"
#include "types/identifier.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;
using catalog::Table;
using catalog::Trigger;
using types::Value;
using namespace catalog::trigger_type;

// In the order of pg_get_triggerdef.
constexpr std::pair<uint32_t, std::string_view> kOperations[] = {
    {kInsert, "INSERT"}, {kDelete, "DELETE"}, {kUpdate, "UPDATE"}, {kTruncate, "TRUNCATE"}};

std::string_view get_timing(const Trigger& trigger) {
  return trigger.has_type(kBefore) ? "BEFORE" : "AFTER";
}

std::string_view get_level(const Trigger& trigger) {
  return trigger.has_type(kRow) ? "ROW" : "STATEMENT";
}

std::string format_operations(const Table& table, const Trigger& trigger) {
  std::vector<std::string> texts;
  for (const auto& [operation, name] : kOperations) {
    if (!trigger.has_type(operation)) {
      continue;
    }
    texts.emplace_back(name);
    for (std::string_view separator = " OF "; const auto number : trigger.columns) {
      if (operation == kUpdate) {
        texts.back() += std::exchange(separator, ", ");
        texts.back() += types::quote_identifier(table.get_column(number).name);
      }
    }
  }
  return fmt::to_string(fmt::join(texts, " OR "));
}

// Returns the name of the object `oid`, qualified if the search path does not reach it.
std::string format_object_name(Oid oid, Oid alias_type, const SessionContext& session) {
  return types::format_text(Value::from_integer(oid), alias_type, session.get_format_options());
}

std::string format_action(const Trigger& trigger, const SessionContext& session) {
  std::vector<std::string> arguments;
  arguments.reserve(trigger.arguments.size());
  for (const std::string& argument : trigger.arguments) {
    arguments.push_back(types::quote_literal(argument));
  }
  std::string name = format_object_name(trigger.routine_oid, types::kRegprocedure, session);
  name.pop_back();  // The closing parenthesis.
  return fmt::format("EXECUTE FUNCTION {}{})", name, fmt::join(arguments, ", "));
}

Value get_trigger_definition(const FunctionCall& call) {
  const Catalog& catalog = get_session_catalog(call.session);
  const auto oid = static_cast<Oid>(call[0].get_integer());
  const Table* table = catalog.find_constraint_owner(oid).table;
  const Trigger* trigger = table != nullptr ? table->find_trigger(oid) : nullptr;
  if (trigger == nullptr) {
    return {};
  }
  const bool is_pretty = call[1].get_bool();
  const bool is_constraint = trigger->constraint_oid != kInvalidOid;
  std::string text =
      fmt::format("CREATE {}TRIGGER {} {} {} ON {} ", is_constraint ? "CONSTRAINT " : "",
                  types::quote_identifier(trigger->name), get_timing(*trigger),
                  format_operations(*table, *trigger),
                  is_pretty ? format_object_name(table->oid, types::kRegclass, call.session)
                            : catalog.format_qualified_name(table->schema_oid, table->name));
  if (is_constraint) {
    text += fmt::format("{}DEFERRABLE INITIALLY {} ", trigger->is_deferrable ? "" : "NOT ",
                        trigger->is_initially_deferred ? "DEFERRED" : "IMMEDIATE");
  }
  text += fmt::format("FOR EACH {} ", get_level(*trigger));
  if (!trigger->condition.empty()) {
    text += fmt::format("WHEN ({}) ", display_trigger_condition(
                                          trigger->condition, *table,
                                          make_display_options(catalog, call.session, is_pretty)));
  }
  return Value::from_text(text + format_action(*trigger, call.session));
}

void add_trigger_rows(const Catalog&, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    for (const Trigger& trigger : table->triggers) {
      std::string arguments;
      for (const std::string& argument : trigger.arguments) {
        arguments += argument + '\0';
      }
      rows.add_row({{"oid", trigger.oid},
                    {"tgrelid", table->oid},
                    {"tgparentid", trigger.inherited_oid},
                    {"tgname", trigger.name},
                    {"tgfoid", trigger.routine_oid},
                    {"tgtype", trigger.type},
                    {"tgenabled", trigger.state},
                    {"tgconstraint", trigger.constraint_oid},
                    {"tgdeferrable", trigger.is_deferrable},
                    {"tginitdeferred", trigger.is_initially_deferred},
                    {"tgnargs", trigger.arguments.size()},
                    {"tgattr", Cell(trigger.columns, 0)},
                    {"tgargs", arguments},
                    {"tgqual", make_nullable(!trigger.condition.empty(), trigger.condition)}});
    }
  }
}

void add_standard_trigger_rows(const Catalog& catalog, RowBuilder& rows) {
  SessionContext& session = rows.get_session();
  const Authorizer authorizer(session);
  for (const auto& [oid, table] : rows.list_tables()) {
    if (!authorizer.has_privilege(
            oid, (privilege::kAllOnTable & ~privilege::kSelect) | privilege::kOwnership)) {
      continue;
    }
    std::map<uint32_t, int32_t> counts;  // By operation, timing and level.
    for (const Trigger& trigger : table->triggers) {
      const std::string& schema_name = catalog.find_schema(table->schema_oid)->name;
      const Value condition =
          trigger.condition.empty()
              ? Value()
              : Value::from_text(display_trigger_condition(trigger.condition, *table,
                                                           make_display_options(catalog, session)));
      for (const auto& [operation, name] : kOperations) {
        if (trigger.has_type(operation) && operation != kTruncate) {
          rows.add_row({{"trigger_catalog", session.get_database_name()},
                        {"trigger_schema", schema_name},
                        {"trigger_name", trigger.name},
                        {"event_manipulation", name},
                        {"event_object_catalog", session.get_database_name()},
                        {"event_object_schema", schema_name},
                        {"event_object_table", table->name},
                        {"action_order", ++counts[operation | (trigger.type & (kRow | kBefore))]},
                        {"action_condition", condition},
                        {"action_statement", format_action(trigger, session)},
                        {"action_orientation", get_level(trigger)},
                        {"action_timing", get_timing(trigger)}});
        }
      }
    }
  }
}

}  // namespace

void add_trigger_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(tables, "pg_catalog",
                {{"pg_trigger", kTriggerCatalogOid,
                  "oid:oid *tgrelid:oid tgparentid:oid=0 tgname:name tgfoid:oid tgtype:int2 "
                  "tgenabled:char tgisinternal:bool=f tgconstrrelid:oid=0 tgconstrindid:oid=0 "
                  "tgconstraint:oid tgdeferrable:bool tginitdeferred:bool tgnargs:int2 "
                  "tgattr:int2vector tgargs:bytea tgqual:pg_node_tree tgoldtable:name "
                  "tgnewtable:name",
                  add_trigger_rows}});
  add_relations(tables, "information_schema",
                {{"triggers", kInvalidOid,
                  "trigger_catalog:name ^trigger_schema:name trigger_name:name "
                  "event_manipulation:varchar event_object_catalog:name ^event_object_schema:name "
                  "*event_object_table:name action_order:int4 action_condition:varchar "
                  "action_statement:varchar action_orientation:varchar action_timing:varchar "
                  "action_reference_old_table:name action_reference_new_table:name "
                  "action_reference_old_row:name action_reference_new_row:name created:timestamptz",
                  add_standard_trigger_rows}});
  functions.add_scalar("pg_get_triggerdef",
                       {types::kOid, {types::kBool, "", Value::from_bool(false)}}, types::kText,
                       get_trigger_definition, Volatility::kStable);
  functions.add_scalar(
      "pg_trigger_depth", {}, types::kInt4,
      [](const FunctionCall& call) {
        return Value::from_integer(call.session.get_nesting().trigger_depth);
      },
      Volatility::kStable);
}

}  // namespace walshift::sql::system
