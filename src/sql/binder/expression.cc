#include "sql/binder/expression.h"

#include <algorithm>
#include <utility>

#include "sql/functions/function.h"

namespace walshift::sql {
namespace {

// Pairs of temporary variables that correspond in the two expressions.
using VariablePairs = std::vector<std::pair<VariableIndex, VariableIndex>>;

bool compare_nodes(const Expression& left, const Expression& right, VariablePairs& temporaries) {
  if (left.kind != right.kind || left.type != right.type || left.function != right.function ||
      left.query != right.query || left.value != right.value ||
      (left.is_explicit != right.is_explicit && left.type.typmod != types::kNoTypmod)) {
    return false;
  }
  const std::pair indexes(left.index, right.index);
  if (left.kind == ExpressionKind::kLet || left.kind == ExpressionKind::kAnyElement) {
    temporaries.push_back(indexes);
  } else if (left.index != right.index) {
    return left.kind == ExpressionKind::kVariable && std::ranges::count(temporaries, indexes) > 0;
  }
  return std::ranges::equal(left.arguments, right.arguments, [&](auto& first, auto& second) {
    return compare_nodes(first, second, temporaries);
  });
}

}  // namespace

bool are_expressions_equal(const Expression& left, const Expression& right) {
  VariablePairs temporaries;
  return compare_nodes(left, right, temporaries);
}

bool is_volatile(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return node.function != nullptr && node.function->volatility == Volatility::kVolatile;
  });
}

}  // namespace walshift::sql
