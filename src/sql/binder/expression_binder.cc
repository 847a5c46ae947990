#include "sql/binder/expression_binder.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <unordered_map>

#include "runtime/task.h"
#include "sql/binder/collation.h"
#include "sql/binder/column_name.h"
#include "sql/binder/domain_binder.h"
#include "sql/binder/index_binder.h"
#include "sql/binder/parameter_names.h"
#include "sql/binder/record.h"
#include "sql/binder/view_binder.h"
#include "types/compare.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using types::CastContext;
using types::Value;

constexpr int64_t kMaxParameterCount = 65535;

Expression bind_constant(const Node& node, Scope& scope) {
  if (node["ival"]) {
    return make_integer(node["ival"]["ival"].get_integer());
  }
  if (node["sval"]) {
    return make_constant(types::kUnknown, Value::from_text(node["sval"]["sval"].get_string()));
  }
  if (node["boolval"]) {
    return make_boolean(node["boolval"]["boolval"].get_boolean());
  }
  if (node["fval"]) {
    const std::string& text = node["fval"]["fval"].get_string();
    if (int64_t value = 0; absl::SimpleAtoi(text, &value)) {
      return make_constant(std::in_range<int32_t>(value) ? types::kInt4 : types::kInt8,
                           Value::from_integer(value));
    }
    Value number = types::parse_text(text, types::kNumeric);
    scope.charge_growth(number.get_shared_size());  // An exponent stands for many digits.
    return make_constant(types::kNumeric, std::move(number));
  }
  if (node["bsval"]) {
    return make_constant(types::kBit,
                         types::parse_text(node["bsval"]["bsval"].get_string(), types::kBit));
  }
  return make_constant(types::kUnknown);
}

Expression bind_parameter(const Node& node, Scope& scope) {
  const int64_t number = node["number"].get_integer();
  if (scope.parameter_names != nullptr) {
    return bind_numbered_parameter(number, scope);
  }
  if (!scope.state.allows_parameters || number < 1 || number > kMaxParameterCount) {
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}", number);
  }
  std::vector<types::Type>& parameter_types = scope.state.parameter_types;
  parameter_types.resize(std::max<size_t>(parameter_types.size(), number));
  const uint32_t index = number - 1;
  return {.kind = ExpressionKind::kParameter, .type = parameter_types[index], .index = index};
}

bool ends_with_star(const Node& list) { return list.at(list.size() - 1).has_type("A_Star"); }

std::vector<OutputColumn> expand_star(const Node& fields, const Scope& scope) {
  std::vector<std::string> qualifier = fields.get_strings();
  qualifier.pop_back();
  if (qualifier.empty() && scope.relations.empty()) {
    throw Error(sql_state::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  std::vector<OutputColumn> columns =
      qualifier.empty() ? scope.list_columns() : scope.get_relation(qualifier).columns;
  scope.charge_expansion(columns);
  for (const OutputColumn& column : columns) {
    record_column_use(column, scope.state);
  }
  return columns;
}

Expression make_whole_row(const ScopeRelation& relation, const Scope& scope) {
  if (!scope.clause.allows_whole_rows) {
    throw_unsupported(fmt::format("a whole-row reference in {}", scope.clause.name));
  }
  // Its fields would have to follow later changes to the relation.
  if (relation.is_catalog_relation && scope.state.view_sources != nullptr) {
    throw_unsupported(fmt::format("a whole-row reference to \"{}\" in a view", relation.name));
  }
  if (relation.is_scalar) {
    return relation.columns[0].expression;
  }
  std::vector<OutputColumn> fields = relation.columns;
  scope.charge_expansion(fields);
  for (OutputColumn& field : fields) {
    // Column aliases do not rename the fields of a table's row.
    const catalog::Table* table = scope.state.environment.catalog.find_table(field.table_oid);
    if (relation.is_catalog_relation && table != nullptr) {
      field.name = table->get_column(field.attnum).name;
    }
  }
  Expression record = make_record(std::move(fields));
  if (!relation.is_null_extended) {
    return record;
  }
  // Only a NOT NULL column distinguishes a missing row from a row of NULLs.
  if (!relation.not_null_column_index) {
    throw_unsupported(fmt::format(
        "a whole-row reference to outer-joined \"{}\" without a NOT NULL column", relation.name));
  }
  Expression result =
      make_expression(ExpressionKind::kCase, record.type,
                      make_is_null(relation.columns[*relation.not_null_column_index].expression),
                      make_constant(record.type), record);
  result.record_fields = record.record_fields;
  return result;
}

OutputColumn resolve_column_reference(const Node& node, Scope& scope) {
  if (auto parameter = scope.parameter_names ? find_named_parameter(node, scope) : std::nullopt) {
    return *std::move(parameter);
  }
  if (!scope.clause.allows_columns) {
    throw_unsupported(fmt::format("a column reference in {}", scope.clause.name));
  }
  const std::vector<std::string> names = node["fields"].get_strings();
  const auto qualifier = std::span(names).first(names.size() - 1);
  const std::string& name = names.back();
  if (ends_with_star(node["fields"])) {
    return {make_whole_row(scope.get_relation(qualifier), scope)};
  }
  if (const OutputColumn* column = qualifier.empty()
                                       ? scope.find_column(name)
                                       : scope.get_relation(qualifier).find_column(name)) {
    record_column_use(*column, scope.state);
    return *column;
  }
  if (const ScopeRelation* relation = qualifier.empty() ? scope.find_relation(names) : nullptr) {
    return {make_whole_row(*relation, scope), name};
  }
  if (is_system_column_name(name)) {
    throw_unsupported(fmt::format("system column \"{}\"", name));
  }
  throw Error(sql_state::kUndefinedColumn, "column {} does not exist",
              qualifier.empty() ? '"' + name + '"' : qualifier.back() + '.' + name);
}

Expression bind_column_reference(const Node& node, Scope& scope) {
  return resolve_column_reference(node, scope).expression;
}

Expression bind_condition(const Node& node, std::string_view construct, Scope& scope) {
  Expression condition = bind_expression(node, scope);
  coerce_argument(condition, types::kBool, construct, scope);
  return condition;
}

Expression bind_boolean_operator(const Node& node, Scope& scope) {
  const std::string& operation = node["boolop"].get_string();
  const std::string name = operation.substr(0, operation.find('_'));
  std::vector<Expression> operands;
  for (const Node& operand : node["args"]) {
    operands.push_back(bind_condition(operand, name, scope));
  }
  return {name == "AND"  ? ExpressionKind::kAnd
          : name == "OR" ? ExpressionKind::kOr
                         : ExpressionKind::kNot,
          types::kBool, std::move(operands)};
}

Expression bind_null_test(const Node& node, Scope& scope) {
  return make_null_test(bind_expression(node["arg"], scope),
                        node["nulltesttype"].get_string() == "IS_NOT_NULL");
}

Expression bind_boolean_test(const Node& node, Scope& scope) {
  const std::string& test = node["booltesttype"].get_string();
  Expression result = bind_condition(node["arg"], "IS", scope);
  if (test.ends_with("UNKNOWN")) {
    return make_null_test(std::move(result), test.starts_with("IS_NOT"));
  }
  const bool tests_false = test.ends_with("FALSE");
  result = make_expression(ExpressionKind::kCoalesce, types::kBool, std::move(result),
                           make_boolean(tests_false));
  return tests_false != test.starts_with("IS_NOT") ? make_not(std::move(result))
                                                   : std::move(result);
}

// A set-returning call is evaluated before the select list, so it cannot be conditional.
Clause make_conditional_clause(Clause clause, std::string_view construct) {
  if (std::exchange(clause.allows_row_functions, false)) {
    clause.name = construct;
  }
  return clause;
}

Expression bind_case(const Node& node, Scope& scope) {
  const ScopedValue clause(scope.clause, make_conditional_clause(scope.clause, "CASE"));
  SharedOperands shared(scope);
  std::optional<Expression> operand;
  if (node["arg"]) {
    operand = shared.add_operand(bind_typed_expression(node["arg"], scope));
  }
  std::vector<Expression> arguments;
  for (const Node& branch : node["args"]) {
    arguments.push_back(
        operand
            ? make_operator("=", make_list(*operand, bind_expression(branch["expr"], scope)), scope)
            : bind_condition(branch["expr"], "CASE/WHEN", scope));
    arguments.push_back(bind_expression(branch["result"], scope));
  }
  arguments.push_back(node["defresult"] ? bind_expression(node["defresult"], scope)
                                        : make_constant(types::kUnknown));
  // PostgreSQL gives the ELSE result priority in choosing the type.
  std::vector<Expression*> results{&arguments.back()};
  for (size_t index = 1; index < arguments.size(); index += 2) {
    results.push_back(&arguments[index]);
  }
  const types::Type type = coerce_to_common_type(results, "CASE", scope);
  return shared.wrap_body({ExpressionKind::kCase, type, std::move(arguments)});
}

Expression bind_common_type_arguments(const Node& list, ExpressionKind kind,
                                      std::string_view construct, Scope& scope) {
  Expression result{.kind = kind, .arguments = bind_expressions(list, scope)};
  result.type = coerce_to_common_type(result.arguments, construct, scope);
  return result;
}

Expression bind_coalesce(const Node& node, Scope& scope) {
  const ScopedValue clause(scope.clause, make_conditional_clause(scope.clause, "COALESCE"));
  return bind_common_type_arguments(node["args"], ExpressionKind::kCoalesce, "COALESCE", scope);
}

Expression bind_greatest_or_least(const Node& node, Scope& scope) {
  Expression result =
      node["op"].get_string() == "IS_GREATEST"
          ? bind_common_type_arguments(node["args"], ExpressionKind::kGreatest, "GREATEST", scope)
          : bind_common_type_arguments(node["args"], ExpressionKind::kLeast, "LEAST", scope);
  types::check_comparable_type(result.type.oid);
  return result;
}

std::vector<Expression> bind_array_elements(const Node& node, Scope& scope) {
  std::vector<Expression> elements = bind_expressions(node["elements"], scope);
  for (const Expression& element : elements) {
    if (types::is_array_type(element.type.oid)) {
      throw_unsupported("a multidimensional array");
    }
  }
  return elements;
}

Expression bind_array(const Node& node, Scope& scope) {
  std::vector<Expression> elements = bind_array_elements(node, scope);
  if (elements.empty()) {
    throw Error(sql_state::kIndeterminateDatatype, "cannot determine type of empty array");
  }
  const types::Type type = coerce_to_common_type(elements, "ARRAY", scope);
  return {
      ExpressionKind::kArray, {types::get_array_type(type.oid), type.typmod}, std::move(elements)};
}

Expression bind_cast(const Node& node, Scope& scope) {
  // A view or a definition would have to depend on the domain.
  if (const BindState& state = scope.state;
      state.allows_parameters && !node.is_stored() && state.expanding_views.empty()) {
    if (const catalog::Domain* domain = find_named_domain(node["typeName"], state.environment);
        domain != nullptr && domain->has_constraints()) {
      return make_domain_cast(bind_expression(node["arg"], scope), *domain, scope);
    }
  }
  const types::Type type = bind_type_name(node["typeName"], scope.state);
  Expression result;
  if (node["arg"].has_type("A_ArrayExpr") && types::is_array_type(type.oid)) {
    result = {ExpressionKind::kArray, type, bind_array_elements(node["arg"], scope)};
    for (Expression& element : result.arguments) {
      coerce_expression(element, {types::get_element_type(type.oid), type.typmod}, scope,
                        CastContext::kExplicit);
    }
  } else {
    result = bind_expression(node["arg"], scope);
    coerce_expression(result, type, scope, CastContext::kExplicit);
  }
  return result;
}

Expression bind_collation(const Node& node, Scope& scope) {
  Expression operand = bind_expression(node["arg"], scope);
  operand.collation =
      resolve_collation(node["collname"], operand.type.oid, scope.state.environment);
  operand.has_collate_clause = true;
  return operand;
}

// A value of type name is an array of "char" that starts at 0 and is padded with zeros.
Expression bind_name_subscript(Expression name, const Node& index, Scope& scope) {
  static const Function function{
      .name = "name_subscript",
      .parameters = {types::kName, types::kInt4},
      .result_type = types::kChar,
      .evaluate = [](const FunctionCall& call) {
        const std::string_view text = call[0].get_text();
        const auto offset = static_cast<size_t>(call[1].get_integer());
        return offset > types::kMaxNameSize
                   ? types::Value()
                   : types::Value::from_integer(
                         offset < text.size() ? static_cast<uint8_t>(text[offset]) : 0);
      }};
  return make_call({&function, {types::kName, types::kInt4}, {0, 1}, types::kChar},
                   make_list(std::move(name), bind_expression(index, scope)), scope);
}

Expression bind_subscript(Expression array, const Node& indices, Scope& scope) {
  if (array.type.oid == types::kName && !indices["is_slice"].get_boolean()) {
    return bind_name_subscript(std::move(array), indices["uidx"], scope);
  }
  const types::Type element_type(types::get_element_type(array.type.oid), array.type.typmod);
  if (element_type.oid == kInvalidOid) {
    throw Error(sql_state::kDatatypeMismatch,
                "cannot subscript type {} because it does not support subscripting",
                format_type(array.type));
  }
  const auto bind_index = [&](const Node& node, int32_t default_index) {
    Expression index = node ? bind_expression(node, scope) : make_integer(default_index);
    coerce_argument(index, types::kInt4, "array subscript", scope);
    return index;
  };
  Expression upper = bind_index(indices["uidx"], INT32_MAX);
  if (!indices["is_slice"].get_boolean()) {
    return make_expression(ExpressionKind::kSubscript, element_type, std::move(array),
                           std::move(upper));
  }
  return make_expression(
      ExpressionKind::kSlice, {types::get_array_type(element_type.oid), element_type.typmod},
      std::move(array), bind_index(indices["lidx"], INT32_MIN), std::move(upper));
}

// A subscript is a path step: it selects a key of an object or an index of an array.
Expression bind_jsonb_subscript(Expression document, const Node& indices, Scope& scope) {
  if (indices["is_slice"].get_boolean()) {
    throw Error(sql_state::kDatatypeMismatch, "jsonb subscript does not support slices");
  }
  Expression step = bind_typed_expression(indices["uidx"], scope);
  if (!types::is_string_type(step.type.oid) &&
      !types::can_cast(step.type.oid, types::kInt4, types::CastContext::kImplicit)) {
    throw Error(sql_state::kDatatypeMismatch, "subscript type {} is not supported",
                format_type(step.type));
  }
  coerce_expression(step, types::kText, scope, types::CastContext::kExplicit);
  const ResolvedFunction resolved = scope.state.environment.functions.resolve_function(
      "jsonb_extract_path", std::array{document.type, step.type});
  return make_call(resolved, make_list(std::move(document), std::move(step)), scope);
}

// Leaves a final `.*` to bind_columns.
Expression bind_indirection(const Node& node, Scope& scope) {
  Expression result = bind_expression(node["arg"], scope);
  bool follows_subscript = false;
  for (const Node& step : node["indirection"]) {
    scope.add_depth(2);
    if (step.has_type("A_Indices")) {
      if (follows_subscript) {
        throw_unsupported("a multidimensional array subscript");
      }
      if (result.type.oid == types::kJsonb) {
        result = bind_jsonb_subscript(std::move(result), step, scope);
        continue;
      }
      result = bind_subscript(std::move(result), step, scope);
    } else if (step.has_type("String")) {
      const std::vector<OutputColumn> fields = expand_record(result, scope);
      const OutputColumn* field = find_column_by_name(fields, step.get_string());
      if (field == nullptr) {
        throw Error(sql_state::kUndefinedColumn,
                    "could not identify column \"{}\" in record data type", step.get_string());
      }
      result = field->expression;
    }
    follows_subscript = step.has_type("A_Indices");
  }
  return result;
}

Expression bind_row(const Node& node, Scope& scope) {
  std::vector<OutputColumn> fields;
  for (Expression& field : bind_row_fields(node, scope)) {
    coerce_unknown_to_text(field, scope);
    fields.push_back({std::move(field), fmt::format("f{}", fields.size() + 1)});
  }
  return make_record(std::move(fields));
}

[[noreturn]] Expression reject_expression(const Node& node, Scope&) {
  if (node.has_type("SetToDefault")) {
    throw Error(sql_state::kSyntaxError, "DEFAULT is not allowed in this context");
  }
  throw_unsupported(node.has_type("CurrentOfExpr") ? "WHERE CURRENT OF"
                    : node.has_type("GroupingFunc")
                        ? "GROUPING"
                        : fmt::format("expression {}", node.get_type()));
}

}  // namespace

Expression bind_expression(const Node& node, Scope& scope) {
  static const std::unordered_map<std::string_view, Expression (*)(const Node&, Scope&)> kBinders{
      {"A_ArrayExpr", bind_array},
      {"A_Const", bind_constant},
      {"A_Expr", bind_operator_expression},
      {"A_Indirection", bind_indirection},
      {"BoolExpr", bind_boolean_operator},
      {"BooleanTest", bind_boolean_test},
      {"CaseExpr", bind_case},
      {"CoalesceExpr", bind_coalesce},
      {"CollateClause", bind_collation},
      {"ColumnRef", bind_column_reference},
      {"FuncCall", bind_function_call},
      {"MinMaxExpr", bind_greatest_or_least},
      {"NullTest", bind_null_test},
      {"ParamRef", bind_parameter},
      {"RowExpr", bind_row},
      {"SQLValueFunction", bind_value_function},
      {"SubLink", bind_subquery_expression},
      {"TypeCast", bind_cast},
  };
  scope.check_stack_depth();
  if (scope.state.is_rebinding) {
    scope.charge_growth(sizeof(Expression) + (node.has_type("SubLink") ? sizeof(Query) : 0));
    runtime::yield_if_due();
  }
  const auto entry = kBinders.find(node.get_type());
  const auto bind = entry == kBinders.end() ? reject_expression : entry->second;
  const size_t sibling_depth = std::exchange(scope.state.added_depth, 0);
  Expression expression = bind_with_position(node, [&] { return bind(node, scope); });
  scope.state.added_depth = std::max(scope.state.added_depth, sibling_depth);
  expression.source = &node;
  return expression;
}

std::vector<Expression> bind_expressions(const Node& list, Scope& scope) {
  std::vector<Expression> expressions;
  expressions.reserve(list.size());
  for (const Node& node : list) {
    expressions.push_back(bind_expression(node, scope));
  }
  return expressions;
}

Expression bind_typed_expression(const Node& node, Scope& scope) {
  Expression expression = bind_expression(node, scope);
  coerce_unknown_to_text(expression, scope);
  return expression;
}

std::optional<Expression> bind_clause(const Node& node, const Clause& clause, Scope& scope,
                                      types::Type type) {
  if (!node) {
    return std::nullopt;
  }
  const ScopedValue current_clause(scope.clause, clause);
  Expression expression = bind_expression(node, scope);
  if (type.oid == types::kUnknown) {
    coerce_unknown_to_text(expression, scope);
  } else {
    coerce_argument(expression, type, clause.name, scope);
  }
  scope.state.needs_literals |= has_parameter_for_index_constant(expression, scope.state);
  return expression;
}

std::vector<OutputColumn> bind_columns(const Node& node, Scope& scope) {
  return bind_with_position(node, [&]() -> std::vector<OutputColumn> {
    if (ends_with_star(node["indirection"])) {
      return expand_record(bind_indirection(node, scope), scope);
    }
    if (ends_with_star(node["fields"])) {
      const auto record = scope.parameter_names ? find_named_parameter(node, scope) : std::nullopt;
      return record ? expand_record(record->expression, scope) : expand_star(node["fields"], scope);
    }
    std::vector<OutputColumn> columns;
    columns.push_back(node.has_type("ColumnRef")
                          ? resolve_column_reference(node, scope)
                          : OutputColumn{bind_expression(node, scope), derive_column_name(node)});
    if (node.has_type("SubLink") && columns[0].expression.kind == ExpressionKind::kScalarSubquery) {
      columns[0].name = columns[0].expression.query->outputs[0].name;  // Also expands `*`.
    }
    return columns;
  });
}

std::vector<Expression> bind_row_fields(const Node& node, Scope& scope) {
  if (!node.has_type("RowExpr")) {
    return make_list(bind_expression(node, scope));
  }
  std::vector<Expression> expressions;
  for (const Node& argument : node["args"]) {
    for (OutputColumn& column : bind_columns(argument, scope)) {
      expressions.push_back(std::move(column.expression));
    }
    check_column_count(expressions.size());
  }
  return expressions;
}

bool is_star_expansion(const Node& node) {
  return ends_with_star(node["fields"]) || ends_with_star(node["indirection"]);
}

void check_column_count(size_t column_count) {
  constexpr size_t kMaxColumnCount = 1664;
  if (column_count > kMaxColumnCount) {
    throw Error(sql_state::kTooManyColumns, "target lists can have at most {} entries",
                kMaxColumnCount);
  }
}

const std::string& get_builtin_name(const Node& qualified_name, SqlState error_state) {
  const std::string& first = qualified_name.at(0).get_string();
  if (qualified_name.size() == 1) {
    return first;
  }
  if (qualified_name.size() > 2 || (first != "pg_catalog" && first != "information_schema")) {
    throw Error(error_state, "\"{}\" does not exist", fmt::join(qualified_name.get_strings(), "."));
  }
  return qualified_name.at(1).get_string();
}

}  // namespace walshift::sql
