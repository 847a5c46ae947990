#include <cmath>

#include "common/error.h"
#include "sql/functions/builtins.h"
#include "types/interval.h"

// The make_* functions, which build dates, times and intervals from their fields.
namespace walshift::sql {
namespace {

using namespace types;

// `fields` starts with the year, which is negative for BC, the month and the day.
int64_t build_date(std::span<const Value> fields) {
  const int64_t year = fields[0].get_integer();
  const int64_t month = fields[1].get_integer();
  const int64_t day = fields[2].get_integer();
  const absl::CivilDay date(year < 0 ? year + 1 : year, month, day);
  if (year == 0 || date.month() != month || date.day() != day) {
    throw Error(sql_state::kDatetimeFieldOverflow, "date field value out of range: {}-{:02}-{:02}",
                year, month, day);
  }
  return check_date_range(date - kEpochDay);
}

// `fields` has the hour, the minute and the seconds.
int64_t build_time(std::span<const Value> fields) {
  const int64_t hour = fields[0].get_integer();
  const int64_t minute = fields[1].get_integer();
  const double microseconds = std::rint(fields[2].get_float() * kMicrosecondsPerSecond);
  const bool is_end_of_day = hour == 24 && minute == 0 && microseconds == 0;
  if (!is_end_of_day && !(hour >= 0 && hour < 24 && minute >= 0 && minute < 60 &&
                          microseconds >= 0 && microseconds <= kMicrosecondsPerMinute)) {
    throw Error(sql_state::kDatetimeFieldOverflow, "time field value out of range: {}:{:02}:{:02}",
                hour, minute, fields[2].get_float());
  }
  return hour * kMicrosecondsPerHour + minute * kMicrosecondsPerMinute +
         static_cast<int64_t>(microseconds);
}

// Unlike in AT TIME ZONE, a numeric offset is positive east of Greenwich.
int64_t convert_zone_time_to_utc(int64_t local_time, std::string_view zone,
                                 const SessionContext& session) {
  Scanner scanner(zone);
  if (absl::ascii_isalpha(scanner.peek_character())) {
    return resolve_zone(zone, &session).convert_to_utc(local_time);
  }
  const std::optional<int64_t> offset =
      zone.starts_with('+') || zone.starts_with('-') ? read_zone_offset(scanner) : std::nullopt;
  if (!offset || std::abs(*offset) > kMaxZoneOffsetSeconds || !scanner.is_at_end()) {
    throw Error(sql_state::kInvalidParameterValue, "invalid numeric time zone \"{}\"", zone);
  }
  return check_timestamp_range(__int128{local_time} - __int128{*offset} * kMicrosecondsPerSecond);
}

Value build_timestamp(const FunctionCall& call) {
  const int64_t local_time =
      make_timestamp(kEpochDay + build_date(call.arguments), build_time(call.arguments.subspan(3)));
  return Value::from_integer(
      call.arguments.size() > 6
          ? convert_zone_time_to_utc(local_time, call[6].get_text(), call.session)
          : get_zone(call, call.result_type.oid).convert_to_utc(local_time));
}

Value build_interval(const FunctionCall& call) {
  const double microseconds = std::rint(call[6].get_float() * kMicrosecondsPerSecond);
  if (!(std::abs(microseconds) < 0x1p63)) {
    throw Error(sql_state::kDatetimeFieldOverflow, "interval out of range");
  }
  const __int128 minutes = call[4].get_integer() * 60 + call[5].get_integer();
  return make_interval(call[0].get_integer() * 12 + call[1].get_integer(),
                       call[2].get_integer() * 7 + call[3].get_integer(),
                       minutes * kMicrosecondsPerMinute + static_cast<int64_t>(microseconds))
      .to_value();
}

}  // namespace

void add_datetime_constructors(FunctionRegistry& registry) {
  std::vector<FunctionParameter> fields = {{kInt4, "year"}, {kInt4, "month"}, {kInt4, "mday"},
                                           {kInt4, "hour"}, {kInt4, "min"},   {kFloat8, "sec"}};
  registry.add_scalar(
      "make_date", {fields[0], fields[1], {kInt4, "day"}}, kDate,
      [](const FunctionCall& call) { return Value::from_integer(build_date(call.arguments)); });
  registry.add_scalar(
      "make_time", {fields[3], fields[4], fields[5]}, kTime,
      [](const FunctionCall& call) { return Value::from_integer(build_time(call.arguments)); });
  registry.add_scalar("make_timestamp", fields, kTimestamp, build_timestamp);
  registry.add_scalar("make_timestamptz", fields, kTimestamptz, build_timestamp,
                      Volatility::kStable);
  fields.emplace_back(kText, "timezone");
  registry.add_scalar("make_timestamptz", fields, kTimestamptz, build_timestamp,
                      Volatility::kStable);

  std::vector<FunctionParameter> interval_fields;
  for (const char* name : {"years", "months", "weeks", "days", "hours", "mins"}) {
    interval_fields.emplace_back(kInt4, name, Value::from_integer(0));
  }
  interval_fields.emplace_back(kFloat8, "secs", Value::from_float(0));
  registry.add_scalar("make_interval", interval_fields, kInterval, build_interval);
}

}  // namespace walshift::sql
