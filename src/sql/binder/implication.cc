#include "sql/binder/implication.h"

#include <algorithm>
#include <map>
#include <optional>

#include "sql/functions/function.h"
#include "types/cast.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

// A set of the results of comparing an operand with a constant.
using Orders = unsigned;
constexpr Orders kLess = 1;
constexpr Orders kEqual = 2;
constexpr Orders kGreater = 4;

// True if comparing `operand` with one of `comparands` gives one of `orders`.
struct Test {
  const Expression* operand;
  Orders orders;
  std::span<const Expression> comparands;
};

const Expression& remove_identity_casts(const Expression& expression) {
  const bool is_identity = expression.kind == ExpressionKind::kCast &&
                           types::is_identity_cast(expression.arguments[0].type, expression.type);
  return is_identity ? remove_identity_casts(expression.arguments[0]) : expression;
}

bool is_same_operand(const Expression& left, const Expression& right) {
  return are_expressions_equal(remove_identity_casts(left), remove_identity_casts(right));
}

// Matches a comparison or an IN list.
std::optional<Test> match_test(const Expression& expression) {
  static const std::map<std::string, Orders> kOperators = {{"<", kLess},
                                                           {"<=", kLess | kEqual},
                                                           {"=", kEqual},
                                                           {"<>", kLess | kGreater},
                                                           {">=", kEqual | kGreater},
                                                           {">", kGreater}};
  const std::vector<Expression>& arguments = expression.arguments;
  if (expression.kind == ExpressionKind::kAnyElement &&
      arguments[0].kind == ExpressionKind::kArray) {
    const std::optional<Test> test = match_test(arguments[1]);
    if (test && arguments[1].kind == ExpressionKind::kCall) {
      const Expression& element = remove_identity_casts(test->comparands[0]);
      if (element.kind == ExpressionKind::kVariable && element.index == expression.index) {
        return Test{test->operand, test->orders, arguments[0].arguments};
      }
    }
  }
  if (expression.kind != ExpressionKind::kCall || arguments.size() != 2 ||
      !kOperators.contains(expression.function->name)) {
    return std::nullopt;
  }
  return Test{arguments.data(), kOperators.at(expression.function->name),
              std::span(arguments).last(1)};
}

// True if each value that has one of `given_orders` to `given` has one of `orders` to `constant`.
bool is_range_included(Orders given_orders, const Expression& given, Orders orders,
                       const Expression& constant) {
  if (given.kind != ExpressionKind::kConstant || constant.kind != ExpressionKind::kConstant ||
      given.value.is_null() || constant.value.is_null() ||
      !(types::is_identity_cast(given.type, constant.type.oid) ||
        types::is_identity_cast(constant.type, given.type.oid))) {
    return false;
  }
  Orders possible_orders = given_orders;
  if (const int order = types::compare_values(given.value, constant.value, constant.type.oid)) {
    const Orders side = order < 0 ? kLess : kGreater;
    possible_orders = (given_orders & ~(side | kEqual)) == 0 ? side : kLess | kEqual | kGreater;
  }
  return (possible_orders & ~orders) == 0;
}

bool is_implied_by_test(const Expression& predicate, const Test& given) {
  if (predicate.kind == ExpressionKind::kNot &&
      predicate.arguments[0].kind == ExpressionKind::kIsNull) {
    const Expression& operand = predicate.arguments[0].arguments[0];
    return is_same_operand(operand, *given.operand) ||
           (given.comparands.size() == 1 && is_same_operand(operand, given.comparands[0]));
  }
  const std::optional<Test> test = match_test(predicate);
  return test && is_same_operand(*test->operand, *given.operand) &&
         std::ranges::all_of(given.comparands, [&](const Expression& given_constant) {
           return std::ranges::any_of(test->comparands, [&](const Expression& constant) {
             return is_range_included(given.orders, given_constant, test->orders, constant);
           });
         });
}

bool is_implied_by_condition(const Expression& predicate, const Expression& condition) {
  const auto implies_predicate = [&](const Expression& operand) {
    return is_implied_by_condition(predicate, operand);
  };
  if (are_expressions_equal(predicate, condition)) {
    return true;
  }
  if (condition.kind == ExpressionKind::kAnd) {
    return std::ranges::any_of(condition.arguments, implies_predicate);
  }
  if (condition.kind == ExpressionKind::kOr) {
    return std::ranges::all_of(condition.arguments, implies_predicate);
  }
  const std::optional<Test> test = match_test(condition);
  return test && is_implied_by_test(predicate, *test);
}

}  // namespace

bool is_implied(const Expression& predicate, std::span<const Expression* const> conditions) {
  const auto is_operand_implied = [&](const Expression& operand) {
    return is_implied(operand, conditions);
  };
  if (predicate.kind == ExpressionKind::kAnd) {
    return std::ranges::all_of(predicate.arguments, is_operand_implied);
  }
  return std::ranges::any_of(conditions,
                             [&](const Expression* condition) {
                               return is_implied_by_condition(predicate, *condition);
                             }) ||
         (predicate.kind == ExpressionKind::kOr &&
          std::ranges::any_of(predicate.arguments, is_operand_implied));
}

}  // namespace walshift::sql
