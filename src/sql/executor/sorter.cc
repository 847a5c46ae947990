#include "sql/executor/sorter.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "types/key_codec.h"

namespace walshift::sql {

void append_sort_key(std::string& key, const std::vector<SortKey>& sort_keys,
                     Execution& execution) {
  for (const SortKey& sort_key : sort_keys) {
    types::append_key(key, evaluate_expression(sort_key.expression, execution),
                      sort_key.expression.type.oid, {sort_key.is_descending, sort_key.nulls_first});
  }
}

void Sorter::add_row(std::string key, types::Row row) {
  constexpr size_t kMinBatchSize = 128;
  reservation_.add_key(key);
  reservation_.add_row(row);
  entries_.push_back({std::move(key), std::move(row), input_count_++});
  if (entries_.size() / 2 >= std::max(max_row_count_, kMinBatchSize)) {
    sort_rows();
  }
}

const std::vector<Sorter::Entry>& Sorter::sort_rows() {
  std::ranges::sort(entries_, [](const Entry& left, const Entry& right) {
    runtime::yield_if_due();
    const int order = left.key.compare(right.key);
    return order != 0 ? order < 0 : left.input_index < right.input_index;
  });
  if (entries_.size() > max_row_count_) {
    cutoff_key_ = entries_[max_row_count_].key;
    entries_.resize(max_row_count_);
    reservation_.release_all();
    for (const Entry& entry : entries_) {
      reservation_.add_key(entry.key);
      reservation_.add_row(entry.row);
    }
  }
  return entries_;
}

}  // namespace walshift::sql
