#pragma once

#include <optional>
#include <string_view>

#include "types/time_zone.h"

// The abbreviations whose offset depends on a zone and a time. Names are in lower case.
namespace walshift::types {

// Returns the zone that defines `abbreviation`, if it is one like MSK, whose offset has changed.
std::optional<TimeZone> find_defining_zone(std::string_view abbreviation);

// Returns the offset in seconds with which `zone` last used `abbreviation` at `time`, or else first
// used it, or nullopt if it never has.
std::optional<int> find_abbreviation_offset(const TimeZone& zone, std::string_view abbreviation,
                                            WallTime time);

// True if `zone` has used `abbreviation` with several offsets, or for both standard and daylight
// saving time.
bool is_dynamic_abbreviation(const TimeZone& zone, std::string_view abbreviation);

// True if `abbreviation` is dynamic in `zone`, or has another offset there than usual. As in
// PostgreSQL 18, that use prevails in a session with this zone.
bool overrides_abbreviation(const TimeZone& zone, std::string_view abbreviation);

// Returns the abbreviations that `zone` overrides although they have a usual fixed offset.
std::vector<std::string> list_redefined_abbreviations(const TimeZone& zone);

}  // namespace walshift::types
