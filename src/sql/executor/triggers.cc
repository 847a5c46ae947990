#include "sql/executor/triggers.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include "runtime/task.h"
#include "sql/access/privileges.h"
#include "sql/functions/routine_runner.h"
#include "transaction/transaction.h"
#include "types/row_codec.h"

namespace walshift::sql {
namespace {

using catalog::Table;
using catalog::Trigger;
using catalog::TriggerState;
using types::Row;
using types::Value;
using namespace catalog::trigger_type;

bool is_enabled(const Trigger& trigger, const SessionContext& session) {
  return trigger.state == TriggerState::kAlways ||
         trigger.state == (session.is_replica() ? TriggerState::kReplica : TriggerState::kOrigin);
}

bool is_deferred(const Trigger& trigger, SessionContext& session) {
  return trigger.is_deferrable && session.get_deferred_checks().modes.is_deferred(
                                      trigger.constraint_oid, trigger.is_initially_deferred);
}

bool satisfies_condition(const TriggerCall& call, SessionContext& session) {
  return call.trigger.condition.empty() ||
         session.get_routine_runner().evaluate_trigger_condition(call);
}

// An earlier trigger can have changed a table that only a referential action has written.
void check_columns_unchanged(const Table& table, SessionContext& session) {
  const Table* current = session.get_transaction().get_catalog()->find_table(table.oid);
  const auto is_same = [](const catalog::Column& left, const catalog::Column& right) {
    return left.type == right.type && left.is_dropped == right.is_dropped;
  };
  if (current != &table &&
      (current == nullptr || !std::ranges::equal(current->columns, table.columns, is_same))) {
    throw Error(sql_state::kObjectInUse,
                "table \"{}\" was changed while it had pending trigger events", table.name);
  }
}

// Returns the session's state without what a rollback to a savepoint has undone.
DeferredChecks& refresh_deferred_events(SessionContext& session) {
  DeferredChecks& checks = session.get_deferred_checks();
  for (auto& indexes = checks.fired_event_indexes; indexes.size() > checks.modes.fired_event_count;
       indexes.pop_back()) {
    checks.trigger_events[indexes.back()].has_fired = false;
  }
  checks.trigger_events.resize(checks.modes.trigger_event_count);
  return checks;
}

void defer_event(TriggerEvent event, SessionContext& session) {
  DeferredChecks& checks = refresh_deferred_events(session);
  checks.memory.add_bytes(
      2 * sizeof(event) + (event.old_row.size() + event.new_row.size()) * sizeof(Value) +
          types::encode_row(event.old_row).size() + types::encode_row(event.new_row).size(),
      "deferred trigger events");
  checks.trigger_events.push_back(std::move(event));
  ++checks.modes.trigger_event_count;
}

void fire_event(const TriggerEvent& event, const Table& table, const Trigger& trigger,
                SessionContext& session) {
  const absl::Cleanup restore_role = [&, owner_oid = session.get_acting_owner()] {
    session.set_acting_owner(owner_oid);
  };
  if (event.role_oid != session.get_role_oid()) {
    if (find_role(*session.get_transaction().get_catalog(), event.role_oid) == nullptr) {
      throw Error(sql_state::kUndefinedObject,
                  "the role that queued trigger \"{}\" has been dropped", trigger.name);
    }
    session.set_acting_owner(event.role_oid);
  }
  session.get_routine_runner().call_trigger(
      {table, trigger, event.operation, event.old_row, event.new_row});
}

}  // namespace

bool TableTriggers::is_selected(const Trigger& trigger, uint32_t timing, uint32_t operation,
                                Assignments assignments) const {
  if ((trigger.type & (kRow | kBefore)) != timing || !trigger.has_type(operation) ||
      !is_enabled(trigger, session_)) {
    return false;
  }
  const auto is_assigned = [&](size_t number) {
    return std::ranges::count(assignments, number - 1, &Assignment::column_index) > 0;
  };
  return operation != kUpdate || trigger.columns.empty() ||
         absl::c_any_of(trigger.columns, [&](catalog::AttributeNumber number) {
           return is_assigned(number) ||
                  absl::c_any_of((trigger.has_type(kRow) ? *row_table_ : *table_)
                                     .get_column(number)
                                     .generation_columns,
                                 is_assigned);
         });
}

void TableTriggers::begin_statement(uint32_t operation, Assignments assignments) {
  const Row no_row;
  for (const Trigger& trigger : table_->triggers) {
    if (const TriggerCall call{*table_, trigger, operation, no_row, no_row};
        is_selected(trigger, kBefore, operation, assignments) &&
        satisfies_condition(call, session_)) {
      session_.get_routine_runner().call_trigger(call);
    }
  }
  // INSERT ... ON CONFLICT begins as an INSERT and then as an UPDATE, and ends in reverse order.
  auto position = statement_events_.begin();
  for (const Trigger& trigger : table_->triggers) {
    if (is_selected(trigger, 0, operation, assignments)) {
      position = statement_events_.insert(
                     position, {table_->oid, trigger.oid, session_.get_role_oid(), operation}) +
                 1;
    }
  }
}

bool TableTriggers::prepare_row(uint32_t operation, const Row& old_row, Row& new_row,
                                Assignments assignments) {
  for (const Trigger& trigger : row_table_->triggers) {
    const TriggerCall call{*row_table_, trigger, operation, old_row, new_row};
    if (!is_selected(trigger, kRow | kBefore, operation, assignments) ||
        !satisfies_condition(call, session_)) {
      continue;
    }
    Row returned_row = session_.get_routine_runner().call_trigger(call);
    if (returned_row.empty()) {
      return false;
    }
    if (operation != kDelete) {
      new_row = std::move(returned_row);
    }
  }
  return true;
}

void TableTriggers::record_row(uint32_t operation, const Row& old_row, const Row& new_row,
                               Execution& execution, Assignments assignments) {
  for (const Trigger& trigger : row_table_->triggers) {
    if (is_selected(trigger, kRow, operation, assignments) &&
        satisfies_condition({*row_table_, trigger, operation, old_row, new_row}, session_)) {
      const Value header[] = {Value::from_integer(trigger.oid),
                              Value::from_integer(session_.get_role_oid()),
                              Value::from_integer(operation), Value::from_integer(row_table_->oid)};
      row_events_.add_values(header, execution);
      row_events_.add_values(old_row, execution);
      row_events_.add_values(new_row, execution);
    }
  }
}

void TableTriggers::fire_queued_triggers() {
  SpillQueue row_events = std::exchange(row_events_, {});
  for (Row header; row_events.has_rows();) {
    runtime::yield_if_due();
    row_events.read_row().unpack_values(header);
    const Table& table =
        partitions_.empty() ? *table_ : *partitions_.at(static_cast<Oid>(header[3].get_integer()));
    check_columns_unchanged(table, session_);
    TriggerEvent event{table.oid, static_cast<Oid>(header[0].get_integer()),
                       static_cast<Oid>(header[1].get_integer()),
                       static_cast<uint32_t>(header[2].get_integer())};
    row_events.read_row().unpack_values(event.old_row);
    row_events.read_row().unpack_values(event.new_row);
    if (const Trigger& trigger = *table.find_trigger(event.trigger_oid);
        is_deferred(trigger, session_)) {
      defer_event(std::move(event), session_);
    } else {
      fire_event(event, table, trigger, session_);
    }
  }
  for (const TriggerEvent& event : std::exchange(statement_events_, {})) {
    check_columns_unchanged(*table_, session_);
    const Trigger& trigger = *table_->find_trigger(event.trigger_oid);
    if (satisfies_condition({*table_, trigger, event.operation, event.old_row, event.new_row},
                            session_)) {
      fire_event(event, *table_, trigger, session_);
    }
  }
}

void fire_deferred_triggers(SessionContext& session, bool is_commit) {
  for (size_t index = 0; index < refresh_deferred_events(session).trigger_events.size(); ++index) {
    runtime::yield_if_due();
    DeferredChecks& checks = session.get_deferred_checks();
    if (checks.trigger_events[index].has_fired) {
      continue;
    }
    const TriggerEvent event = checks.trigger_events[index];  // The function can add events.
    const catalog::TablePtr table =
        session.get_transaction().get_catalog()->share_table(event.table_oid);
    const Trigger* trigger = table != nullptr ? table->find_trigger(event.trigger_oid) : nullptr;
    if (trigger != nullptr && !is_commit && is_deferred(*trigger, session)) {
      continue;
    }
    checks.trigger_events[index].has_fired = true;
    checks.fired_event_indexes.push_back(index);
    ++checks.modes.fired_event_count;
    // The event's rows fit `table`, because ALTER TABLE refuses a table with pending events.
    if (trigger != nullptr) {
      fire_event(event, *table, *trigger, session);
    }
  }
}

bool has_deferred_trigger_events(SessionContext& session, Oid table_oid) {
  return absl::c_any_of(
      refresh_deferred_events(session).trigger_events,
      [&](const TriggerEvent& event) { return !event.has_fired && event.table_oid == table_oid; });
}

}  // namespace walshift::sql
