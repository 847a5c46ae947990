#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/memory_budget.h"
#include "types/value.h"

namespace walshift::sql {

// The state that a rollback to a savepoint restores. For SET CONSTRAINTS, true means deferred.
struct ConstraintModes {
  std::optional<bool> for_all_keys;
  std::map<Oid, bool> by_key_oid;
  // The OIDs of each written table and deferred key for which PostgreSQL would have queued a check.
  std::set<std::pair<Oid, Oid>> pending_checks;
  size_t violation_count = 0;  // Later elements of DeferredChecks::violations are rolled back.
};

// A key value that some child row had, without a parent, at the end of a statement.
struct DeferredViolation {
  Oid child_oid = kInvalidOid;
  Oid key_oid = kInvalidOid;
  std::vector<Oid> key_types;
  types::Row key_values;
};

// One transaction's state of deferrable foreign keys. Violations are checked again against the
// current rows. See journal/foreign-keys.md.
struct DeferredChecks {
  ConstraintModes modes;
  std::vector<DeferredViolation> violations;
  MemoryReservation memory;
};

}  // namespace walshift::sql
