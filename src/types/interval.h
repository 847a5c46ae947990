#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "types/datetime.h"
#include "types/value.h"

// The type interval, without infinite values. Arithmetic throws 22008 on overflow.
namespace walshift::types {

inline constexpr int64_t kDaysPerMonth = 30;

// The fields are separate because months and days vary in length.
struct Interval {
  int32_t months = 0;
  int32_t days = 0;
  int64_t microseconds = 0;

  static Interval from_value(const Value& value);
  Value to_value() const;

  // Counts a month as 30 days and a day as 24 hours, as comparison does.
  __int128 get_total_microseconds() const {
    return __int128{months * kDaysPerMonth + days} * kMicrosecondsPerDay + microseconds;
  }
};

enum class TimeUnit {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium
};

// Accepts a lower-case singular, plural or abbreviated name.
std::optional<TimeUnit> find_time_unit(std::string_view name);
Interval get_unit_length(TimeUnit unit);

Interval make_interval(int64_t months, int64_t days, __int128 microseconds);
Interval add_intervals(Interval left, Interval right);
Interval negate_interval(Interval interval);

// Removes what is smaller than `unit`, which must not be kWeek.
Interval truncate_interval(Interval interval, TimeUnit unit);

// Returns `interval` * `factor` / `divisor`. Fractions of months and days move to smaller fields.
Interval scale_interval(Interval interval, double factor, double divisor = 1);

// Adds months and days in the calendar of `zone`, which is UTC for the type timestamp.
int64_t add_interval_to_timestamp(int64_t time, Interval interval, const TimeZone& zone);

void append_interval(std::string& output, Interval interval, IntervalStyle style);

// Accepts PostgreSQL's style ("1 day 02:00:00") and ISO 8601 durations ("P1DT2H"). A final number
// without a unit has `default_unit`.
Interval parse_interval(std::string_view text, TimeUnit default_unit, IntervalStyle style);

}  // namespace walshift::types
