#include "types/zone_history.h"

#include <absl/strings/ascii.h>

#include <map>
#include <vector>

#include "types/datetime.h"
#include "types/text.h"

namespace walshift::types {
namespace {

constexpr std::pair<std::string_view, std::string_view> kDefiningZones[] = {
    {"amst", "Asia/Yerevan"},
    {"anast", "Asia/Anadyr"},
    {"anat", "Asia/Anadyr"},
    {"arst", "America/Argentina/Buenos_Aires"},
    {"art", "America/Argentina/Buenos_Aires"},
    {"azst", "Asia/Baku"},
    {"azt", "Asia/Baku"},
    {"ckt", "Pacific/Rarotonga"},
    {"clt", "America/Santiago"},
    {"davt", "Antarctica/Davis"},
    {"easst", "Pacific/Easter"},
    {"east", "Pacific/Easter"},
    {"fkst", "Atlantic/Stanley"},
    {"fkt", "Atlantic/Stanley"},
    {"gest", "Asia/Tbilisi"},
    {"get", "Asia/Tbilisi"},
    {"gyt", "America/Guyana"},
    {"iot", "Indian/Chagos"},
    {"irkst", "Asia/Irkutsk"},
    {"irkt", "Asia/Irkutsk"},
    {"kgt", "Asia/Bishkek"},
    {"kost", "Pacific/Kosrae"},
    {"krast", "Asia/Krasnoyarsk"},
    {"krat", "Asia/Krasnoyarsk"},
    {"lhdt", "Australia/Lord_Howe"},
    {"lint", "Pacific/Kiritimati"},
    {"lkt", "Asia/Colombo"},
    {"magst", "Asia/Magadan"},
    {"magt", "Asia/Magadan"},
    {"mawt", "Antarctica/Mawson"},
    {"msk", "Europe/Moscow"},
    {"novst", "Asia/Novosibirsk"},
    {"novt", "Asia/Novosibirsk"},
    {"nut", "Pacific/Niue"},
    {"omsst", "Asia/Omsk"},
    {"omst", "Asia/Omsk"},
    {"petst", "Asia/Kamchatka"},
    {"pett", "Asia/Kamchatka"},
    {"pyt", "America/Asuncion"},
    {"sgt", "Asia/Singapore"},
    {"tkt", "Pacific/Fakaofo"},
    {"tmt", "Asia/Ashgabat"},
    {"ulat", "Asia/Ulaanbaatar"},
    {"vet", "America/Caracas"},
    {"vlast", "Asia/Vladivostok"},
    {"vlat", "Asia/Vladivostok"},
    {"volt", "Europe/Volgograd"},
    {"yakst", "Asia/Yakutsk"},
    {"yakt", "Asia/Yakutsk"},
    {"yekt", "Asia/Yekaterinburg"}};

struct OffsetChange {
  int64_t unix_time;
  int offset_seconds;
  bool is_daylight_saving = false;
};
// For each abbreviation, the times at which it got another offset or daylight saving flag.
using ZoneHistory = std::map<std::string, std::vector<OffsetChange>, std::less<>>;

ZoneHistory read_history(const TimeZone& source) {
  if (const std::string_view name = source.get_posix_abbreviation(); !name.empty()) {
    const auto offset = static_cast<int>(source.convert_to_local(0) / kMicrosecondsPerSecond);
    return {{std::string(name), {{0, offset}}}};
  }
  // Later transitions only repeat a yearly rule.
  constexpr absl::Time kEndTime = absl::FromUnixSeconds(INT32_MAX);
  absl::TimeZone zone;
  absl::LoadTimeZone(source.get_internal_name(), &zone);
  ZoneHistory history;
  absl::TimeZone::CivilTransition transition;
  for (absl::Time time = absl::FromUnixSeconds(int64_t{INT32_MIN} * 4); time < kEndTime;
       time = zone.At(transition.to).trans) {
    const absl::TimeZone::CivilInfo info = zone.At(time);
    std::vector<OffsetChange>& changes = history[convert_to_lower(info.zone_abbr)];
    if (changes.empty() || changes.back().offset_seconds != info.offset ||
        changes.back().is_daylight_saving != info.is_dst) {
      changes.push_back({absl::ToUnixSeconds(time), info.offset, info.is_dst});
    }
    if (!zone.NextTransition(time, &transition) || zone.At(transition.to).trans <= time) {
      break;
    }
  }
  return history;
}

// The result is valid until the next call on this thread.
const ZoneHistory& get_history(const TimeZone& zone) {
  constexpr size_t kMaxCachedZoneCount = 16;
  thread_local std::vector<std::pair<TimeZone, ZoneHistory>> cache;
  auto cached = std::ranges::find_if(cache, [&](const auto& entry) { return entry.first == zone; });
  if (cached == cache.end()) {
    cache.resize(std::min(cache.size(), kMaxCachedZoneCount - 1));
    cached = cache.emplace(cache.begin(), zone, read_history(zone));
  }
  return cached->second;
}

}  // namespace

std::optional<TimeZone> find_defining_zone(std::string_view abbreviation) {
  for (const auto& [name, zone_name] : kDefiningZones) {
    if (name == abbreviation) {
      return TimeZone::find_by_name(zone_name);
    }
  }
  return std::nullopt;
}

std::optional<int> find_abbreviation_offset(const TimeZone& zone, std::string_view abbreviation,
                                            WallTime time) {
  const ZoneHistory& history = get_history(zone);
  const auto entry = history.find(abbreviation);
  if (entry == history.end()) {
    return std::nullopt;
  }
  const int64_t unix_time = time / kMicrosecondsPerSecond + kPostgresEpochOffset / 1s;
  const auto next =
      std::ranges::upper_bound(entry->second, unix_time, {}, &OffsetChange::unix_time);
  return (next == entry->second.begin() ? next : next - 1)->offset_seconds;
}

bool is_dynamic_abbreviation(const TimeZone& zone, std::string_view abbreviation) {
  const ZoneHistory& history = get_history(zone);
  const auto entry = history.find(abbreviation);
  return entry != history.end() && entry->second.size() > 1;
}

bool overrides_abbreviation(const TimeZone& zone, std::string_view abbreviation) {
  // A zone's "+08" is no abbreviation, and means the opposite as a POSIX offset.
  if (!std::ranges::all_of(abbreviation, absl::ascii_isalpha)) {
    return false;
  }
  const std::optional<int> first = find_abbreviation_offset(zone, abbreviation, INT64_MIN);
  const std::optional<ZoneAbbreviation> usual = find_zone_abbreviation(abbreviation);
  return first && !(usual && usual->offset_minutes * 60 == first &&
                    !is_dynamic_abbreviation(zone, abbreviation));
}

std::vector<std::string> list_redefined_abbreviations(const TimeZone& zone) {
  std::vector<std::string> names;
  for (const auto& [name, changes] : get_history(zone)) {
    names.push_back(name);
  }
  std::erase_if(names, [&](const std::string& name) {
    return !find_zone_abbreviation(name) || !overrides_abbreviation(zone, name);
  });
  return names;
}

}  // namespace walshift::types
