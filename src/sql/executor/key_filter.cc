#include "sql/executor/key_filter.h"

#include "runtime/task.h"
#include "sql/executor/sorter.h"
#include "types/key_codec.h"

namespace walshift::sql {

size_t* KeyFilter::find_or_add_count(std::string_view key) {
  if (partitioner_.has_spilled() || exceeds_memory_share(counts_->get_memory_size(), execution_)) {
    return counts_->find_key(key);
  }
  return &counts_->insert_key(key).first;
}

void KeyFilter::add_right_row(std::string_view key) {
  if (size_t* count = find_or_add_count(key)) {
    ++*count;
  } else {
    partitioner_.add_right_row(PackedRow(key, {}, buffer_));
  }
}

std::optional<bool> KeyFilter::match_left_key(std::string_view key) {
  if (!options_.is_intersection && !options_.keeps_duplicates) {
    size_t* count = find_or_add_count(key);
    return count != nullptr ? std::optional((*count)++ == 0) : std::nullopt;
  }
  size_t* count = counts_->find_key(key);
  if (count == nullptr && partitioner_.may_have_right_key(key)) {
    return std::nullopt;
  }
  const bool has_match = count != nullptr && *count > 0;
  if (has_match) {
    *count = options_.keeps_duplicates ? *count - 1 : 0;
  }
  return has_match == options_.is_intersection;
}

bool KeyFilter::add_left_row(std::string_view key) {
  if (const std::optional<bool> is_selected = match_left_key(key)) {
    return *is_selected;
  }
  execution_.save_variables(variables_, values_);
  if (options_.keeps_order) {
    values_.push_back(types::Value::from_integer(spilled_row_count_++));
  }
  partitioner_.add_left_row(PackedRow(key, values_, buffer_));
  return false;
}

RowStream KeyFilter::open_spilled_stream() {
  Sorter ordered_rows(execution_);
  while (partitioner_.start_next_pass()) {
    counts_.emplace(execution_);
    for (SpillQueue& rows = partitioner_.get_right_rows(); rows.has_rows();) {
      runtime::yield_if_due();
      add_right_row(rows.read_row().get_key());
    }
    for (SpillQueue& rows = partitioner_.get_left_rows(); rows.has_rows();) {
      runtime::yield_if_due();
      const PackedRow row = rows.read_row();
      const std::optional<bool> is_selected = match_left_key(row.get_key());
      if (!is_selected) {
        partitioner_.add_left_row(row);
      }
      if (is_selected != true) {
        continue;
      }
      row.unpack_values(values_);
      if (options_.keeps_order) {
        std::string position;
        types::append_key(position, values_.back(), types::kInt8);
        ordered_rows.add_row(position, values_);
      } else {
        execution_.restore_variables(variables_, values_);
        co_yield RowReady{};
      }
    }
  }
  while (const std::optional<PackedRow> row = ordered_rows.read_row()) {
    row->unpack_values(values_);
    execution_.restore_variables(variables_, values_);
    co_yield RowReady{};
  }
}

}  // namespace walshift::sql
