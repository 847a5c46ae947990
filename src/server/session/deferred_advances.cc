#include "server/session/deferred_advances.h"

#include <algorithm>
#include <set>

#include "node/node.h"
#include "server/session/session.h"

namespace walshift::server {

using OutputState = runtime::Transport::OutputState;

DeferredAdvances::~DeferredAdvances() {
  session_.get_connection().get_transport().set_output_timeout(0s);
}

DeferredAdvances::AcquisitionPtr DeferredAdvances::acquire_slot(const std::string& name) {
  undo_abandoned_calls();
  node::SlotService& service = session_.get_node().get_slot_service();
  if (const auto entry = acquisitions_.find(name); entry != acquisitions_.end()) {
    if (entry->second->get_slot().scope != service.resolve_scope(session_.get_slot_user(), name)) {
      throw Error(sql_state::kObjectInUse,
                  "this session is still consuming replication slot \"{}\" of the other scope",
                  name)
          .with_hint("Use the two slots in separate requests and transactions.");
    }
    // While an unfinished function call shares the acquisition, a new one fails with 55006.
    if (entry->second.use_count() == 1) {
      return entry->second;
    }
  }
  return std::make_shared<node::SlotService::Acquisition>(service, session_.get_slot_user(), name);
}

void DeferredAdvances::advance_slot(const AcquisitionPtr& acquisition, slot::SlotPosition position,
                                    const slot::BackfillState& backfill, bool is_caught_up,
                                    bool has_rows, std::optional<Receiver> scan) {
  const std::string& name = acquisition->get_slot().name;
  Call call{.previous_slot = acquisition->get_slot()};
  acquisition->set_position(position.restart_lsn, position.lsn, backfill, is_caught_up);
  if (has_rows) {
    acquisitions_[name] = acquisition;
    if (scan) {
      call.receivers.push_back(*std::move(scan));
    }
    for (const PortalPtr& portal : session_.get_statements().list_running_portals()) {
      // A write that returns only its target's rows has stored them, however many are fetched.
      const sql::PlanPtr& plan = portal->get_statement().get_plan();
      if (plan == nullptr || plan->returns_consumed_changes()) {
        call.receivers.push_back({portal, portal->watch_end()});
      }
    }
    call.initial_write_count = session_.get_transaction().get_visibility().get_view().write_count;
    calls_.push_back(std::move(call));
    // A client that has vanished must not keep the slot.
    session_.get_connection().get_transport().set_output_timeout(
        session_.get_settings().get_duration(Setting::kWalSenderTimeout));
  } else if (list_calls(name).empty()) {
    acquisition->commit_advance();
  }
}

std::vector<DeferredAdvances::Call> DeferredAdvances::list_calls(const std::string& name) const {
  std::vector<Call> calls;
  std::ranges::copy_if(calls_, std::back_inserter(calls),
                       [&](const Call& call) { return call.previous_slot.name == name; });
  return calls;
}

Lsn DeferredAdvances::copy_advances(const std::string& source_name, const slot::Slot& copy) {
  undo_abandoned_calls();
  std::vector<Call> calls = list_calls(source_name);
  if (calls.empty() || calls.front().previous_slot.scope != copy.scope) {
    return copy.confirmed_lsn;
  }
  const AcquisitionPtr acquisition = acquire_slot(copy.name);
  acquisitions_[copy.name] = acquisition;
  for (Call& call : calls) {
    acquisition->set_position(call.previous_slot.restart_lsn, call.previous_slot.confirmed_lsn,
                              call.previous_slot.backfill,
                              /*is_caught_up=*/false);
    call.previous_slot = acquisition->get_slot();
    calls_.push_back(std::move(call));
  }
  const slot::Slot& source = acquisitions_.at(source_name)->get_slot();
  acquisition->set_position(source.restart_lsn, source.confirmed_lsn, source.backfill,
                            /*is_caught_up=*/false);
  return acquisition->get_slot().confirmed_lsn;
}

void DeferredAdvances::discard_advance(const std::string& name) {
  std::erase_if(calls_, [&](const Call& call) { return call.previous_slot.name == name; });
  acquisitions_.erase(name);
}

slot::Slot DeferredAdvances::preview_slot(slot::Slot slot) {
  undo_abandoned_calls();
  const auto entry = acquisitions_.find(slot.name);
  if (entry != acquisitions_.end() && slot.holder == entry->second->get_slot().holder) {
    slot.holder = {};
    slot.restart_lsn = entry->second->get_slot().restart_lsn;
    slot.confirmed_lsn = entry->second->get_slot().confirmed_lsn;
    slot.backfill = entry->second->get_slot().backfill;
  }
  return slot;
}

bool DeferredAdvances::Call::has_unfetched_rows() const {
  return std::ranges::any_of(receivers,
                             [](const Receiver& receiver) { return !*receiver.is_at_end; });
}

void DeferredAdvances::update_write_counts() {
  for (Call& call : calls_) {
    if (call.is_in_current_request && call.initial_write_count) {
      call.final_write_count = session_.get_transaction().create_savepoint().write_count;
      if (call.final_write_count <= *call.initial_write_count) {
        call.initial_write_count.reset();
      }
    }
  }
}

// A slot has one position, so the later calls on the slot of a lost call are undone too.
void DeferredAdvances::undo_calls(const auto& is_lost) {
  std::set<std::string> restored_names;
  for (Call& call : std::exchange(calls_, {})) {
    const std::string& name = call.previous_slot.name;
    if (is_lost(call) && restored_names.insert(name).second) {
      acquisitions_.at(name)->restore_position(call.previous_slot);
    } else if (!restored_names.contains(name)) {
      calls_.push_back(std::move(call));
    }
  }
}

void DeferredAdvances::undo_abandoned_calls() {
  undo_calls([](const Call& call) {
    return std::ranges::any_of(call.receivers, [](const Receiver& receiver) {
      return receiver.owner.expired() && !*receiver.is_at_end;
    });
  });
}

void DeferredAdvances::on_error() {
  undo_calls(
      [](const Call& call) { return call.is_in_current_request || call.had_unfetched_rows; });
}

void DeferredAdvances::on_rollback(uint64_t write_count) {
  update_write_counts();
  undo_calls([&](const Call& call) {
    return call.initial_write_count && call.final_write_count > write_count;
  });
}

void DeferredAdvances::on_commit() {
  for (Call& call : calls_) {
    call.initial_write_count.reset();
  }
}

// Rows can remain in a cursor, which WITH HOLD outlives its transaction, or in uncommitted writes.
bool DeferredAdvances::has_undelivered_rows() const {
  const auto has_writes = [](const Call& call) { return call.initial_write_count.has_value(); };
  const auto is_shared = [](const auto& entry) { return entry.second.use_count() > 1; };
  return std::ranges::any_of(calls_, &Call::has_unfetched_rows) ||
         (session_.get_transaction_block().is_explicit() &&
          (std::ranges::any_of(calls_, has_writes) ||
           std::ranges::any_of(acquisitions_, is_shared)));
}

bool DeferredAdvances::prepare_advances() {
  undo_abandoned_calls();
  update_write_counts();
  std::set<std::string_view> consumed_names;
  for (Call& call : calls_) {
    call.is_in_current_request = false;
    call.had_unfetched_rows = call.has_unfetched_rows();
    consumed_names.insert(call.previous_slot.name);
  }
  if (std::erase_if(acquisitions_,
                    [&](const auto& entry) { return !consumed_names.contains(entry.first); }) > 0 &&
      acquisitions_.empty()) {
    session_.get_connection().get_transport().set_output_timeout(0s);
  }
  if (acquisitions_.empty() || has_undelivered_rows()) {
    return false;
  }
  // First, so that other sessions do not wait for a slow client.
  session_.get_connection().flush();
  session_.get_connection().get_transport().wait_for_output(OutputState::kTransmitted);
  for (const auto& [name, acquisition] : acquisitions_) {
    acquisition->announce_release();
  }
  return true;
}

void DeferredAdvances::commit_advances() {
  session_.get_connection().get_transport().wait_for_output(OutputState::kAcknowledged);
  runtime::pause_at_injection_point("consumption_before_advance");
  for (const auto& [name, acquisition] : acquisitions_) {
    try {
      acquisition->commit_advance();
    } catch (const Error& error) {
      // The response is complete, so the next call reports an invalidation.
      if (error.is_fatal()) {
        throw;
      }
    }
  }
}

}  // namespace walshift::server
