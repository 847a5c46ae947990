#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/planner/usage.h"

namespace walshift::sql {

// The functions and subqueries in FROM that are volatile or lock rows, and that can be scanned
// again with the same arguments. Such a scan repeats the stored rows instead of the side effects.
struct StoredScans {
  absl::flat_hash_set<const FromItem*> items;
  // The items that must run again whenever a query starts.
  absl::flat_hash_map<const Query*, std::vector<const FromItem*>> discarded_items;
};

// `usage` is that of a whole statement.
StoredScans find_stored_scans(const Usage& usage);

}  // namespace walshift::sql
