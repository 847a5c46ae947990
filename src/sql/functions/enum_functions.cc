#include "sql/functions/builtins.h"
#include "sql/functions/object_names.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"
#include "types/compare.h"
#include "types/enum.h"

namespace walshift::sql {
namespace {

using namespace types;

// Returns the values of the first argument's type. Two arguments are bounds, unless they are NULL.
std::vector<Value> list_values(const FunctionCall& call) {
  const Oid type = call.argument_types[0].oid;
  const catalog::CatalogPtr catalog = call.session.get_transaction().get_catalog();
  const catalog::Enum* definition = catalog->find_enum(type);
  if (definition == nullptr) {
    throw Error(sql_state::kUndefinedObject, "type with OID {} does not exist", type);
  }
  const auto is_ordered = [&](const Value& left, const Value& right) {
    return left.is_null() || compare_values(left, right, type) <= 0;
  };
  std::vector<Value> values;
  for (const catalog::EnumLabel& label : definition->labels) {
    Value value = make_enum_value(label.sort_key, label.name);
    if (call.arguments.size() == 1 || (is_ordered(call[0], value) && is_ordered(value, call[1]))) {
      values.push_back(std::move(value));
    }
  }
  return values;
}

// Returns `value`. Throws 55P04 if its label is not committed.
Value check_committed(const Value& value, const FunctionCall& call) {
  return CatalogNameResolver(call.session)
      .resolve_enum_label(call.argument_types[0].oid, get_enum_label(value));
}

Value get_value_range(const FunctionCall& call) {
  std::vector<Value> values = list_values(call);
  for (const Value& value : values) {
    check_committed(value, call);
  }
  return Value::from_array(std::move(values));
}

template <bool kIsLast>
Value get_extreme_value(const FunctionCall& call) {
  const std::vector<Value> values = list_values(call);
  if (values.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "the enum contains no values");
  }
  return check_committed(kIsLast ? values.back() : values.front(), call);
}

}  // namespace

void add_enum_functions(FunctionRegistry& registry) {
  const auto add_function = [&](const char* name, size_t parameter_count, Oid result_type,
                                Value (*evaluate)(const FunctionCall&)) {
    registry.add_function({.name = name,
                           .parameters = std::vector<FunctionParameter>(parameter_count, kAnyEnum),
                           .result_type = result_type,
                           .volatility = Volatility::kStable,
                           .is_strict = false,
                           .evaluate = evaluate});
  };
  add_function("enum_first", 1, kAnyEnum, get_extreme_value<false>);
  add_function("enum_last", 1, kAnyEnum, get_extreme_value<true>);
  for (const size_t parameter_count : {1, 2}) {
    add_function("enum_range", parameter_count, kAnyArray, get_value_range);
  }
}

}  // namespace walshift::sql
