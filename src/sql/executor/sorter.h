#pragma once

#include <string>
#include <vector>

#include "sql/executor/execution.h"

namespace walshift::sql {

// Evaluates `sort_keys` and appends their order-preserving encoding to `key`.
void append_sort_key(std::string& key, const std::vector<SortKey>& sort_keys, Execution& execution);

// A stable in-memory sort by encoded key that keeps only the first `max_row_count` rows.
class Sorter {
 public:
  struct Entry {
    std::string key;
    types::Row row;
    size_t input_index = 0;
  };

  explicit Sorter(Execution& execution, size_t max_row_count = SIZE_MAX)
      : reservation_(execution), max_row_count_(max_row_count) {}

  // False if a row with `key` is already known to be past max_row_count.
  bool accepts_key(const std::string& key) const { return !cutoff_key_ || key < *cutoff_key_; }
  void add_row(std::string key, types::Row row);
  const std::vector<Entry>& sort_rows();

 private:
  MemoryReservation reservation_;
  size_t max_row_count_;
  size_t input_count_ = 0;
  std::vector<Entry> entries_;
  std::optional<std::string> cutoff_key_;
};

}  // namespace walshift::sql
