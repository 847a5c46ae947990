#include "transaction/lock/row_wait_statistics.h"

#include <algorithm>

namespace walshift::transaction {

uint64_t RowWaitStatistics::record_wait(std::string_view key, Oid table_oid, Duration duration) {
  size_t index = std::ranges::find(rows_, key, &AwaitedRow::key) - rows_.begin();
  if (index == kMaxRowCount) {
    index = std::ranges::min_element(ranks_) - ranks_.begin();
    rows_[index] = {std::string(key), table_oid};
  } else if (index == rows_.size()) {
    rows_.push_back({std::string(key), table_oid});
    ranks_.emplace_back();
  }
  ranks_[index] += duration;
  rows_[index].totals.duration += duration;
  return ++rows_[index].totals.count;
}

void RowWaitStatistics::set_reservable_columns(std::string_view key,
                                               std::vector<size_t> column_indexes) {
  if (const auto row = std::ranges::find(rows_, key, &AwaitedRow::key); row != rows_.end()) {
    row->reservable_column_indexes = std::move(column_indexes);
  }
}

}  // namespace walshift::transaction
