#include "sql/planner/distribution.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "types/compare.h"

namespace walshift::sql {
namespace {

using catalog::ColumnStatistics;
using transaction::ScanBound;
using types::Value;

constexpr double kDefaultDistinctCount = 100;
// Ids and times keep growing after the sample, by about this many buckets until the next one.
constexpr double kMaxExtrapolatedBucketCount = 10;
// The part of the histogram's rows that is assumed to be above any value, for the same reason.
constexpr double kMinTailFraction = 0.001;

auto make_comparator(Oid type) {
  return [type](const Value& left, const Value& right) {
    return types::compare_values(left, right, type) < 0;
  };
}

// Preserves the order of values that share their first `prefix_size` bytes.
double convert_to_number(const Value& value, Oid type, size_t prefix_size) {
  if (value.get_kind() != Value::Kind::kBytes) {
    return types::is_float_type(type) ? value.get_float()
                                      : static_cast<double>(value.get_integer());
  }
  const std::string_view bytes = value.get_bytes();
  if (type == types::kNumeric) {
    return std::strtod(std::string(bytes).c_str(), nullptr);
  }
  double number = 0;
  for (size_t i = prefix_size; i < prefix_size + 6; ++i) {
    number = number * 256 + (i < bytes.size() ? static_cast<uint8_t>(bytes[i]) : 0);
  }
  return number;
}

// Returns 0 for `lower` and 1 for `upper`.
double interpolate_value(const Value& value, const Value& lower, const Value& upper, Oid type) {
  size_t prefix_size = 0;
  if (lower.get_kind() == Value::Kind::kBytes) {
    const std::string_view bytes = lower.get_bytes();
    prefix_size = std::ranges::mismatch(bytes, upper.get_bytes()).in1 - bytes.begin();
  }
  const double origin = convert_to_number(lower, type, prefix_size);
  const double result = (convert_to_number(value, type, prefix_size) - origin) /
                        (convert_to_number(upper, type, prefix_size) - origin);
  return std::isnan(result) ? 0.5 : result;
}

// Returns the part of the histogram's rows that is below `value`. It can exceed 1.
double locate_value(const ColumnStatistics& column, const Value& value) {
  const types::Row& bounds = column.histogram_bounds;
  const size_t index =
      std::ranges::lower_bound(bounds, value, make_comparator(column.type)) - bounds.begin();
  if (index == 0) {
    return 0;
  }
  const size_t bucket = std::min(index, bounds.size() - 1) - 1;
  const double offset = interpolate_value(value, bounds[bucket], bounds[bucket + 1], column.type);
  return (static_cast<double>(bucket) + (index == bounds.size()
                                             ? std::clamp(offset, 1.0, kMaxExtrapolatedBucketCount)
                                             : std::clamp(offset, 0.0, 1.0))) /
         static_cast<double>(bounds.size() - 1);
}

double measure_histogram(const ColumnStatistics& column, std::span<const ValueRange> ranges) {
  if (column.histogram_bounds.empty()) {
    return kDefaultSelectivity;
  }
  double begin = 0;
  double end = INFINITY;
  for (const auto& [lower_bound, upper_bound] : ranges) {
    begin = lower_bound ? std::max(begin, locate_value(column, lower_bound->value)) : begin;
    end = upper_bound ? std::min(end, locate_value(column, upper_bound->value)) : end;
  }
  return std::isinf(end) ? std::max(1 - begin, kMinTailFraction)
                         : std::clamp(end - begin, 0.0, 1.0);
}

bool is_in_range(const Value& value, const ValueRange& range, Oid type) {
  const auto satisfies = [&](const std::optional<ScanBound>& bound, int sign) {
    const int order = bound ? sign * types::compare_values(value, bound->value, type) : 1;
    return order > 0 || (order == 0 && bound->is_inclusive);
  };
  return satisfies(range.lower_bound, 1) && satisfies(range.upper_bound, -1);
}

// Returns the number of rows whose value is neither NULL nor common.
double count_other_rows(const Distribution& distribution) {
  const ColumnStatistics& column = *distribution.statistics;
  const uint64_t known_count =
      std::accumulate(column.common_counts.begin(), column.common_counts.end(), column.null_count);
  return std::max(distribution.row_count - static_cast<double>(known_count), 0.0);
}

double count_rows_of_rare_value(const Distribution& distribution) {
  const double value_count = distribution.get_distinct_count() -
                             static_cast<double>(distribution.statistics->common_values.size());
  return std::max(count_other_rows(distribution) / std::max(value_count, 1.0), 1.0);
}

}  // namespace

double Distribution::get_null_fraction() const {
  if (is_not_null) {
    return 0;
  }
  return statistics != nullptr ? static_cast<double>(statistics->null_count) / row_count
                               : kDefaultSelectivity;
}

double Distribution::get_distinct_count() const {
  if (is_unique) {
    return std::max(row_count * (1 - get_null_fraction()), 1.0);
  }
  return statistics != nullptr ? std::max(static_cast<double>(statistics->distinct_count), 1.0)
                               : kDefaultDistinctCount;
}

double Distribution::get_average_fraction() const {
  return (1 - get_null_fraction()) / get_distinct_count();
}

double Distribution::estimate_value_fraction(const Value& value) const {
  const types::Row& values = statistics->common_values;
  const auto matches = std::ranges::equal_range(values, value, make_comparator(statistics->type));
  return (matches.empty()
              ? count_rows_of_rare_value(*this)
              : static_cast<double>(statistics->common_counts[matches.begin() - values.begin()])) /
         row_count;
}

double Distribution::estimate_range_fraction(std::span<const ValueRange> ranges) const {
  double count = count_other_rows(*this) * measure_histogram(*statistics, ranges);
  for (size_t i = 0; i < statistics->common_values.size(); ++i) {
    if (std::ranges::all_of(ranges, [&](const ValueRange& range) {
          return is_in_range(statistics->common_values[i], range, statistics->type);
        })) {
      count += static_cast<double>(statistics->common_counts[i]);
    }
  }
  return std::max(count, count_rows_of_rare_value(*this)) / row_count;
}

}  // namespace walshift::sql
