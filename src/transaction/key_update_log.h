#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "common/identifiers.h"

namespace walshift::transaction {

struct KeyUpdate {
  std::string_view old_key;
  std::string_view new_key;
};

// The key of a row as of `lsn`.
struct RowLocation {
  std::string key;
  Lsn lsn = kInvalidLsn;

  auto operator<=>(const RowLocation&) const = default;
};

// The recent commits that changed a primary key. Rows are clustered by that key, so without this
// log a READ COMMITTED writer would take a moved row for a deleted one. Thread-safe.
class KeyUpdateLog {
 public:
  void add_update(const KeyUpdate& update, Lsn commit_lsn);

  // Returns the result of the first later commit that changed the row's key, if there is one.
  std::optional<RowLocation> find_next_location(const RowLocation& location) const;

  void discard_updates(Lsn oldest_snapshot_lsn);

 private:
  using UpdateMap = std::map<RowLocation, std::string>;  // (old key, commit LSN) to new key.

  mutable std::mutex mutex_;
  UpdateMap updates_;
  std::deque<UpdateMap::iterator> insertion_order_;
};

}  // namespace walshift::transaction
