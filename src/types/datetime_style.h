#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace walshift::types {

enum class DateFormat : uint8_t { kIso, kSql, kPostgres, kGerman };
enum class DateOrder : uint8_t { kMdy, kDmy, kYmd };
enum class IntervalStyle : uint8_t { kPostgres, kPostgresVerbose, kSqlStandard, kIso8601 };

// The settings DateStyle and IntervalStyle. Stored SQL text is always in the default style.
struct DatetimeStyle {
  DateFormat format = DateFormat::kIso;
  DateOrder order = DateOrder::kMdy;
  IntervalStyle interval = IntervalStyle::kPostgres;

  bool operator==(const DatetimeStyle&) const = default;
};

// Returns `style` with the parts that `text`, a value of DateStyle, names. Throws 22023.
DatetimeStyle parse_date_style(std::string_view text, DatetimeStyle style = {});
std::string format_date_style(DatetimeStyle style);

}  // namespace walshift::types
