#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/mutex.h"
#include "types/external_value.h"

namespace walshift::sql {

// Lets an operator pack rows without reading their external values, most of which a LIMIT or an
// OFFSET may discard. Thread-safe.
class DeferredValues {
 public:
  // Replaces the unread external values of `row` with NULL, and appends one value that lists them.
  void detach_values(types::Row& row) {
    if (std::ranges::any_of(row, &types::Value::is_external)) [[unlikely]] {
      append_list(row);
    }
  }

  // Undoes detach_values, for a row that had `width` values.
  void attach_values(types::Row& row, size_t width) const {
    if (row.size() > width) [[unlikely]] {
      remove_list(row);
    }
  }

 private:
  void append_list(types::Row& row);
  void remove_list(types::Row& row) const;
  std::optional<size_t> try_add_source(std::shared_ptr<const types::ValueSource> source);

  mutable Mutex mutex_;
  std::vector<std::shared_ptr<const types::ValueSource>> sources_ GUARDED_BY(mutex_);
  absl::flat_hash_map<const types::ValueSource*, size_t> source_indexes_ GUARDED_BY(mutex_);
};

}  // namespace walshift::sql
