#include <cmath>

#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "types/cast.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/text.h"
#include "types/zone_history.h"

namespace walshift::sql {
namespace {

using namespace types;

int64_t get_finite_timestamp(const Value& value) {
  if (!is_finite_timestamp(value.get_integer())) {
    throw_unsupported("this operation on an infinite date or timestamp");
  }
  return value.get_integer();
}

// Computes `base` + `sign` * `offset`.
using OffsetOperation = Value (*)(const FunctionCall& call, const Value& base, const Value& offset,
                                  int sign);

Interval get_signed_interval(const Value& value, int sign) {
  const Interval interval = Interval::from_value(value);
  return sign < 0 ? negate_interval(interval) : interval;
}

Value offset_timestamp(const FunctionCall& call, const Value& time, const Value& offset, int sign) {
  return Value::from_integer(add_interval_to_timestamp(
      time.get_integer(), get_signed_interval(offset, sign), get_zone(call, call.result_type.oid)));
}

Value offset_date_by_interval(const FunctionCall& call, const Value& date, const Value& offset,
                              int sign) {
  return offset_timestamp(call, Value::from_integer(convert_date_to_timestamp(date.get_integer())),
                          offset, sign);
}

Value offset_date_by_days(const FunctionCall&, const Value& date, const Value& offset, int sign) {
  return is_finite_date(date.get_integer()) ? Value::from_integer(check_date_range(
                                                  date.get_integer() + sign * offset.get_integer()))
                                            : date;
}

Value offset_time(const FunctionCall&, const Value& time, const Value& offset, int sign) {
  return Value::from_integer(get_time_of_day(
      time.get_integer() + sign * get_time_of_day(Interval::from_value(offset).microseconds)));
}

Value offset_interval(const FunctionCall&, const Value& interval, const Value& offset, int sign) {
  return add_intervals(Interval::from_value(interval), get_signed_interval(offset, sign))
      .to_value();
}

void add_offset_operators(FunctionRegistry& registry, Oid base_type, Oid offset_type,
                          Oid result_type, OffsetOperation operation) {
  const auto bind_operands = [operation](size_t base_index, int sign) {
    return [=](const FunctionCall& call) {
      return operation(call, call[base_index], call[1 - base_index], sign);
    };
  };
  const Volatility volatility = get_volatility(result_type);
  registry.add_scalar("+", {base_type, offset_type}, result_type, bind_operands(0, 1), volatility);
  registry.add_scalar("+", {offset_type, base_type}, result_type, bind_operands(1, 1), volatility);
  registry.add_scalar("-", {base_type, offset_type}, result_type, bind_operands(0, -1), volatility);
}

Value subtract_timestamps(const FunctionCall& call) {
  const int64_t difference =
      make_interval(0, 0, __int128{get_finite_timestamp(call[0])} - get_finite_timestamp(call[1]))
          .microseconds;
  return make_interval(0, difference / kMicrosecondsPerDay, difference % kMicrosecondsPerDay)
      .to_value();
}

Value subtract_dates(const FunctionCall& call) {
  if (!is_finite_date(call[0].get_integer()) || !is_finite_date(call[1].get_integer())) {
    throw Error(sql_state::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  }
  return Value::from_integer(call[0].get_integer() - call[1].get_integer());
}

void add_arithmetic_operators(FunctionRegistry& registry) {
  for (const Oid type : {kTimestamp, kTimestamptz}) {
    add_offset_operators(registry, type, kInterval, type, offset_timestamp);
    registry.add_scalar("-", {type, type}, kInterval, subtract_timestamps);
  }
  add_offset_operators(registry, kDate, kInterval, kTimestamp, offset_date_by_interval);
  add_offset_operators(registry, kDate, kInt4, kDate, offset_date_by_days);
  add_offset_operators(registry, kTime, kInterval, kTime, offset_time);
  add_offset_operators(registry, kInterval, kInterval, kInterval, offset_interval);
  registry.add_scalar("-", {kDate, kDate}, kInt4, subtract_dates);
  registry.add_scalar("-", {kTime, kTime}, kInterval, [](const FunctionCall& call) {
    return make_interval(0, 0, call[0].get_integer() - call[1].get_integer()).to_value();
  });
  registry.add_scalar("-", {kInterval}, kInterval, [](const FunctionCall& call) {
    return get_signed_interval(call[0], -1).to_value();
  });
  registry.add_scalar("*", {kInterval, kFloat8}, kInterval, [](const FunctionCall& call) {
    return scale_interval(Interval::from_value(call[0]), call[1].get_float()).to_value();
  });
  registry.add_scalar("*", {kFloat8, kInterval}, kInterval, [](const FunctionCall& call) {
    return scale_interval(Interval::from_value(call[1]), call[0].get_float()).to_value();
  });
  registry.add_scalar("/", {kInterval, kFloat8}, kInterval, [](const FunctionCall& call) {
    if (call[1].get_float() == 0) {
      throw_division_by_zero();
    }
    return scale_interval(Interval::from_value(call[0]), 1, call[1].get_float()).to_value();
  });
}

Value convert_time_zone(const FunctionCall& call, const SessionContext* session) {
  const NamedZone zone = resolve_zone(call[0].get_text(), session);
  const int64_t time = call[1].get_integer();
  if (!is_finite_timestamp(time)) {
    return call[1];
  }
  return Value::from_integer(call.result_type.oid == kTimestamptz
                                 ? zone.convert_to_utc(time)
                                 : check_timestamp_range(zone.convert_to_local(time)));
}

Value convert_unix_time(const FunctionCall& call) {
  const double seconds = call[0].get_float() - kPostgresEpochOffset.count();
  if (std::isinf(seconds)) {
    return Value::from_integer(seconds < 0 ? INT64_MIN : INT64_MAX);
  }
  const double time = std::rint(seconds * kMicrosecondsPerSecond);
  return Value::from_integer(
      check_timestamp_range(std::abs(time) < 0x1p63 ? static_cast<int64_t>(time) : INT64_MAX));
}

Value get_transaction_time(const FunctionCall& call) {
  return Value::from_integer(call.session.get_transaction_start_time());
}

Value get_statement_time(const FunctionCall& call) {
  return Value::from_integer(call.session.get_statement_start_time());
}

Value get_clock_time(const FunctionCall&) { return Value::from_integer(get_wall_time()); }

// Subtracts two local times field by field. A borrowed month has the length of the earlier one's.
Interval subtract_calendar_fields(int64_t end, int64_t start) {
  const absl::CivilDay start_day = get_civil_day(start);
  const absl::CivilMonth start_month(start_day);
  int64_t months = absl::CivilMonth(get_civil_day(end)) - start_month;
  int64_t days = get_civil_day(end).day() - start_day.day();
  int64_t microseconds = get_time_of_day(end) - get_time_of_day(start);
  if (microseconds < 0) {
    microseconds += kMicrosecondsPerDay;
    --days;
  }
  if (days < 0) {
    days += absl::CivilDay(start_month + 1) - absl::CivilDay(start_month);
    --months;
  }
  return make_interval(months, days, microseconds);
}

// With one argument, the age is measured at the start of the current date.
Value compute_age(const FunctionCall& call) {
  const TimeZone zone = get_zone(call, call.argument_types[0].oid);
  const int64_t start = get_finite_timestamp(call.arguments.back());
  int64_t end = get_finite_timestamp(call[0]);
  if (call.arguments.size() == 1) {
    const int64_t now =
        get_zone(call, kTimestamptz).convert_to_local(call.session.get_transaction_start_time());
    end = zone.convert_to_utc(now - get_time_of_day(now));
  }
  const Interval age = subtract_calendar_fields(zone.convert_to_local(std::max(start, end)),
                                                zone.convert_to_local(std::min(start, end)));
  return (end < start ? negate_interval(age) : age).to_value();
}

Value compute_bin_start(const FunctionCall& call) {
  if (!is_finite_timestamp(call[1].get_integer())) {
    return call[1];
  }
  const Interval stride = Interval::from_value(call[0]);
  if (stride.months != 0) {
    throw_unsupported("date_bin with a stride of months or years");
  }
  const __int128 length = make_interval(0, 0, stride.get_total_microseconds()).microseconds;
  if (length <= 0) {
    throw Error(sql_state::kDatetimeFieldOverflow, "stride must be greater than zero");
  }
  const __int128 time = call[1].get_integer();
  const __int128 remainder =
      make_interval(0, 0, time - get_finite_timestamp(call[2])).microseconds % length;
  return Value::from_integer(check_timestamp_range(time - (remainder + length) % length));
}

template <size_t kDateIndex>
Value combine_date_and_time(const FunctionCall& call) {
  const int64_t midnight = convert_date_to_timestamp(call[kDateIndex].get_integer());
  return Value::from_integer(add_interval_to_timestamp(
      midnight, {.microseconds = call[1 - kDateIndex].get_integer()}, TimeZone()));
}

Value justify_hours(const FunctionCall& call) {
  const Interval interval = Interval::from_value(call[0]);
  const __int128 total = __int128{interval.days} * kMicrosecondsPerDay + interval.microseconds;
  return make_interval(interval.months, static_cast<int64_t>(total / kMicrosecondsPerDay),
                       total % kMicrosecondsPerDay)
      .to_value();
}

Value justify_days(const FunctionCall& call) {
  const Interval interval = Interval::from_value(call[0]);
  const int64_t days = interval.months * kDaysPerMonth + interval.days;
  return make_interval(days / kDaysPerMonth, days % kDaysPerMonth, interval.microseconds)
      .to_value();
}

Value justify_interval(const FunctionCall& call) {
  const __int128 total = Interval::from_value(call[0]).get_total_microseconds();
  const auto days = static_cast<int64_t>(total / kMicrosecondsPerDay);
  return make_interval(days / kDaysPerMonth, days % kDaysPerMonth, total % kMicrosecondsPerDay)
      .to_value();
}

// Returns the start and end of a period. If only one bound is NULL, that is the end.
std::pair<Value, Value> get_period(const FunctionCall& call, size_t index) {
  const Value& first = call[index];
  Value second = call[index + 1];
  if (call.argument_types[index + 1].oid == kInterval && !second.is_null()) {
    second = first.is_null() ? Value()
                             : Value::from_integer(add_interval_to_timestamp(
                                   first.get_integer(), Interval::from_value(second),
                                   get_zone(call, call.argument_types[index].oid)));
  }
  const bool is_reversed =
      first.is_null() || (!second.is_null() && first.get_integer() > second.get_integer());
  return is_reversed ? std::pair(second, first) : std::pair(first, second);
}

Value test_overlap(const FunctionCall& call) {
  const auto [left_start, left_end] = get_period(call, 0);
  const auto [right_start, right_end] = get_period(call, 2);
  if (left_start.is_null() || right_start.is_null()) {
    return {};
  }
  if (left_start == right_start) {
    return left_end.is_null() || right_end.is_null() ? Value() : Value::from_bool(true);
  }
  const Value& end = left_start.get_integer() < right_start.get_integer() ? left_end : right_end;
  const int64_t later_start = std::max(left_start.get_integer(), right_start.get_integer());
  if (!end.is_null() && later_start < end.get_integer()) {
    return Value::from_bool(true);
  }
  return left_end.is_null() || right_end.is_null() ? Value() : Value::from_bool(false);
}

void add_overlap_test(FunctionRegistry& registry, Oid type, Oid left_end_type, Oid right_end_type) {
  const bool has_interval = left_end_type == kInterval || right_end_type == kInterval;
  registry.add_function({.name = "overlaps",
                         .parameters = {type, left_end_type, type, right_end_type},
                         .result_type = kBool,
                         .volatility = has_interval ? get_volatility(type) : Volatility::kImmutable,
                         .is_strict = false,
                         .evaluate = test_overlap});
}

Value test_finiteness(const FunctionCall& call) {
  const int64_t value = call[0].get_integer();
  return Value::from_bool(call.argument_types[0].oid == kDate ? is_finite_date(value)
                                                              : is_finite_timestamp(value));
}

}  // namespace

int64_t NamedZone::convert_to_local(WallTime time) const {
  const std::optional<int> offset =
      abbreviation.empty() ? std::nullopt : find_abbreviation_offset(zone, abbreviation, time);
  return offset ? time + *offset * kMicrosecondsPerSecond : zone.convert_to_local(time);
}

WallTime NamedZone::convert_to_utc(int64_t local_time) const {
  const WallTime time = zone.convert_to_utc(local_time);
  return abbreviation.empty() ? time
                              : check_timestamp_range(local_time - (convert_to_local(time) - time));
}

NamedZone resolve_zone(std::string_view name, const SessionContext* session) {
  if (session != nullptr && name.find('/') == std::string_view::npos) {
    std::string abbreviation = convert_to_lower(name);
    const TimeZone session_zone = session->get_format_options().time_zone;
    if (overrides_abbreviation(session_zone, abbreviation)) {
      return {session_zone, std::move(abbreviation)};
    }
    if (const std::optional<TimeZone> zone = find_defining_zone(abbreviation)) {
      return {*zone, std::move(abbreviation)};
    }
  }
  const auto zone = TimeZone::find_by_abbreviation_or_name(name);
  if (!zone) {
    throw Error(sql_state::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  }
  return {*zone};
}

void add_zone_function(FunctionRegistry& registry, Function function,
                       Value (*evaluate)(const FunctionCall&, const SessionContext*)) {
  function.is_parallel_safe = true;
  function.evaluate = [evaluate](const FunctionCall& call) { return evaluate(call, nullptr); };
  function.session_independent_variant = std::make_shared<Function>(function);
  function.evaluate = [evaluate](const FunctionCall& call) {
    try {
      return evaluate(call, nullptr);
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kInvalidParameterValue) {
        throw;
      }
    }
    // No index has computed this call, because of its predicate or a CASE.
    return evaluate(call, &call.session);
  };
  function.indexed_variant = std::make_shared<Function>(function);
  function.evaluate = [evaluate](const FunctionCall& call) {
    return evaluate(call, &call.session);
  };
  registry.add_function(std::move(function));
}

Volatility get_volatility(Oid type) {
  return type == kTimestamptz ? Volatility::kStable : Volatility::kImmutable;
}

TimeZone get_zone(const FunctionCall& call, Oid type) {
  return type == kTimestamptz ? call.session.get_format_options().time_zone : TimeZone();
}

absl::CivilDay get_week_start(absl::CivilDay day) {
  return absl::PrevWeekday(day + 1, absl::Weekday::monday);
}

void add_datetime_functions(FunctionRegistry& registry) {
  add_arithmetic_operators(registry);
  for (const char* name : {"now", "transaction_timestamp"}) {
    registry.add_scalar(name, {}, kTimestamptz, get_transaction_time, Volatility::kStable);
  }
  registry.add_scalar("statement_timestamp", {}, kTimestamptz, get_statement_time,
                      Volatility::kStable);
  registry.add_scalar("clock_timestamp", {}, kTimestamptz, get_clock_time, Volatility::kVolatile,
                      Effect::kNone);
  for (const Oid type : {kTimestamp, kTimestamptz}) {
    registry.add_scalar("age", {type, type}, kInterval, compute_age, get_volatility(type));
    registry.add_scalar("age", {type}, kInterval, compute_age, Volatility::kStable);
    registry.add_scalar("date_bin", {kInterval, type, type}, type, compute_bin_start);
  }
  add_zone_function(registry, {"timezone", {kText, kTimestamp}, kTimestamptz}, convert_time_zone);
  add_zone_function(registry, {"timezone", {kText, kTimestamptz}, kTimestamp}, convert_time_zone);
  registry.add_scalar("to_timestamp", {kFloat8}, kTimestamptz, convert_unix_time);
  registry.add_scalar("+", {kDate, kTime}, kTimestamp, combine_date_and_time<0>);
  registry.add_scalar("+", {kTime, kDate}, kTimestamp, combine_date_and_time<1>);
  registry.add_scalar("justify_hours", {kInterval}, kInterval, justify_hours);
  registry.add_scalar("justify_days", {kInterval}, kInterval, justify_days);
  registry.add_scalar("justify_interval", {kInterval}, kInterval, justify_interval);
  for (const Oid type : {kDate, kTimestamp, kTimestamptz}) {
    registry.add_scalar("isfinite", {type}, kBool, test_finiteness);
  }
  registry.add_scalar("isfinite", {kInterval}, kBool,
                      [](const FunctionCall&) { return Value::from_bool(true); });
  add_overlap_test(registry, kTime, kTime, kTime);
  for (const Oid type : {kTimestamp, kTimestamptz}) {
    for (const Oid left_end_type : {type, kInterval}) {
      add_overlap_test(registry, type, left_end_type, type);
      add_overlap_test(registry, type, left_end_type, kInterval);
    }
  }
}

}  // namespace walshift::sql
