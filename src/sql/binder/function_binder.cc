#include <algorithm>

#include "runtime/task.h"
#include "sql/binder/column_name.h"
#include "sql/binder/equality.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/grouping.h"
#include "sql/binder/record.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/traversal.h"
#include "sql/functions/extensions.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

const std::string& get_function_name(const Node& node) {
  return node["funcname"].at(node["funcname"].size() - 1).get_string();
}

// The functions of an extension are visible with any search path, so that stored expressions need
// no schema.
void check_function_schema(const Node& node, const catalog::Catalog& catalog) {
  const Node& names = node["funcname"];
  const std::string& name = get_function_name(node);
  const AvailableExtension* extension = find_called_extension(names.get_strings());
  const catalog::Schema* schema =
      extension != nullptr ? find_installed_extension(catalog, extension->name).schema : nullptr;
  if (extension != nullptr && schema == nullptr) {
    throw Error(sql_state::kUndefinedFunction, "function {} does not exist", name)
        .with_hint(fmt::format("Run CREATE EXTENSION \"{}\".", extension->name));
  }
  if (extension != nullptr && std::ranges::count(extension->unsupported_function_names, name) > 0) {
    throw_unsupported("function " + name);
  }
  if (schema == nullptr || names.size() != 2 || names.at(0).get_string() != schema->name) {
    get_builtin_name(names, sql_state::kUndefinedFunction);
  }
}

std::vector<Expression> bind_arguments(const Node& node, Scope& scope) {
  std::vector<Expression> arguments;
  for (const Node& argument : node["args"]) {
    arguments.push_back(
        bind_expression(argument.has_type("NamedArgExpr") ? argument["arg"] : argument, scope));
  }
  return arguments;
}

// Returns an empty list if all arguments are positional.
std::vector<std::string> list_argument_names(const Node& node) {
  constexpr size_t kMaxArgumentCount = 100;
  if (node["args"].size() > kMaxArgumentCount) {
    throw Error(sql_state::kProgramLimitExceeded,
                "cannot pass more than {} arguments to a function", kMaxArgumentCount);
  }
  std::vector<std::string> names;
  bool has_names = false;
  for (const Node& argument : node["args"]) {
    if (argument.has_type("NamedArgExpr")) {
      const std::string& name = argument["name"].get_string();
      if (std::ranges::count(names, name) > 0) {
        throw Error(sql_state::kSyntaxError, "argument name \"{}\" used more than once", name);
      }
      names.push_back(name);
      has_names = true;
    } else if (has_names) {
      throw Error(sql_state::kSyntaxError, "positional argument cannot follow named argument");
    } else {
      names.emplace_back();
    }
  }
  return has_names ? names : std::vector<std::string>();
}

Expression resolve_call(const Node& node, std::vector<Expression> arguments, Scope& scope) {
  const std::string& name = get_function_name(node);
  const std::vector<std::string> names = list_argument_names(node);
  const UserOverloads user_overloads = find_user_overloads(node, scope);
  // A type name with one argument, such as text(1), is a cast.
  if (const types::TypeInfo* type = types::find_type_by_name(name);
      type != nullptr && user_overloads.functions.empty() &&
      type->category != types::Category::kPseudo && arguments.size() == 1 && names.empty() &&
      types::can_cast(arguments[0].type.oid, type->oid, types::CastContext::kExplicit)) {
    coerce_expression(arguments[0], type->oid, scope, types::CastContext::kExplicit);
    return std::move(arguments[0]);
  }
  if (const Oid type = find_called_enum(node, scope.state.environment);
      type != kInvalidOid && user_overloads.functions.empty() &&
      types::can_cast(arguments[0].type.oid, type, types::CastContext::kExplicit)) {
    // The stored text would be resolved with its reader's search path.
    if (scope.state.view_sources != nullptr) {
      throw_unsupported("a cast in the form of a call to an enum in a view");
    }
    coerce_expression(arguments[0], type, scope, types::CastContext::kExplicit);
    return std::move(arguments[0]);
  }
  const ResolvedFunction resolved = scope.state.environment.functions.resolve_function(
      name, list_types(arguments), names, node["func_variadic"].get_boolean(), user_overloads);
  return resolved.function->routine != nullptr
             ? make_routine_call(node, resolved, std::move(arguments), scope)
             : make_call(resolved, std::move(arguments), scope);
}

// Throws 42809 if a call that is not an aggregate has aggregate syntax.
void reject_aggregate_syntax(const Node& node) {
  static constexpr std::pair<std::string_view, std::string_view> kSyntax[] = {
      {"agg_star", "*"},
      {"agg_distinct", "DISTINCT"},
      {"agg_order", "ORDER BY"},
      {"agg_filter", "FILTER"},
      {"over", "OVER"}};
  for (const auto& [field_name, syntax] : kSyntax) {
    if (node[field_name]) {
      throw Error(sql_state::kWrongObjectType, "{} specified, but {} is not an aggregate function",
                  syntax, get_function_name(node));
    }
  }
}

Expression bind_plain_call(const Node& node, Scope& scope) {
  Expression call = resolve_call(node, bind_arguments(node, scope), scope);
  reject_aggregate_syntax(node);
  return call;
}

Expression bind_aggregate_function(const Node& node, Scope& scope) {
  Expression call = resolve_call(node, bind_arguments(node, scope), scope);
  if (call.arguments.empty() && !node["agg_star"]) {
    throw Error(sql_state::kWrongObjectType,
                "{}(*) must be used to call a parameterless aggregate function",
                call.function->name);
  }
  return call;
}

// Not inlined, because bind_function_call recurses and its stack frame must stay small.
[[gnu::noinline]] Expression bind_aggregate(const Node& node, Scope& scope) {
  const Clause enclosing_clause = scope.clause;
  const ScopedValue clause(scope.clause, {"aggregate function arguments"});
  AggregateCall aggregate{.call = bind_aggregate_function(node, scope),
                          .is_distinct = node["agg_distinct"].get_boolean(),
                          .filter = bind_clause(node["agg_filter"], {"FILTER"}, scope)};
  std::vector<Expression> inputs = aggregate.call.arguments;
  if (aggregate.is_distinct) {
    for (const Expression& input : inputs) {
      types::check_comparable_type(input.type.oid);
    }
  }
  for (const Node& sort_by : node["agg_order"]) {
    SortKey& key = aggregate.order_by.emplace_back(bind_sort_direction(sort_by));
    key.expression = bind_typed_expression(sort_by["node"], scope);
    types::check_comparable_type(key.expression.type.oid);
    const auto is_key = [&](const Expression& argument) {
      return are_expressions_equal(argument, key.expression) ||
             (argument.kind == ExpressionKind::kCast && !argument.is_explicit &&
              are_expressions_equal(argument.arguments[0], key.expression));
    };
    if (aggregate.is_distinct && std::ranges::none_of(aggregate.call.arguments, is_key)) {
      throw Error(
          sql_state::kInvalidColumnReference,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    inputs.push_back(key.expression);
  }
  if (aggregate.filter) {
    inputs.push_back(*aggregate.filter);
  }
  if (reads_only_outer_columns(inputs, scope)) {
    throw_unsupported("an aggregate over the columns of an outer query");
  }
  if (!enclosing_clause.allows_aggregates) {
    throw Error(sql_state::kGroupingError, "aggregate functions are not allowed in {}",
                enclosing_clause.name);
  }
  std::vector<AggregateCall>& aggregates = scope.query->aggregates;
  for (const AggregateCall& other : aggregates) {
    runtime::yield_if_due();
    if (are_calls_equal(other, aggregate) && std::ranges::none_of(inputs, has_volatile_call)) {
      return make_variable_for(other.call, other.variable);
    }
  }
  aggregate.variable = scope.allocate_variable(aggregate.call.type);
  aggregates.push_back(std::move(aggregate));
  return make_variable_for(aggregates.back().call, aggregates.back().variable);
}

[[gnu::noinline]] Expression bind_window_call(const Node& node, Scope& scope) {
  const std::string& name = get_function_name(node);
  if (!node["over"]) {
    throw Error(sql_state::kWrongObjectType, "window function {} requires an OVER clause", name);
  }
  if (!scope.clause.allows_windows) {
    throw Error(sql_state::kWindowingError, "window functions are not allowed in {}",
                scope.clause.name);
  }
  if (node["agg_distinct"] || node["agg_order"]) {
    throw_unsupported("DISTINCT or ORDER BY in the arguments of a window function");
  }
  const ScopedValue clause(scope.clause,
                           {.name = "window function calls", .allows_aggregates = true});
  WindowCall window;
  if (is_window_function(name)) {
    if (node["agg_filter"]) {
      throw_unsupported("FILTER for a non-aggregate window function");
    }
    window = resolve_window_function(name, bind_expressions(node["args"], scope), scope);
  } else {
    window.call = bind_aggregate_function(node, scope);
    window.filter = bind_clause(node["agg_filter"], {"FILTER"}, scope);
  }
  bind_window_definition(node["over"], window, scope);
  // Equal volatile keys and outputs share a result, which distinct parameters would prevent.
  scope.state.needs_literals |=
      std::ranges::any_of(window.partition_by, has_volatile_call) ||
      std::ranges::any_of(window.order_by, has_volatile_call, &SortKey::expression);
  for (const WindowCall& other : scope.query->windows) {
    runtime::yield_if_due();
    if (are_calls_equal(other, window) && !has_volatile_call(window.call) &&
        !(window.filter && has_volatile_call(*window.filter))) {
      return make_variable_for(other.call, other.variable);
    }
  }
  window.variable = scope.allocate_variable(window.call.type);
  const WindowCall& added = scope.query->windows.emplace_back(std::move(window));
  return make_variable_for(added.call, added.variable);
}

// Moves a set-returning call of the select list to the query, and returns its current row.
[[gnu::noinline]] Expression add_row_function(Expression& call, Scope& scope) {
  if (!scope.clause.allows_row_functions) {
    throw_unsupported(fmt::format("a set-returning function in {}", scope.clause.name));
  }
  std::vector<RowFunction>& functions = scope.query->row_functions;
  for (const RowFunction& other : functions) {
    runtime::yield_if_due();
    if (reads_variables(call, other.variables)) {
      throw_unsupported("a set-returning function in the arguments of another");
    }
    // Parameters in place of equal literals would make equal calls differ.
    scope.state.needs_literals |= other.call.function == call.function && has_volatile_call(call);
  }
  std::vector<OutputColumn> columns = describe_function_columns(call, {});
  const VariableRange variables = scope.allocate_columns(columns, /*is_from_item=*/false);
  const auto equal = std::ranges::find_if(
      functions, [&](const RowFunction& other) { return are_expressions_equal(other.call, call); });
  // Each volatile subquery has a result of its own.
  const auto is_volatile_subquery = [](const Expression& node) {
    return node.query && has_volatile_call(node);
  };
  if (equal == functions.end() || contains_node(call, is_volatile_subquery)) {
    functions.push_back({std::move(call), variables});
  } else {
    for (size_t index = 0; index < columns.size(); ++index) {
      columns[index].expression.index = equal->variables.first + index;
    }
  }
  return columns.size() == 1 ? std::move(columns[0].expression) : make_record(std::move(columns));
}

bool is_plain_call(const Node& node, const Scope& scope) {
  const bool is_user_defined = !find_user_overloads(node, scope).functions.empty();
  if (!is_user_defined) {
    check_function_schema(node, scope.state.environment.catalog);
  }
  if (node["agg_within_group"]) {
    throw_unsupported("WITHIN GROUP");
  }
  const std::string& name = get_function_name(node);
  return is_user_defined ||
         (!is_window_function(name) && !scope.state.environment.functions.is_aggregate(name));
}

}  // namespace

bool has_volatile_call(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    bool is_found = node.function != nullptr && node.function->volatility == Volatility::kVolatile;
    if (node.query) {
      visit_query_expressions(get_mutable_query(node.query), [&](const Expression& root) {
        is_found = is_found || has_volatile_call(root);
      });
    }
    return is_found;
  });
}

Expression bind_function_call(const Node& node, Scope& scope) {
  if (!is_plain_call(node, scope)) {
    return node["over"] || is_window_function(get_function_name(node))
               ? bind_window_call(node, scope)
               : bind_aggregate(node, scope);
  }
  Expression call = bind_plain_call(node, scope);
  if (call.function != nullptr && call.function->is_set_returning()) {
    return add_row_function(call, scope);
  }
  return call;
}

Expression bind_table_function(const Node& node, Scope& scope) {
  return bind_with_position(node, [&] {
    return node.has_type("FuncCall") && is_plain_call(node, scope)
               ? bind_plain_call(node, scope)
               : bind_typed_expression(node, scope);
  });
}

Expression bind_value_function(const Node& node, Scope& scope) {
  std::string name = get_value_function_name(node);
  const Oid time_type = name == "current_timestamp" ? types::kTimestamptz
                        : name == "localtimestamp"  ? types::kTimestamp
                        : name == "current_date"    ? types::kDate
                        : name == "localtime"       ? types::kTime
                                                    : kInvalidOid;
  if (time_type != kInvalidOid) {
    name = "now";
  } else if (name == "current_time") {
    throw_unsupported("CURRENT_TIME");
  } else if (name == "current_role" || name == "user") {
    name = "current_user";
  } else if (name == "current_catalog") {
    name = "current_database";
  }
  Expression call =
      make_call(scope.state.environment.functions.resolve_function(name, {}), {}, scope);
  if (time_type != kInvalidOid) {
    constexpr int32_t kMaxPrecision = 6;
    coerce_expression(call,
                      {time_type, std::min<int32_t>(node["typmod"].get_integer(), kMaxPrecision)},
                      scope, types::CastContext::kExplicit);
  }
  return call;
}

std::vector<OutputColumn> describe_function_columns(const Expression& call, std::string_view name) {
  if (call.record_fields == nullptr || call.function == nullptr ||
      call.function->output_columns.empty()) {
    return {{make_variable_for(call, 0), std::string(name)}};
  }
  std::vector<OutputColumn> columns;
  for (const RecordField& field : *call.record_fields) {
    columns.push_back({make_constant(field.type), field.name});
  }
  return columns;
}

SortKey bind_sort_direction(const Node& sort_by) {
  SortKey key{.is_descending = sort_by["sortby_dir"].get_string() == "SORTBY_DESC"};
  if (sort_by["useOp"]) {
    const std::string& name = get_builtin_name(sort_by["useOp"], sql_state::kUndefinedFunction);
    if (name != "<" && name != ">") {
      throw Error(sql_state::kWrongObjectType, "operator {} is not a valid ordering operator",
                  name);
    }
    key.is_descending = name == ">";
  }
  key.nulls_first = read_key_order(key.is_descending, sort_by["sortby_nulls"]).are_nulls_first;
  return key;
}

}  // namespace walshift::sql
