#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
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
  size_t violation_count = 0;      // Later elements of DeferredChecks::violations are rolled back.
  size_t trigger_event_count = 0;  // Likewise for DeferredChecks::trigger_events
  size_t fired_event_count = 0;    // and DeferredChecks::fired_event_indexes.
  size_t checked_violation_count = 0;  // SET CONSTRAINTS has found the earlier ones resolved.

  bool is_deferred(Oid constraint_oid, bool is_initially_deferred) const {
    const auto mode = by_key_oid.find(constraint_oid);
    return mode != by_key_oid.end() ? mode->second : for_all_keys.value_or(is_initially_deferred);
  }
};

// A row change for which an AFTER trigger has to fire. A row that the operation lacks is empty.
struct TriggerEvent {
  Oid table_oid = kInvalidOid;
  Oid trigger_oid = kInvalidOid;
  Oid role_oid = kInvalidOid;  // The role that made the change.
  uint32_t operation = 0;      // One bit of catalog::trigger_type.
  types::Row old_row;
  types::Row new_row;
  bool has_fired = false;
};

// A key value that some child row had, without a parent, at the end of a statement.
struct DeferredViolation {
  Oid child_oid = kInvalidOid;
  Oid key_oid = kInvalidOid;
  std::vector<Oid> key_types;
  types::Row key_values;
};

// One transaction's state of deferrable foreign keys and constraint triggers. Violations are
// checked again against the current rows. See journal/foreign-keys.md.
struct DeferredChecks {
  ConstraintModes modes;
  std::vector<DeferredViolation> violations;
  std::vector<TriggerEvent> trigger_events;
  std::vector<size_t> fired_event_indexes;  // Into trigger_events, in the order of firing.
  MemoryReservation memory;

  std::span<const DeferredViolation> get_unchecked_violations() const {
    return std::span(violations)
        .first(modes.violation_count)
        .subspan(modes.checked_violation_count);
  }
  bool is_empty() const { return violations.empty() && trigger_events.empty(); }
};

}  // namespace walshift::sql
