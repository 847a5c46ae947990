#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/executor/spill_queue.h"

namespace walshift::sql {

// Evaluates `sort_keys` and appends their order-preserving encoding to `key`.
void append_sort_key(std::string& key, const std::vector<SortKey>& sort_keys, Execution& execution);

// A stable sort by encoded key, which may omit the rows after the first `max_row_count`. When it
// gets no more memory, it writes sorted runs to disk and merges them. Not thread-safe.
class Sorter {
 public:
  explicit Sorter(Execution& execution, size_t max_row_count = SIZE_MAX);
  ~Sorter();

  // False if a row with `key` is already known to be past max_row_count.
  bool accepts_key(std::string_view key) const { return !cutoff_key_ || key < *cutoff_key_; }
  const std::optional<std::string>& get_cutoff_key() const { return cutoff_key_; }

  void add_row(PackedRow row);
  void add_row(std::string_view key, std::span<const types::Value> values) {
    add_row(PackedRow(key, values, buffer_));
  }

  // Returns the next row in order, valid until the next call. No row may be added afterward.
  std::optional<PackedRow> read_row();

 private:
  class Merger;

  struct Entry {
    uint64_t key_prefix;  // Decides most comparisons without reading the row.
    size_t input_index;
    PackedRow row;
  };

  void sort_entries();
  void compact_entries();
  void write_run();
  std::unique_ptr<Merger> merge_runs(size_t& run_index);
  void finish_input();

  Execution& execution_;
  OperatorMemory memory_;
  const size_t max_row_count_;
  size_t input_count_ = 0;
  std::optional<std::string> cutoff_key_;
  std::string buffer_;
  ByteArena rows_;
  std::vector<Entry> entries_;
  std::vector<SpillQueue> runs_;  // In input order.

  bool is_reading_ = false;
  size_t read_count_ = 0;
  std::unique_ptr<Merger> merger_;
};

}  // namespace walshift::sql
