#include "sql/planner/normalization.h"

#include "runtime/task.h"
#include "sql/binder/expression_builder.h"
#include "sql/functions/function.h"
#include "sql/planner/assumptions.h"
#include "sql/planner/conditions.h"
#include "sql/planner/infallible.h"

namespace walshift::sql {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxInlinedNodeCount = 6;
// Fewer alternatives are cheaper to compare one by one.
constexpr size_t kMinListSize = 16;

bool can_inline(const Expression& value) {
  size_t node_count = 0;
  return !contains_node(value, [&](auto&) { return ++node_count > kMaxInlinedNodeCount; }) &&
         (is_infallible(value) || is_known_before_execution(value));
}

// The binder stores the operand of IN, BETWEEN or a row comparison in a variable, which hides it.
void inline_operands(Expression& expression,
                     std::vector<std::pair<VariableIndex, Expression>>& definitions) {
  if (expression.kind == kVariable) {
    const auto definition = std::ranges::find(definitions, expression.index,
                                              &std::pair<VariableIndex, Expression>::first);
    if (definition != definitions.end()) {
      expression = definition->second;
    }
    return;
  }
  std::vector<Expression>& arguments = expression.arguments;
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (expression.kind == kLet && i == 1 && can_inline(arguments[0])) {
      definitions.emplace_back(expression.index, std::move(arguments[0]));
      inline_operands(arguments[1], definitions);
      definitions.pop_back();
      std::vector<Expression> owner = std::move(arguments);
      expression = std::move(owner[1]);
      return;
    }
    inline_operands(arguments[i], definitions);
  }
}

// Moves NOT below AND and OR, where it applies to single tests.
void distribute_negations(Expression& condition, bool is_negated = false) {
  if (condition.kind == kNot) {
    std::vector<Expression> owner = std::move(condition.arguments);
    condition = std::move(owner[0]);
    distribute_negations(condition, !is_negated);
  } else if (condition.kind == kAnd || condition.kind == kOr) {
    condition.kind = (condition.kind == kAnd) != is_negated ? kAnd : kOr;
    for (Expression& operand : condition.arguments) {
      distribute_negations(operand, is_negated);
    }
  } else if (is_negated) {
    condition = make_not(std::move(condition));
  }
}

bool is_constant_equality(const Expression* condition) {
  return is_comparison(*condition) && condition->function->name == "=" &&
         is_infallible(*condition) && is_known_before_execution(condition->arguments[1]);
}

bool differ_only_in_constant(const Expression* left, const Expression* right) {
  return left->function == right->function && is_constant_equality(right) &&
         left->arguments[1].type == right->arguments[1].type &&
         are_expressions_equal(left->arguments[0], right->arguments[0]);
}

// Returns `(a, b) IN (VALUES (1, 2), ...) IS TRUE`. Without IS TRUE, the recheck after a row lock
// would treat it as a join.
Expression make_list_test(const Expressions& equalities, FromItem values,
                          std::vector<types::Type>& variable_types) {
  const auto count = static_cast<uint32_t>(equalities.size());
  const auto first_variable = static_cast<VariableIndex>(variable_types.size());
  variable_types.resize(first_variable + 2 * count);
  values.variables = {first_variable + count, count};
  Query query{.visible_count = count};
  std::vector<Expression> comparisons;
  for (VariableIndex variable = first_variable; const Expression* equality : equalities) {
    const types::Type type = equality->arguments[1].type;
    variable_types[variable] = variable_types[variable + count] = type;
    query.outputs.push_back({{.kind = kVariable, .type = type, .index = variable + count}});
    comparisons.emplace_back(*equality).arguments[1] = {
        .kind = kVariable, .type = type, .index = variable++};
  }
  Expression test = make_expression(kAnyRow, types::kBool, make_junction(kAnd, comparisons));
  test.index = first_variable;
  query.from = std::move(values);
  test.query = std::make_shared<Query>(std::move(query));
  return make_expression(kCoalesce, types::kBool, std::move(test), make_boolean(false));
}

// A long `(a = 1 AND b = 2) OR ...` would cost each row time in proportion to its length.
void convert_to_list(Expression& disjunction, std::vector<types::Type>& variable_types) {
  const Expressions alternatives = split_disjunction(disjunction);
  const Expressions pattern = split_conjunction(*alternatives[0]);
  if (alternatives.size() < kMinListSize) {
    return;
  }
  FromItem values{.kind = FromKind::kValues};
  for (const Expression* alternative : alternatives) {
    runtime::yield_if_due();
    const Expressions equalities = split_conjunction(*alternative);
    if (!std::ranges::equal(pattern, equalities, differ_only_in_constant)) {
      return;
    }
    for (auto& row = values.rows.emplace_back(); const Expression* equality : equalities) {
      row.push_back(equality->arguments[1]);
    }
  }
  disjunction = make_list_test(pattern, std::move(values), variable_types);
}

void convert_lists(Expression& condition, std::vector<types::Type>& variable_types) {
  if (condition.kind == kOr) {
    convert_to_list(condition, variable_types);
  } else if (condition.kind == kAnd) {
    for (Expression& operand : condition.arguments) {
      convert_lists(operand, variable_types);
    }
  }
}

void normalize_condition(Expression& condition, std::vector<types::Type>& variable_types) {
  std::vector<std::pair<VariableIndex, Expression>> definitions;
  inline_operands(condition, definitions);
  distribute_negations(condition);
  convert_lists(condition, variable_types);
}

void normalize_item(FromItem& item, std::vector<types::Type>& variable_types) {
  if (item.condition) {
    normalize_condition(*item.condition, variable_types);
  }
  normalize_indexes(item.indexes);
  for (FromItem& child : item.children) {
    normalize_item(child, variable_types);
  }
}

}  // namespace

void normalize_indexes(BoundIndexes& indexes) {
  std::vector<std::pair<VariableIndex, Expression>> definitions;
  for (BoundIndex& index : indexes) {
    if (index.predicate) {
      inline_operands(*index.predicate, definitions);
      distribute_negations(*index.predicate);
    }
    for (Expression& key : index.keys) {
      inline_operands(key, definitions);
    }
  }
}

void normalize_conditions(const QueryLevel& level, std::vector<types::Type>& variable_types) {
  if (level.where != nullptr) {
    normalize_condition(*level.where, variable_types);
  }
  if (level.from != nullptr) {
    normalize_item(*level.from, variable_types);
  }
}

}  // namespace walshift::sql
