#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "common/identifiers.h"

namespace walshift::transaction {

class Spill;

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
  // Adds all key updates of a chunked transaction, which stay on disk.
  void add_spill(std::shared_ptr<const Spill> spill, Lsn commit_lsn);

  // Returns the result of the first later commit that changed the row's key, if there is one.
  std::optional<RowLocation> find_next_location(const RowLocation& location) const;

  void discard_updates(Lsn oldest_snapshot_lsn);

 private:
  using UpdateMap = std::map<RowLocation, std::string>;  // (old key, commit LSN) to new key.

  mutable std::mutex mutex_;
  UpdateMap updates_;
  std::deque<UpdateMap::iterator> insertion_order_;
  std::map<Lsn, std::shared_ptr<const Spill>> spills_;  // By commit LSN.
};

}  // namespace walshift::transaction
