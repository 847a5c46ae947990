#pragma once

#include <absl/time/civil_time.h>

#include <optional>
#include <string>
#include <string_view>

#include "types/datetime_style.h"
#include "types/text.h"
#include "types/time_zone.h"
#include "types/type.h"

// The types date, time, timestamp and timestamptz. The calendar is proleptic Gregorian, and civil
// year 0 is 1 BC. The extreme values of int32_t (date) and int64_t (timestamps) are the infinities.
namespace walshift::types {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int64_t kMaxZoneOffsetSeconds = 16 * 3600 - 1;  // Of a numeric offset in input.
inline constexpr absl::CivilDay kEpochDay(2000, 1, 1);

inline constexpr std::string_view kMonthNames[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
inline constexpr std::string_view kWeekdayNames[] = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                     "Friday", "Saturday", "Sunday"};

constexpr bool is_finite_timestamp(int64_t time) { return time != INT64_MIN && time != INT64_MAX; }
constexpr bool is_finite_date(int64_t date) { return date != INT32_MIN && date != INT32_MAX; }

// Return their argument. Throw 22008 unless it is in PostgreSQL's finite range.
int64_t check_timestamp_range(__int128 time);
int64_t check_date_range(int64_t date);

constexpr int64_t get_time_of_day(int64_t time) {
  return (time % kMicrosecondsPerDay + kMicrosecondsPerDay) % kMicrosecondsPerDay;
}

// These preserve the infinities.
int64_t convert_timestamp_to_date(int64_t time);
int64_t convert_date_to_timestamp(int64_t date);

inline absl::CivilDay get_civil_day(int64_t time) {
  return kEpochDay + convert_timestamp_to_date(time);
}
int64_t make_timestamp(absl::CivilDay day, int64_t time_of_day = 0);

// Appends HH:MM:SS and any fraction. The hours may exceed 24.
void append_clock_time(std::string& output, uint64_t microseconds);

// `type` is one of the four types, and `zone` applies to timestamptz only.
void append_datetime(std::string& output, int64_t value, Oid type, const TimeZone& zone,
                     DatetimeStyle style);
int64_t parse_datetime(std::string_view text, Oid type, const TimeZone& zone, DateOrder order);

// Returns the value of a digit sequence, saturated at INT64_MAX.
int64_t parse_digits(std::string_view digits);

// Reads MM[:SS[.FFF]], which follows "`first_field`:", and returns the total in microseconds. Two
// fields with a fraction are minutes and seconds. Throws 22008 for a field that is out of range.
std::optional<int64_t> read_clock_time(Scanner& scanner, int64_t first_field);

// Reads [+-]HH[:MM[:SS]] or [+-]HHMM and returns seconds.
std::optional<int64_t> read_zone_offset(Scanner& scanner);

// Throws 22007.
[[noreturn]] void throw_invalid_datetime(Oid type, std::string_view text);

}  // namespace walshift::types
