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

// True if the part calls a volatile function, or has a subquery in FROM that locks rows. A plan may
// not repeat such a part for its own convenience.
inline bool has_scan_side_effects(const Usage& usage) {
  return usage.is_volatile || !usage.side_effect_paths.empty();
}

// `usage` is that of a whole statement.
StoredScans find_stored_scans(const Usage& usage);

}  // namespace walshift::sql
