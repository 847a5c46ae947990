#include <absl/container/inlined_vector.h>

#include <charconv>
#include <cmath>
#include <map>

#include "common/error.h"
#include "types/datetime.h"
#include "types/zone_history.h"

namespace walshift::types {
namespace {

// Returns the 1-based index of the name that the lower-case `word` spells or abbreviates, or 0.
int find_name(std::span<const std::string_view> names, std::string_view word) {
  const bool is_abbreviation = word.size() == 3 || word == "sept" || word == "tues" ||
                               word == "weds" || word == "thur" || word == "thurs";
  const size_t size = is_abbreviation ? 3 : std::string_view::npos;
  const auto name = std::ranges::find_if(names, [&](std::string_view candidate) {
    return std::ranges::equal(candidate.substr(0, size), word.substr(0, size), {},
                              absl::ascii_tolower);
  });
  return name == names.end() ? 0 : static_cast<int>(name - names.begin()) + 1;
}

// True if a digit after `word` starts another token instead of continuing a zone name.
bool is_keyword(std::string_view word) {
  constexpr std::string_view kKeywords[] = {"t",  "am", "pm", "ad",     "bc",  "at",
                                            "on", "j",  "jd", "julian", "dst", "allballs"};
  return std::ranges::count(kKeywords, word) > 0 || find_name(kMonthNames, word) != 0 ||
         find_name(kWeekdayNames, word) != 0;
}

// Returns the microseconds of the digits after a decimal point. PostgreSQL rounds as a double.
int64_t parse_fraction(std::string_view digits) {
  constexpr int64_t kFactors[] = {0, 100'000, 10'000, 1000, 100, 10, 1};
  return digits.size() < std::size(kFactors)
             ? parse_digits(digits) * kFactors[digits.size()]
             : std::lrint(std::atof(fmt::format("0.{}", digits).c_str()) * kMicrosecondsPerSecond);
}

// Splits the input into tokens where PostgreSQL does, and assigns each to fields that are still
// missing. `order` applies to an ambiguous date.
class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, Oid type, const TimeZone& session_zone, DateOrder order)
      : text_(text), type_(type), session_zone_(session_zone), order_(order), scanner_(text) {}

  int64_t parse_value() {
    while (!scanner_.is_at_end()) {
      read_token();
    }
    check_syntax(prefix_ == Prefix::kNone);
    const std::optional<absl::CivilDay> day = resolve_day();
    if (has_fields(kMeridiem)) {
      check_range(time_ < 13 * kMicrosecondsPerHour);
      time_ = time_ % (12 * kMicrosecondsPerHour) + (is_pm_ ? 12 * kMicrosecondsPerHour : 0);
    }
    check_syntax(!has_fields(kDaylightSaving) || offset_seconds_);
    if (type_ == kTime) {
      // Only a fixed offset or an abbreviation is accepted without a whole date.
      check_syntax(has_fields(kClock) && !has_fields(kWeekday) && !has_month_name_ &&
                   (day || offset_seconds_ ||
                    ((!zone_ || !abbreviation_.empty()) && (fields_ & kWholeDate) == 0)));
      return time_;
    }
    check_syntax(day.has_value());
    if (type_ == kDate) {
      return check_date_range(*day - kEpochDay);
    }
    if (type_ == kTimestamptz && offset_seconds_) {
      return make_timestamp(*day, time_ - *offset_seconds_ * kMicrosecondsPerSecond);
    }
    const int64_t time = make_timestamp(*day, time_);
    if (type_ == kTimestamp) {
      return time;
    }
    const TimeZone zone = zone_.value_or(session_zone_);
    const WallTime utc_time = zone.convert_to_utc(time);
    const std::optional<int> offset = abbreviation_.empty()
                                          ? std::nullopt
                                          : find_abbreviation_offset(zone, abbreviation_, utc_time);
    return offset ? make_timestamp(*day, time_ - *offset * kMicrosecondsPerSecond) : utc_time;
  }

 private:
  // Each field may be given once.
  enum Field : unsigned {
    kYear = 1,
    kMonth = 2,
    kDay = 4,
    kClock = 8,
    kZone = 16,
    kDaylightSaving = 32,
    kMeridiem = 64,
    kEra = 128,
    kWeekday = 256,
    kWholeDate = kYear | kMonth | kDay,
  };
  // A word that determines the meaning of the next number.
  enum class Prefix { kNone, kTime, kJulianDay };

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

  bool has_fields(unsigned fields) const { return (fields_ & fields) == fields; }

  void add_fields(unsigned fields) {
    check_syntax((fields_ & fields) == 0);
    fields_ |= fields;
  }

  size_t get_offset() const { return text_.size() - scanner_.get_remaining_size(); }

  // Extends the token at the offset `start` by `punctuation` and the members of `is_member`.
  std::string_view finish_token(size_t start, bool (*is_member)(unsigned char),
                                std::string_view punctuation = {}) {
    scanner_.read_while([&](char character) {
      return is_member(character) || punctuation.find(character) != std::string_view::npos;
    });
    return text_.substr(start, get_offset() - start);
  }

  void read_token() {
    const char character = scanner_.peek_character();
    if (absl::ascii_isdigit(character)) {
      read_numeric_token();
    } else if (absl::ascii_isalpha(character)) {
      read_alphabetic_token();
    } else if (character == '+' || character == '-') {
      const int sign = scanner_.read_sign();
      scanner_.skip_spaces();
      add_offset(sign, finish_token(get_offset(), absl::ascii_isdigit, ":.-"));
    } else {
      check_syntax(absl::ascii_isspace(character) ||
                   (absl::ascii_ispunct(character) && character != '.'));
      scanner_.read_character();
    }
  }

  void read_numeric_token() {
    const size_t start = get_offset();
    const std::string_view digits = scanner_.read_digits();
    const char separator = scanner_.peek_character();
    if (separator == ':') {
      add_clock_time(finish_token(start, absl::ascii_isdigit, ":."));
    } else if (separator != '-' && separator != '/' && separator != '.') {
      add_number(digits);
    } else if (scanner_.read_character(); scanner_.read_digits().empty()) {
      add_compound_token(finish_token(start, absl::ascii_isalnum, {&separator, 1}));
    } else if (separator == '.' && scanner_.peek_character() != '.') {
      add_number(finish_token(start, absl::ascii_isdigit));
    } else {
      add_compound_token(finish_token(start, absl::ascii_isdigit, {&separator, 1}));
    }
  }

  void read_alphabetic_token() {
    const size_t start = get_offset();
    const std::string word = convert_to_lower(scanner_.read_while(absl::ascii_isalpha));
    const char next = scanner_.peek_character();
    if (next == '-' || next == '/' || next == '.' ||
        ((next == '+' || absl::ascii_isdigit(next)) && !is_keyword(word))) {
      add_compound_token(finish_token(start, absl::ascii_isalnum, "+-/_.:"));
    } else {
      add_word(word);
    }
  }

  void add_offset(int sign, std::string_view magnitude) {
    Scanner scanner(magnitude);
    check_syntax(absl::ascii_isdigit(scanner.peek_character()));
    const std::optional<int64_t> seconds = read_zone_offset(scanner);
    if (!seconds || *seconds > kMaxZoneOffsetSeconds) {
      throw Error(sql_state::kInvalidTimeZoneDisplacementValue,
                  "time zone displacement out of range: \"{}\"", text_);
    }
    check_syntax(scanner.is_at_end());
    add_fields(kZone);
    offset_seconds_ = sign * *seconds;
  }

  void add_clock_time(std::string_view token) {
    check_syntax(std::exchange(prefix_, Prefix::kNone) != Prefix::kJulianDay);
    Scanner scanner(token);
    const int64_t hours = parse_digits(scanner.read_digits());
    scanner.consume(':');
    const std::optional<int64_t> time = read_clock_time(scanner, hours);
    check_syntax(time && scanner.is_at_end());
    check_range(*time <= kMicrosecondsPerDay);
    add_fields(kClock);
    time_ = *time;
  }

  // `token` is HHMM or HHMMSS, with an optional fraction.
  void add_compact_time(std::string_view token) {
    const size_t size = Scanner(token).read_digits().size();
    check_syntax((size == 4 || size == 6) && !has_fields(kClock));
    add_clock_time(
        fmt::format("{}:{}:0{}", token.substr(0, 2), token.substr(2, 2), token.substr(4)));
  }

  // `token` has punctuation: it is a date, a zone name, or a number with a negative offset.
  void add_compound_token(std::string_view token) {
    Scanner lookahead = scanner_;
    lookahead.read_while([](char character) {
      return absl::ascii_isspace(character) || character == ',' || character == '/';
    });
    if (type_ == kTime ? token.data() == trim_spaces(text_).data() &&
                             !lookahead.read_digits().empty() && lookahead.consume(':')
                       : prefix_ == Prefix::kNone && !has_fields(kMonth | kDay)) {
      add_date(token);
    } else if (absl::ascii_isdigit(token[0])) {
      const size_t sign_offset = token.find('-');
      check_syntax(sign_offset != std::string_view::npos && !has_fields(kClock));
      add_offset(-1, token.substr(sign_offset + 1));
      prefix_ = std::max(prefix_, Prefix::kTime);
      add_number(token.substr(0, sign_offset));
      fields_ |= kClock;
    } else {
      check_syntax(prefix_ == Prefix::kNone);
      zone_ = TimeZone::find_by_name(token);
      if (!zone_ && std::ranges::none_of(token, absl::ascii_isdigit)) {
        throw Error(sql_state::kInvalidParameterValue, "time zone \"{}\" not recognized", token);
      }
      check_syntax(zone_.has_value());
      add_fields(kZone);
    }
  }

  // `token` must complete the date. Its month name counts as preceding its numbers.
  void add_date(std::string_view token) {
    absl::InlinedVector<std::string_view, 3> numbers;
    bool has_month_name = false;
    for (Scanner scanner(token); !scanner.is_at_end(); scanner.read_character()) {
      scanner.read_while(absl::ascii_ispunct);
      if (absl::ascii_isdigit(scanner.peek_character())) {
        check_syntax(numbers.size() < 3);
        numbers.push_back(scanner.read_digits());
      } else {
        month_ = find_name(kMonthNames, convert_to_lower(scanner.read_while(absl::ascii_isalpha)));
        check_syntax(month_ != 0);
        add_fields(kMonth);
        has_month_name = true;
      }
    }
    for (const std::string_view digits : numbers) {
      add_date_field(digits, has_month_name);
    }
    check_syntax((fields_ & ~kZone) == kWholeDate);
  }

  void add_date_field(std::string_view digits, bool has_month_name) {
    const int64_t number = parse_digits(digits);
    check_range(number <= INT32_MAX);
    const unsigned known = fields_ & kWholeDate;
    const bool is_long = digits.size() > 2;
    if (known == kYear && digits.size() == 3 && number >= 1 && number <= 366) {
      add_fields(kMonth | kDay);
      extra_days_ = number - 1;
    } else if (known == (kMonth | kDay) || ((is_long || order_ == DateOrder::kYmd) &&
                                            (known == 0 || (known == kMonth && has_month_name)))) {
      add_fields(kYear);
      year_ = number;
      has_short_year_ = !is_long;
    } else if (known == (kYear | kMonth) && has_month_name && is_long && has_short_year_) {
      add_fields(kDay);  // The first number was not the year after all.
      day_ = std::exchange(year_, number);
      has_short_year_ = false;
    } else if (has_fields(kMonth) || (known == 0 && order_ == DateOrder::kDmy)) {
      add_fields(kDay);
      day_ = number;
    } else {
      add_fields(kMonth);
      month_ = number;
    }
  }

  // `token` has digits and an optional fraction.
  void add_number(std::string_view token) {
    const size_t size = Scanner(token).read_digits().size();
    const bool has_fraction = size < token.size();
    if (prefix_ == Prefix::kJulianDay) {
      add_julian_day(token.substr(0, size), token.substr(size));
    } else if (prefix_ == Prefix::kTime || type_ == kTime || has_fields(kWholeDate) ||
               (has_fraction && (fields_ & kWholeDate) != 0)) {
      add_compact_time(token);
    } else if (has_fraction) {
      add_date(token);
    } else if (size >= 6 && ((fields_ & kWholeDate) == 0 || !has_fields(kClock))) {
      add_fields(kWholeDate);
      year_ = parse_digits(token.substr(0, size - 4));
      month_ = parse_digits(token.substr(size - 4, 2));
      day_ = parse_digits(token.substr(size - 2));
      has_short_year_ = size == 6;
    } else {
      add_date_field(token, has_month_name_);
    }
  }

  void add_julian_day(std::string_view digits, std::string_view fraction) {
    prefix_ = Prefix::kNone;
    is_julian_ = true;
    extra_days_ = parse_digits(digits);
    check_range(extra_days_ <= INT32_MAX);
    add_fields(kWholeDate);
    if (!fraction.empty()) {
      add_fields(kClock);
      time_ = static_cast<int64_t>(std::atof(std::string(fraction).c_str()) * kMicrosecondsPerDay);
    }
  }

  void add_word(const std::string& word) {
    if (word == "t" || word == "j" || word == "jd" || word == "julian") {
      check_syntax(prefix_ == Prefix::kNone &&
                   (word != "t" || type_ == kTime || has_fields(kWholeDate)));
      prefix_ = word == "t" ? Prefix::kTime : Prefix::kJulianDay;
    } else if (overrides_abbreviation(session_zone_, word)) {
      add_fields(kZone);
      abbreviation_ = word;
    } else if (const auto abbreviation = find_zone_abbreviation(word)) {
      add_fields(abbreviation->is_daylight_saving ? kZone | kDaylightSaving : kZone);
      offset_seconds_ = abbreviation->offset_minutes * 60;
    } else if (const int month = find_name(kMonthNames, word)) {
      // A preceding number was the day.
      const bool follows_day =
          has_fields(kMonth) && !has_month_name_ && month_ >= 1 && month_ <= 31;
      add_fields(follows_day ? kDay : kMonth);
      day_ = follows_day ? month_ : day_;
      month_ = month;
      has_month_name_ = true;
    } else if (word == "am" || word == "pm") {
      add_fields(kMeridiem);
      is_pm_ = word == "pm";
    } else if (word == "bc" || word == "ad") {
      add_fields(kEra);
      is_bc_ = word == "bc";
    } else if (word == "dst") {
      add_fields(kDaylightSaving);
      if (offset_seconds_) {
        *offset_seconds_ += 1h / 1s;
      }
    } else if (word == "allballs") {
      add_fields(kClock | kZone);
      offset_seconds_ = 0;
    } else if (word == "now" || word == "today" || word == "tomorrow" || word == "yesterday") {
      // A literal becomes a constant of a plan that later transactions reuse.
      throw Error(sql_state::kFeatureNotSupported, "date/time value \"{}\" is not supported", word)
          .with_hint("Use now() or current_date.");
    } else if (find_name(kWeekdayNames, word) != 0) {
      add_fields(kWeekday);
    } else if (word != "at" && word != "on") {
      zone_ = find_defining_zone(word);
      if (zone_) {
        abbreviation_ = word;
      } else {
        zone_ = TimeZone::find_by_name(word);
      }
      check_syntax(zone_.has_value());
      add_fields(kZone);
    }
  }

  // Validates the given fields even if the date is incomplete.
  std::optional<absl::CivilDay> resolve_day() const {
    if (is_julian_) {
      return absl::CivilDay(-4713, 11, 24) + extra_days_;
    }
    const int64_t year = year_ + (!has_short_year_ || is_bc_ ? 0 : year_ < 70 ? 2000 : 1900);
    check_range(year > 0 && year <= INT32_MAX && month_ >= 1 && month_ <= 12 && day_ >= 1 &&
                day_ <= 31);
    if (!has_fields(kWholeDate)) {
      return std::nullopt;
    }
    const absl::CivilDay day(is_bc_ ? 1 - year : year, month_, day_);
    check_range(day.day() == day_);
    return day + extra_days_;
  }

  std::string_view text_;
  Oid type_;
  const TimeZone& session_zone_;
  DateOrder order_;
  Scanner scanner_;
  unsigned fields_ = 0;
  Prefix prefix_ = Prefix::kNone;
  int64_t year_ = 1;
  int64_t month_ = 1;
  int64_t day_ = 1;
  int64_t extra_days_ = 0;  // Since January 1 for a day of the year, or since Julian day 0.
  int64_t time_ = 0;
  bool has_month_name_ = false;
  bool has_short_year_ = false;
  bool is_julian_ = false;
  bool is_bc_ = false;
  bool is_pm_ = false;
  std::optional<int64_t> offset_seconds_;
  std::optional<TimeZone> zone_;
  std::string abbreviation_;  // If zone_, or else the session's zone, determines its offset.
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

int64_t parse_datetime(std::string_view text, Oid type, const TimeZone& zone, DateOrder order) {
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
  return DatetimeParser(text, type, zone, order).parse_value();
}

}  // namespace walshift::types
