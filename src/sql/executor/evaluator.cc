#include "sql/executor/evaluator.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <exception>

#include "common/log.h"
#include "runtime/memory_pool.h"
#include "sql/executor/computed_key.h"
#include "sql/executor/subquery.h"
#include "types/cast.h"
#include "types/compare.h"
#include "types/datetime.h"
#include "types/input_memory.h"

namespace walshift::sql {
namespace {

using types::Value;

// A call or cast whose arguments have at least this size can use up a time slice.
constexpr size_t kLongInputSize = size_t{4} << 10;

runtime::MemoryPool call_memory("a function call");

// Calls on long inputs yield, so call_memory bounds how many of them have buffers at once.
[[gnu::noinline]] Value compute_from_long_input(size_t input_size,
                                                absl::FunctionRef<Value()> compute) {
  constexpr size_t kBufferSizePerByte = 4;
  runtime::MemoryPool::GrantPtr grant;
  if (input_size > runtime::MemoryPool::kMaxExemptSize) {
    grant = call_memory.acquire_memory(
        {.size = std::min(input_size * kBufferSizePerByte, runtime::MemoryPool::get_capacity() / 2),
         .holds_locks = true});
  }
  Value result = compute();
  runtime::yield_after_long_step();
  return result;
}

template <typename Compute>
[[gnu::always_inline]] inline Value compute_value(size_t input_size, const Compute& compute) {
  Value result =
      input_size < kLongInputSize ? compute() : compute_from_long_input(input_size, compute);
  types::check_computed_value(result);
  return result;
}

[[gnu::always_inline]] inline Value call_function(const Function& function,
                                                  const FunctionCall& call) {
  size_t input_size = 0;
  for (const Value& argument : call.arguments) {
    input_size += argument.get_shared_size();
  }
  return compute_value(input_size, [&] { return function.evaluate(call); });
}

// These functions are not inlined, to keep the stack frame of evaluate_node small.

[[gnu::noinline]] Value evaluate_call(const Expression& expression, Execution& execution) {
  const CallArguments arguments(expression, execution);
  // Other sessions can see whether it was called. Unlike other functions with side effects, it
  // does not wait by itself, which would delay every INSERT after an update of a contended row.
  if (expression.function->effect == Effect::kAdvancesSequence &&
      execution.get_subplans().locks_rows) {
    execution.get_transaction().get_visibility().wait_for_dependencies();
  }
  return arguments.skips_call() ? Value()
                                : call_function(*expression.function, arguments.get_call());
}

// Operators are most calls, and fixed arrays cost less than CallArguments.
[[gnu::noinline]] Value evaluate_binary_call(const Expression& expression, Execution& execution) {
  const Expression& left = expression.arguments[0];
  const Expression& right = expression.arguments[1];
  const Value values[] = {evaluate_expression(left, execution),
                          evaluate_expression(right, execution)};
  if (expression.function->is_strict && (values[0].is_null() || values[1].is_null())) {
    return {};
  }
  const types::Type types[] = {left.type, right.type};
  return call_function(*expression.function,
                       {execution.get_session(), values, types, expression.type});
}

[[gnu::noinline]] Value evaluate_cast(const Expression& expression, Execution& execution) {
  const Expression& source = expression.arguments[0];
  const Value value = evaluate_expression(source, execution);
  constexpr int64_t kLastTimestampDate = absl::CivilDay(294276, 12, 31) - types::kEpochDay;
  if (expression.is_saturating && !value.is_null() && value.get_integer() > kLastTimestampDate &&
      types::is_finite_date(value.get_integer())) {
    return Value::from_integer(INT64_MAX - 1);
  }
  return compute_value(value.get_shared_size(), [&] {
    return types::cast_value(
        value, source.type.oid, expression.type,
        expression.is_explicit ? types::CastContext::kExplicit : types::CastContext::kAssignment,
        execution.get_session().get_format_options());
  });
}

[[gnu::noinline]] Value evaluate_connective(const Expression& expression, Execution& execution) {
  const bool deciding_value = expression.kind == ExpressionKind::kOr;
  bool has_null = false;
  for (const Expression& argument : expression.arguments) {
    Value value = evaluate_expression(argument, execution);
    if (value.is_null()) {
      has_null = true;
    } else if (value.get_bool() == deciding_value) {
      return value;
    }
  }
  return has_null ? Value() : Value::from_bool(!deciding_value);
}

[[gnu::noinline]] Value evaluate_case(const Expression& expression, Execution& execution) {
  const std::vector<Expression>& arguments = expression.arguments;
  for (size_t i = 0; i + 1 < arguments.size(); i += 2) {
    if (evaluate_expression(arguments[i], execution).is_true()) {
      return evaluate_expression(arguments[i + 1], execution);
    }
  }
  return evaluate_expression(arguments.back(), execution);
}

[[gnu::noinline]] Value evaluate_coalesce(const Expression& expression, Execution& execution) {
  for (const Expression& argument : expression.arguments) {
    if (Value value = evaluate_expression(argument, execution); !value.is_null()) {
      return value;
    }
  }
  return {};
}

[[gnu::noinline]] Value evaluate_extremum(const Expression& expression, Execution& execution) {
  const bool is_greatest = expression.kind == ExpressionKind::kGreatest;
  const auto is_better = [&](int order) { return is_greatest ? order > 0 : order < 0; };
  Value result;
  for (const Expression& argument : expression.arguments) {
    Value value = evaluate_expression(argument, execution);
    if (!value.is_null() && (result.is_null() || is_better(types::compare_values(
                                                     value, result, expression.type.oid)))) {
      result = std::move(value);
    }
  }
  return result;
}

types::Row evaluate_arguments(const Expression& expression, Execution& execution) {
  types::Row values;
  values.reserve(expression.arguments.size());
  size_t small_value_size = 0;  // Large values have a limit of their own.
  for (const Expression& argument : expression.arguments) {
    const Value& value = values.emplace_back(evaluate_expression(argument, execution));
    if (value.get_shared_size() < types::kLargeValueSize) {
      types::check_new_value_size(small_value_size += value.get_shared_size());
    }
  }
  return values;
}

[[gnu::noinline]] Value evaluate_array(const Expression& expression, Execution& execution) {
  Value array = Value::from_array(evaluate_arguments(expression, execution));
  types::check_computed_value(array);
  return array;
}

[[gnu::noinline]] Value evaluate_ignoring_errors(const Expression& condition,
                                                 Execution& execution) {
  constexpr std::string_view kIgnoredClasses[] = {"0A", "21", "22", "3D", "3F", "42", "53", "54"};
  try {
    return evaluate_expression(condition, execution);
  } catch (const Error& error) {
    if (std::ranges::count(kIgnoredClasses, error.get_state().substr(0, 2)) == 0) {
      throw;
    }
    return Value::from_bool(true);
  }
}

// True if an evaluation of `condition`, even a failed one, leaves no state behind.
bool is_stateless(const Expression& condition) {
  return !is_volatile(condition) && !calls_routine(condition) &&
         !contains_node(condition, [](const Expression& node) { return node.query != nullptr; });
}

// Handles kSubscript and kSlice.
[[gnu::noinline]] Value evaluate_subscript(const Expression& expression, Execution& execution) {
  const types::Row arguments = evaluate_arguments(expression, execution);
  if (std::ranges::any_of(arguments, &Value::is_null)) {
    return {};
  }
  const auto& [elements, lower_bound] = arguments[0].get_array();
  const int64_t begin =
      std::clamp<int64_t>(arguments[1].get_integer() - lower_bound, 0, std::ssize(elements));
  const int64_t end = std::clamp<int64_t>(arguments.back().get_integer() - lower_bound + 1, begin,
                                          std::ssize(elements));
  if (expression.kind == ExpressionKind::kSlice) {
    return Value::from_array({elements.begin() + begin, elements.begin() + end});
  }
  return begin < end ? elements[begin] : Value();
}

}  // namespace

Value evaluate_node(const Expression& expression, Execution& execution) {
  switch (expression.kind) {
    case ExpressionKind::kConstant:
      return expression.value;
    case ExpressionKind::kParameter:
      return execution.get_parameters()[expression.index];
    case ExpressionKind::kVariable:
      return execution.get_variable(expression.index);
    case ExpressionKind::kCall:
      return expression.arguments.size() == 2 ? evaluate_binary_call(expression, execution)
                                              : evaluate_call(expression, execution);
    case ExpressionKind::kCast:
      return evaluate_cast(expression, execution);
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return evaluate_connective(expression, execution);
    case ExpressionKind::kNot: {
      const Value operand = evaluate_expression(expression.arguments[0], execution);
      return operand.is_null() ? Value() : Value::from_bool(!operand.get_bool());
    }
    case ExpressionKind::kIsNull:
      return Value::from_bool(evaluate_expression(expression.arguments[0], execution).is_null());
    case ExpressionKind::kCase:
      return evaluate_case(expression, execution);
    case ExpressionKind::kCoalesce:
      return evaluate_coalesce(expression, execution);
    case ExpressionKind::kGreatest:
    case ExpressionKind::kLeast:
      return evaluate_extremum(expression, execution);
    case ExpressionKind::kLet:
      execution.get_variable(expression.index) =
          evaluate_expression(expression.arguments[0], execution);
      return evaluate_expression(expression.arguments[1], execution);
    case ExpressionKind::kArray:
      return evaluate_array(expression, execution);
    case ExpressionKind::kSubscript:
    case ExpressionKind::kSlice:
      return evaluate_subscript(expression, execution);
    case ExpressionKind::kAnyElement:
    case ExpressionKind::kAnyRow:
      return evaluate_any(expression, execution);
    case ExpressionKind::kScalarSubquery:
    case ExpressionKind::kExists:
    case ExpressionKind::kArraySubquery:
      return evaluate_subquery(expression, execution);
    case ExpressionKind::kTrueOnError:
      return evaluate_ignoring_errors(expression.arguments[0], execution);
  }
  log_fatal("invalid expression kind {}", static_cast<int>(expression.kind));
}

bool evaluate_conditions(const Expressions& conditions, Execution& execution) {
  std::exception_ptr first_error;
  for (const Expression* condition : conditions) {
    if (first_error && !is_stateless(*condition)) {
      continue;
    }
    try {
      if (!evaluate_expression(*condition, execution).is_true()) {
        return false;
      }
    } catch (const Error& error) {
      if (!error.get_state().starts_with("22") || !is_stateless(*condition)) {
        throw;
      }
      first_error = first_error ? first_error : std::current_exception();
    }
  }
  if (first_error) {
    std::rethrow_exception(first_error);
  }
  return true;
}

bool evaluate_key(const Expressions& expressions, Execution& execution, std::string& key) {
  key.clear();
  for (const Expression* expression : expressions) {
    const Value value = evaluate_expression(*expression, execution);
    if (value.is_null()) {
      return false;
    }
    append_computed_key(key, value, expression->type.oid);
  }
  return true;
}

CallArguments::CallArguments(const Expression& call, Execution& execution)
    : call_(call), session_(execution.get_session()) {
  for (const Expression& argument : call.arguments) {
    values_.push_back(evaluate_expression(argument, execution));
    types_.push_back(argument.type);
  }
}

CallArguments::CallArguments(const Expression& call, Execution& execution,
                             std::span<const Value> values)
    : call_(call), session_(execution.get_session()), values_(values.begin(), values.end()) {
  for (const Expression& argument : call.arguments) {
    types_.push_back(argument.type);
  }
}

bool CallArguments::skips_call() const {
  return call_.function->is_strict && std::ranges::any_of(values_, &Value::is_null);
}

}  // namespace walshift::sql
