#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "sql/binder/statement.h"
#include "sql/executor/spill_queue.h"
#include "sql/session_context.h"

// Decides when triggers fire. An `operation` is one bit of catalog::trigger_type.
namespace walshift::sql {

// The triggers of one table during one statement. `session` must outlive it. Not thread-safe.
class TableTriggers {
 public:
  // Those of an UPDATE, which select its UPDATE OF triggers.
  using Assignments = std::span<const Assignment>;

  TableTriggers(catalog::TablePtr table, SessionContext& session)
      : table_(std::move(table)), session_(session) {}

  // Makes the row triggers those of a partition of the table, whose columns the rows then have.
  void select_partition(const catalog::TablePtr& partition) {
    row_table_ = partitions_.try_emplace(partition->oid, partition).first->second.get();
  }

  // Fires the BEFORE STATEMENT triggers, and queues the AFTER STATEMENT triggers.
  void begin_statement(uint32_t operation, Assignments assignments = {});

  // Fires the BEFORE ROW triggers, which can replace `new_row`. Returns false to skip the row.
  bool prepare_row(uint32_t operation, const types::Row& old_row, types::Row& new_row,
                   Assignments assignments = {});

  // Queues the AFTER ROW triggers of a written row.
  void record_row(uint32_t operation, const types::Row& old_row, const types::Row& new_row,
                  Execution& execution, Assignments assignments = {});

  // Fires the queued triggers, or passes them on to the transaction if they are deferred.
  void fire_queued_triggers();

 private:
  // `timing` has the bits kRow and kBefore.
  bool is_selected(const catalog::Trigger& trigger, uint32_t timing, uint32_t operation,
                   Assignments assignments) const;

  const catalog::TablePtr table_;
  SessionContext& session_;
  const catalog::Table* row_table_ = table_.get();
  std::map<Oid, catalog::TablePtr> partitions_;
  SpillQueue row_events_;  // Three rows each: the other fields of a TriggerEvent, and its rows.
  std::vector<TriggerEvent> statement_events_;
};

using TableTriggersList = std::vector<std::unique_ptr<TableTriggers>>;

// Fires the transaction's queued constraint triggers, and those that they queue. Unless
// `is_commit`, it skips the ones that are still deferred.
void fire_deferred_triggers(SessionContext& session, bool is_commit);

bool has_deferred_trigger_events(SessionContext& session, Oid table_oid);

}  // namespace walshift::sql
