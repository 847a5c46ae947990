#include "sql/planner/outer_joins.h"

#include "runtime/task.h"
#include "sql/functions/function.h"
#include "sql/planner/key_conditions.h"

namespace walshift::sql {
namespace {

using enum ExpressionKind;

// True if `expression` is NULL whenever all `variables` are.
bool propagates_nulls(const Expression& expression, const VariableSet& variables) {
  if (expression.kind == kVariable) {
    return variables.contains(expression.index);
  }
  const bool is_strict = expression.kind == kCast || expression.kind == kNot ||
                         (expression.kind == kCall && expression.function->is_strict);
  return is_strict && std::ranges::any_of(expression.arguments, [&](const Expression& argument) {
           return propagates_nulls(argument, variables);
         });
}

// True if `condition` is not true while all `variables` are NULL.
bool rejects_nulls(const Expression& condition, const VariableSet& variables) {
  const auto rejects = [&](const Expression& operand) { return rejects_nulls(operand, variables); };
  const Expression& test = remove_truth_test(condition);
  if (test.kind == kNot && test.arguments[0].kind == kIsNull) {
    return propagates_nulls(test.arguments[0].arguments[0], variables);
  }
  switch (test.kind) {
    case kAnd:
      return std::ranges::any_of(test.arguments, rejects);
    case kOr:
      return std::ranges::all_of(test.arguments, rejects);
    case kAnyElement:
    case kAnyRow:
      return rejects(test.arguments.back());
    default:
      return propagates_nulls(test, variables);
  }
}

[[gnu::noinline]] bool rejects_null_rows(FromItem& item, const Expressions& conditions) {
  runtime::yield_if_due();
  VariableSet variables;
  visit_leaf_items(&item, [&](const FromItem& leaf, bool) {
    variables.merge(make_variable_set(leaf.variables));
  });
  return std::ranges::any_of(conditions, [&](const Expression* condition) {
    return rejects_nulls(*condition, variables);
  });
}

// A row of `item` that fails one of `conditions` has no effect on the result.
void simplify_item(FromItem& item, const Expressions& conditions) {
  if (item.kind == FromKind::kJoin && !conditions.empty()) {
    const auto stays_nullable = [&](size_t index) {
      return item.is_nullable_child(index) && !rejects_null_rows(item.children[index], conditions);
    };
    constexpr JoinKind kKinds[2][2] = {{JoinKind::kInner, JoinKind::kLeft},
                                       {JoinKind::kRight, JoinKind::kFull}};
    item.join_kind = kKinds[stays_nullable(0)][stays_nullable(1)];
  }
  for (size_t i = 0; i < item.children.size(); ++i) {
    Expressions child_conditions = item.is_nullable_child(i) ? Expressions() : conditions;
    if (item.condition && !item.is_nullable_child(1 - i)) {
      child_conditions.push_back(&*item.condition);
    }
    simplify_item(item.children[i], child_conditions);
  }
}

}  // namespace

void simplify_outer_joins(const QueryLevel& level) {
  // The pushdown of HAVING can have added the clause.
  const Expression* where =
      level.query != nullptr && level.query->where ? &*level.query->where : level.where;
  if (level.from != nullptr) {
    simplify_item(*level.from, where != nullptr ? Expressions{where} : Expressions());
  }
}

}  // namespace walshift::sql
