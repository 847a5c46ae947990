#include "sql/binder/record.h"

#include <algorithm>

#include "sql/binder/collation.h"

namespace walshift::sql {
namespace {

using types::Value;

// The expansion of a row comparison nests by up to four levels per field.
constexpr size_t kMaxComparedFieldCount = 100;

// The last argument is the array of field names.
const Function kMakeRecord{
    .name = "row", .is_strict = false, .evaluate = [](const FunctionCall& call) {
      types::Record record{.fields = {call.arguments.begin(), call.arguments.end() - 1},
                           .field_names = call.arguments.back()};
      for (const types::Type& type : call.argument_types.first(record.fields.size())) {
        record.field_types.push_back(type.oid);
      }
      return Value::from_record(std::move(record));
    }};

const Function kGetField{.name = "get_field", .evaluate = [](const FunctionCall& call) {
                           return call[0].get_record().fields.at(call[1].get_integer());
                         }};

// A variable can hold a value of a row type from before an ALTER TABLE.
const Function kGetRowField{
    .name = "get_field", .evaluate = [](const FunctionCall& call) {
      const types::Record& record = call[0].get_record();
      const auto index = static_cast<size_t>(call[1].get_integer());
      if (index >= record.fields.size() || record.field_types[index] != call.result_type.oid) {
        throw Error(sql_state::kDatatypeMismatch,
                    "field {} of a row no longer matches the definition of its type", index + 1);
      }
      return record.fields[index];
    }};

// The second argument is true for IS NOT NULL.
const Function kTestNullFields{
    .name = "test_null_fields", .is_strict = false, .evaluate = [](const FunctionCall& call) {
      const auto matches = [&](const Value& value) {
        return value.is_null() != call[1].get_bool();
      };
      return Value::from_bool(call[0].is_null()
                                  ? matches(call[0])
                                  : std::ranges::all_of(call[0].get_record().fields, matches));
    }};

Expression make_internal_call(const Function& function, types::Type type,
                              std::vector<Expression> arguments) {
  return {.kind = ExpressionKind::kCall,
          .type = type,
          .arguments = std::move(arguments),
          .function = &function};
}

void check_field_counts(size_t left_count, size_t right_count) {
  if (left_count != right_count) {
    throw Error(sql_state::kSyntaxError, "unequal number of entries in row expressions: {} and {}",
                left_count, right_count);
  }
  if (left_count == 0) {
    throw_unsupported("comparison of rows of zero length");
  }
  if (left_count > kMaxComparedFieldCount) {
    throw Error(sql_state::kTooManyColumns, "row comparison has {} fields, the maximum is {}",
                left_count, kMaxComparedFieldCount);
  }
}

Expression compare_fields(std::string_view operator_name, Expression left, Expression right,
                          Scope& scope) {
  Expression result =
      make_operator(operator_name, make_list(std::move(left), std::move(right)), scope);
  if (result.type.oid != types::kBool) {
    throw Error(sql_state::kDatatypeMismatch, "operator {} must yield type boolean, not type {}",
                operator_name, format_type(result.type));
  }
  return result;
}

// (a, b) < (x, y) becomes a <= x AND (a < x OR b < y), whose first term can bound an index scan.
Expression make_row_ordering(std::string_view operator_name, std::span<Expression> left,
                             std::span<Expression> right, Scope& scope) {
  if (left.size() == 1) {
    return compare_fields(operator_name, std::move(left[0]), std::move(right[0]), scope);
  }
  scope.add_depth(4);
  SharedOperands shared(scope);
  const Expression left_field = shared.add_operand(std::move(left[0]));
  const Expression right_field = shared.add_operand(std::move(right[0]));
  const std::string strict_name(operator_name.substr(0, 1));
  Expression bound = compare_fields(strict_name + "=", left_field, right_field, scope);
  Expression remainder = make_junction(
      ExpressionKind::kOr,
      make_list(compare_fields(strict_name, left_field, right_field, scope),
                make_row_ordering(operator_name, left.subspan(1), right.subspan(1), scope)));
  return shared.wrap_body(
      make_junction(ExpressionKind::kAnd, make_list(std::move(bound), std::move(remainder))));
}

}  // namespace

Expression make_record(std::vector<OutputColumn> fields) {
  Expression record = make_internal_call(kMakeRecord, types::kRecord, {});
  auto descriptions = std::make_shared<std::vector<RecordField>>();
  std::vector<Value> names;
  for (OutputColumn& field : fields) {
    names.push_back(Value::from_text(field.name));
    Expression column = make_constant(field.expression.type);
    inherit_collation(column, field.expression);
    descriptions->push_back({std::move(field.name), column.type, column.collation});
    record.arguments.push_back(std::move(field.expression));
  }
  record.arguments.push_back(make_constant(types::kTextArray, Value::from_array(std::move(names))));
  record.record_fields = std::move(descriptions);
  return record;
}

std::shared_ptr<const std::vector<RecordField>> make_record_fields(const types::RowFields& fields) {
  auto result = std::make_shared<std::vector<RecordField>>();
  for (const Value& name : fields.names.get_array().elements) {
    result->push_back({std::string(name.get_text()), fields.types[result->size()]});
  }
  return result;
}

std::shared_ptr<const std::vector<RecordField>> find_record_fields(const Expression& record,
                                                                   const Scope& scope) {
  if (!types::is_row_type(record.type.oid)) {
    return record.record_fields;
  }
  const catalog::Catalog& catalog = scope.state.environment.catalog;
  // Its fields would have to follow later changes to the table.
  if (const catalog::Table* table = catalog.find_table(types::get_defining_oid(record.type.oid));
      table != nullptr &&
      (scope.state.view_sources != nullptr || !scope.clause.allows_subqueries)) {
    throw_unsupported(fmt::format("the row type of \"{}\" in a stored definition", table->name));
  }
  return make_record_fields(catalog.resolve_row_type(record.type.oid));
}

std::vector<OutputColumn> expand_record(const Expression& record, const Scope& scope) {
  const auto fields = find_record_fields(record, scope);
  if (fields == nullptr) {
    throw Error(sql_state::kWrongObjectType, "cannot select a field from a value of type {}",
                format_type(record.type));
  }
  if (record.function != &kMakeRecord) {
    scope.charge_expansion(record, fields->size());
  }
  std::vector<OutputColumn> columns;
  for (const RecordField& field : *fields) {
    const size_t index = columns.size();
    if (record.function == &kMakeRecord) {
      columns.push_back({record.arguments[index], field.name});
      continue;
    }
    columns.push_back(
        {make_internal_call(types::is_row_type(record.type.oid) ? kGetRowField : kGetField,
                            field.type, make_list(record, make_integer(index))),
         field.name});
    columns.back().expression.collation = field.collation;
  }
  return columns;
}

Expression make_null_test(Expression operand, bool is_negated) {
  if (types::is_record_type(operand.type.oid)) {
    return make_internal_call(kTestNullFields, types::kBool,
                              make_list(std::move(operand), make_boolean(is_negated)));
  }
  Expression test = make_is_null(std::move(operand));
  return is_negated ? make_not(std::move(test)) : std::move(test);
}

Expression make_row_comparison(std::string_view operator_name, std::vector<Expression> left,
                               std::vector<Expression> right, Scope& scope) {
  check_field_counts(left.size(), right.size());
  if (left.size() == 1 || operator_name == "<" || operator_name == "<=" || operator_name == ">" ||
      operator_name == ">=") {
    return make_row_ordering(operator_name, left, right, scope);
  }
  if (operator_name != "=" && operator_name != "<>") {
    throw_unsupported(fmt::format("row comparison with operator {}", operator_name));
  }
  std::vector<Expression> terms;
  for (size_t index = 0; index < left.size(); ++index) {
    terms.push_back(
        compare_fields(operator_name, std::move(left[index]), std::move(right[index]), scope));
  }
  return make_junction(operator_name == "=" ? ExpressionKind::kAnd : ExpressionKind::kOr,
                       std::move(terms));
}

Expression make_distinct_test(std::vector<Expression> left, std::vector<Expression> right,
                              Scope& scope) {
  check_field_counts(left.size(), right.size());
  std::vector<Expression> terms;
  for (size_t index = 0; index < left.size(); ++index) {
    SharedOperands shared(scope);
    const Expression left_field = shared.add_operand(std::move(left[index]));
    const Expression right_field = shared.add_operand(std::move(right[index]));
    terms.push_back(shared.wrap_body(make_expression(
        ExpressionKind::kCoalesce, types::kBool,
        make_not(compare_fields("=", left_field, right_field, scope)),
        compare_fields("<>", make_is_null(left_field), make_is_null(right_field), scope))));
  }
  return make_junction(ExpressionKind::kOr, std::move(terms));
}

}  // namespace walshift::sql
