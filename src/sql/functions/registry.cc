#include "sql/functions/registry.h"

#include <algorithm>

#include "common/error.h"
#include "sql/functions/builtins.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/unsupported_functions.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using namespace types;

// Wraps `implementation` so that it receives the elements of the last argument separately.
template <typename Result>
void expand_last_argument(std::function<Result(const FunctionCall&)>& implementation,
                          bool is_strict, bool accepts_null_array) {
  if (!implementation) {
    return;
  }
  implementation = [=](const FunctionCall& call) {
    Row arguments(call.arguments.begin(), call.arguments.end() - 1);
    const Value& array = call.arguments.back();
    if (!array.is_null()) {
      std::ranges::copy(array.get_array().elements, std::back_inserter(arguments));
    }
    if ((array.is_null() && !accepts_null_array) ||
        (is_strict && std::ranges::any_of(arguments, &Value::is_null))) {
      if constexpr (std::is_same_v<Result, Value>) {
        return Value();
      }
      throw Error(sql_state::kNullValueNotAllowed, "VARIADIC argument must not be or contain null");
    }
    std::vector argument_types(call.argument_types.begin(), call.argument_types.end() - 1);
    argument_types.resize(arguments.size(), get_element_type(call.argument_types.back().oid));
    return implementation({call.session, arguments, argument_types, call.result_type});
  };
}

Function make_variadic_array_adapter(Function function) {
  FunctionParameter& parameter = function.parameters.back();

  parameter = {parameter.type == kAny ? kAnyArray : get_array_type(parameter.type), parameter.name};
  function.is_variadic = false;
  expand_last_argument(function.evaluate, function.is_strict, function.accepts_null_array);
  expand_last_argument(function.generate, function.is_strict, false);
  return function;
}

void replace_overload(std::list<Function>& overloads, Function function) {
  overloads.remove_if([&](const Function& other) {
    return std::ranges::equal(function.parameters, other.parameters, {}, &FunctionParameter::type,
                              &FunctionParameter::type);
  });
  overloads.push_back(std::move(function));
}

const std::list<Function>& find_overloads(const auto& overloads_by_name, std::string_view name) {
  static const std::list<Function> no_overloads;
  const auto entry = overloads_by_name.find(name);
  return entry == overloads_by_name.end() ? no_overloads : entry->second;
}

constexpr const char* kCastHint = "You might need to add explicit type casts.";

// Makes the scalar or set-returning `function` call `step` first.
void prepend_step(Function& function, const std::function<void(const FunctionCall&)>& step) {
  const auto wrap_implementation = [&step](auto& implementation) {
    if (implementation) {
      implementation = [step, implementation](const FunctionCall& call) {
        step(call);
        return implementation(call);
      };
    }
  };
  wrap_implementation(function.evaluate);
  wrap_implementation(function.generate);
}

// planner/effect_check.h sees only one statement, so it cannot tell whether the rows of a function
// reach the client, or whether the function runs for rows that its caller filters out.
void refuse_nested_effect(const std::string& name, Effect effect, const NestingState& nesting) {
  if (effect == Effect::kConsumesChanges ? nesting.depth > 0 : nesting.function_depth > 0) {
    throw Error(sql_state::kFeatureNotSupported, "{} inside {} is not supported", name,
                nesting.function_depth > 0 ? "a function" : "a DO block")
        .with_hint("Call it in a statement of its own.");
  }
}

// Sequences are common in updates of contended rows, so the evaluator waits for them only if
// needed.
bool may_have_side_effects(const Function& function) {
  return function.volatility == Volatility::kVolatile && function.effect != Effect::kNone &&
         function.effect != Effect::kAdvancesSequence;
}

}  // namespace

RowGenerator make_row_generator(std::vector<Row> rows) {
  return [rows = std::move(rows), index = size_t{0}](Row& row) mutable {
    if (index == rows.size()) {
      return false;
    }
    row = std::move(rows[index++]);
    return true;
  };
}

FunctionRegistry::FunctionRegistry() {
  add_aggregate_functions(*this);
  add_array_functions(*this);
  add_bit_functions(*this);
  add_bytea_functions(*this);
  add_comparison_operators(*this);
  add_datetime_constructors(*this);
  add_datetime_field_functions(*this);
  add_datetime_formatting(*this);
  add_datetime_functions(*this);
  add_enum_functions(*this);
  add_digest_functions(*this);
  add_hash_functions(*this);
  add_json_constructors(*this);
  add_json_functions(*this);
  add_math_functions(*this);
  add_network_functions(*this);
  add_notification_functions(*this);
  add_number_formatting(*this);
  add_collated_functions(add_case_functions);
  add_pattern_operators(*this);
  add_collated_functions(add_regexp_functions);
  add_series_functions(*this);
  add_string_functions(*this);
  // The functions above at most read the session. Later ones may change it.
  for (auto& [name, overloads] : overloads_) {
    for (Function& function : overloads) {
      function.is_parallel_safe = function.volatility != Volatility::kVolatile;
    }
  }
  add_json_record_functions(*this);
  add_sequence_functions(*this);
  add_system_functions(*this);
}

void FunctionRegistry::add_function(Function function) {
  // A side effect can outlast the transaction, so it must not derive from an unconfirmed commit.
  if (may_have_side_effects(function)) {
    prepend_step(function, [](const FunctionCall& call) {
      call.session.get_transaction().get_visibility().wait_for_dependencies();
    });
  }
  if (function.effect == Effect::kConsumesChanges || function.effect == Effect::kDestructive) {
    prepend_step(function,
                 [name = function.name, effect = function.effect](const FunctionCall& call) {
                   refuse_nested_effect(name, effect, call.session.get_nesting());
                 });
  }
  if (function.is_variadic) {
    replace_overload(variadic_array_overloads_[function.name],
                     make_variadic_array_adapter(function));
  }
  std::list<Function>& overloads = overloads_[function.name];
  replace_overload(overloads, std::move(function));
}

void FunctionRegistry::add_collated_functions(void (*add_variant)(FunctionRegistry&,
                                                                  CharacterRules)) {
  FunctionRegistry ascii{Overloads()};
  FunctionRegistry unicode{Overloads()};
  add_variant(ascii, CharacterRules::kAscii);
  add_variant(unicode, CharacterRules::kUnicode);
  for (auto& [name, overloads] : unicode.overloads_) {
    auto variant = ascii.overloads_[name].begin();
    for (Function& function : overloads) {
      variant->is_parallel_safe = true;
      function.ascii_variant = std::make_shared<Function>(*variant++);
      add_function(std::move(function));
    }
  }
}

void FunctionRegistry::add_precondition(std::string_view name,
                                        const std::function<void(const FunctionCall&)>& check) {
  for (Overloads* overloads : {&overloads_, &variadic_array_overloads_}) {
    if (const auto entry = overloads->find(name); entry != overloads->end()) {
      for (Function& function : entry->second) {
        prepend_step(function, check);
      }
    }
  }
}

void FunctionRegistry::add_scalar(std::string name, std::vector<FunctionParameter> parameters,
                                  Oid result_type,
                                  std::function<Value(const FunctionCall&)> evaluate,
                                  Volatility volatility, Effect effect) {
  add_function({.name = std::move(name),
                .parameters = std::move(parameters),
                .result_type = result_type,
                .volatility = volatility,
                .effect = effect,
                .evaluate = std::move(evaluate)});
}

ResolvedFunction FunctionRegistry::resolve_function(std::string_view name,
                                                    std::span<const Type> argument_types,
                                                    std::span<const std::string> argument_names,
                                                    bool has_variadic_array,
                                                    const UserOverloads& user_overloads) const {
  const auto& overloads =
      find_overloads(has_variadic_array ? variadic_array_overloads_ : overloads_,
                     user_overloads.excludes_built_ins ? "" : name);
  auto matches = select_overloads(overloads, argument_types, argument_names, false, user_overloads);
  if (matches.size() == 1) {
    return std::move(matches[0]);
  }
  std::string signature;
  for (size_t i = 0; i < argument_types.size(); ++i) {
    signature += i == 0 ? "" : ", ";
    signature +=
        argument_names.empty() || argument_names[i].empty() ? "" : argument_names[i] + " => ";
    signature += format_type(argument_types[i].oid);
  }
  if (overloads.empty() && user_overloads.functions.empty() && is_unsupported_function(name)) {
    throw_unsupported(fmt::format("function {}({})", name, signature));
  }
  if (matches.empty()) {
    throw Error(sql_state::kUndefinedFunction, "function {}({}) does not exist", name, signature)
        .with_hint(kCastHint);
  }
  throw Error(sql_state::kAmbiguousFunction, "function {}({}) is not unique", name, signature)
      .with_hint(kCastHint);
}

ResolvedFunction FunctionRegistry::resolve_operator(std::string_view name,
                                                    std::span<const Type> operand_types) const {
  auto matches = select_overloads(find_overloads(overloads_, name), operand_types, {}, true);
  if (matches.size() == 1) {
    return std::move(matches[0]);
  }
  throw Error(matches.empty() ? sql_state::kUndefinedFunction : sql_state::kAmbiguousFunction,
              "operator {}: {}{} {}", matches.empty() ? "does not exist" : "is not unique",
              operand_types.size() == 2 ? format_type(operand_types[0].oid) + " " : "", name,
              format_type(operand_types.back().oid))
      .with_hint(kCastHint);
}

std::vector<const Function*> FunctionRegistry::list_functions() const {
  std::vector<const Function*> functions;
  for (const auto& [name, overloads] : overloads_) {
    for (const Function& function : overloads) {
      functions.push_back(&function);
    }
  }
  return functions;
}

bool FunctionRegistry::is_aggregate(std::string_view name) const {
  return std::ranges::any_of(find_overloads(overloads_, name), &Function::is_aggregate);
}

}  // namespace walshift::sql
