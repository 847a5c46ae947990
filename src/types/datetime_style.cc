#include "types/datetime_style.h"

#include <map>

#include "common/error.h"
#include "types/identifier.h"

namespace walshift::types {

DatetimeStyle parse_date_style(std::string_view text, DatetimeStyle style) {
  using enum DateFormat;
  using enum DateOrder;
  static const std::map<std::string, DateFormat> formats = {
      {"iso", kIso}, {"sql", kSql}, {"postgres", kPostgres}, {"german", kGerman}};
  static const std::map<std::string, DateOrder> orders = {
      {"mdy", kMdy}, {"us", kMdy},   {"noneuro", kMdy},  {"noneuropean", kMdy},
      {"dmy", kDmy}, {"euro", kDmy}, {"european", kDmy}, {"ymd", kYmd}};
  std::optional<DateFormat> format;
  std::optional<DateOrder> order;
  for (const std::string& word : split_identifiers(text, ',')) {
    const auto try_assign = [&](auto& part, const auto& values) {
      const auto entry = values.find(word);
      return entry != values.end() &&
             std::exchange(part, entry->second).value_or(entry->second) == entry->second;
    };
    if (!try_assign(format, formats) && !try_assign(order, orders)) {
      throw Error(sql_state::kInvalidParameterValue,
                  R"(invalid value for parameter "DateStyle": "{}")", text)
          .with_detail(fmt::format("\"{}\" is unknown or conflicts with an earlier word.", word));
    }
  }
  style.format = format.value_or(style.format);
  style.order = order.value_or(format == kGerman ? kDmy : style.order);
  return style;
}

std::string format_date_style(DatetimeStyle style) {
  constexpr std::string_view kFormatNames[] = {"ISO", "SQL", "Postgres", "German"};
  constexpr std::string_view kOrderNames[] = {"MDY", "DMY", "YMD"};
  return fmt::format("{}, {}", kFormatNames[static_cast<int>(style.format)],
                     kOrderNames[static_cast<int>(style.order)]);
}

}  // namespace walshift::types
