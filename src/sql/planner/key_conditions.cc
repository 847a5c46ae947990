#include "sql/planner/key_conditions.h"

#include "sql/functions/function.h"

namespace walshift::sql {
namespace {

using enum ExpressionKind;

// Returns the default of COALESCE(value, default) if that is a constant boolean.
std::optional<bool> find_null_replacement(const Expression& expression) {
  if (expression.kind != kCoalesce || expression.arguments.size() != 2) {
    return std::nullopt;
  }
  const Expression& replacement = expression.arguments[1];
  return replacement.kind == kConstant && !replacement.value.is_null()
             ? std::optional(replacement.value.get_bool())
             : std::nullopt;
}

KeyCondition make_boolean_test(const Expression& operand, bool value) {
  static const Expression kValues[] = {
      {.type = types::kBool, .value = types::Value::from_bool(false)},
      {.type = types::kBool, .value = types::Value::from_bool(true)}};
  return {KeyTest::kEqual, &operand, &kValues[value]};
}

bool is_widening_time_cast(const Expression& expression) {
  if (expression.kind != kCast || expression.type.typmod != types::kNoTypmod) {
    return false;
  }
  const Oid source = expression.arguments[0].type.oid;
  const Oid target = expression.type.oid;
  return (source == types::kDate && target == types::kTimestamp) ||
         ((source == types::kDate || source == types::kTimestamp) && target == types::kTimestamptz);
}

KeyCondition convert_comparison(const Comparison& comparison) {
  static_assert(static_cast<int>(ComparisonKind::kGreaterOrEqual) ==
                static_cast<int>(KeyTest::kGreaterOrEqual));
  const bool needs_conversion = is_widening_time_cast(*comparison.inner);
  return {static_cast<KeyTest>(comparison.kind),
          needs_conversion ? comparison.inner->arguments.data() : comparison.inner,
          comparison.outer, needs_conversion};
}

std::optional<KeyCondition> match_prefix_test(const Expression& call) {
  const std::string& name = call.function->name;
  if ((name != "~~" && name != "starts_with") || call.arguments[0].type.oid != types::kText) {
    return std::nullopt;
  }
  return KeyCondition{name == "~~" ? KeyTest::kLike : KeyTest::kStartsWith, &call.arguments[0],
                      &call.arguments[1]};
}

std::optional<KeyCondition> match_negation(const Expression& operand) {
  if (operand.kind == kIsNull) {
    return KeyCondition{KeyTest::kIsNotNull, &operand.arguments[0]};
  }
  const Expression& value = find_null_replacement(operand) == true ? operand.arguments[0] : operand;
  return value.kind == kVariable ? std::optional(make_boolean_test(value, false)) : std::nullopt;
}

std::optional<KeyCondition> match_other_test(const Expression& condition) {
  switch (condition.kind) {
    case kVariable:
      return make_boolean_test(condition, true);
    case kIsNull:
      return KeyCondition{KeyTest::kIsNull, &condition.arguments[0]};
    case kNot:
      return match_negation(condition.arguments[0]);
    case kCall:
      return match_prefix_test(condition);
    default:
      return std::nullopt;
  }
}

}  // namespace

const Expression& remove_truth_test(const Expression& condition) {
  return find_null_replacement(condition) == false ? condition.arguments[0] : condition;
}

std::optional<KeyCondition> match_key_condition(const Expression& condition,
                                                const VariableSet& variables) {
  const Expression& test = remove_truth_test(condition);
  if (const auto comparison = test.kind == kNot
                                  ? match_negated_comparison(test.arguments[0], variables)
                                  : match_comparison(test, variables)) {
    return convert_comparison(*comparison);
  }
  const std::optional<KeyCondition> match = match_other_test(test);
  if (!match || Usage(test).is_volatile || !Usage(*match->operand).reads_any(variables) ||
      (match->value != nullptr && Usage(*match->value).reads_any(variables))) {
    return std::nullopt;
  }
  return match;
}

}  // namespace walshift::sql
