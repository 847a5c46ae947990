#include "sql/routine/trigger_function.h"

#include "sql/binder/scope.h"
#include "sql/functions/domain_fields.h"
#include "sql/nested/invocation.h"
#include "sql/plpgsql/interpreter.h"
#include "transaction/transaction.h"
#include "types/record.h"

namespace walshift::sql {
namespace {

namespace trigger_type = catalog::trigger_type;
using types::Value;

TypedValue make_row_value(const types::Row& row, const catalog::Table& table,
                          const types::RowFields& fields) {
  TypedValue result{{}, types::get_row_type(table.oid)};
  if (!row.empty()) {
    std::vector<Value> values;
    values.reserve(fields.types.size());
    for (const catalog::Column& column : table.columns) {
      if (!column.is_dropped) {
        values.push_back(row[column.number - 1]);
      }
    }
    result.value = fields.make_record(std::move(values));
  }
  return result;
}

types::Row read_returned_row(const TypedValue& result, const catalog::Table& table,
                             const types::RowFields& fields, const SessionContext& session) {
  if (!std::ranges::equal(result.value.get_record().field_types, fields.types, {}, {},
                          &types::Type::oid)) {
    throw Error(sql_state::kDatatypeMismatch,
                "returned row structure does not match the structure of the triggering table");
  }
  // The cast applies the columns' type modifiers.
  const Value record =
      result.type.oid == types::get_row_type(table.oid)
          ? result.value
          : types::cast_record(result.value.get_record(), fields, types::CastContext::kAssignment,
                               session.get_format_options());
  types::Row row(table.columns.size());
  for (size_t index = 0; const catalog::Column& column : table.columns) {
    if (!column.is_dropped) {
      row[column.number - 1] = record.get_record().fields[index++];
    }
  }
  return row;
}

// The writer checks domains with the table's constraints, which is after the BEFORE triggers.
void check_new_values(const TriggerCall& call, SessionContext& session) {
  for (const catalog::Column& column : call.table.columns) {
    if (column.domain_oid != kInvalidOid && !column.is_generated()) {
      check_domain_field(column, call.new_row[column.number - 1], session);
    }
  }
}

std::string_view get_operation_name(uint32_t operation) {
  return operation == trigger_type::kInsert   ? "INSERT"
         : operation == trigger_type::kUpdate ? "UPDATE"
         : operation == trigger_type::kDelete ? "DELETE"
                                              : "TRUNCATE";
}

Value make_argument_array(const catalog::Trigger& trigger) {
  std::vector<Value> arguments;
  std::ranges::transform(trigger.arguments, std::back_inserter(arguments), Value::from_text);
  return arguments.empty() ? Value() : Value::from_array(std::move(arguments), /*lower_bound=*/0);
}

}  // namespace

bool run_trigger_condition(const TriggerCall& call, RoutineHost& host) {
  static const VariableName kNames[] = {{0, {.name = "old"}}, {1, {.name = "new"}}};
  SqlFragment fragment = make_fragment("SELECT (" + call.trigger.condition + ")::boolean", kNames,
                                       NameConflict::kError, 0);
  // Otherwise an overload in the writer's search path could decide whether the trigger fires.
  fragment.is_stored_expression = true;
  fragment.cache_key.insert(0, 1, '\0');
  bool is_true = false;
  Invocation::run(host, nullptr, [&](Invocation& invocation) {
    const types::RowFields fields =
        invocation.get_catalog().resolve_row_type(types::get_row_type(call.table.oid));
    invocation.get_variables() = {make_row_value(call.old_row, call.table, fields),
                                  make_row_value(call.new_row, call.table, fields)};
    is_true = invocation.evaluate_fragment(fragment).value.is_true();
  });
  return is_true;
}

types::Row run_trigger(const TriggerCall& call, RoutineHost& host) {
  SessionContext& session = host.get_session();
  const catalog::Table& table = call.table;
  const catalog::Trigger& trigger = call.trigger;
  const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
  const catalog::Routine* routine = catalog->find_routine(trigger.routine_oid);
  if (routine == nullptr) {
    throw Error(sql_state::kUndefinedFunction, "the function of trigger \"{}\" has been dropped",
                trigger.name);
  }
  const types::RowFields fields = catalog->resolve_row_type(types::get_row_type(table.oid));
  const bool is_before = trigger.has_type(trigger_type::kBefore);
  const bool is_row = trigger.has_type(trigger_type::kRow);
  if (is_before && !call.new_row.empty()) {
    check_new_values(call, session);
  }
  const TypedValue table_name{Value::from_text(table.name), types::kName};
  TypedValue variables[] = {
      // In the order of plpgsql::kTriggerVariableNames.
      make_row_value(call.new_row, table, fields),
      make_row_value(call.old_row, table, fields),
      {Value::from_text(trigger.name), types::kName},
      {Value::from_text(is_before ? "BEFORE" : "AFTER"), types::kText},
      {Value::from_text(is_row ? "ROW" : "STATEMENT"), types::kText},
      {Value::from_text(get_operation_name(call.operation)), types::kText},
      {Value::from_integer(table.oid), types::kOid},
      table_name,
      table_name,
      {Value::from_text(catalog->find_schema(table.schema_oid)->name), types::kName},
      {Value::from_integer(std::ssize(trigger.arguments)), types::kInt4},
      {make_argument_array(trigger), types::get_array_type(types::kText)}};
  uint32_t& depth = session.get_nesting().trigger_depth;
  const ScopedValue next_depth(depth, depth + 1);
  TypedValue result;
  Invocation::run(host, routine, [&](Invocation& invocation) {
    result = plpgsql::run_trigger_function(CompiledRoutine::get_for_routine(*routine, *catalog),
                                           variables, invocation);
  });
  if (result.value.is_null()) {
    return {};
  }
  if (!types::is_record_type(result.type.oid)) {
    throw Error(sql_state::kDatatypeMismatch,
                "cannot return non-composite value from function returning composite type");
  }
  return is_before && is_row ? read_returned_row(result, table, fields, session) : types::Row();
}

}  // namespace walshift::sql
