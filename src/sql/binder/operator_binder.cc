#include <algorithm>
#include <unordered_map>

#include "sql/binder/collation.h"
#include "sql/binder/ctid_ranges.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/record.h"

namespace walshift::sql {
namespace {

const std::string& get_operator_name(const Node& node) {
  return get_builtin_name(node["name"], sql_state::kUndefinedFunction);
}

std::vector<Expression> bind_operands(const Node& node, Scope& scope) {
  std::vector<Expression> operands;
  for (const std::string_view side : {"lexpr", "rexpr"}) {
    if (node[side]) {
      operands.push_back(bind_expression(node[side], scope));
    }
  }
  return operands;
}

bool has_row_operands(const Node& node) {
  return node["lexpr"].has_type("RowExpr") && node["rexpr"].has_type("RowExpr");
}

std::vector<Expression> share_fields(std::vector<Expression> fields, SharedOperands& shared,
                                     Scope& scope) {
  scope.add_depth(fields.size());
  for (Expression& field : fields) {
    field = shared.add_operand(std::move(field));
  }
  return fields;
}

std::vector<Expression> bind_shared_fields(const Node& node, SharedOperands& shared, Scope& scope) {
  return share_fields(bind_row_fields(node, scope), shared, scope);
}

Expression bind_plain_operator(const Node& node, Scope& scope) {
  if (node["lexpr"].has_type("RowExpr") &&
      node["rexpr"]["subLinkType"].get_string() == "EXPR_SUBLINK") {
    throw_unsupported("comparison of a row with a subquery, other than by IN, ANY or ALL,");
  }
  if (!has_row_operands(node)) {
    return make_operator(get_operator_name(node), bind_operands(node, scope), scope);
  }
  std::vector<Expression> left = bind_row_fields(node["lexpr"], scope);
  return make_row_comparison(get_operator_name(node), std::move(left),
                             bind_row_fields(node["rexpr"], scope), scope);
}

// `any` is a kAnyElement or kAnyRow expression, whose last argument is the comparison.
Expression apply_quantifier(Expression any, bool is_all) {
  if (!is_all) {
    return any;
  }
  any.arguments.back() = make_not(std::move(any.arguments.back()));
  return make_not(std::move(any));
}

Expression make_array_comparison(std::string_view name, bool is_all, Expression operand,
                                 Expression array, Scope& scope) {
  if (array.type.oid == types::kUnknown) {
    const types::Type operand_types[] = {operand.type, types::kUnknown};
    const Oid element_type = scope.state.environment.functions.resolve_operator(name, operand_types)
                                 .argument_types[1]
                                 .oid;
    coerce_expression(array, types::get_array_type(element_type), scope);
  }
  if (!types::is_array_type(array.type.oid)) {
    throw Error(sql_state::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  SharedOperands shared(scope);
  Expression element =
      allocate_variable_for(make_constant(types::get_element_type(array.type.oid)), scope);
  copy_collation(element, array);
  Expression any =
      make_expression(ExpressionKind::kAnyElement, types::kBool, std::move(array),
                      make_row_comparison(name, make_list(shared.add_operand(std::move(operand))),
                                          make_list(element), scope));
  any.index = element.index;
  return shared.wrap_body(apply_quantifier(std::move(any), is_all));
}

Expression bind_array_comparison(const Node& node, Scope& scope) {
  std::vector<Expression> operands = bind_operands(node, scope);
  return make_array_comparison(get_operator_name(node), node["kind"].get_string() == "AEXPR_OP_ALL",
                               std::move(operands[0]), std::move(operands[1]), scope);
}

Expression bind_distinct_test(const Node& node, Scope& scope) {
  const bool tests_difference = node["kind"].get_string() == "AEXPR_DISTINCT";
  // A comparison with NULL needs no equality operator.
  if (node["lexpr"]["isnull"] || node["rexpr"]["isnull"]) {
    Expression test =
        make_is_null(bind_expression(node[node["lexpr"]["isnull"] ? "rexpr" : "lexpr"], scope));
    return tests_difference ? make_not(std::move(test)) : std::move(test);
  }
  const auto bind_side = [&](const Node& side) {
    return has_row_operands(node) ? bind_row_fields(side, scope)
                                  : make_list(bind_expression(side, scope));
  };
  std::vector<Expression> left = bind_side(node["lexpr"]);
  Expression test = make_distinct_test(std::move(left), bind_side(node["rexpr"]), scope);
  return tests_difference ? std::move(test) : make_not(std::move(test));
}

Expression bind_nullif(const Node& node, Scope& scope) {
  std::vector<Expression> operands = bind_operands(node, scope);
  const ResolvedFunction equality =
      scope.state.environment.functions.resolve_operator("=", list_types(operands));
  // PostgreSQL compares dates with timestamps without a cast, so the first operand keeps its type.
  const Oid type = operands[0].type.oid;
  if (type != types::kDate && type != types::kTimestamp) {
    coerce_expression(operands[0], equality.argument_types[0], scope);
  }
  SharedOperands shared(scope);
  const Expression value = operands[0] = shared.add_operand(std::move(operands[0]));
  return shared.wrap_body(make_expression(ExpressionKind::kCase, value.type,
                                          make_call(equality, std::move(operands), scope),
                                          make_constant(value.type), value));
}

// Removes and returns the `items` of an IN list that can be one array, evaluated once per
// statement. As in PostgreSQL, those get a common type with `operand`, and the others are compared
// one by one.
std::optional<Expression> extract_list_array(const Expression& operand,
                                             std::vector<Expression>& items, Scope& scope) {
  const auto constants = std::ranges::partition(items, [](const Expression& item) {
    return contains_node(item, [](const Expression& node) {
      return node.kind == ExpressionKind::kVariable || node.query != nullptr;
    });
  });
  std::vector<types::Type> input_types = list_types(constants);
  input_types.insert(input_types.begin(), operand.type);
  const std::optional<types::Type> type = types::find_common_type(input_types);
  if (constants.size() < 2 || !type || types::get_type_info(type->oid).array_type == kInvalidOid) {
    return std::nullopt;
  }
  Expression array{ExpressionKind::kArray, types::get_array_type(type->oid)};
  array.arguments.reserve(constants.size());
  for (Expression& item : constants) {
    coerce_expression(array.arguments.emplace_back(std::move(item)), type->oid, scope);
  }
  items.erase(constants.begin(), constants.end());
  return array;
}

Expression bind_in_list(const Node& node, Scope& scope) {
  const std::string& name = get_operator_name(node);
  const bool is_negated = name == "<>";
  SharedOperands shared(scope);
  const std::vector<Expression> left = bind_shared_fields(node["lexpr"], shared, scope);
  std::vector<Expression> terms;
  if (node["lexpr"].has_type("RowExpr")) {
    for (const Node& item : node["rexpr"]) {
      terms.push_back(make_row_comparison(name, left, bind_row_fields(item, scope), scope));
    }
  } else {
    terms = bind_expressions(node["rexpr"], scope);
    std::optional<Expression> array = extract_list_array(left[0], terms, scope);
    for (Expression& item : terms) {
      item = make_row_comparison(name, left, make_list(std::move(item)), scope);
    }
    if (array) {
      terms.insert(terms.begin(),
                   make_array_comparison(name, is_negated, left[0], *std::move(array), scope));
    }
  }
  return shared.wrap_body(
      make_junction(is_negated ? ExpressionKind::kAnd : ExpressionKind::kOr, std::move(terms)));
}

// True if one of the aggregate or window `calls` from `first_variable` on has a volatile input.
bool has_volatile_input(const auto& calls, VariableIndex first_variable) {
  for (size_t i = calls.size(); i-- > 0 && calls[i].variable >= first_variable;) {
    if (has_volatile_call(calls[i].call) ||
        (calls[i].filter && has_volatile_call(*calls[i].filter))) {
      return true;
    }
  }
  return false;
}

Expression bind_between(const Node& node, Scope& scope) {
  const std::string& kind = node["kind"].get_string();
  SharedOperands shared(scope);
  std::unordered_map<const Node*, std::optional<std::vector<Expression>>> shared_fields;
  // As in PostgreSQL, each comparison evaluates a volatile operand again.
  const auto bind_operand = [&](const Node& operand) {
    const auto [entry, is_first] = shared_fields.try_emplace(&operand);
    if (entry->second) {
      return *entry->second;
    }
    const ScopedValue rebinding(scope.state.is_rebinding, scope.state.is_rebinding || !is_first);
    const auto first_variable = static_cast<VariableIndex>(scope.state.variable_types.size());
    std::vector<Expression> fields = bind_row_fields(operand, scope);
    if (std::ranges::any_of(fields, has_volatile_call) ||
        (scope.query != nullptr && (has_volatile_input(scope.query->aggregates, first_variable) ||
                                    has_volatile_input(scope.query->windows, first_variable)))) {
      return fields;
    }
    return entry->second.emplace(share_fields(std::move(fields), shared, scope));
  };
  const bool is_symmetric = kind.ends_with("_SYM");
  const auto make_range_test = [&](size_t lower_index) {
    std::vector<Expression> terms;
    for (const size_t index : {lower_index, 1 - lower_index}) {
      std::vector<Expression> operand = bind_operand(node["lexpr"]);
      const Node& bound = node["rexpr"].at(index);
      terms.push_back(make_row_comparison(
          index == lower_index ? ">=" : "<=", std::move(operand),
          is_symmetric ? bind_operand(bound) : bind_row_fields(bound, scope), scope));
    }
    return make_junction(ExpressionKind::kAnd, std::move(terms));
  };
  Expression test = make_range_test(0);
  if (is_symmetric) {
    test = make_junction(ExpressionKind::kOr, make_list(std::move(test), make_range_test(1)));
  }
  return shared.wrap_body(kind.starts_with("AEXPR_NOT") ? make_not(std::move(test))
                                                        : std::move(test));
}

Expression bind_subquery_comparison(const Node& node, std::shared_ptr<const Query> query,
                                    Scope& scope) {
  SharedOperands shared(scope);
  std::vector<Expression> left = bind_shared_fields(node["testexpr"], shared, scope);
  const VariableIndex first_variable = scope.state.variable_types.size();
  std::vector<Expression> right;
  for (size_t index = 0; index < query->visible_count; ++index) {
    right.push_back(allocate_variable_for(query->outputs[index].expression, scope));
  }
  const std::string name =
      node["operName"] ? get_builtin_name(node["operName"], sql_state::kUndefinedFunction) : "=";
  Expression any =
      make_expression(ExpressionKind::kAnyRow, types::kBool,
                      make_row_comparison(name, std::move(left), std::move(right), scope));
  any.index = first_variable;
  any.query = std::move(query);
  return shared.wrap_body(
      apply_quantifier(std::move(any), node["subLinkType"].get_string() == "ALL_SUBLINK"));
}

}  // namespace

Expression bind_operator_expression(const Node& node, Scope& scope) {
  // A table keeps the binders from being inlined into one large, recursive stack frame.
  static const std::unordered_map<std::string_view, Expression (*)(const Node&, Scope&)> kBinders{
      {"AEXPR_BETWEEN", bind_between},
      {"AEXPR_BETWEEN_SYM", bind_between},
      {"AEXPR_DISTINCT", bind_distinct_test},
      {"AEXPR_ILIKE", bind_plain_operator},
      {"AEXPR_IN", bind_in_list},
      {"AEXPR_LIKE", bind_plain_operator},
      {"AEXPR_NOT_BETWEEN", bind_between},
      {"AEXPR_NOT_BETWEEN_SYM", bind_between},
      {"AEXPR_NOT_DISTINCT", bind_distinct_test},
      {"AEXPR_NULLIF", bind_nullif},
      {"AEXPR_OP", bind_plain_operator},
      {"AEXPR_OP_ALL", bind_array_comparison},
      {"AEXPR_OP_ANY", bind_array_comparison},
  };
  const std::string& kind = node["kind"].get_string();
  if (kind == "AEXPR_SIMILAR") {
    throw_unsupported("SIMILAR TO");
  }
  return (is_ctid_range(node, scope) ? bind_ctid_range : kBinders.at(kind))(node, scope);
}

Expression bind_subquery_expression(const Node& node, Scope& scope) {
  if (!scope.clause.allows_subqueries) {
    throw_unsupported(fmt::format("a subquery in {}", scope.clause.name));
  }
  const ScopedValue is_in_subquery(scope.is_in_subquery_expression, true);
  std::shared_ptr<Query> query = bind_query(node["subselect"], scope);
  const std::string& kind = node["subLinkType"].get_string();
  if (kind == "EXISTS_SUBLINK") {
    // As in PostgreSQL, a select list that nothing reads has neither errors nor side effects.
    if (!query->offset || query->distinct_outputs.empty()) {
      query->order_by.clear();
      query->distinct_outputs.clear();
      query->outputs.clear();
      query->visible_count = 0;
    }
    if (!query->group_keys.empty() && !query->offset && !query->having && query->windows.empty() &&
        query->row_functions.empty() && query->aggregates.empty()) {
      query->group_keys.clear();
      query->is_grouped = false;
    }
    return {.kind = ExpressionKind::kExists, .type = types::kBool, .query = std::move(query)};
  }
  if (node["testexpr"]) {
    return bind_subquery_comparison(node, std::move(query), scope);
  }
  if (query->visible_count != 1) {
    throw Error(sql_state::kSyntaxError, "subquery must return only one column");
  }
  const types::Type type = query->outputs[0].expression.type;
  if (kind == "ARRAY_SUBLINK") {
    return {.kind = ExpressionKind::kArraySubquery,
            .type = {types::get_array_type(type.oid), type.typmod},
            .query = std::move(query)};
  }
  return {.kind = ExpressionKind::kScalarSubquery, .type = type, .query = std::move(query)};
}

}  // namespace walshift::sql
