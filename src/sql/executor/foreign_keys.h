#pragma once

#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "sql/executor/spill_queue.h"
#include "sql/executor/triggers.h"
#include "sql/session_context.h"

// Enforces foreign keys. The referencing table is the child, and the referenced one the parent.
namespace walshift::sql {

// A written row, with nulls outside its changed keys. `old_row` is empty for an insert, and
// `new_row` for a delete.
struct KeyChange {
  types::Row old_row;
  types::Row new_row;
};

// Returns nullopt if the write changes no foreign key and no key that one could reference.
std::optional<KeyChange> find_key_change(const catalog::Table& table, const types::Row& old_row,
                                         const types::Row& new_row);

// Runs the checks and referential actions for the `changes` of one statement, which are each
// KeyChange's old row followed by its new row. For a partitioned table, a row with two OIDs
// precedes them: that of the partition whose columns they have, and that of the partition to which
// the row has moved, or 0. Returns the triggers of the tables that actions have written, whose
// AFTER triggers have yet to fire. Throws 23503.
TableTriggersList enforce_foreign_keys(const catalog::TablePtr& table, SpillQueue changes,
                                       SessionContext& session);

// Fires the deferred triggers, and then throws 23503 if a deferred violation remains. Unless
// `is_commit`, it skips the constraints that are still deferred.
void check_deferred_violations(SessionContext& session, bool is_commit);

// Checks every row of `child`. The caller's locks exclude writers of both tables. Throws 23503.
void validate_foreign_key(const catalog::Table& child, const catalog::ForeignKey& key,
                          SessionContext& session);

}  // namespace walshift::sql
