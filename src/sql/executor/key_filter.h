#pragma once

#include "sql/executor/partitioner.h"

namespace walshift::sql {

// Selects the rows of a DISTINCT or a set operation by their keys. The decision on a row whose key
// does not fit in memory is postponed to open_spilled_stream. Not thread-safe.
class KeyFilter {
 public:
  // The defaults are those of EXCEPT, which without right rows is DISTINCT.
  struct Options {
    bool is_intersection = false;
    bool keeps_duplicates = false;
    bool keeps_order = false;  // Only for DISTINCT.
  };

  // `variables` hold a left row, and must outlive this object.
  KeyFilter(const Variables& variables, Options options, Execution& execution)
      : variables_(variables), options_(options), execution_(execution) {}

  // All right rows precede the left rows.
  void add_right_row(std::string_view key);

  // Returns true if the row in the frame belongs to the result and is not postponed.
  bool add_left_row(std::string_view key);

  // Produces the postponed rows that belong to the result.
  RowStream open_spilled_stream();

 private:
  // Returns null if the rows with `key` must spill.
  size_t* find_or_add_count(std::string_view key);
  // Returns nullopt if the row must spill.
  std::optional<bool> match_left_key(std::string_view key);

  const Variables& variables_;
  const Options options_;
  Execution& execution_;
  Partitioner partitioner_{execution_};
  // The unmatched right rows of each key. EXCEPT also counts the rows that it has produced.
  std::optional<KeyMap<size_t>> counts_{execution_};
  int64_t spilled_row_count_ = 0;
  types::Row values_;
  std::string buffer_;
};

}  // namespace walshift::sql
