#pragma once

#include <absl/time/time.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "common/clock.h"

namespace walshift::types {

struct ZoneAbbreviation {
  int offset_minutes;  // East of Greenwich.
  bool is_daylight_saving = false;
};

// Knows the common abbreviations that have a fixed offset, in lower case.
std::optional<ZoneAbbreviation> find_zone_abbreviation(std::string_view name);

// An immutable time zone that is cheap to copy. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;
  bool operator==(const TimeZone&) const = default;

  // Accepts a name of the system's time zone database in any letter case, or a POSIX offset such
  // as "UTC+3" or "-05:30", which is positive west of Greenwich.
  static std::optional<TimeZone> find_by_name(std::string_view name);

  // Also accepts a common abbreviation, which has a fixed offset even if a zone has the same name.
  static std::optional<TimeZone> find_by_abbreviation_or_name(std::string_view name);

  // Parses the value of the setting TimeZone: a name, or a number of hours east of Greenwich.
  static std::optional<TimeZone> parse_setting(std::string_view value);

  // Returns the spelling that PostgreSQL reports for a valid `value`. Drivers look it up exactly.
  static std::string normalize_setting(std::string_view value);

  // Convert to and from a name that identifies the zone on every node.
  std::string get_internal_name() const;
  static std::optional<TimeZone> find_by_internal_name(const std::string& name);

  // Returns "cst" for the POSIX zone "CST-8", and nothing for a zone of the database.
  std::string_view get_posix_abbreviation() const { return posix_abbreviation_.data(); }

  // Returns true if the offset is zero at all times.
  bool is_utc() const;

  // Convert between timestamptz and timestamp. Infinite values are returned unchanged.
  int64_t convert_to_local(WallTime time) const;
  WallTime convert_to_utc(int64_t local_time) const;

  // Returns a text such as "CEST". `time` must be finite.
  std::string_view get_abbreviation(WallTime time) const;

 private:
  explicit TimeZone(absl::TimeZone zone, std::string_view posix_abbreviation = {});

  absl::TimeZone zone_;
  std::array<char, 11> posix_abbreviation_{};  // PostgreSQL compares up to ten characters.
};

}  // namespace walshift::types
