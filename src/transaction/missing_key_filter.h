#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "catalog/objects.h"
#include "common/mutex.h"

namespace walshift::transaction {

// A Bloom filter of the unique keys that a stored row has, although the index lacks its entry.
// Release 0.1.0 computed another key for such a row, or a blocked migration has skipped it.
// Thread-safe.
class MissingKeyFilter {
 public:
  void add_key(std::string_view key);
  bool may_contain_key(std::string_view key) const;

  // Records that the filter has all missing keys of the index with `storage_id`.
  void mark_index_scanned(catalog::StorageId storage_id);
  bool is_index_scanned(catalog::StorageId storage_id) const;

 private:
  mutable Mutex mutex_;
  std::vector<bool> bits_ GUARDED_BY(mutex_);  // Empty until the first key.
  std::set<catalog::StorageId> scanned_storage_ids_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
