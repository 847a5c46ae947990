#include "sql/binder/expression.h"

#include <algorithm>

#include "sql/functions/function.h"
#include "types/cast.h"
#include "types/typmod.h"

namespace walshift::sql {

bool is_list_test(const Expression& node) {
  using enum ExpressionKind;
  const auto is_plain = [](const Expression& element) {
    const Expression& value = element.kind == kCast ? element.arguments[0] : element;
    return (value.kind == kConstant || value.kind == kParameter || value.kind == kVariable) &&
           (&value == &element || types::is_identity_cast(value.type, element.type) ||
            (types::is_integer_type(value.type.oid) && element.type.typmod == types::kNoTypmod));
  };
  return node.kind == kAnyElement && node.arguments[0].kind == kArray &&
         std::ranges::all_of(node.arguments[0].arguments, is_plain);
}

bool has_cast_to_seconds(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return (node.kind == ExpressionKind::kCast || node.kind == ExpressionKind::kConstant) &&
           types::find_interval_field(node.type) == types::TimeUnit::kSecond;
  });
}

bool is_volatile(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return node.function != nullptr && node.function->volatility == Volatility::kVolatile;
  });
}

bool calls_routine(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return node.function != nullptr && node.function->routine != nullptr;
  });
}

}  // namespace walshift::sql
