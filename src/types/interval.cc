#include "types/interval.h"

#include <charconv>
#include <cmath>

#include "common/error.h"

namespace walshift::types {
namespace {

struct UnitDefinition {
  Interval length;
  std::array<std::string_view, 5> names;
};

// In the order of TimeUnit.
constexpr UnitDefinition kUnits[] = {
    {{0, 0, 1}, {"microsecond", "microseconds", "us", "usec", "usecs"}},
    {{0, 0, 1000}, {"millisecond", "milliseconds", "ms", "msec", "msecs"}},
    {{0, 0, kMicrosecondsPerSecond}, {"second", "seconds", "s", "sec", "secs"}},
    {{0, 0, kMicrosecondsPerMinute}, {"minute", "minutes", "m", "min", "mins"}},
    {{0, 0, kMicrosecondsPerHour}, {"hour", "hours", "h", "hr", "hrs"}},
    {{0, 1}, {"day", "days", "d"}},
    {{0, 7}, {"week", "weeks", "w"}},
    {{1}, {"month", "months", "mon", "mons"}},
    {{3}, {"quarter", "qtr"}},
    {{12}, {"year", "years", "y", "yr", "yrs"}},
    {{120}, {"decade", "decades", "dec", "decs"}},
    {{1200}, {"century", "centuries", "c", "cent"}},
    {{12000}, {"millennium", "millennia", "millenniums", "mil", "mils"}},
};

[[noreturn]] void throw_interval_overflow() {
  throw Error(sql_state::kDatetimeFieldOverflow, "interval out of range");
}

int64_t truncate_to_integer(double value) {
  if (!(std::abs(value) < 0x1p63)) {
    throw_interval_overflow();
  }
  return static_cast<int64_t>(value);
}

double round_to_six_digits(double value) { return std::rint(value * 1e6) / 1e6; }

// Returns (`count` + `fraction`) * `unit`.
Interval make_quantity(__int128 count, double fraction, TimeUnit unit) {
  const Interval length = get_unit_length(unit);
  const auto small_count = static_cast<int32_t>(count);
  if (unit >= TimeUnit::kDay && small_count != count) {
    throw_interval_overflow();
  }
  return add_intervals(
      make_interval(int64_t{small_count} * length.months, int64_t{small_count} * length.days,
                    count * length.microseconds),
      unit > TimeUnit::kMonth ? make_interval(std::lrint(fraction * length.months), 0, 0)
                              : scale_interval(length, fraction));
}

// The hyphen between years and months is no sign.
bool has_only_leading_minus(std::string_view text) {
  const auto is_sign = [](char previous, char character) {
    return character == '+' || (character == '-' && !absl::ascii_isdigit(previous));
  };
  text.remove_prefix(std::min(text.find_first_not_of("@ "), text.size()));
  return text.starts_with('-') && std::ranges::adjacent_find(text, is_sign) == text.end();
}

// Throws 22008 if a field overflows.
class IntervalParser {
 public:
  IntervalParser(std::string_view text, TimeUnit default_unit, IntervalStyle style)
      : text_(text),
        default_unit_(default_unit),
        lower_text_(convert_to_lower(trim_spaces(text))),
        scanner_(lower_text_),
        negates_all_fields_(style == IntervalStyle::kSqlStandard &&
                            has_only_leading_minus(lower_text_)) {}

  Interval parse_value() {
    if (lower_text_ == "infinity" || lower_text_ == "+infinity" || lower_text_ == "-infinity") {
      throw_unsupported("an infinite interval");
    }
    is_iso_date_part_ = scanner_.consume('p');
    if (is_iso_date_part_) {
      check_syntax(std::ranges::none_of(lower_text_, absl::ascii_isspace));
      default_unit_.reset();  // A number without a unit belongs to ISO 8601's alternative format.
    }
    Interval total;
    while (!scanner_.is_at_end()) {
      scanner_.read_while([](char character) {
        return absl::ascii_isspace(character) || character == '@' || character == ',';
      });
      if (is_iso_date_part_ && scanner_.consume('t')) {
        is_iso_date_part_ = false;
      } else if (const auto word = scanner_.read_while(absl::ascii_isalpha); !word.empty()) {
        check_syntax(word == "ago" && scanner_.is_at_end());
        total = negate_interval(total);
      } else {
        total = add_intervals(total, read_field());
      }
    }
    check_syntax(used_unit_mask_ != 0);
    return total;
  }

 private:
  void check_syntax(bool is_valid) const {
    if (!is_valid) {
      throw_invalid_datetime(kInterval, text_);
    }
  }

  void mark_units_used(std::initializer_list<TimeUnit> units) {
    for (const TimeUnit unit : units) {
      const int bit = 1 << static_cast<int>(unit);
      check_syntax((used_unit_mask_ & bit) == 0);
      used_unit_mask_ |= bit;
    }
  }

  // The sign applies before the range check, so that each field can have its lowest value.
  Interval read_field() {
    const int written_sign = scanner_.read_sign();
    const int sign = negates_all_fields_ ? -1 : written_sign;
    scanner_.skip_spaces();
    const std::string_view digits = scanner_.read_digits();
    const int64_t count = parse_digits(digits);
    if (scanner_.consume(':')) {
      mark_units_used({TimeUnit::kHour, TimeUnit::kMinute, TimeUnit::kSecond,
                       TimeUnit::kMillisecond, TimeUnit::kMicrosecond});
      // read_clock_time has a lower limit for the hours.
      const int64_t extra_hours = std::max<int64_t>(count - 60, 0);
      const auto microseconds = read_clock_time(scanner_, count - extra_hours);
      check_syntax(microseconds && !digits.empty() && !is_iso_date_part_ &&
                   scanner_.peek_character() != ':' && scanner_.peek_character() != '.');
      return make_interval(0, 0,
                           sign * (__int128{extra_hours} * kMicrosecondsPerHour + *microseconds));
    }
    if (scanner_.consume('-')) {
      mark_units_used({TimeUnit::kYear, TimeUnit::kMonth});
      const std::string_view months = scanner_.read_digits();
      check_syntax(!digits.empty() && !months.empty() && parse_digits(months) < 12 &&
                   scanner_.peek_character() != '-');
      return add_intervals(make_quantity(sign * count, 0, TimeUnit::kYear),
                           make_interval(sign * parse_digits(months), 0, 0));
    }
    const std::string_view fraction = scanner_.consume('.') ? scanner_.read_digits() : "";
    const std::optional<TimeUnit> unit = read_unit();
    check_syntax(unit && unit != TimeUnit::kQuarter && !(digits.empty() && fraction.empty()));
    mark_units_used({*unit});
    if (unit == TimeUnit::kSecond && parse_digits(fraction) != 0) {
      mark_units_used({TimeUnit::kMillisecond, TimeUnit::kMicrosecond});
    }
    uint64_t magnitude = 0;  // Unlike `count`, it does not saturate.
    if (std::from_chars(digits.begin(), digits.end(), magnitude).ec ==
        std::errc::result_out_of_range) {
      throw_interval_overflow();
    }
    return make_quantity(sign * __int128{magnitude},
                         sign * std::atof(fmt::format("0.{}", fraction).c_str()), *unit);
  }

  std::optional<TimeUnit> read_unit() {
    if (is_iso_date_part_) {
      const char letter = scanner_.read_character();
      const auto unit = letter == 'm' ? TimeUnit::kMonth : find_time_unit({&letter, 1});
      return unit >= TimeUnit::kDay ? unit : std::nullopt;
    }
    scanner_.skip_spaces();
    if (scanner_.is_at_end()) {
      return default_unit_;
    }
    // A number before a clock time counts days.
    Scanner lookahead = scanner_;
    lookahead.read_sign();
    lookahead.read_digits();
    if (lookahead.consume(':')) {
      return TimeUnit::kDay;
    }
    const std::string_view name = scanner_.read_while(absl::ascii_isalpha);
    // PostgreSQL reads a longer name and a following number as one token, unlike in "1h30m".
    const char next = scanner_.peek_character();
    check_syntax(next != '-' && next != '.' ? name.size() == 1 || name == "mon" || name == "dec" ||
                                                  (next != '+' && !absl::ascii_isdigit(next))
                                            : lower_text_.starts_with('p'));
    return find_time_unit(name);
  }

  std::string_view text_;
  std::optional<TimeUnit> default_unit_;
  std::string lower_text_;
  Scanner scanner_;
  bool negates_all_fields_;
  bool is_iso_date_part_ = false;
  int used_unit_mask_ = 0;
};

}  // namespace

Interval Interval::from_value(const Value& value) {
  Interval interval;
  value.get_bytes().copy(reinterpret_cast<char*>(&interval), sizeof(interval));
  return interval;
}

Value Interval::to_value() const {
  return Value::from_bytes({reinterpret_cast<const char*>(this), sizeof(*this)});
}

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  for (size_t index = 0; index < std::size(kUnits) && !name.empty(); ++index) {
    if (std::ranges::count(kUnits[index].names, name) > 0) {
      return static_cast<TimeUnit>(index);
    }
  }
  return std::nullopt;
}

Interval get_unit_length(TimeUnit unit) { return kUnits[static_cast<int>(unit)].length; }

Interval make_interval(int64_t months, int64_t days, __int128 microseconds) {
  const Interval interval{static_cast<int32_t>(months), static_cast<int32_t>(days),
                          static_cast<int64_t>(microseconds)};
  // PostgreSQL and its drivers read these two values as the infinities.
  const bool is_reserved =
      (months == INT32_MAX && days == INT32_MAX && microseconds == INT64_MAX) ||
      (months == INT32_MIN && days == INT32_MIN && microseconds == INT64_MIN);
  if (is_reserved || interval.months != months || interval.days != days ||
      interval.microseconds != microseconds) {
    throw_interval_overflow();
  }
  return interval;
}

Interval add_intervals(Interval left, Interval right) {
  return make_interval(int64_t{left.months} + right.months, int64_t{left.days} + right.days,
                       __int128{left.microseconds} + right.microseconds);
}

Interval negate_interval(Interval interval) {
  return make_interval(-int64_t{interval.months}, -int64_t{interval.days},
                       -__int128{interval.microseconds});
}

Interval truncate_interval(Interval interval, TimeUnit unit) {
  const Interval length = get_unit_length(unit);
  if (unit >= TimeUnit::kMonth) {
    return {interval.months - interval.months % length.months};
  }
  interval.microseconds -=
      unit == TimeUnit::kDay ? interval.microseconds : interval.microseconds % length.microseconds;
  return interval;
}

Interval scale_interval(Interval interval, double factor, double divisor) {
  if (std::isinf(factor) && interval.get_total_microseconds() != 0) {
    throw_unsupported("an infinite interval");
  }
  constexpr double kSecondsPerDay = 86400;
  const double months = interval.months * factor / divisor;
  const double days = interval.days * factor / divisor;
  const double month_days = round_to_six_digits(std::fmod(months, 1) * kDaysPerMonth);
  const double seconds =
      round_to_six_digits((std::fmod(days, 1) + std::fmod(month_days, 1)) * kSecondsPerDay);
  const double microseconds = static_cast<double>(interval.microseconds) * factor / divisor +
                              std::fmod(seconds, kSecondsPerDay) * kMicrosecondsPerSecond;
  return make_interval(truncate_to_integer(months),
                       truncate_to_integer(std::trunc(days) + std::trunc(month_days) +
                                           std::trunc(seconds / kSecondsPerDay)),
                       truncate_to_integer(std::rint(microseconds)));
}

int64_t add_interval_to_timestamp(int64_t time, Interval interval, const TimeZone& zone) {
  if (!is_finite_timestamp(time)) {
    return time;
  }
  const auto change_day = [&](auto compute_day) {
    const int64_t local_time = zone.convert_to_local(time);
    time = zone.convert_to_utc(
        make_timestamp(compute_day(get_civil_day(local_time)), get_time_of_day(local_time)));
  };
  if (interval.months != 0) {
    change_day([&](absl::CivilDay day) {
      const absl::CivilMonth month = absl::CivilMonth(day) + interval.months;
      return std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1);
    });
  }
  if (interval.days != 0) {
    change_day([&](absl::CivilDay day) { return day + interval.days; });
  }
  return check_timestamp_range(__int128{time} + interval.microseconds);
}

Interval parse_interval(std::string_view text, TimeUnit default_unit, IntervalStyle style) {
  try {
    return IntervalParser(text, default_unit, style).parse_value();
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDatetimeFieldOverflow) {
      throw;
    }
    throw Error(sql_state::kIntervalFieldOverflow, "interval field value out of range: \"{}\"",
                text);
  }
}

}  // namespace walshift::types
