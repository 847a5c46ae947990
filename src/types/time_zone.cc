#include "types/time_zone.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <filesystem>
#include <map>

#include "types/datetime.h"

namespace walshift::types {
namespace {

constexpr absl::Time kEpochTime = absl::FromUnixSeconds(kPostgresEpochOffset.count());
// absl::FixedTimeZone returns UTC for a larger offset.
constexpr int64_t kMaxOffsetSeconds = 24h / 1s;

// The abbreviations with a fixed offset that PostgreSQL accepts by default.
constexpr std::pair<ZoneAbbreviation, const char*> kFixedAbbreviations[] = {
    {{-600}, "hst taht"},
    {{-570}, "mart"},
    {{-540}, "akst gamt"},
    {{-480}, "pst"},
    {{-480, true}, "akdt"},
    {{-420}, "mst"},
    {{-420, true}, "pdt"},
    {{-360}, "cst galt"},
    {{-360, true}, "mdt"},
    {{-300}, "act cot est pet"},
    {{-300, true}, "cdt"},
    {{-240}, "amt ast bot"},
    {{-240, true}, "edt"},
    {{-210}, "nft nst"},
    {{-180}, "bra brt gft pmst uyt wgt"},
    {{-180, true}, "adt clst pyst"},
    {{-150, true}, "ndt"},
    {{-120}, "fnt"},
    {{-120, true}, "brst pmdt uyst wgst"},
    {{-60}, "azot egt"},
    {{-60, true}, "fnst"},
    {{0}, "gmt uct ut utc wet z zulu"},
    {{0, true}, "azost egst"},
    {{60}, "cet met mez wat"},
    {{60, true}, "bst wetdst"},
    {{120}, "eet ist sast"},
    {{120, true}, "bdst cest cetdst mest mesz metdst"},
    {{180}, "eat fet"},
    {{180, true}, "eest eetdst idt"},
    {{210}, "irt"},
    {{240}, "mut ret sct"},
    {{240, true}, "msd"},
    {{270}, "aft"},
    {{300}, "mvt pkt tft tjt uzt"},
    {{300, true}, "must"},
    {{345}, "npt"},
    {{360}, "almt bdt btt xjt"},
    {{360, true}, "kgst pkst uzst yekst"},
    {{390}, "mmt"},
    {{420}, "cxt ict wast"},
    {{420, true}, "almst"},
    {{480}, "awst bnt bort cct hkt myt pht"},
    {{480, true}, "wadt"},
    {{525}, "acwst"},
    {{540}, "jayt jst kst pwt"},
    {{540, true}, "awsst ulast wdt"},
    {{570}, "acst cast"},
    {{600}, "aest chut ddut ligt mpt pgt trut yapt"},
    {{600, true}, "kdt"},
    {{630}, "lhst"},
    {{630, true}, "acdt acsst cadt sadt"},
    {{660}, "pont vut"},
    {{660, true}, "aedt aesst"},
    {{720}, "fjt gilt mht nzst nzt tvt wakt wft"},
    {{765}, "chast"},
    {{780}, "tot"},
    {{780, true}, "fjst nzdt"},
    {{825, true}, "chadt"}};

// Maps lower-case names to file names. Abseil treats a name as a path, so only these reach it.
std::map<std::string, std::string> list_zone_names() {
  const std::filesystem::path directory = "/usr/share/zoneinfo";
  std::map<std::string, std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    const std::string name = entry.path().lexically_relative(directory);
    names.emplace(convert_to_lower(name), name);
  }
  return names;
}

const std::string* find_zone_file_name(std::string_view name) {
  static const auto zone_names = list_zone_names();
  const auto entry = zone_names.find(convert_to_lower(name));
  return entry == zone_names.end() ? nullptr : &entry->second;
}

// Returns the offset in seconds.
std::optional<int> parse_offset_hours(std::string_view text) {
  double hours = 0;
  if (absl::SimpleAtod(std::string(text), &hours) && std::abs(hours * 3600) <= kMaxOffsetSeconds) {
    constexpr double kRoundingMargin = 1 + 1e-12;  // Most minutes are no exact fraction of an hour.
    return static_cast<int>(hours * 3600 * kRoundingMargin);
  }
  return std::nullopt;
}

std::string format_magnitude(int offset_seconds) {
  const int magnitude = std::abs(offset_seconds);
  std::string text =
      fmt::format("{:02}:{:02}:{:02}", magnitude / 3600, magnitude / 60 % 60, magnitude % 60);
  while (text.ends_with(":00")) {
    text.resize(text.size() - 3);
  }
  return text;
}

}  // namespace

TimeZone::TimeZone(absl::TimeZone zone, std::string_view posix_abbreviation) : zone_(zone) {
  constexpr size_t kMinPosixLength = 3;
  if (posix_abbreviation.size() >= kMinPosixLength &&
      posix_abbreviation.size() < posix_abbreviation_.size()) {
    std::ranges::transform(posix_abbreviation, posix_abbreviation_.begin(), absl::ascii_tolower);
  }
}

std::optional<TimeZone> TimeZone::find_by_name(std::string_view name) {
  if (convert_to_lower(name) == "utc") {
    return TimeZone();
  }
  const std::string* file_name = find_zone_file_name(name);
  if (absl::TimeZone zone; file_name != nullptr && absl::LoadTimeZone(*file_name, &zone)) {
    return TimeZone(zone);
  }
  Scanner scanner(name);
  std::string_view abbreviation;
  if (scanner.consume('<')) {
    abbreviation = scanner.read_while([](char character) { return character != '>'; });
    scanner.consume('>');
  } else {
    abbreviation = scanner.read_while(absl::ascii_isalpha);
  }
  // POSIX has no HHMM form, and the writer of "GMT+0200" means the opposite sign.
  Scanner hour_scanner = scanner;
  hour_scanner.read_sign();
  const bool is_compact = hour_scanner.read_digits().size() > 2;
  const auto seconds = read_zone_offset(scanner);
  if (!seconds || (is_compact && *seconds != 0) || !scanner.is_at_end() ||
      std::abs(*seconds) > kMaxOffsetSeconds) {
    return std::nullopt;
  }
  return TimeZone(absl::FixedTimeZone(static_cast<int>(-*seconds)), abbreviation);
}

std::optional<ZoneAbbreviation> find_zone_abbreviation(std::string_view name) {
  static const auto abbreviations = [] {
    std::map<std::string, ZoneAbbreviation, std::less<>> result;
    for (const auto& [abbreviation, names] : kFixedAbbreviations) {
      for (const absl::string_view alias : absl::StrSplit(names, ' ')) {
        result.emplace(alias, abbreviation);
      }
    }
    return result;
  }();
  const auto entry = abbreviations.find(name);
  return entry == abbreviations.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<TimeZone> TimeZone::find_by_abbreviation_or_name(std::string_view name) {
  const auto abbreviation = find_zone_abbreviation(convert_to_lower(name));
  return abbreviation ? TimeZone(absl::FixedTimeZone(abbreviation->offset_minutes * 60))
                      : find_by_name(name);
}

std::optional<TimeZone> TimeZone::parse_setting(std::string_view value) {
  const std::optional<int> seconds = parse_offset_hours(value);
  return seconds ? TimeZone(absl::FixedTimeZone(*seconds)) : find_by_name(value);
}

std::string TimeZone::normalize_setting(std::string_view value) {
  if (const std::optional<int> seconds = parse_offset_hours(value)) {
    const std::string offset = format_magnitude(*seconds);
    return *seconds < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset);
  }
  const std::string* file_name = find_zone_file_name(value);
  return file_name != nullptr ? *file_name : absl::AsciiStrToUpper(std::string(value));
}

std::string TimeZone::get_internal_name() const {
  const std::string_view abbreviation = get_posix_abbreviation();
  if (abbreviation.empty()) {
    return zone_.name();
  }
  const int seconds = zone_.At(kEpochTime).offset;
  return fmt::format("<{}>{}{}", abbreviation, seconds < 0 ? '+' : '-', format_magnitude(seconds));
}

std::optional<TimeZone> TimeZone::find_by_internal_name(const std::string& name) {
  // Abseil would open any other name as a path.
  const bool is_fixed_offset = name.starts_with("Fixed/UTC") && name.find('.') == std::string::npos;
  absl::TimeZone zone;
  return is_fixed_offset && absl::LoadTimeZone(name, &zone) ? TimeZone(zone) : find_by_name(name);
}

int64_t TimeZone::convert_to_local(WallTime time) const {
  if (!is_finite_timestamp(time) || zone_ == absl::TimeZone()) {
    return time;
  }
  return time + zone_.At(kEpochTime + absl::Microseconds(time)).offset * kMicrosecondsPerSecond;
}

std::string_view TimeZone::get_abbreviation(WallTime time) const {
  return zone_.At(kEpochTime + absl::Microseconds(time)).zone_abbr;
}

bool TimeZone::is_utc() const {
  absl::TimeZone::CivilTransition transition;
  return zone_.At(kEpochTime).offset == 0 &&
         !zone_.NextTransition(absl::InfinitePast(), &transition);
}

WallTime TimeZone::convert_to_utc(int64_t local_time) const {
  if (!is_finite_timestamp(local_time)) {
    return local_time;
  }
  if (zone_ == absl::TimeZone()) {
    return check_timestamp_range(local_time);
  }
  const int64_t time_of_day = get_time_of_day(local_time);
  const auto instants =
      zone_.At(absl::CivilSecond(get_civil_day(local_time)) + time_of_day / kMicrosecondsPerSecond);
  // PostgreSQL resolves both a skipped and a repeated local time to the later instant.
  const __int128 seconds = absl::ToInt64Seconds(std::max(instants.pre, instants.post) - kEpochTime);
  return check_timestamp_range(seconds * kMicrosecondsPerSecond +
                               time_of_day % kMicrosecondsPerSecond);
}

}  // namespace walshift::types
