#include "sql/planner/infallible.h"

#include <absl/algorithm/container.h>

#include "sql/functions/function.h"
#include "types/cast.h"

namespace walshift::sql {
namespace {

bool is_infallible_call(const Expression& call) {
  if (call.arguments.empty()) {
    return false;
  }
  const std::string& name = call.function->name;
  const Oid type = call.arguments[0].type.oid;
  if (is_comparison(call)) {
    return type != types::kRecord && !types::is_array_type(type);
  }
  return name == "lower" || name == "upper" ||
         (type == types::kJsonb && (name == "->" || name == "->>"));
}

bool is_infallible_cast(types::Type source, types::Type target) {
  return types::is_identity_cast(source, target) ||
         (types::is_string_type(source.oid) && target.oid == types::kText) ||
         (types::is_integer_type(source.oid) &&
          (target == types::Type(types::kNumeric) || types::is_float_type(target.oid)));
}

}  // namespace

bool is_comparison(const Expression& node) {
  constexpr std::string_view kComparisons[] = {"=", "<>", "<", "<=", ">", ">="};
  return node.function != nullptr && absl::c_linear_search(kComparisons, node.function->name);
}

bool is_infallible_node(const Expression& node) {
  using enum ExpressionKind;
  switch (node.kind) {
    case kCall:
      return is_infallible_call(node);
    case kCast:
      return is_infallible_cast(node.arguments[0].type, node.type);
    case kConstant:
    case kParameter:
    case kVariable:
    case kAnd:
    case kOr:
    case kNot:
    case kIsNull:
    case kCase:
    case kCoalesce:
    case kLet:
    case kArray:
    case kAnyElement:
      return true;
    default:
      return false;
  }
}

bool is_infallible(const Expression& expression) {
  return !contains_node(expression, std::not_fn(is_infallible_node));
}

}  // namespace walshift::sql
