#include "sql/executor/linearizer.h"

#include <algorithm>

#include "sql/executor/evaluator.h"
#include "types/numeric.h"
#include "types/typmod.h"

namespace walshift::sql {
namespace {

using transaction::Amount;
using transaction::ColumnAmount;
using transaction::LinearCondition;

bool is_exact_type(types::Type type) {
  return types::is_integer_type(type.oid) || type.oid == types::kNumeric;
}

// Returns the number of fraction digits to which an exact type rounds, if it does.
std::optional<int> find_scale(types::Type type) {
  if (type.oid != types::kNumeric) {
    return 0;
  }
  return type.typmod == types::kNoTypmod
             ? std::nullopt
             : std::optional<int>(types::get_numeric_scale(type.typmod));
}

// Returns nullopt for a tie, whose direction depends on the sign of the whole sum.
std::optional<Amount> round_addend(const Amount& addend, int scale) {
  const types::Value value = addend.to_numeric();
  const types::Value lower = round_numeric(value, scale, types::Rounding::kFloor);
  const types::Value upper = round_numeric(value, scale, types::Rounding::kCeiling);
  if (lower != upper &&
      compare_numerics(add_numerics(lower, upper), add_numerics(value, value)) == 0) {
    return std::nullopt;
  }
  return Amount::from_value(round_numeric(value, scale));
}

// Keeps only the stricter of two conditions on the same sum.
void merge_condition(LinearCondition condition, auto& conditions) {
  if (const auto found = std::ranges::find(conditions, condition.sum, &LinearCondition::sum);
      found != conditions.end()) {
    found->bound = std::max(found->bound, condition.bound);
  } else {
    conditions.push_back(std::move(condition));
  }
}

}  // namespace

bool Linearizer::add_column(const catalog::Column& column, VariableIndex old_variable,
                            VariableIndex new_variable) {
  const std::optional<Amount> value = Amount::from_value(execution_.get_variable(old_variable));
  if (value) {
    const Form form{.sum = {{static_cast<size_t>(column.number - 1), 1}},
                    .present_sum = *value,
                    .sum_scale = find_scale(column.type) ? *find_scale(column.type) : kAnyScale};
    forms_.emplace_back(old_variable, form);
    forms_.emplace_back(new_variable, form);
  }
  return value.has_value();
}

bool Linearizer::add_delta(const Assignment& assignment, VariableIndex new_variable) {
  Form form = make_form(assignment.expression);
  // A product can change the scale of a numeric without changing its value.
  if (!is_linear_ || form.is_null || form.has_product || form.sum.size() != 1 ||
      form.sum[0] != ColumnAmount{assignment.column_index, 1}) {
    return false;
  }
  update_.deltas.push_back({assignment.column_index, form.constant});
  forms_.emplace_back(new_variable, std::move(form));
  return true;
}

bool Linearizer::add_condition(const Expression& condition, bool accepts_null) {
  return require_result(condition, true, accepts_null, update_.conditions) && is_linear_;
}

const Linearizer::Form* Linearizer::find_form(VariableIndex variable) const {
  const auto found = std::find_if(forms_.rbegin(), forms_.rend(),
                                  [&](const auto& entry) { return entry.first == variable; });
  return found == forms_.rend() ? nullptr : &found->second;
}

bool Linearizer::reads_column(const Expression& expression) const {
  return contains_node(expression, [&](const Expression& node) {
    return node.kind == ExpressionKind::kVariable && find_form(node.index) != nullptr;
  });
}

Linearizer::Form Linearizer::refuse_expression() {
  is_linear_ = false;
  return {.is_null = true};
}

Linearizer::Form Linearizer::make_form(const Expression& expression) {
  execution_.check_stack_depth();
  if (!is_exact_type(expression.type)) {
    return refuse_expression();
  }
  if (!reads_column(expression)) {
    return make_constant_form(expression);
  }
  switch (expression.kind) {
    case ExpressionKind::kVariable:
      return *find_form(expression.index);
    case ExpressionKind::kCall:
      return require_range(make_call_form(expression), expression.type);
    case ExpressionKind::kCast: {
      Form form = make_form(expression.arguments[0]);
      const std::optional<int> scale = find_scale(expression.type);
      const bool rounds = scale && (expression.type.oid == types::kNumeric ||
                                    expression.arguments[0].type.oid == types::kNumeric);
      if (rounds && !form.is_null) {
        const std::optional<Amount> constant = round_addend(form.constant, *scale);
        if (!constant || form.sum_scale > *scale) {
          return refuse_expression();
        }
        form.constant = *constant;
      }
      return require_range(std::move(form), expression.type);
    }
    case ExpressionKind::kCoalesce: {
      Form form = make_form(expression.arguments[0]);
      return form.is_null ? refuse_expression() : std::move(form);
    }
    default:
      return refuse_expression();
  }
}

Linearizer::Form Linearizer::make_constant_form(const Expression& expression) {
  const types::Value value = evaluate_expression(expression, execution_);
  if (value.is_null()) {
    return {.is_null = true};
  }
  const std::optional<Amount> constant = Amount::from_value(value);
  return constant ? Form{.constant = *constant} : refuse_expression();
}

Linearizer::Form Linearizer::make_call_form(const Expression& call) {
  const std::string& name = call.function->name;
  if (name != "+" && name != "-" && name != "*") {
    return refuse_expression();
  }
  Form left = call.arguments.size() == 2 ? make_form(call.arguments[0]) : Form();
  Form right = make_form(call.arguments.back());
  if (left.is_null || right.is_null) {
    return {.is_null = true};
  }
  if (name != "*") {
    return add_forms(std::move(left), multiply_form(std::move(right), name == "+" ? 1 : -1));
  }
  if (left.sum.empty()) {
    std::swap(left, right);
  }
  // One product at most keeps the numbers short.
  if (!right.sum.empty() || left.has_product) {
    return refuse_expression();
  }
  left.has_product = true;
  left.sum_scale = call.type.oid == types::kNumeric ? kAnyScale : 0;
  return multiply_form(std::move(left), right.constant);
}

// Requires `form` to be within the range of `type`.
Linearizer::Form Linearizer::require_range(Form form, types::Type type) {
  const std::optional<int> scale = find_scale(type);
  if (form.is_null || !scale) {
    return form;
  }
  const bool is_numeric = type.oid == types::kNumeric;
  Amount maximum = type.oid == types::kInt2   ? INT16_MAX
                   : type.oid == types::kInt4 ? INT32_MAX
                                              : INT64_MAX;
  if (is_numeric) {
    constexpr int kMaxDigitCount = 80;  // A lower limit only refuses more.
    const int digit_count = types::get_numeric_precision(type.typmod) - *scale;
    if (digit_count < -kMaxDigitCount) {
      return refuse_expression();
    }
    maximum = *Amount::from_value(
        types::parse_numeric(fmt::format("1e{}", std::min(digit_count, kMaxDigitCount))));
  }
  const Amount minimum = is_numeric ? 0 - maximum : -1 - maximum;
  merge_condition({form.sum, {minimum - form.constant, is_numeric}}, update_.conditions);
  merge_condition({multiply_form(form, -1).sum, {form.constant - maximum, is_numeric}},
                  update_.conditions);
  return form;
}

Linearizer::Form Linearizer::add_forms(Form left, const Form& right) {
  for (const ColumnAmount& term : right.sum) {
    auto position =
        std::ranges::lower_bound(left.sum, term.column_index, {}, &ColumnAmount::column_index);
    if (position == left.sum.end() || position->column_index != term.column_index) {
      position = left.sum.insert(position, ColumnAmount{term.column_index});
    }
    position->amount += term.amount;
  }
  left.constant += right.constant;
  left.present_sum += right.present_sum;
  left.sum_scale = std::max(left.sum_scale, right.sum_scale);
  left.has_product |= right.has_product;
  return left;
}

Linearizer::Form Linearizer::multiply_form(Form form, const Amount& factor) {
  for (ColumnAmount& term : form.sum) {
    term.amount = term.amount * factor;
  }
  form.constant = form.constant * factor;
  form.present_sum = form.present_sum * factor;
  return form;
}

bool Linearizer::require_result(const Expression& condition, bool result, bool accepts_null,
                                Conditions& output) {
  execution_.check_stack_depth();
  if (!reads_column(condition)) {
    const types::Value value = evaluate_expression(condition, execution_);
    return value.is_null() ? accepts_null : value.get_bool() == result;
  }
  const std::vector<Expression>& arguments = condition.arguments;
  switch (condition.kind) {
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      if ((condition.kind == ExpressionKind::kAnd) == result) {
        return std::ranges::all_of(arguments, [&](const Expression& argument) {
          return require_result(argument, result, accepts_null, output);
        });
      }
      // The first alternative that holds now must keep holding.
      return std::ranges::any_of(arguments, [&](const Expression& argument) {
        Conditions alternative;
        if (!require_result(argument, result, accepts_null, alternative)) {
          return false;
        }
        for (LinearCondition& required : alternative) {
          merge_condition(std::move(required), output);
        }
        return true;
      });
    case ExpressionKind::kNot:
      return require_result(arguments[0], !result, accepts_null, output);
    case ExpressionKind::kIsNull:
      return make_form(arguments[0]).is_null == result;
    case ExpressionKind::kLet:
      if (reads_column(arguments[0])) {
        forms_.emplace_back(condition.index, make_form(arguments[0]));
      } else {
        execution_.get_variable(condition.index) = evaluate_expression(arguments[0], execution_);
      }
      return require_result(arguments[1], result, accepts_null, output);
    case ExpressionKind::kCall:
      return require_comparison(condition, result, accepts_null, output);
    default:
      is_linear_ = false;
      return false;
  }
}

bool Linearizer::require_comparison(const Expression& call, bool result, bool accepts_null,
                                    Conditions& output) {
  constexpr std::string_view kNames[] = {"<", "<=", "=", "<>", ">=", ">"};
  const std::string& name = call.function->name;
  if (std::ranges::count(kNames, name) == 0) {
    is_linear_ = false;
    return false;
  }
  Form left = make_form(call.arguments[0]);
  Form right = make_form(call.arguments[1]);
  if (left.is_null || right.is_null) {
    return accepts_null;
  }
  const auto accepts_order = [&](char symbol) {
    return (name.find(symbol) != std::string::npos) == result;
  };
  const Form excess = add_forms(std::move(left), multiply_form(std::move(right), -1));
  const bool is_less = excess.present_sum + excess.constant < 0;
  // Unequal values must keep their present order.
  const bool accepts_less = accepts_order('<') && (is_less || !accepts_order('>'));
  const bool accepts_greater = accepts_order('>') && !accepts_less;
  return (accepts_less || require_sign(excess, !accepts_order('='), output)) &&
         (accepts_greater || require_sign(multiply_form(excess, -1), !accepts_order('='), output));
}

// Requires `form` not to be negative.
bool Linearizer::require_sign(const Form& form, bool excludes_zero, Conditions& output) {
  const transaction::LowerBound bound{0 - form.constant, excludes_zero};
  merge_condition({form.sum, bound}, output);
  return transaction::LowerBound{form.present_sum} >= bound;
}

}  // namespace walshift::sql
