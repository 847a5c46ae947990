#pragma once

#include <list>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/functions/character_rules.h"
#include "sql/functions/function.h"

namespace walshift::sql {

// The overload for a call. Both vectors have one entry per argument of the implementation.
struct ResolvedFunction {
  static constexpr int kDefaultArgument = -1;

  const Function* function = nullptr;  // Valid for the lifetime of the registry.
  // The concrete type to which the caller casts argument i implicitly (types/cast.h).
  std::vector<types::Type> argument_types;
  // The index of argument i in the call as written, or kDefaultArgument for
  // function->parameters[i].default_value.
  std::vector<int> argument_sources;
  types::Type result_type;
  // The columns in FROM: the OUT parameters, or one column with the function's name.
  std::vector<FunctionColumn> result_columns;
};

// The user-defined functions that a call's name can mean, in the order of the search path.
struct UserOverloads {
  std::vector<const Function*> functions;
  bool excludes_built_ins = false;
  size_t preceding_count = 0;  // Of the functions whose schemas precede that of the built-in ones.
};

// Functions and operators, with PostgreSQL's overload resolution. An untyped literal, NULL or
// parameter has type kUnknown. The const methods are thread-safe after the last addition.
class FunctionRegistry {
 public:
  // Registers the built-in functions and operators.
  FunctionRegistry();
  FunctionRegistry(const FunctionRegistry&) = delete;
  FunctionRegistry& operator=(const FunctionRegistry&) = delete;

  // An overload replaces an earlier one with the same name and parameter types.
  void add_function(Function function);

  // Adds a strict scalar function or operator.
  void add_scalar(std::string name, std::vector<FunctionParameter> parameters, Oid result_type,
                  std::function<types::Value(const FunctionCall&)> evaluate,
                  Volatility volatility = Volatility::kImmutable,
                  Effect effect = Effect::kUnspecified);

  // Adds functions that depend on the collation. `add_variant` adds them for one set of rules.
  void add_collated_functions(void (*add_variant)(FunctionRegistry&, CharacterRules));

  // Makes the existing overloads of the scalar or set-returning function `name` call `check` first.
  void add_precondition(std::string_view name,
                        const std::function<void(const FunctionCall&)>& check);

  // `argument_names` is empty or parallel to `argument_types`, with "" for a positional argument.
  // `has_variadic_array` means that the last argument is written as VARIADIC array. count(*) has
  // no arguments. Throws 42883 (no match) or 42725 (ambiguous).
  ResolvedFunction resolve_function(std::string_view name,
                                    std::span<const types::Type> argument_types,
                                    std::span<const std::string> argument_names = {},
                                    bool has_variadic_array = false,
                                    const UserOverloads& user_overloads = {}) const;

  // Takes one operand for a prefix operator, otherwise two. LIKE is "~~". Throws as
  // resolve_function does. An operator named =, <>, <, <=, > or >= agrees with compare_values and
  // append_key for either of its argument types.
  ResolvedFunction resolve_operator(std::string_view name,
                                    std::span<const types::Type> operand_types) const;

  bool is_aggregate(std::string_view name) const;
  bool has_function(std::string_view name) const { return overloads_.contains(name); }

  // Returns every overload of every function and operator, ordered by name.
  std::vector<const Function*> list_functions() const;

 private:
  using Overloads = std::map<std::string, std::list<Function>, std::less<>>;

  explicit FunctionRegistry(Overloads overloads) : overloads_(std::move(overloads)) {}

  Overloads overloads_;
  // For each variadic function, an adapter whose last parameter is an array.
  Overloads variadic_array_overloads_;
};

}  // namespace walshift::sql
