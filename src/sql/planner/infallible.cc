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
    return !types::is_record_type(type) && !types::is_array_type(type);
  }
  return name == "lower" || name == "upper" || name == "json_typeof" ||
         (type == types::kJsonb && (name == "->" || name == "->>" || name == "jsonb_typeof"));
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
    case kAnyElement:
    case kTrueOnError:
      return true;
    default:
      return false;
  }
}

std::vector<const Expression*> list_evaluated_operands(const Expression& node) {
  std::vector<const Expression*> operands;
  if (node.kind == ExpressionKind::kTrueOnError) {
    return operands;
  }
  for (const Expression& argument : node.arguments) {
    if (&argument == node.arguments.data() && is_list_test(node)) {
      std::ranges::transform(argument.arguments, std::back_inserter(operands),
                             [](const Expression& element) { return &element; });
    } else {
      operands.push_back(&argument);
    }
  }
  return operands;
}

bool is_infallible(const Expression& expression) {
  return is_infallible_node(expression) &&
         std::ranges::all_of(list_evaluated_operands(expression),
                             [](const Expression* operand) { return is_infallible(*operand); });
}

bool allocates_value(const Expression& expression) {
  return expression.kind != ExpressionKind::kTrueOnError &&
         contains_node(expression, [](const Expression& node) {
           return node.kind == ExpressionKind::kCall
                      ? !is_comparison(node)
                      : node.kind == ExpressionKind::kCast &&
                            node.arguments[0].type.oid == types::kBpchar;
         });
}

}  // namespace walshift::sql
