#include "sql/planner/conditions.h"

#include <algorithm>

#include "sql/functions/function.h"
#include "sql/planner/infallible.h"
#include "types/cast.h"

namespace walshift::sql {
namespace {

struct ComparisonOperator {
  std::string_view name;
  ComparisonKind kind;
  ComparisonKind commuted_kind;
};

constexpr ComparisonOperator kComparisonOperators[] = {
    {"=", ComparisonKind::kEqual, ComparisonKind::kEqual},
    {"<", ComparisonKind::kLess, ComparisonKind::kGreater},
    {"<=", ComparisonKind::kLessOrEqual, ComparisonKind::kGreaterOrEqual},
    {">", ComparisonKind::kGreater, ComparisonKind::kLess},
    {">=", ComparisonKind::kGreaterOrEqual, ComparisonKind::kLessOrEqual},
};

constexpr ComparisonOperator kNegatedOperators[] = {
    {"<>", ComparisonKind::kEqual, ComparisonKind::kEqual},
    {">=", ComparisonKind::kLess, ComparisonKind::kGreater},
    {">", ComparisonKind::kLessOrEqual, ComparisonKind::kGreaterOrEqual},
    {"<=", ComparisonKind::kGreater, ComparisonKind::kLess},
    {"<", ComparisonKind::kGreaterOrEqual, ComparisonKind::kLessOrEqual},
};

// Returns one representative for all types that share a key encoding (types/key_codec.h).
Oid get_key_type(Oid type) {
  if (types::is_integer_type(type)) {
    return types::kInt8;
  }
  if (types::is_float_type(type)) {
    return types::kFloat8;
  }
  return type == types::kVarchar || type == types::kName ? types::kText : type;
}

void append_operands(Expressions& operands, const Expression& condition, ExpressionKind kind) {
  if (condition.kind != kind) {
    operands.push_back(&condition);
    return;
  }
  for (const Expression& argument : condition.arguments) {
    append_operands(operands, argument, kind);
  }
}

bool is_literal(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant ||
         expression.kind == ExpressionKind::kParameter;
}

// Unlike is_infallible, this accepts negative literals and arrays, which only need memory.
bool is_guard_operand(const Expression& node) {
  const bool is_negative_literal = node.function != nullptr && node.function->name == "-" &&
                                   node.arguments.size() == 1 && is_literal(node.arguments[0]);
  return (is_negative_literal || node.kind == ExpressionKind::kArray || is_infallible_node(node)) &&
         std::ranges::all_of(list_evaluated_operands(node),
                             [](const Expression* operand) { return is_guard_operand(*operand); });
}

// Approximates PostgreSQL's cost, in which a correlated subquery outweighs any usual expression.
size_t count_calls(const Expression& condition) {
  constexpr size_t kSubqueryCallCount = 100;
  size_t count = 0;
  visit_nodes(condition, [&](const Expression& node) {
    if (node.query) {
      count += Usage(*node.query).is_correlated() ? kSubqueryCallCount : 0;
    } else if (node.kind == ExpressionKind::kCast && !is_foldable(node)) {
      const bool is_from_string = types::is_string_type(node.arguments[0].type.oid);
      // A cast to or from a string calls an output and an input function.
      count += is_from_string != types::is_string_type(node.type.oid) ? 2 : !is_from_string;
    } else if (node.function != nullptr) {
      count += !is_foldable(node);
    }
  });
  return count;
}

std::optional<Comparison> match_operator(const Expression& expression,
                                         const VariableSet& inner_variables,
                                         std::span<const ComparisonOperator> operators) {
  if (expression.kind != ExpressionKind::kCall || expression.arguments.size() != 2) {
    return std::nullopt;
  }
  const Expression& left = expression.arguments[0];
  const Expression& right = expression.arguments[1];
  const auto match =
      std::ranges::find(operators, expression.function->name, &ComparisonOperator::name);
  if (match == operators.end() || get_key_type(left.type.oid) != get_key_type(right.type.oid)) {
    return std::nullopt;
  }
  const Usage left_usage(left);
  const Usage right_usage(right);
  const bool is_left_inner = left_usage.reads_any(inner_variables);
  if (left_usage.is_volatile || right_usage.is_volatile ||
      is_left_inner == right_usage.reads_any(inner_variables)) {
    return std::nullopt;
  }
  return is_left_inner ? Comparison{&left, match->kind, &right}
                       : Comparison{&right, match->commuted_kind, &left};
}

}  // namespace

bool is_foldable(const Expression& expression) {
  return !is_volatile(expression) && !contains_node(expression, [](const Expression& node) {
    return node.kind == ExpressionKind::kVariable || node.query;
  });
}

Expressions split_conjunction(const Expression& condition) {
  Expressions operands;
  append_operands(operands, condition, ExpressionKind::kAnd);
  return operands;
}

Expressions split_disjunction(const Expression& condition) {
  Expressions operands;
  append_operands(operands, condition, ExpressionKind::kOr);
  return operands;
}

Conjunct make_conjunct(const Expression& condition) {
  Usage usage(condition);
  return {&condition, std::move(usage.read_variables), usage.is_volatile};
}

void append_condition(std::optional<Expression>& clause, Expression condition) {
  if (!clause || clause->kind != ExpressionKind::kAnd) {
    Expression conjunction{ExpressionKind::kAnd, types::kBool};
    if (clause) {
      conjunction.arguments.push_back(*std::move(clause));
    }
    clause = std::move(conjunction);
  }
  clause->arguments.push_back(std::move(condition));
}

void append_conjuncts(Conjuncts& conjuncts, const std::optional<Expression>& condition) {
  for (const Expression* operand : condition ? split_conjunction(*condition) : Expressions()) {
    conjuncts.push_back(make_conjunct(*operand));
  }
}

Expressions list_expressions(const Conjuncts& conjuncts) {
  Expressions expressions;
  for (const Conjunct& conjunct : conjuncts) {
    if (!conjunct.is_optional) {
      expressions.push_back(conjunct.expression);
    }
  }
  return expressions;
}

Conjuncts take_independent_conjuncts(Conjuncts& conjuncts, const VariableSet& variables,
                                     const VariableSet& row_variables) {
  Conjuncts independent;
  for (Conjunct& conjunct : std::exchange(conjuncts, {})) {
    const bool is_independent = !conjunct.reads_any(variables) &&
                                (!conjunct.is_volatile || conjunct.reads_any(row_variables));
    (is_independent ? independent : conjuncts).push_back(std::move(conjunct));
  }
  return independent;
}

// A match with a constant pattern can fail only because of that pattern.
bool can_guard(const Conjunct& conjunct) {
  const Expression& condition = *conjunct.expression;
  const bool is_match = condition.function != nullptr && condition.arguments.size() == 2 &&
                        condition.function->name.find('~') != std::string::npos &&
                        is_literal(condition.arguments[1]);
  return is_guard_operand(is_match ? condition.arguments[0] : condition);
}

Conjuncts merge_conjuncts(Conjuncts on_conjuncts, Conjuncts where_conjuncts) {
  // For each conjunct of WHERE, the lowest cost among it and the later ones that can fail.
  std::vector<size_t> min_call_counts(where_conjuncts.size() + 1, SIZE_MAX);
  for (size_t i = on_conjuncts.empty() ? 0 : where_conjuncts.size(); i-- > 0;) {
    const Conjunct& conjunct = where_conjuncts[i];
    min_call_counts[i] = std::min(
        min_call_counts[i + 1], can_guard(conjunct) ? SIZE_MAX : count_calls(*conjunct.expression));
  }
  Conjuncts merged;
  size_t index = 0;
  for (Conjunct& conjunct : on_conjuncts) {
    for (const size_t count = count_calls(*conjunct.expression); min_call_counts[index] < count;) {
      merged.push_back(std::move(where_conjuncts[index++]));
    }
    merged.push_back(std::move(conjunct));
  }
  while (index < where_conjuncts.size()) {
    merged.push_back(std::move(where_conjuncts[index++]));
  }
  return merged;
}

void order_conjuncts(Conjuncts& conjuncts) {
  if (conjuncts.size() > 1) {
    move_matches_first(conjuncts, can_guard);
    move_matches_first(conjuncts, std::not_fn(&Conjunct::is_volatile));
  }
}

std::optional<Comparison> match_comparison(const Expression& expression,
                                           const VariableSet& inner_variables) {
  return match_operator(expression, inner_variables, kComparisonOperators);
}

std::optional<Comparison> match_negated_inequality(const Expression& expression,
                                                   const VariableSet& inner_variables) {
  return match_operator(expression, inner_variables, std::span(kNegatedOperators).first(1));
}

std::optional<Comparison> match_negated_comparison(const Expression& expression,
                                                   const VariableSet& inner_variables) {
  return match_operator(expression, inner_variables, kNegatedOperators);
}

std::optional<Comparison> match_correlation_key(const Expression& expression,
                                                const VariableSet& inner_variables) {
  const auto comparison = match_comparison(expression, inner_variables);
  return comparison && comparison->kind == ComparisonKind::kEqual &&
                 !Usage(*comparison->inner).is_correlated(inner_variables)
             ? comparison
             : std::nullopt;
}

const Expression& remove_key_preserving_casts(const Expression& expression) {
  if (expression.kind != ExpressionKind::kCast) {
    return expression;
  }
  const Expression& source = expression.arguments[0];
  const bool preserves_key = get_key_type(source.type.oid) == get_key_type(expression.type.oid) &&
                             types::is_identity_cast(source.type, expression.type);
  return preserves_key ? remove_key_preserving_casts(source) : expression;
}

bool is_variable_reference(const Expression& expression, VariableIndex variable) {
  const Expression& operand = remove_key_preserving_casts(expression);
  return operand.kind == ExpressionKind::kVariable && operand.index == variable;
}

bool is_same_key(const Expression& left, const Expression& right) {
  return are_expressions_equal(remove_key_preserving_casts(left),
                               remove_key_preserving_casts(right));
}

}  // namespace walshift::sql
