#include "types/datetime.h"

#include <chrono>

#include "common/error.h"

namespace walshift::types {
namespace {

constexpr int64_t kMinDate = absl::CivilDay(-4713, 11, 24) - kEpochDay;
constexpr int64_t kEndDate = absl::CivilDay(5874898, 1, 1) - kEpochDay;
constexpr int64_t kEndTimestamp = (absl::CivilDay(294277, 1, 1) - kEpochDay) * kMicrosecondsPerDay;

// Appends `separator` and `number`, which is below 100. fmt's zero padding is several times slower.
void append_two_digits(std::string& output, char separator, uint64_t number) {
  output += separator;
  output += static_cast<char>('0' + number / 10);
  output += static_cast<char>('0' + number % 10);
}

void append_padded_number(std::string& output, uint64_t number, size_t width) {
  const fmt::format_int digits(number);
  for (size_t size = digits.size(); size < width; ++size) {
    output += '0';
  }
  output.append(digits.data(), digits.size());
}

void append_zone_offset(std::string& output, int64_t offset_seconds) {
  const int64_t seconds = std::abs(offset_seconds);
  append_two_digits(output, offset_seconds < 0 ? '-' : '+', seconds / 3600);
  if (seconds % 3600 != 0) {
    append_two_digits(output, ':', seconds / 60 % 60);
  }
  if (seconds % 60 != 0) {
    append_two_digits(output, ':', seconds % 60);
  }
}

// Abseil iterates over years and months. std::chrono does not, but ends at the year 32767.
absl::CivilDay convert_date_to_day(int64_t date) {
  constexpr int64_t kEndChronoDate = absl::CivilDay(32767, 1, 1) - kEpochDay;
  if (date >= kEndChronoDate) {
    return kEpochDay + date;
  }
  const std::chrono::year_month_day day(std::chrono::sys_days(2000y / 1 / 1) +
                                        std::chrono::days(date));
  return absl::CivilDay(int{day.year()}, unsigned{day.month()}, unsigned{day.day()});
}

// Appends the date and any `time_of_day` in a format other than ISO, without zone and era.
void append_traditional_format(std::string& output, absl::CivilDay day, int64_t year,
                               std::optional<int64_t> time_of_day, DatetimeStyle style) {
  const bool is_day_first = style.order == DateOrder::kDmy || style.format == DateFormat::kGerman;
  std::string time;
  if (time_of_day) {
    append_clock_time(time = " ", *time_of_day);
  }
  if (style.format == DateFormat::kPostgres && time_of_day) {
    const std::string_view month = kMonthNames[day.month() - 1].substr(0, 3);
    output += kWeekdayNames[static_cast<int>(absl::GetWeekday(day))].substr(0, 3);
    output += is_day_first ? fmt::format(" {:02} {}", day.day(), month)
                           : fmt::format(" {} {:02}", month, day.day());
    output += fmt::format("{} {:04}", time, year);
    return;
  }
  const char separator = style.format == DateFormat::kSql      ? '/'
                         : style.format == DateFormat::kGerman ? '.'
                                                               : '-';
  output +=
      fmt::format("{1:02}{0}{2:02}{0}{3:04}{4}", separator, is_day_first ? day.day() : day.month(),
                  is_day_first ? day.month() : day.day(), year, time);
}

}  // namespace

int64_t check_timestamp_range(__int128 time) {
  if (time < __int128{kMinDate} * kMicrosecondsPerDay || time >= kEndTimestamp) {
    throw Error(sql_state::kDatetimeFieldOverflow, "timestamp out of range");
  }
  return static_cast<int64_t>(time);
}

int64_t check_date_range(int64_t date) {
  if (date < kMinDate || date >= kEndDate) {
    throw Error(sql_state::kDatetimeFieldOverflow, "date out of range");
  }
  return date;
}

int64_t convert_timestamp_to_date(int64_t time) {
  if (!is_finite_timestamp(time)) {
    return time < 0 ? INT32_MIN : INT32_MAX;
  }
  return (time - get_time_of_day(time)) / kMicrosecondsPerDay;
}

int64_t convert_date_to_timestamp(int64_t date) {
  if (!is_finite_date(date)) {
    return date < 0 ? INT64_MIN : INT64_MAX;
  }
  return check_timestamp_range(__int128{date} * kMicrosecondsPerDay);
}

int64_t make_timestamp(absl::CivilDay day, int64_t time_of_day) {
  return check_timestamp_range(__int128{day - kEpochDay} * kMicrosecondsPerDay + time_of_day);
}

void append_clock_time(std::string& output, uint64_t microseconds) {
  const uint64_t seconds = microseconds / kMicrosecondsPerSecond;
  append_padded_number(output, seconds / 3600, 2);
  append_two_digits(output, ':', seconds / 60 % 60);
  append_two_digits(output, ':', seconds % 60);
  if (const uint64_t fraction = microseconds % kMicrosecondsPerSecond) {
    output += '.';
    append_padded_number(output, fraction, 6);
    output.resize(output.find_last_not_of('0') + 1);
  }
}

void append_datetime(std::string& output, int64_t value, Oid type, const TimeZone& zone,
                     DatetimeStyle style) {
  if (type == kTime) {
    append_clock_time(output, value);
    return;
  }
  if (type == kDate ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    output += value < 0 ? "-infinity" : "infinity";
    return;
  }
  const int64_t local_time = type == kTimestamptz ? zone.convert_to_local(value) : value;
  const absl::CivilDay day =
      convert_date_to_day(type == kDate ? value : convert_timestamp_to_date(local_time));
  const int64_t year = day.year() > 0 ? day.year() : 1 - day.year();
  if (style.format == DateFormat::kIso) [[likely]] {
    append_padded_number(output, year, 4);
    append_two_digits(output, '-', day.month());
    append_two_digits(output, '-', day.day());
    if (type != kDate) {
      output += ' ';
      append_clock_time(output, get_time_of_day(local_time));
    }
    if (type == kTimestamptz) {
      append_zone_offset(output, (local_time - value) / kMicrosecondsPerSecond);
    }
  } else {
    append_traditional_format(
        output, day, year,
        type == kDate ? std::nullopt : std::optional(get_time_of_day(local_time)), style);
    if (type == kTimestamptz) {
      output.append(" ").append(zone.get_abbreviation(value));
    }
  }
  if (day.year() <= 0) {
    output += " BC";
  }
}

}  // namespace walshift::types
