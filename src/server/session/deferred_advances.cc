#include "server/session/deferred_advances.h"

#include <algorithm>

#include "node/node.h"
#include "server/session/session.h"

namespace walshift::server {

using OutputState = runtime::Transport::OutputState;

DeferredAdvances::~DeferredAdvances() {
  session_.get_connection().get_transport().set_output_timeout(0s);
}

DeferredAdvances::AcquisitionPtr DeferredAdvances::acquire_slot(const std::string& name) {
  // While an unfinished function call shares the acquisition, a new one fails with 55006.
  if (const auto entry = acquisitions_.find(name);
      entry != acquisitions_.end() && entry->second.use_count() == 1) {
    return entry->second;
  }
  return std::make_shared<node::SlotService::Acquisition>(session_.get_node().get_slot_service(),
                                                          session_.get_slot_user(), name);
}

void DeferredAdvances::advance_slot(const AcquisitionPtr& acquisition, bool has_rows) {
  const std::string& name = acquisition->get_slot().name;
  if (has_rows) {
    acquisitions_[name] = acquisition;
    std::ranges::move(session_.get_statements().list_running_portals(),
                      std::back_inserter(portals_));
    initial_write_count_ =
        std::min<uint64_t>(initial_write_count_, session_.get_transaction().get_view().write_count);
    // A client that has vanished must not keep the slot.
    session_.get_connection().get_transport().set_output_timeout(
        session_.get_settings().get_duration(Setting::kWalSenderTimeout));
  } else if (!acquisitions_.contains(name)) {
    acquisition->commit_advance();
    session_.disable_cancellation();
  }
}

slot::Slot DeferredAdvances::preview_slot(slot::Slot slot) const {
  const auto entry = acquisitions_.find(slot.name);
  if (entry != acquisitions_.end() && slot.holder == entry->second->get_slot().holder) {
    slot.holder = {};
    slot.restart_lsn = entry->second->get_slot().restart_lsn;
    slot.confirmed_lsn = entry->second->get_slot().confirmed_lsn;
  }
  return slot;
}

// In an open transaction, rows can remain in a cursor or in uncommitted writes.
bool DeferredAdvances::has_undelivered_rows() const {
  const auto is_unfinished = [](const std::weak_ptr<Portal>& weak_portal) {
    const PortalPtr portal = weak_portal.lock();
    return portal != nullptr && !portal->is_at_end();
  };
  const auto is_shared = [](const auto& entry) { return entry.second.use_count() > 1; };
  return session_.get_transaction_block().is_explicit() &&
         (std::ranges::any_of(portals_, is_unfinished) ||
          std::ranges::any_of(acquisitions_, is_shared) ||
          session_.get_transaction().create_savepoint().write_count > initial_write_count_);
}

bool DeferredAdvances::prepare_advances() {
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
