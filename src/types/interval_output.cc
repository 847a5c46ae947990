// The text of an interval in each IntervalStyle.
#include <fmt/format.h>

#include "types/interval.h"

namespace walshift::types {
namespace {

uint64_t get_magnitude(int64_t count) {
  return count < 0 ? -static_cast<uint64_t>(count) : static_cast<uint64_t>(count);
}

std::string format_seconds(int64_t microseconds) {
  const uint64_t magnitude = get_magnitude(microseconds);
  std::string text =
      fmt::format("{}{}.{:06}", microseconds < 0 ? "-" : "", magnitude / kMicrosecondsPerSecond,
                  magnitude % kMicrosecondsPerSecond);
  text.resize(text.find_last_not_of('0') + 1);
  text.resize(text.find_last_not_of('.') + 1);
  return text;
}

// Returns the years, months, days, hours, minutes and microseconds.
std::array<int64_t, 6> split_fields(Interval interval) {
  return {interval.months / 12,
          interval.months % 12,
          interval.days,
          interval.microseconds / kMicrosecondsPerHour,
          interval.microseconds / kMicrosecondsPerMinute % 60,
          interval.microseconds % kMicrosecondsPerMinute};
}

void append_postgres_style(std::string& output, Interval interval) {
  int64_t previous_count = 0;
  // Appends the separator and sign of a field and returns its magnitude.
  const auto start_field = [&](int64_t count) {
    output += previous_count == 0 ? "" : " ";
    output += count < 0 ? "-" : previous_count < 0 ? "+" : "";
    previous_count = count;
    return get_magnitude(count);
  };
  const auto append_count = [&](int64_t count, std::string_view unit) {
    if (count != 0) {
      output += fmt::format("{} {}{}", start_field(count), unit, count == 1 ? "" : "s");
    }
  };
  append_count(interval.months / 12, "year");
  append_count(interval.months % 12, "mon");
  append_count(interval.days, "day");
  if (interval.microseconds != 0 || previous_count == 0) {
    append_clock_time(output, start_field(interval.microseconds));
  }
}

// "ago" negates every field, and is written if the first one is negative.
void append_verbose_style(std::string& output, Interval interval) {
  constexpr std::string_view kUnitNames[] = {"year", "mon", "day", "hour", "min", "sec"};
  int sign = 0;
  output += '@';
  for (const std::string_view* unit = kUnitNames; const int64_t field : split_fields(interval)) {
    if (field != 0) {
      sign = sign != 0 ? sign : field < 0 ? -1 : 1;
      const std::string count =
          *unit == "sec" ? format_seconds(sign * field) : std::to_string(sign * field);
      const bool is_singular = count == "1" || (*unit == "sec" && count == "-1");
      output += fmt::format(" {} {}{}", count, *unit, is_singular ? "" : "s");
    }
    ++unit;
  }
  output += sign == 0 ? " 0" : sign < 0 ? " ago" : "";
}

void append_sql_standard_style(std::string& output, Interval interval) {
  const auto [months, days, microseconds] = interval;
  const bool has_negative = months < 0 || days < 0 || microseconds < 0;
  const bool has_positive = months > 0 || days > 0 || microseconds > 0;
  const std::string years_and_months =
      fmt::format("{}-{}", get_magnitude(months) / 12, get_magnitude(months) % 12);
  std::string time;
  append_clock_time(time, get_magnitude(microseconds));
  time.erase(0, time.starts_with('0') ? 1 : 0);
  if (!has_negative && !has_positive) {
    output += '0';
  } else if ((has_negative && has_positive) || (months != 0 && (days != 0 || microseconds != 0))) {
    // The standard has no such value, so each part gets its own sign.
    const auto get_sign = [](int64_t count) { return count < 0 ? '-' : '+'; };
    output += fmt::format("{}{} {:+} {}{}", get_sign(months), years_and_months, days,
                          get_sign(microseconds), time);
  } else {
    output += has_negative ? "-" : "";
    output += months != 0 ? years_and_months
              : days != 0 ? fmt::format("{} {}", get_magnitude(days), time)
                          : time;
  }
}

void append_iso_8601_style(std::string& output, Interval interval) {
  if (interval.months == 0 && interval.days == 0 && interval.microseconds == 0) {
    output += "PT0S";
    return;
  }
  output += 'P';
  for (const char* unit = "YMDHMS"; const int64_t field : split_fields(interval)) {
    output += *unit == 'H' && interval.microseconds != 0 ? "T" : "";
    if (field != 0) {
      output += (*unit == 'S' ? format_seconds(field) : std::to_string(field)) + *unit;
    }
    ++unit;
  }
}

}  // namespace

void append_interval(std::string& output, Interval interval, IntervalStyle style) {
  switch (style) {
    case IntervalStyle::kPostgres:
      return append_postgres_style(output, interval);
    case IntervalStyle::kPostgresVerbose:
      return append_verbose_style(output, interval);
    case IntervalStyle::kSqlStandard:
      return append_sql_standard_style(output, interval);
    case IntervalStyle::kIso8601:
      return append_iso_8601_style(output, interval);
  }
}

}  // namespace walshift::types
