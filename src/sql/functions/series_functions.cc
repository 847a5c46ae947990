#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "types/compare.h"
#include "types/format.h"
#include "types/interval.h"
#include "types/numeric.h"

namespace walshift::sql {
namespace {

using namespace types;

// Returns the sign of `step`.
int get_direction(__int128 step) {
  if (step == 0) {
    throw Error(sql_state::kInvalidParameterValue, "step size cannot equal zero");
  }
  return step < 0 ? -1 : 1;
}

// Yields call[0] and its successors up to call[1]. A NULL successor ends the series.
template <typename Successor>
RowGenerator make_series(const FunctionCall& call, int direction, Successor get_successor) {
  return [=, current = call[0], stop = call[1], type = call.result_type.oid](Row& row) mutable {
    if (current.is_null() || compare_values(current, stop, type) * direction > 0) {
      return false;
    }
    row.assign(1, current);
    current = get_successor(current);
    return true;
  };
}

RowGenerator generate_integers(const FunctionCall& call) {
  const int64_t step = call[2].get_integer();
  return make_series(call, get_direction(step), [step](const Value& current) {
    int64_t next;
    return __builtin_add_overflow(current.get_integer(), step, &next) ? Value()
                                                                      : Value::from_integer(next);
  });
}

RowGenerator generate_numerics(const FunctionCall& call) {
  if (!std::ranges::all_of(call.arguments, is_finite_numeric)) {
    throw Error(sql_state::kInvalidParameterValue,
                "start, stop and step of generate_series must be finite");
  }
  return make_series(call, get_direction(get_numeric_sign(call[2])),
                     std::bind_front(add_numerics, call[2]));
}

RowGenerator generate_timestamps(const FunctionCall& call) {
  const Interval step = Interval::from_value(call[2]);
  const TimeZone zone = get_zone(call, call.result_type.oid);
  return make_series(call, get_direction(step.get_total_microseconds()), [=](const Value& current) {
    return Value::from_integer(add_interval_to_timestamp(current.get_integer(), step, zone));
  });
}

}  // namespace

void add_series_functions(FunctionRegistry& registry) {
  const auto add_series = [&](Oid type, FunctionParameter step, auto generate) {
    registry.add_function({.name = "generate_series",
                           .parameters = {type, type, std::move(step)},
                           .result_type = type,
                           .volatility = get_volatility(type),
                           .generate = generate});
  };
  add_series(kInt4, {kInt4, "", Value::from_integer(1)}, generate_integers);
  add_series(kInt8, {kInt8, "", Value::from_integer(1)}, generate_integers);
  add_series(kNumeric, {kNumeric, "", make_numeric(1)}, generate_numerics);
  add_series(kTimestamp, kInterval, generate_timestamps);
  add_series(kTimestamptz, kInterval, generate_timestamps);
}

}  // namespace walshift::sql
