#include "sql/statistics/column_sample.h"

#include <algorithm>
#include <cmath>

#include "runtime/task.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

using types::Value;

constexpr size_t kMaxValueSize = 128;
constexpr size_t kMaxCommonValueCount = 64;
constexpr size_t kMaxBucketCount = 100;

size_t measure_value(const Value& value, Oid type) {
  if (value.get_kind() == Value::Kind::kInteger || value.get_kind() == Value::Kind::kFloat) {
    return types::get_type_info(type).length;
  }
  return value.get_kind() == Value::Kind::kBytes && !value.is_external() ? value.get_bytes().size()
                                                                         : value.get_shared_size();
}

// A table with many columns has a small sample, so this also bounds the size of its statistics.
size_t limit_list_size(size_t max_size, size_t entry_count) {
  return std::clamp<size_t>(entry_count / 50, 8, max_size);
}

}  // namespace

size_t ColumnSample::add_value(const Value& value, uint64_t cluster_number) {
  if (value.is_null()) {
    ++null_count_;
    return 0;
  }
  const size_t size = measure_value(value, column_.type);
  total_size_ += size;
  if (size > kMaxValueSize || value.is_external() || value.get_kind() == Value::Kind::kArray ||
      types::is_json_type(column_.type)) {
    ++omitted_count_;
    return 0;
  }
  entries_.push_back({value, cluster_number});
  return sizeof(Entry) + value.get_shared_size();
}

catalog::ColumnStatistics ColumnSample::summarize_values(double table_row_count) {
  const size_t value_count = entries_.size() + omitted_count_;
  const double sampled_fraction = static_cast<double>(value_count + null_count_) / table_row_count;
  const auto scale_count = [&](size_t count) {
    return static_cast<uint64_t>(std::llround(static_cast<double>(count) / sampled_fraction));
  };
  std::vector<Group> groups = group_entries();
  column_.null_count = scale_count(null_count_);
  column_.average_size = total_size_ / std::max<size_t>(value_count, 1);
  column_.distinct_count = std::llround(estimate_distinct_count(groups, sampled_fraction));
  mark_common_values(groups);
  for (const Group& group : groups) {
    if (group.is_common) {
      column_.common_values.push_back(*group.value);
      column_.common_counts.push_back(scale_count(group.row_count));
    }
  }
  std::erase_if(groups, std::mem_fn(&Group::is_common));
  build_histogram(groups);
  return std::move(column_);
}

// Returns the groups in ascending order.
std::vector<ColumnSample::Group> ColumnSample::group_entries() {
  std::ranges::sort(entries_, [&](const Entry& left, const Entry& right) {
    runtime::yield_if_due(runtime::Interrupts::kNone);
    const int order = types::compare_values(left.value, right.value, column_.type);
    return order != 0 ? order < 0 : left.cluster_number < right.cluster_number;
  });
  std::vector<Group> groups;
  for (const Entry* previous = nullptr; const Entry& entry : entries_) {
    const bool is_new_value =
        previous == nullptr ||
        types::compare_values(previous->value, entry.value, column_.type) != 0;
    Group& group = is_new_value ? groups.emplace_back(Group{&entry.value}) : groups.back();
    ++group.row_count;
    group.cluster_count += is_new_value || previous->cluster_number != entry.cluster_number;
    previous = &entry;
  }
  return groups;
}

// The estimator of Haas and Stokes. Repetitions inside a cluster, such as the lines of one order,
// count once, since they say nothing about the values that the sample has missed.
double ColumnSample::estimate_distinct_count(const std::vector<Group>& groups,
                                             double sampled_fraction) const {
  size_t occurrence_count = omitted_count_;
  size_t singleton_count = omitted_count_;
  for (const Group& group : groups) {
    occurrence_count += group.cluster_count;
    singleton_count += group.cluster_count == 1;
  }
  const double singleton_fraction = static_cast<double>(singleton_count) /
                                    static_cast<double>(std::max<size_t>(occurrence_count, 1));
  return static_cast<double>(groups.size() + omitted_count_) /
         (1 - (1 - sampled_fraction) * singleton_fraction);
}

// Marks all repeated values if they fit. Otherwise a value must be more frequent than chance
// explains, so that a uniform column has no common value and its plans ignore their parameters.
void ColumnSample::mark_common_values(std::vector<Group>& groups) const {
  const size_t max_count = limit_list_size(kMaxCommonValueCount, entries_.size());
  const double mean = static_cast<double>(entries_.size()) /
                      static_cast<double>(std::max<size_t>(groups.size(), 1));
  const double threshold = groups.size() <= max_count ? 1 : mean + 5 * std::sqrt(mean);
  std::vector<Group*> candidates;
  for (Group& group : groups) {
    if (static_cast<double>(group.row_count) > threshold &&
        (group.cluster_count > 1 || groups.size() <= max_count)) {
      candidates.push_back(&group);
    }
  }
  std::ranges::sort(candidates, std::greater(), &Group::row_count);
  candidates.resize(std::min(candidates.size(), max_count));
  for (Group* group : candidates) {
    group->is_common = true;
  }
}

void ColumnSample::build_histogram(const std::vector<Group>& groups) {
  if (groups.size() < 2) {
    return;
  }
  size_t row_count = 0;
  for (const Group& group : groups) {
    row_count += group.row_count;
  }
  const size_t bucket_count =
      std::min(groups.size() - 1, limit_list_size(kMaxBucketCount, entries_.size()));
  types::Row& bounds = column_.histogram_bounds;
  for (size_t end_index = 0; const Group& group : groups) {
    end_index += group.row_count;
    while (bounds.size() <= bucket_count &&
           bounds.size() * (row_count - 1) / bucket_count < end_index) {
      bounds.push_back(*group.value);
    }
  }
}

}  // namespace walshift::sql
