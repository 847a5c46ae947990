#include "transaction/access/moved_row_scan.h"

#include <algorithm>
#include <map>

#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

class MovedRowScan final : public Scan {
 public:
  MovedRowScan(std::unique_ptr<Scan> scan, const catalog::Table& table, const ScanRange& range,
               std::vector<TableRow> moved_rows)
      : scan_(std::move(scan)),
        table_(table),
        index_(*range.index),
        is_forward_(range.direction == storage::Direction::kForward) {
    const storage::KeyRange keys = make_key_range(table, range);
    for (TableRow& row : moved_rows) {
      moved_keys_.push_back(row.key);
      if (std::string key = make_entry_key(row);
          key >= std::max(keys.begin, range.first_key) && key < keys.end) {
        moved_rows_.emplace(std::move(key), std::move(row));
      }
    }
  }

  bool read_row(TableRow& row) override {
    while (!has_next_row_ && scan_->read_row(next_row_)) {
      has_next_row_ = !std::ranges::binary_search(moved_keys_, next_row_.key);
    }
    if (!moved_rows_.empty()) {
      const auto moved = is_forward_ ? moved_rows_.begin() : std::prev(moved_rows_.end());
      if (!has_next_row_ || (moved->first < make_entry_key(next_row_)) == is_forward_) {
        row = std::move(moved_rows_.extract(moved).mapped());
        return true;
      }
    }
    if (has_next_row_) {
      std::swap(row, next_row_);
    }
    return std::exchange(has_next_row_, false);
  }

  std::unique_ptr<Scan> split_range() override { return nullptr; }

 private:
  std::string make_entry_key(const TableRow& row) const {
    return make_index_entry(table_, index_, row.values, row.key, nullptr).key;
  }

  const std::unique_ptr<Scan> scan_;
  const catalog::Table& table_;
  const catalog::Index& index_;
  const bool is_forward_;
  std::vector<std::string> moved_keys_;
  std::map<std::string, TableRow> moved_rows_;  // The unread ones, by entry key.
  TableRow next_row_;
  bool has_next_row_ = false;
};

}  // namespace

std::unique_ptr<Scan> reorder_moved_rows(std::unique_ptr<Scan> scan, const catalog::Table& table,
                                         const ScanRange& range, std::vector<TableRow> moved_rows) {
  return std::make_unique<MovedRowScan>(std::move(scan), table, range, std::move(moved_rows));
}

}  // namespace walshift::transaction
