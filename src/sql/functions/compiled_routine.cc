#include "sql/functions/compiled_routine.h"

#include "sql/functions/routine_runner.h"
#include "sql/session_context.h"

namespace walshift::sql {
namespace {

using catalog::RoutineParameter;
using catalog::RoutineVolatility;

bool is_polymorphic_array(Oid type) {
  return type == types::kAnyArray || type == types::kAnyCompatibleArray;
}

bool is_compatible_family(Oid type) {
  return type == types::kAnyCompatible || type == types::kAnyCompatibleArray;
}

bool have_same_family(Oid type, Oid polymorphic_type) {
  return types::is_polymorphic_type(type) &&
         is_compatible_family(type) == is_compatible_family(polymorphic_type);
}

Oid get_variadic_element_type(Oid array_type) {
  if (is_polymorphic_array(array_type)) {
    return is_compatible_family(array_type) ? types::kAnyCompatible : types::kAnyElement;
  }
  return types::get_element_type(array_type);
}

}  // namespace

CompiledRoutine::CompiledRoutine(const catalog::Routine& routine, const catalog::Catalog& catalog)
    : routine_(routine),
      function_{
          .name = catalog.format_qualified_name(routine.schema_oid, routine.name),
          .result_type = routine.result_type_oid,
          .volatility = routine.volatility == RoutineVolatility::kImmutable ? Volatility::kImmutable
                        : routine.volatility == RoutineVolatility::kStable  ? Volatility::kStable
                                                                            : Volatility::kVolatile,
          .is_strict = routine.is_strict,
          .routine = &routine} {
  if (routine.returns_set) {
    function_.generate = [this](const FunctionCall& call) {
      return call.session.get_routine_runner().call_set_function(*this, call);
    };
  } else {
    function_.evaluate = [this](const FunctionCall& call) {
      return call.session.get_routine_runner().call_function(*this, call);
    };
  }
  std::vector<types::Value> output_names;
  bool is_variadic = false;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_input()) {
      // The binder replaces the value with the expression.
      function_.parameters.emplace_back(
          parameter.type_oid, parameter.name,
          parameter.default_expression.empty() ? std::nullopt : std::optional(types::Value()));
      is_variadic = parameter.mode == catalog::ParameterMode::kVariadic;
    }
    if (parameter.is_output()) {
      output_names.push_back(types::Value::from_text(
          parameter.name.empty() ? fmt::format("column{}", output_names.size() + 1)
                                 : parameter.name));
    }
  }
  if (output_names.size() > 1) {
    output_names_ = types::Value::from_array(std::move(output_names));
  }
  if (is_variadic) {
    FunctionParameter& last = variadic_function_.emplace(function_).parameters.back();
    last = FunctionParameter(get_variadic_element_type(last.type));
    variadic_function_->is_variadic = true;
  }
}

const CompiledRoutine& CompiledRoutine::get_for_routine(const catalog::Routine& routine,
                                                        const catalog::Catalog& catalog) {
  return routine.compiled.get_value<CompiledRoutine>(
      [&] { return std::make_shared<CompiledRoutine>(routine, catalog); });
}

Oid CompiledRoutine::resolve_type(Oid type, std::span<const types::Type> argument_types) const {
  for (size_t index = 0; types::is_polymorphic_type(type) && index < argument_types.size();
       ++index) {
    const Oid declared = function_.parameters[index].type;
    if (have_same_family(declared, type)) {
      const Oid actual = argument_types[index].oid;
      const Oid element = is_polymorphic_array(declared) ? types::get_element_type(actual) : actual;
      return is_polymorphic_array(type) ? types::get_array_type(element) : element;
    }
  }
  return type;
}

bool CompiledRoutine::can_resolve_type(Oid type) const {
  return !types::is_polymorphic_type(type) ||
         std::ranges::any_of(function_.parameters, [&](const FunctionParameter& parameter) {
           return have_same_family(parameter.type, type);
         });
}

types::RowFields CompiledRoutine::describe_output_record(
    std::span<const types::Type> argument_types) const {
  types::RowFields fields{.names = output_names_};
  for (const RoutineParameter& parameter : routine_.parameters) {
    if (parameter.is_output()) {
      fields.types.emplace_back(resolve_type(parameter.type_oid, argument_types));
    }
  }
  return fields;
}

void CompiledRoutine::store_body(const std::shared_ptr<const void>& body) const {
  const LockGuard lock(mutex_);
  if (body_owner_ == nullptr) {
    body_owner_ = body;
    body_.store(body.get(), std::memory_order_release);
  }
}

}  // namespace walshift::sql
