#pragma once

#include "sql/binder/scope.h"
#include "sql/functions/registry.h"
#include "types/cast.h"

// Constructs and converts bound expressions. Internal to the binder.
namespace walshift::sql {

// Unlike an initializer list, this moves its arguments.
template <typename... Arguments>
std::vector<Expression> make_list(Arguments&&... arguments) {
  std::vector<Expression> list;
  list.reserve(sizeof...(arguments));
  (list.push_back(std::forward<Arguments>(arguments)), ...);
  return list;
}

template <typename... Arguments>
Expression make_expression(ExpressionKind kind, types::Type type, Arguments&&... arguments) {
  return {kind, type, make_list(std::forward<Arguments>(arguments)...)};
}

Expression make_constant(types::Type type, types::Value value = {});
Expression make_boolean(bool value);
Expression make_integer(int32_t value);
Expression make_not(Expression operand);
Expression make_is_null(Expression operand);
// Returns the kAnd or kOr of any number of `operands`.
Expression make_junction(ExpressionKind kind, std::vector<Expression> operands);

// Returns a reference to a new variable that can hold the value of `expression`.
Expression allocate_variable_for(const Expression& expression, Scope& scope);
// Likewise for the existing variable `index`.
Expression make_variable_for(const Expression& expression, VariableIndex index);
// Converts `values` to their common type, and returns a placeholder for a column that holds them.
Expression make_common_column(std::span<Expression* const> values, std::string_view construct,
                              Scope& scope);

std::vector<types::Type> list_types(std::span<const Expression> expressions);
// Orders `arguments`, adds the defaults and converts each to its parameter's type.
Expression make_call(const ResolvedFunction& resolved, std::vector<Expression> arguments,
                     Scope& scope);
Expression make_operator(std::string_view name, std::vector<Expression> operands, Scope& scope);

// The coerce functions convert `expression` in place, and give an untyped parameter its type.
// Throws 42846 if `context` permits no such cast.
void coerce_expression(Expression& expression, types::Type type, Scope& scope,
                       types::CastContext context = types::CastContext::kImplicit);
// Converts the argument of a construct such as WHERE or LIMIT. Throws 42804.
void coerce_argument(Expression& expression, types::Type type, std::string_view construct,
                     Scope& scope);
// Converts a value that is stored in `column`. Throws 42804.
void coerce_to_column(Expression& expression, const catalog::Column& column, Scope& scope);
void coerce_unknown_to_text(Expression& expression, Scope& scope);
// Both return the common type.
types::Type coerce_to_common_type(std::span<Expression* const> expressions,
                                  std::string_view construct, Scope& scope);
types::Type coerce_to_common_type(std::span<Expression> expressions, std::string_view construct,
                                  Scope& scope);

[[noreturn]] void throw_indeterminate_parameter(size_t index);

// Lets an expansion, such as that of BETWEEN, use an operand repeatedly but evaluate it once.
class SharedOperands {
 public:
  explicit SharedOperands(Scope& scope) : scope_(scope) {}

  // Returns an expression for the value of `operand` that may be copied into the body.
  Expression add_operand(Expression operand);
  Expression wrap_body(Expression body);

 private:
  Scope& scope_;
  std::vector<std::pair<VariableIndex, Expression>> operands_;
};

}  // namespace walshift::sql
