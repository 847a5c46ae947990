#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "server/settings/setting_definitions.h"
#include "types/format.h"
#include "types/text.h"

namespace walshift::server {
namespace {

struct Unit {
  std::string_view name;
  int64_t factor;
};

// In descending order.
constexpr Unit kDurationUnits[] = {
    {"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}};
constexpr Unit kSizeUnits[] = {
    {"TB", int64_t{1} << 40}, {"GB", 1 << 30}, {"MB", 1 << 20}, {"kB", 1 << 10}, {"B", 1}};
constexpr Unit kIntegerUnits[] = {{"", 1}};

std::span<const Unit> get_units(SettingType type) {
  switch (type) {
    case SettingType::kDuration:
      return kDurationUnits;
    case SettingType::kSize:
      return kSizeUnits;
    default:
      return kIntegerUnits;
  }
}

[[noreturn]] void throw_invalid_value(const SettingDefinition& definition, std::string_view text,
                                      std::string_view expected) {
  throw Error(sql_state::kInvalidParameterValue,
              R"(invalid value for parameter "{}": "{}"; expected {})", definition.name, text,
              expected);
}

std::string format_number(int64_t number, std::span<const Unit> units) {
  if (number <= 0) {
    return std::to_string(number);
  }
  const auto unit = std::ranges::find_if(
      units, [number](const Unit& candidate) { return number % candidate.factor == 0; });
  return fmt::format("{}{}", number / unit->factor, unit->name);
}

SettingValue parse_number(const SettingDefinition& definition, std::string_view text) {
  const std::span<const Unit> units = get_units(definition.type);
  static const RE2 kPattern(R"(\s*([-+]?\d+(?:\.\d*)?)\s*([a-zA-Z]*)\s*)");
  double amount = 0;
  std::string unit_name;
  if (!RE2::FullMatch(text, kPattern, &amount, &unit_name)) {
    throw_invalid_value(definition, text, "a number");
  }
  static const RE2 kOctalPattern(R"(\s*[-+]?0+[1-9][^.]*)");
  if (RE2::FullMatch(text, kOctalPattern)) {
    throw_invalid_value(definition, text, "no leading zero, which means octal in PostgreSQL");
  }
  if (unit_name.empty()) {
    // -1 means "unlimited" and is not scaled.
    unit_name = amount == -1 ? units.back().name : definition.type_argument;
  }
  std::vector<std::string_view> unit_names;
  for (const Unit& unit : units) {
    unit_names.push_back(unit.name);
    if (!std::ranges::equal(unit_name, unit.name, {}, absl::ascii_tolower, absl::ascii_tolower)) {
      continue;
    }
    const double scaled = std::rint(amount * static_cast<double>(unit.factor));
    if (scaled < static_cast<double>(definition.minimum) ||
        scaled > static_cast<double>(definition.maximum)) {
      throw_invalid_value(
          definition, text,
          fmt::format("a value from {} to {}", format_number(definition.minimum, units),
                      format_number(definition.maximum, units)));
    }
    const auto number = static_cast<int64_t>(scaled);
    return {format_number(number, units), number};
  }
  throw_invalid_value(definition, text,
                      units.size() == 1
                          ? "an integer"
                          : fmt::format("one of the units {}", fmt::join(unit_names, ", ")));
}

SettingValue parse_boolean(const SettingDefinition& definition, std::string_view text) {
  const std::optional<bool> value = types::parse_bool(text);
  if (!value) {
    throw_invalid_value(definition, text, "a boolean");
  }
  if (*value < definition.minimum) {
    throw_unsupported(fmt::format("{} = off", definition.name));
  }
  return {*value ? "on" : "off", *value};
}

SettingValue parse_enum(const SettingDefinition& definition, std::string_view text) {
  const std::pair<std::string, std::string> lists =
      absl::StrSplit(std::string(definition.type_argument), '|');
  const std::vector<std::string> supported = absl::StrSplit(lists.first, ',');
  const std::vector<std::string> unsupported = absl::StrSplit(lists.second, ',', absl::SkipEmpty());
  const std::string value = types::convert_to_lower(text);
  if (const auto match = std::ranges::find(supported, value); match != supported.end()) {
    return {value, match - supported.begin()};
  }
  if (std::ranges::count(unsupported, value) != 0) {
    throw_unsupported(fmt::format("{} = {}", definition.name, value));
  }
  throw_invalid_value(definition, text, fmt::format("one of {}", fmt::join(supported, ", ")));
}

}  // namespace

SettingValue parse_setting_value(Setting setting, std::string_view text) {
  const SettingDefinition& definition = get_definition(setting);
  switch (definition.type) {
    case SettingType::kBoolean:
      return parse_boolean(definition, text);
    case SettingType::kInteger:
    case SettingType::kDuration:
    case SettingType::kSize:
      return parse_number(definition, text);
    case SettingType::kEnum:
      return parse_enum(definition, text);
    case SettingType::kString:
      break;
  }
  return {definition.normalize != nullptr ? definition.normalize(text) : std::string(text)};
}

std::string format_in_base_unit(Setting setting, const SettingValue& value) {
  const SettingDefinition& definition = get_definition(setting);
  const std::span<const Unit> units = get_units(definition.type);
  const auto unit = std::ranges::find(units, definition.type_argument, &Unit::name);
  if (units.size() == 1 || value.number <= 0) {
    return value.text;
  }
  return fmt::to_string(static_cast<double>(value.number) / static_cast<double>(unit->factor));
}

}  // namespace walshift::server
