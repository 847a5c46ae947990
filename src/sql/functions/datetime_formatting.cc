#include "common/error.h"
#include "sql/functions/builtins.h"
#include "types/interval.h"

// to_char, to_date and to_timestamp with a date and time format.
namespace walshift::sql {
namespace {

using namespace types;

// All of PostgreSQL's keywords, so that an unsupported one is not read as literal text. A keyword
// precedes its prefixes.
constexpr std::string_view kKeywords[] = {
    "A.D.", "A.M.",  "AD",  "AM",   "B.C.", "BC",  "CC",    "DAY",  "DDD",   "DD",   "DY",    "Day",
    "Dy",   "D",     "FF1", "FF2",  "FF3",  "FF4", "FF5",   "FF6",  "FX",    "HH24", "HH12",  "HH",
    "IDDD", "ID",    "IW",  "IYYY", "IYY",  "IY",  "I",     "J",    "MI",    "MM",   "MONTH", "MON",
    "MS",   "Month", "Mon", "OF",   "P.M.", "PM",  "Q",     "RM",   "SSSSS", "SSSS", "SS",    "TM",
    "TZH",  "TZM",   "TZ",  "US",   "WW",   "W",   "Y,YYY", "YYYY", "YYY",   "YY",   "Y"};

struct FormatToken {
  std::string keyword;    // In upper case, with one spelling for synonyms. Empty for a literal.
  std::string_view text;  // As written. A literal has one byte.
  bool is_padded = true;  // False after the prefix FM.
};

bool starts_with_keyword(std::string_view format, std::string_view keyword) {
  return format.starts_with(keyword) ||
         std::ranges::equal(format.substr(0, keyword.size()), keyword, {}, {}, absl::ascii_tolower);
}

std::string normalize_keyword(std::string_view keyword) {
  constexpr std::pair<std::string_view, std::string_view> kSynonyms[] = {
      {"HH", "HH12"}, {"PM", "AM"}, {"MS", "FF3"}, {"US", "FF6"}, {"SSSSS", "SSSS"}};
  for (const auto& [synonym, canonical_keyword] : kSynonyms) {
    keyword = keyword == synonym ? canonical_keyword : keyword;
  }
  return absl::AsciiStrToUpper(std::string(keyword));
}

std::vector<FormatToken> tokenize_format(std::string_view format) {
  constexpr size_t kMaxFormatSize = 1 << 16;
  if (format.size() > kMaxFormatSize) {
    throw Error(sql_state::kProgramLimitExceeded, "format is longer than {} bytes", kMaxFormatSize);
  }
  std::vector<FormatToken> tokens;
  for (bool is_quoted = false; !format.empty();) {
    const bool is_padded = is_quoted || !starts_with_keyword(format, "FM");
    format.remove_prefix(is_padded ? 0 : 2);
    const auto* keyword = std::ranges::find_if(kKeywords, [&](std::string_view candidate) {
      return starts_with_keyword(format, candidate);
    });
    if (!is_quoted && keyword != std::end(kKeywords)) {
      tokens.push_back({normalize_keyword(*keyword), format.substr(0, keyword->size()), is_padded});
      format.remove_prefix(keyword->size());
      if (starts_with_keyword(format, "TH") || format.starts_with("SP")) {
        throw_unsupported("the suffix TH or SP in a date format");
      }
    } else if (format.starts_with('"')) {
      is_quoted = !is_quoted;
      format.remove_prefix(1);
    } else if (!format.empty()) {
      const bool is_escape =
          format.size() > 1 && format[0] == '\\' && (is_quoted || format[1] == '"');
      format.remove_prefix(is_escape ? 1 : 0);
      tokens.push_back({"", format.substr(0, 1)});
      format.remove_prefix(1);
    }
  }
  return tokens;
}

[[noreturn]] void throw_unsupported_keyword(const FormatToken& token) {
  throw_unsupported(fmt::format("\"{}\" in this date format", token.text));
}

// Returns the capitalized `name` in the letter case of the keyword.
std::string apply_keyword_case(std::string_view name, const FormatToken& token) {
  if (absl::ascii_isupper(token.text[1])) {
    return absl::AsciiStrToUpper(std::string(name));
  }
  return absl::ascii_isupper(token.text[0]) ? std::string(name) : convert_to_lower(name);
}

std::string format_integer(int64_t value, size_t width, const FormatToken& token) {
  return fmt::format("{:0{}}", value, token.is_padded ? width : 1);
}

std::optional<std::string> format_clock_field(const FormatToken& token, int64_t microseconds) {
  const int64_t hour = microseconds / kMicrosecondsPerHour;
  const int64_t seconds = microseconds / kMicrosecondsPerSecond;
  const std::tuple<std::string_view, int64_t, size_t> fields[] = {{"HH24", hour, 2},
                                                                  {"HH12", (hour + 11) % 12 + 1, 2},
                                                                  {"MI", seconds / 60 % 60, 2},
                                                                  {"SS", seconds % 60, 2},
                                                                  {"SSSS", seconds, 1}};
  for (const auto& [keyword, value, width] : fields) {
    if (token.keyword == keyword) {
      return format_integer(value, width, token);
    }
  }
  if (token.keyword.starts_with("FF")) {
    return fmt::format("{:06}", microseconds % kMicrosecondsPerSecond)
        .substr(0, token.keyword[2] - '0');
  }
  if (token.keyword == "AM") {
    return apply_keyword_case(hour % 24 < 12 ? "Am" : "Pm", token);
  }
  return std::nullopt;
}

std::string format_zone_field(const FormatToken& token, int64_t zone_offset) {
  const char sign = zone_offset < 0 ? '-' : '+';
  const int64_t minutes = std::abs(zone_offset) / kMicrosecondsPerMinute;
  if (token.keyword == "TZH") {
    return fmt::format("{}{:02}", sign, minutes / 60);
  }
  if (token.keyword == "TZM") {
    return fmt::format("{:02}", minutes % 60);
  }
  if (token.keyword != "OF") {
    throw_unsupported_keyword(token);
  }
  return sign + format_integer(minutes / 60, 2, token) +
         (minutes % 60 == 0 ? "" : fmt::format(":{:02}", minutes % 60));
}

std::optional<std::string> format_calendar_field(const FormatToken& token, absl::CivilDay day) {
  if (day.year() < 1) {
    throw_unsupported("to_char of a BC date");
  }
  const int64_t weekday_index = day - get_week_start(day);
  const absl::CivilDay thursday = get_week_start(day) + 3;
  const std::tuple<std::string_view, int64_t, size_t> fields[] = {
      {"YYYY", day.year(), 4},
      {"YY", day.year() % 100, 2},
      {"MM", day.month(), 2},
      {"DD", day.day(), 2},
      {"DDD", absl::GetYearDay(day), 3},
      {"Q", (day.month() + 2) / 3, 1},
      {"D", (weekday_index + 1) % 7 + 1, 1},
      {"ID", weekday_index + 1, 1},
      {"W", (day.day() + 6) / 7, 1},
      {"WW", (absl::GetYearDay(day) + 6) / 7, 2},
      {"IW", (absl::GetYearDay(thursday) + 6) / 7, 2},
      {"IYYY", thursday.year(), 4}};
  for (const auto& [keyword, value, width] : fields) {
    if (token.keyword == keyword) {
      return format_integer(value, width, token);
    }
  }
  const std::string_view name =
      token.keyword[0] == 'M' ? kMonthNames[day.month() - 1] : kWeekdayNames[weekday_index];
  if (token.keyword == "MONTH" || token.keyword == "DAY") {
    return fmt::format("{:{}}", apply_keyword_case(name, token), token.is_padded ? 9 : 1);
  }
  if (token.keyword == "MON" || token.keyword == "DY") {
    return apply_keyword_case(name.substr(0, 3), token);
  }
  return std::nullopt;
}

Value format_timestamp(const FunctionCall& call) {
  const int64_t time = call[0].get_integer();
  if (!is_finite_timestamp(time) || call[1].get_text().empty()) {
    return {};
  }
  const int64_t local_time = get_zone(call, call.argument_types[0].oid).convert_to_local(time);
  std::string output;
  for (const FormatToken& token : tokenize_format(call[1].get_text())) {
    if (token.keyword.empty()) {
      output += token.text;
    } else if (const auto clock_field = format_clock_field(token, get_time_of_day(local_time))) {
      output += *clock_field;
    } else if (const auto calendar_field =
                   format_calendar_field(token, get_civil_day(local_time))) {
      output += *calendar_field;
    } else {
      output += format_zone_field(token, local_time - time);
    }
  }
  return Value::from_text(output);
}

Value format_interval(const FunctionCall& call) {
  const Interval interval = Interval::from_value(call[0]);
  if (interval.microseconds < 0 || interval.days < 0 ||
      interval.microseconds / kMicrosecondsPerSecond > INT32_MAX) {
    throw_unsupported("to_char of an interval that is negative or has more than 2^31 seconds");
  }
  std::string output;
  for (const FormatToken& token : tokenize_format(call[1].get_text())) {
    if (token.keyword.empty()) {
      output += token.text;
    } else if (const auto clock_field = format_clock_field(token, interval.microseconds)) {
      output += *clock_field;
    } else if (token.keyword == "DD") {
      output += format_integer(interval.days, 2, token);
    } else {
      throw_unsupported_keyword(token);
    }
  }
  return call[1].get_text().empty() ? Value() : Value::from_text(output);
}

// Reads input that has its format's literals. PostgreSQL also accepts other input, by heuristics
// that skip characters; this parser throws 0A000 for it.
class FormattedTimeParser {
 public:
  FormattedTimeParser(std::string_view text, std::string_view format)
      : text_(text), scanner_(text) {
    const std::vector<FormatToken> tokens = tokenize_format(format);
    for (size_t index = 0; index < tokens.size() && !scanner_.is_at_end(); ++index) {
      const FormatToken& token = tokens[index];
      if (token.keyword.empty()) {
        check_layout(!absl::ascii_isdigit(token.text[0]) && scanner_.consume(token.text[0]));
      } else if (token.keyword == "AM" || token.keyword.starts_with("MON")) {
        read_name(token);
      } else {
        read_number(token, token.is_padded && index + 1 < tokens.size() &&
                               !tokens[index + 1].keyword.empty());
      }
    }
    scanner_.skip_spaces();
    check_layout(scanner_.is_at_end());
  }

  int64_t get_local_time() const {
    int64_t hour = hour_.value_or(0);
    if (is_12_hour_clock_ || meridiem_hours_) {
      if (hour < 1 || hour > 12) {
        throw_invalid_datetime(kTimestamp, text_);
      }
      hour = hour % 12 + meridiem_hours_.value_or(0);
    }
    check_layout(year_ > 0 && month_ != 0 && day_ != 0);
    const absl::CivilDay day(*year_, month_.value_or(1), day_.value_or(1));
    if (month_ > 12 || day.day() != day_.value_or(1) || hour > 23 || minute_ > 59 || second_ > 59) {
      throw Error(sql_state::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                  text_);
    }
    return make_timestamp(
        day, hour * kMicrosecondsPerHour + minute_.value_or(0) * kMicrosecondsPerMinute +
                 second_.value_or(0) * kMicrosecondsPerSecond + microsecond_.value_or(0));
  }

 private:
  using Field = std::optional<int64_t>;

  void check_layout(bool is_expected) const {
    if (!is_expected) {
      throw_unsupported(
          fmt::format("date input \"{}\" that has no year or differs from its format", text_));
    }
  }

  void set_field(Field& field, int64_t value) {
    check_layout(!field);
    field = value;
  }

  void read_name(const FormatToken& token) {
    const std::string word = convert_to_lower(scanner_.read_while(absl::ascii_isalpha));
    if (token.keyword == "AM") {
      check_layout(word == "am" || word == "pm");
      set_field(meridiem_hours_, word == "am" ? 0 : 12);
      return;
    }
    const auto* month = std::ranges::find(kMonthNames, word, [&](std::string_view name) {
      return convert_to_lower(token.keyword == "MON" ? name.substr(0, 3) : name);
    });
    check_layout(month != std::end(kMonthNames));
    set_field(month_, month - kMonthNames + 1);
  }

  void read_number(const FormatToken& token, bool has_fixed_width) {
    const std::tuple<std::string_view, Field*, size_t> fields[] = {
        {"YYYY", &year_, 4},      {"YY", &year_, 2},   {"MM", &month_, 2},
        {"DD", &day_, 2},         {"HH24", &hour_, 2}, {"HH12", &hour_, 2},
        {"MI", &minute_, 2},      {"SS", &second_, 2}, {"FF3", &microsecond_, 3},
        {"FF6", &microsecond_, 6}};
    const auto* entry = std::ranges::find(fields, token.keyword,
                                          [](const auto& field) { return std::get<0>(field); });
    if (entry == std::end(fields)) {
      throw_unsupported_keyword(token);
    }
    if (absl::ascii_isalpha(scanner_.peek_character())) {
      throw_invalid_datetime(kTimestamp, text_);
    }
    const auto& [keyword, field, width] = *entry;
    std::string digits;
    while (digits.size() < width && absl::ascii_isdigit(scanner_.peek_character())) {
      digits += scanner_.read_character();
    }
    check_layout(has_fixed_width
                     ? digits.size() == width
                     : !digits.empty() && !absl::ascii_isdigit(scanner_.peek_character()));
    if (field == &microsecond_) {
      digits.resize(6, '0');
    }
    const int64_t value = parse_digits(digits);
    set_field(*field, keyword == "YY" ? value + (value < 70 ? 2000 : 1900) : value);
    is_12_hour_clock_ |= keyword == "HH12";
  }

  std::string_view text_;
  Scanner scanner_;
  Field year_, month_, day_, hour_, minute_, second_, microsecond_, meridiem_hours_;
  bool is_12_hour_clock_ = false;
};

Value parse_formatted_time(const FunctionCall& call) {
  const int64_t local_time =
      FormattedTimeParser(call[0].get_text(), call[1].get_text()).get_local_time();
  return Value::from_integer(call.result_type.oid == kDate
                                 ? convert_timestamp_to_date(local_time)
                                 : get_zone(call, kTimestamptz).convert_to_utc(local_time));
}

}  // namespace

void add_datetime_formatting(FunctionRegistry& registry) {
  constexpr Volatility kVolatility = Volatility::kStable;
  registry.add_scalar("to_char", {kTimestamp, kText}, kText, format_timestamp, kVolatility);
  registry.add_scalar("to_char", {kTimestamptz, kText}, kText, format_timestamp, kVolatility);
  registry.add_scalar("to_char", {kInterval, kText}, kText, format_interval, kVolatility);
  registry.add_scalar("to_date", {kText, kText}, kDate, parse_formatted_time, kVolatility);
  registry.add_scalar("to_timestamp", {kText, kText}, kTimestamptz, parse_formatted_time,
                      kVolatility);
}

}  // namespace walshift::sql
