#include <absl/container/inlined_vector.h>

#include <charconv>
#include <cmath>
#include <map>

#include "common/error.h"
#include "types/datetime.h"

namespace walshift::types {
namespace {

// Returns the 1-based index of the name that `word` spells or abbreviates, or 0.
int find_name(std::span<const std::string_view> names, std::string_view word) {
  const auto name = std::ranges::find_if(names, [&](std::string_view candidate) {
    return word.size() >= 3 &&
           std::ranges::equal(candidate.substr(0, word.size()), word, {}, absl::ascii_tolower);
  });
  return name == names.end() ? 0 : static_cast<int>(name - names.begin()) + 1;
}

// Returns the microseconds of the digits after a decimal point. PostgreSQL rounds as a double.
int64_t parse_fraction(std::string_view digits) {
  constexpr int64_t kFactors[] = {0, 100'000, 10'000, 1000, 100, 10, 1};
  return digits.size() < std::size(kFactors)
             ? parse_digits(digits) * kFactors[digits.size()]
             : std::lrint(std::atof(fmt::format("0.{}", digits).c_str()) * kMicrosecondsPerSecond);
}

// Accepts the fields in any order. An ambiguous date is month, day, year (DateStyle MDY).
class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, Oid type) : text_(text), type_(type), scanner_(text) {}

  int64_t parse_value(const TimeZone& session_zone) {
    while (!scanner_.is_at_end()) {
      read_token();
    }
    if (type_ == kTime) {
      check_syntax(time_ && (date_fields_.empty() || has_complete_date()));
      return *time_;
    }
    const absl::CivilDay day = resolve_day();
    if (type_ == kDate) {
      return check_date_range(day - kEpochDay);
    }
    if (type_ == kTimestamptz && offset_seconds_) {
      return make_timestamp(day, time_.value_or(0) - *offset_seconds_ * kMicrosecondsPerSecond);
    }
    const int64_t time = make_timestamp(day, time_.value_or(0));
    return type_ == kTimestamp ? time : zone_.value_or(session_zone).convert_to_utc(time);
  }

 private:
  void check_syntax(bool is_valid) const {
    if (!is_valid) {
      throw_invalid_datetime(type_, text_);
    }
  }

  void check_range(bool is_in_range) const {
    if (!is_in_range) {
      throw Error(sql_state::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                  text_);
    }
  }

  bool has_complete_date() const { return date_fields_.size() == (named_month_ == 0 ? 3U : 2U); }

  void read_token() {
    const char character = scanner_.peek_character();
    if (absl::ascii_isdigit(character)) {
      read_number();
    } else if (absl::ascii_isalpha(character)) {
      read_word();
    } else if (character == '+' || character == '-') {
      check_syntax(!offset_seconds_ && !zone_);
      offset_seconds_ = read_offset();
    } else {
      check_syntax(absl::ascii_isspace(character) || character == ',');
      scanner_.read_character();
    }
  }

  int64_t read_offset() {
    const auto seconds = read_zone_offset(scanner_);
    check_syntax(seconds.has_value());
    if (std::abs(*seconds) >= 16h / 1s) {
      throw Error(sql_state::kInvalidTimeZoneDisplacementValue,
                  "time zone displacement out of range: \"{}\"", text_);
    }
    return *seconds;
  }

  // Strict, because a stray separator would shift the fields and turn the day into a zone offset.
  void skip_date_separator() {
    const char character = scanner_.peek_character();
    if (has_complete_date()) {
      check_syntax(character != '-');
      return;
    }
    const bool is_punctuation = character == '-' || character == '/' || character == '.';
    const char separator = is_punctuation ? scanner_.read_character() : ' ';
    if (named_month_ == 0) {
      check_syntax(date_separator_.value_or(separator) == separator &&
                   (!is_punctuation || absl::ascii_isalnum(scanner_.peek_character())));
      date_separator_ = separator;
    }
  }

  void read_time(Scanner& scanner, std::string_view hour_digits) {
    check_syntax(!time_);
    time_ = read_clock_time(scanner, parse_digits(hour_digits));
    check_syntax(time_.has_value());
    check_range(*time_ <= kMicrosecondsPerDay);
  }

  void read_number() {
    const std::string_view digits = scanner_.read_digits();
    const size_t size = digits.size();
    const bool is_compact = scanner_.peek_character() != '-';
    if (scanner_.consume(':')) {
      read_time(scanner_, digits);
    } else if (has_complete_date() || (type_ == kTime && is_compact && date_fields_.empty())) {
      check_syntax(size == 4 || size == 6);
      const std::string clock = fmt::format("{}:0{}.{}", digits.substr(2, 2), digits.substr(4),
                                            scanner_.consume('.') ? scanner_.read_digits() : "");
      Scanner clock_scanner(clock);
      read_time(clock_scanner, digits.substr(0, 2));
    } else if ((size == 6 || size == 8) && is_compact && date_fields_.empty()) {
      date_fields_ = {digits.substr(size - 4, 2), digits.substr(size - 2),
                      digits.substr(0, size - 4)};
    } else {
      check_syntax(date_fields_.size() < 3);
      date_fields_.push_back(digits);
      skip_date_separator();
    }
  }

  void read_word() {
    const Scanner word_start = scanner_;
    const std::string word = convert_to_lower(scanner_.read_while(absl::ascii_isalpha));
    if (const int month = find_name(kMonthNames, word)) {
      check_syntax(named_month_ == 0);
      named_month_ = month;
      skip_date_separator();
    } else if (word == "am" || word == "pm") {
      check_syntax(time_.has_value());
      check_range(*time_ < 13 * kMicrosecondsPerHour);
      time_ = *time_ % (12 * kMicrosecondsPerHour) + (word == "pm" ? 12 * kMicrosecondsPerHour : 0);
    } else if (word == "bc" || word == "ad") {
      is_bc_ = word == "bc";
    } else if (word == "t") {
      check_syntax(has_complete_date() && absl::ascii_isdigit(scanner_.peek_character()));
    } else if (word == "now" || word == "today" || word == "tomorrow" || word == "yesterday") {
      // A literal becomes a constant of a plan that later transactions reuse.
      throw Error(sql_state::kFeatureNotSupported, "date/time value \"{}\" is not supported", word)
          .with_hint("Use now() or current_date.");
    } else if (find_name(kWeekdayNames, word) == 0) {
      scanner_ = word_start;
      read_zone();
    }
  }

  void read_zone() {
    check_syntax(!offset_seconds_ && !zone_);
    zone_ = TimeZone::find_by_abbreviation_or_name(
        scanner_.read_while([](char character) { return !absl::ascii_isspace(character); }));
    check_syntax(zone_.has_value());
  }

  absl::CivilDay resolve_day() const {
    // PostgreSQL validates a lone month before it reports the missing fields.
    if (named_month_ == 0 && date_fields_.size() == 1 && date_fields_[0].size() <= 2) {
      check_range(parse_digits(date_fields_[0]) >= 1 && parse_digits(date_fields_[0]) <= 12);
    }
    check_syntax(has_complete_date());
    const bool is_year_first = date_fields_.front().size() > 2;
    const std::string_view year_digits = is_year_first ? date_fields_.front() : date_fields_.back();
    const auto others =
        std::span(date_fields_).subspan(is_year_first ? 1 : 0, date_fields_.size() - 1);
    const int64_t month = named_month_ != 0 ? named_month_ : parse_digits(others.front());
    const int64_t day_of_month = parse_digits(others.back());
    int64_t year = parse_digits(year_digits);
    if (year_digits.size() <= 2 && !is_bc_) {
      year += year < 70 ? 2000 : 1900;
    }
    check_range(year > 0 && year <= INT32_MAX && month <= 12 && day_of_month <= 31);
    const absl::CivilDay day(is_bc_ ? 1 - year : year, month, day_of_month);
    check_range(day.month() == month && day.day() == day_of_month);
    return day;
  }

  std::string_view text_;
  Oid type_;
  Scanner scanner_;
  absl::InlinedVector<std::string_view, 3> date_fields_;
  std::optional<char> date_separator_;
  int named_month_ = 0;
  bool is_bc_ = false;
  std::optional<int64_t> time_;
  std::optional<int64_t> offset_seconds_;
  std::optional<TimeZone> zone_;
};

}  // namespace

void throw_invalid_datetime(Oid type, std::string_view text) {
  throw Error(sql_state::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"",
              format_type(type), text);
}

int64_t parse_digits(std::string_view digits) {
  int64_t number = 0;
  const std::errc error = std::from_chars(digits.begin(), digits.end(), number).ec;
  return error == std::errc::result_out_of_range ? INT64_MAX : number;
}

std::optional<int64_t> read_clock_time(Scanner& scanner, int64_t first_field) {
  const std::string_view second_field = scanner.read_digits();
  if (second_field.empty()) {
    return std::nullopt;
  }
  int64_t hours = first_field;
  int64_t minutes = parse_digits(second_field);
  int64_t seconds = 0;
  if (scanner.consume(':')) {
    seconds = parse_digits(scanner.read_digits());
  } else if (scanner.peek_character() == '.') {
    seconds = std::exchange(minutes, std::exchange(hours, 0));
  }
  if (hours >= INT64_MAX / kMicrosecondsPerHour - 1 || minutes > 59 || seconds > 60) {
    throw Error(sql_state::kDatetimeFieldOverflow,
                "date/time field value out of range: \"{}:{:02}:{:02}\"", hours, minutes, seconds);
  }
  return ((hours * 60 + minutes) * 60 + seconds) * kMicrosecondsPerSecond +
         (scanner.consume('.') ? parse_fraction(scanner.read_digits()) : 0);
}

std::optional<int64_t> read_zone_offset(Scanner& scanner) {
  const int sign = scanner.read_sign();
  const std::string_view digits = scanner.read_digits();
  int64_t hours = parse_digits(digits);
  int64_t minutes = 0;
  int64_t seconds = 0;
  if (scanner.consume(':')) {
    minutes = parse_digits(scanner.read_digits());
    seconds = scanner.consume(':') ? parse_digits(scanner.read_digits()) : 0;
  } else if (digits.size() > 2) {
    minutes = hours % 100;
    hours /= 100;
  }
  if (digits.empty() || hours > 99 || minutes > 59 || seconds > 59) {
    return std::nullopt;
  }
  return sign * ((hours * 60 + minutes) * 60 + seconds);
}

int64_t parse_datetime(std::string_view text, Oid type, const TimeZone& zone) {
  static const std::map<std::string, int64_t> special_values = {
      {"infinity", INT64_MAX},
      {"+infinity", INT64_MAX},
      {"-infinity", INT64_MIN},
      {"epoch", -kPostgresEpochOffset / 1us}};
  const auto special = !text.empty() && absl::ascii_isdigit(text[0])
                           ? special_values.end()
                           : special_values.find(convert_to_lower(trim_spaces(text)));
  if (special != special_values.end() && type != kTime) {
    return type == kDate ? convert_timestamp_to_date(special->second) : special->second;
  }
  return DatetimeParser(text, type).parse_value(zone);
}

}  // namespace walshift::types
