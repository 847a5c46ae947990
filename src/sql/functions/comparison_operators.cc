#include <algorithm>

#include "sql/functions/builtins.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

using namespace types;

template <typename Predicate>
void add_comparison(FunctionRegistry& registry, const std::string& name) {
  const auto compare_integers = [](const FunctionCall& call) {
    return Value::from_bool(Predicate()(call[0].get_integer(), call[1].get_integer()));
  };
  const auto compare_arguments = [](const FunctionCall& call) {
    return Value::from_bool(
        Predicate()(compare_values(call[0], call[1], call.argument_types[0].oid), 0));
  };
  // The types of a family share a representation and an order, so they are compared without a cast.
  const auto add_family = [&](std::initializer_list<Oid> family, auto implementation) {
    for (const Oid left : family) {
      for (const Oid right : family) {
        registry.add_scalar(name, {left, right}, kBool, implementation);
      }
    }
  };
  add_family({kInt2, kInt4, kInt8}, compare_integers);
  add_family({kFloat4, kFloat8}, compare_arguments);
  add_family({kText, kName}, compare_arguments);
  for (const Oid type : {kBool, kBytea,     kChar,        kBpchar,   kOid,    kNumeric, kDate,
                         kTime, kTimestamp, kTimestamptz, kInterval, kUuid,   kJsonb,   kPgLsn,
                         kXid8, kRecord,    kAnyEnum,     kBit,      kVarbit, kInet}) {
    add_family({type}, compare_arguments);
  }
  add_family({kAnyArray}, [compare_arguments](const FunctionCall& call) {
    check_comparable_type(call.argument_types[0].oid);
    return compare_arguments(call);
  });
  if (name == "=" || name == "<>") {
    for (const Oid type : {kXid, kInt4}) {
      registry.add_scalar(name, {kXid, type}, kBool, [](const FunctionCall& call) {
        return Value::from_bool(
            Predicate()(call[0].get_integer(), static_cast<uint32_t>(call[1].get_integer())));
      });
    }
  }
}

}  // namespace

void add_comparison_operators(FunctionRegistry& registry) {
  add_comparison<std::equal_to<>>(registry, "=");
  add_comparison<std::not_equal_to<>>(registry, "<>");
  add_comparison<std::less<>>(registry, "<");
  add_comparison<std::less_equal<>>(registry, "<=");
  add_comparison<std::greater<>>(registry, ">");
  add_comparison<std::greater_equal<>>(registry, ">=");
  for (const bool counts_nulls : {false, true}) {
    registry.add_function({.name = counts_nulls ? "num_nulls" : "num_nonnulls",
                           .parameters = {kAny},
                           .result_type = kInt4,
                           .is_strict = false,
                           .is_variadic = true,
                           .evaluate = [=](const FunctionCall& call) {
                             return Value::from_integer(
                                 std::ranges::count(call.arguments, counts_nulls, &Value::is_null));
                           }});
  }
}

}  // namespace walshift::sql
