#include "sql/functions/builtins.h"
#include "types/cast.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/zone_history.h"

// extract, date_part and date_trunc.
namespace walshift::sql {
namespace {

using namespace types;

[[noreturn]] void throw_unsupported_unit(std::string_view name, Oid type) {
  throw_unsupported(fmt::format("unit \"{}\" for type {}", name, format_type(type)));
}

TimeUnit get_unit(std::string_view name, Oid type) {
  const auto unit = find_time_unit(name);
  if (!unit || type == (unit < TimeUnit::kDay ? kDate : kTime)) {
    throw_unsupported_unit(name, type);
  }
  return *unit;
}

// `unit` is a month or longer. Decades start in year 0, but centuries and millennia in year 1.
absl::CivilMonth get_period_start(absl::CivilDay day, TimeUnit unit) {
  const int64_t length = get_unit_length(unit).months;
  const absl::CivilMonth month(day);
  const absl::CivilMonth origin(unit > TimeUnit::kDecade ? 1 : 0);
  return month - ((month - origin) % length + length) % length;
}

int64_t extract_calendar_field(absl::CivilDay day, TimeUnit unit) {
  switch (unit) {
    case TimeUnit::kDay:
      return day.day();
    // An ISO week belongs to the year of its Thursday.
    case TimeUnit::kWeek:
      return (absl::GetYearDay(get_week_start(day) + 3) + 6) / 7;
    case TimeUnit::kMonth:
      return day.month();
    case TimeUnit::kQuarter:
      return (day.month() + 2) / 3;
    case TimeUnit::kYear:
      return day.year() > 0 ? day.year() : day.year() - 1;
    case TimeUnit::kDecade:
      return get_period_start(day, unit).year() / 10;
    default:
      return (get_period_start(day, unit).year() - 1) * 12 / get_unit_length(unit).months +
             (day.year() > 0 ? 1 : 0);
  }
}

Value extract_clock_field(int64_t microseconds, TimeUnit unit) {
  switch (unit) {
    case TimeUnit::kHour:
      return make_numeric(microseconds / kMicrosecondsPerHour);
    case TimeUnit::kMinute:
      return make_numeric(microseconds / kMicrosecondsPerMinute % 60);
    default:
      return make_numeric(microseconds % kMicrosecondsPerMinute, unit == TimeUnit::kSecond ? 6
                                                                 : unit == TimeUnit::kMillisecond
                                                                     ? 3
                                                                     : 0);
  }
}

Value extract_interval_field(Interval interval, std::string_view name) {
  if (name == "epoch") {
    // A whole year counts 365.25 days instead of 360.
    return make_numeric(interval.get_total_microseconds() +
                            __int128{interval.months / 12} * (kMicrosecondsPerDay * 21 / 4),
                        6);
  }
  switch (const TimeUnit unit = get_unit(name, kInterval)) {
    case TimeUnit::kDay:
      return make_numeric(interval.days);
    case TimeUnit::kWeek:
      return make_numeric(interval.days / 7);
    case TimeUnit::kMonth:
      return make_numeric(interval.months % 12);
    case TimeUnit::kQuarter:
      return make_numeric(interval.months % 12 / 3 + (interval.months < 0 ? -1 : 1));
    default:
      return unit >= TimeUnit::kYear ? make_numeric(interval.months / get_unit_length(unit).months)
                                     : extract_clock_field(interval.microseconds, unit);
  }
}

// A field that grows with time is infinite, and a cyclic one is NULL.
Value extract_infinite_field(std::string_view name, Oid type, bool is_negative) {
  if (name == "dow" || name == "isodow" || name == "doy" ||
      (name != "epoch" && name != "isoyear" && get_unit(name, type) < TimeUnit::kYear)) {
    return {};
  }
  return parse_numeric(is_negative ? "-Infinity" : "Infinity");
}

Value extract_field(const FunctionCall& call) {
  const std::string name = convert_to_lower(call[0].get_text());
  Oid type = call.argument_types[1].oid;
  if (type == kInterval) {
    return extract_interval_field(Interval::from_value(call[1]), name);
  }
  const int64_t value = call[1].get_integer();
  if (type == kTime) {
    return name == "epoch" ? make_numeric(value, 6)
                           : extract_clock_field(value, get_unit(name, type));
  }
  const int64_t time = type == kDate ? convert_date_to_timestamp(value) : value;
  if (type == kDate && call.result_type.oid == kFloat8) {
    type = kTimestamp;  // Unlike extract, date_part reads a date as midnight.
  }
  if (!is_finite_timestamp(time)) {
    return extract_infinite_field(name, type, time < 0);
  }
  if (name == "epoch") {
    return round_numeric(make_numeric(__int128{time} + kPostgresEpochOffset / 1us, 6),
                         type == kDate ? 0 : 6);
  }
  const int64_t local_time = get_zone(call, type).convert_to_local(time);
  const absl::CivilDay day = get_civil_day(local_time);
  if (name == "dow" || name == "isodow") {
    const int64_t iso_weekday = day - get_week_start(day) + 1;
    return make_numeric(name == "dow" ? iso_weekday % 7 : iso_weekday);
  }
  if (name == "isoyear") {
    return make_numeric(extract_calendar_field(get_week_start(day) + 3, TimeUnit::kYear));
  }
  if (type == kTimestamptz && name == "timezone") {
    return make_numeric((local_time - time) / kMicrosecondsPerSecond);
  }
  if (name == "doy") {
    return make_numeric(absl::GetYearDay(day));
  }
  const TimeUnit unit = get_unit(name, type);
  return unit < TimeUnit::kDay ? extract_clock_field(get_time_of_day(local_time), unit)
                               : make_numeric(extract_calendar_field(day, unit));
}

Value extract_float_field(const FunctionCall& call) {
  return cast_value(extract_field(call), kNumeric, kFloat8, CastContext::kImplicit);
}

Value truncate_timestamp(const FunctionCall& call, const SessionContext* session) {
  const TimeUnit unit = get_unit(convert_to_lower(call[0].get_text()), call.result_type.oid);
  const int64_t time = call[1].get_integer();
  if (!is_finite_timestamp(time)) {
    return call[1];
  }
  NamedZone zone = call.arguments.size() == 3 ? resolve_zone(call[2].get_text(), session)
                                              : NamedZone{get_zone(call, call.result_type.oid)};
  // As in PostgreSQL, such an abbreviation stands for its whole zone here, unlike in AT TIME ZONE.
  if (!zone.abbreviation.empty() && is_dynamic_abbreviation(zone.zone, zone.abbreviation)) {
    zone.abbreviation.clear();
  }
  const int64_t local_time = zone.convert_to_local(time);
  const Interval length = get_unit_length(unit);
  if (unit < TimeUnit::kDay) {
    return Value::from_integer(time - get_time_of_day(local_time) % length.microseconds);
  }
  absl::CivilDay day = get_civil_day(local_time);
  if (unit == TimeUnit::kWeek) {
    day = get_week_start(day);
  } else if (unit >= TimeUnit::kMonth) {
    day = get_period_start(day, unit);
  }
  return Value::from_integer(zone.convert_to_utc(make_timestamp(day)));
}

Value truncate_interval_argument(const FunctionCall& call) {
  const TimeUnit unit = get_unit(convert_to_lower(call[0].get_text()), kInterval);
  if (unit == TimeUnit::kWeek) {
    throw_unsupported_unit(call[0].get_text(), kInterval);
  }
  return truncate_interval(Interval::from_value(call[1]), unit).to_value();
}

}  // namespace

void add_datetime_field_functions(FunctionRegistry& registry) {
  for (const Oid type : {kDate, kTime, kTimestamp, kTimestamptz, kInterval}) {
    registry.add_scalar("extract", {kText, type}, kNumeric, extract_field, get_volatility(type));
    registry.add_scalar("date_part", {kText, type}, kFloat8, extract_float_field,
                        get_volatility(type));
  }
  for (const Oid type : {kTimestamp, kTimestamptz}) {
    registry.add_scalar(
        "date_trunc", {kText, type}, type,
        [](const FunctionCall& call) { return truncate_timestamp(call, &call.session); },
        get_volatility(type));
  }
  add_zone_function(registry, {"date_trunc", {kText, kTimestamptz, kText}, kTimestamptz},
                    truncate_timestamp);
  registry.add_scalar("date_trunc", {kText, kInterval}, kInterval, truncate_interval_argument);
}

}  // namespace walshift::sql
