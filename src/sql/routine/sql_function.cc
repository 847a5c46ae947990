#include "sql/routine/sql_function.h"

#include "runtime/task.h"
#include "sql/functions/domain_fields.h"
#include "types/record.h"

namespace walshift::sql {
namespace {

constexpr auto kAssignment = types::CastContext::kAssignment;

// Converts the rows of the last statement to the function's result type.
class RowConverter {
 public:
  // `columns` is null for a statement without rows.
  RowConverter(const std::vector<ResultColumn>* columns, RoutineResult& result,
               const Invocation& invocation)
      : columns_(columns),
        type_(result.get_type()),
        session_(invocation.get_session()),
        options_(invocation.get_session().get_format_options()) {
    const catalog::Catalog& catalog = invocation.get_catalog();
    const auto require = [&](bool condition, std::string_view detail) {
      if (!condition) {
        throw Error(sql_state::kInvalidFunctionDefinition,
                    "return type mismatch in function declared to return {}",
                    catalog.format_type(type_, invocation.get_session().get_search_path()))
            .with_detail(std::string(detail));
      }
    };
    require(columns != nullptr, "The final statement must be a SELECT or have RETURNING.");
    if (columns->size() == 1 &&
        types::can_cast(columns->front().type.oid, type_.oid, kAssignment)) {
      // Such a column is the whole result, also if that is a record.
      fields_ = result.find_fields() != nullptr && type_.oid == types::kRecord
                    ? std::optional(*result.find_fields())
                    : std::nullopt;
      is_whole_value_ = true;
      return;
    }
    require(types::is_record_type(type_.oid), "The final statement must return one such column.");
    fields_ = result.find_fields() != nullptr ? *result.find_fields() : describe_columns(*columns);
    require(std::ranges::equal(*columns, fields_->types,
                               [](const ResultColumn& column, types::Type type) {
                                 return types::can_cast(column.type.oid, type.oid, kAssignment);
                               }),
            "The final statement must return one column of a matching type per field.");
  }

  types::Value convert_row(std::span<const types::Value> row) const {
    if (is_whole_value_) {
      return fields_ && !row[0].is_null()
                 ? types::cast_record(row[0].get_record(), *fields_, kAssignment, options_)
                 : convert_column(row, 0, type_);
    }
    types::Row values;
    values.reserve(row.size());
    for (const types::Type& type : fields_->types) {
      values.push_back(convert_column(row, values.size(), type));
    }
    types::Value record = fields_->make_record(std::move(values));
    check_domain_fields(type_.oid, record, session_, *columns_);
    return record;
  }

 private:
  types::Value convert_column(std::span<const types::Value> row, size_t index,
                              types::Type type) const {
    return types::cast_value(row[index], (*columns_)[index].type.oid, type, kAssignment, options_);
  }

  const std::vector<ResultColumn>* columns_;
  const types::Type type_;
  SessionContext& session_;
  const types::FormatOptions& options_;
  std::optional<types::RowFields> fields_;
  bool is_whole_value_ = false;
};

std::vector<SqlFragment> split_sql_function(const catalog::Routine& routine) {
  std::vector<VariableName> names;
  for (const catalog::RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_input()) {
      const auto slot = static_cast<uint32_t>(names.size());
      names.push_back({slot, {routine.name, parameter.name, slot + 1}});
    }
  }
  std::vector<SqlFragment> fragments;
  for (Statement& statement : parse_sql(routine.body)) {
    fragments.push_back(make_fragment(std::move(statement.text), names, NameConflict::kUseColumn,
                                      static_cast<uint32_t>(fragments.size())));
  }
  return fragments;
}

void bind_arguments(const FunctionCall& call, Invocation& invocation) {
  invocation.get_variables().reserve(call.arguments.size());
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    check_value_depth(call[index], call.argument_types[index].oid);
    invocation.get_variables().push_back({call[index], call.argument_types[index].oid});
  }
}

void run_last_statement(const SqlFragment& statement, bool returns_set, Invocation& invocation,
                        RoutineResult& result) {
  if (const PlanPtr plan = returns_set ? nullptr : invocation.prepare_fragment(statement);
      Invocation::is_simple_expression(plan.get())) {
    const RowConverter converter(&plan->get_result_columns(), result, invocation);
    const types::Value value = invocation.evaluate_fragment(statement).value;
    return result.add_value(converter.convert_row({&value, 1}));
  }
  const NestedCursor query = invocation.open_fragment(statement);
  const RowConverter converter(query.find_columns(), result, invocation);
  for (bool needs_row = true; needs_row && query.cursor->fetch_row(); needs_row = returns_set) {
    runtime::yield_if_due();
    result.add_value(converter.convert_row(query.cursor->get_row()));
  }
}

// Calls `process_statement` with each statement and whether it gives the result.
void visit_statements(const CompiledRoutine& compiled, Invocation& invocation,
                      RoutineResult& result, const auto& process_statement) {
  size_t number = 0;
  try {
    const std::vector<SqlFragment>& statements = compiled.get_body(split_sql_function);
    const bool is_void = result.get_type().oid == types::kVoid;
    if (statements.empty() && !is_void) {
      [[maybe_unused]] const RowConverter refusal(nullptr, result, invocation);
    }
    for (const SqlFragment& statement : statements) {
      runtime::yield_if_due();
      process_statement(statement, ++number == statements.size() && !is_void);
    }
  } catch (Error& error) {
    add_error_context(error, fmt::format("SQL function \"{}\" statement {}",
                                         compiled.get_routine().name, number));
    throw;
  }
}

}  // namespace

void run_sql_function(const CompiledRoutine& compiled, const FunctionCall& call,
                      Invocation& invocation, RoutineResult& result) {
  bind_arguments(call, invocation);
  visit_statements(compiled, invocation, result, [&](const SqlFragment& statement, bool is_result) {
    if (is_result) {
      run_last_statement(statement, compiled.get_routine().returns_set, invocation, result);
    } else {
      drain_cursor(*invocation.open_fragment(statement).cursor);
    }
  });
}

void validate_sql_function(const CompiledRoutine& compiled, Invocation& invocation) {
  const catalog::Routine& routine = compiled.get_routine();
  const std::vector<Oid> input_oids = routine.list_input_types();
  if (std::ranges::any_of(input_oids, types::is_polymorphic_type)) {
    compiled.get_body(split_sql_function);
    return;
  }
  const std::vector<types::Type> argument_types(input_oids.begin(), input_oids.end());
  const types::Row arguments(input_oids.size());
  const FunctionCall call{invocation.get_session(), arguments, argument_types,
                          routine.result_type_oid};
  RoutineResult result(compiled, call);
  bind_arguments(call, invocation);
  visit_statements(compiled, invocation, result, [&](const SqlFragment& statement, bool is_result) {
    const PlanPtr plan = invocation.prepare_fragment(statement);
    if (is_result) {
      [[maybe_unused]] const RowConverter check(
          plan != nullptr && plan->returns_rows() ? &plan->get_result_columns() : nullptr, result,
          invocation);
    }
  });
}

}  // namespace walshift::sql
