#include <algorithm>

#include "common/corruption.h"
#include "node/slot_service.h"
#include "wal/wal.h"

// The consumers' side of SlotService: finding a slot, holding it and advancing it.
namespace walshift::node {
namespace {

using runtime::Interrupts;
using slot::Operation;
using slot::Outcome;
using slot::Scope;

// How long a consumer that has lost its slot may stall inside a chunked transaction.
constexpr Duration kReaderHoldTimeout = 30s;

[[noreturn]] void redirect_consumer(std::string_view slot_name, bool is_replication,
                                    std::atomic<int64_t>& redirected_count) {
  if (is_replication) {
    ++redirected_count;
  }
  throw Error(sql_state::kCannotConnectNow,
              "this session can no longer use replication slot \"{}\"", slot_name)
      .with_detail("This node has no primary, so other nodes may have later commits.")
      .with_hint("Start the consumer again, on another node.")
      .mark_fatal();
}

Error make_missing_wal_error(std::string_view name) {
  return Error(sql_state::kCannotConnectNow, "this node lacks WAL of replication slot \"{}\"", name)
      .with_hint("Start the consumer again, on another node.")
      .mark_fatal();
}

}  // namespace

slot::Slot SlotService::get_slot(const SlotUser& user, const std::string& name) {
  const Scope scope = resolve_scope(user, name);
  if (scope == Scope::kCluster) {
    if (is_isolated()) {
      redirect_consumer(name, user.is_replication, redirected_consumer_count_);
    }
    synchronize_slots();
  }
  wait_for_pending_releases();
  const LockGuard lock(mutex_);
  const slot::Slot* slot = state_machine_.get_slot_set(scope).find_slot(name);
  return slot != nullptr && slot->state == slot::State::kReady
             ? *slot
             : slot::unwrap_result({Outcome::kNotFound, {.name = name}});
}

SlotService::Acquisition::Acquisition(SlotService& service, const SlotUser& user,
                                      const std::string& name)
    : service_(service),
      session_{service.options_.node_id, user.process_id},
      is_replication_(user.is_replication),
      slot_{.name = name, .scope = service.resolve_scope(user, name)} {
  if (slot_.scope == Scope::kLocal) {
    // No record orders the acquisition after an LSN that its client has from another node.
    service_.wait_for_current_state();
  }
  check_primary_contact();
  service_.keep_unfinished_copies(user, name);
  slot::Result result;
  do {
    try {
      result =
          service_.execute_command(slot_.scope, {.operation = Operation::kAcquire,
                                                 .session = session_,
                                                 .name = name,
                                                 .role_oid = user.role_oid,
                                                 .permitted_role_oids = user.permitted_role_oids});
    } catch (const Error&) {
      service_.release_slot(slot_.scope, session_, name, kReleaseTimeoutAfterError);
      throw;
    }
  } while (service_.wait_for_release(result, false));
  slot_ = slot::unwrap_result(std::move(result));
  const LockGuard lock(service_.mutex_);
  counters_ = service_.counters_.try_emplace(name, std::make_shared<Counters>()).first->second;
  service_.reader_holds_.try_emplace(this);
}

SlotService::Acquisition::~Acquisition() {
  {
    const LockGuard lock(service_.mutex_);
    service_.reader_holds_.erase(this);
  }
  service_.release_slot(slot_.scope, session_, slot_.name, kReleaseTimeout);
}

slot::Command SlotService::Acquisition::make_advance_command() const {
  return {.operation = Operation::kAdvance,
          .session = session_,
          .name = slot_.name,
          .restart_lsn = slot_.restart_lsn,
          .confirmed_lsn = slot_.confirmed_lsn,
          .is_caught_up = is_caught_up_,
          .backfill = slot_.backfill};
}

const slot::Slot* SlotService::Acquisition::find_held_slot_unlocked() const {
  const slot::Slot* slot = service_.state_machine_.get_slot_set(slot_.scope).find_slot(slot_.name);
  return slot != nullptr && slot->holder == session_ ? slot : nullptr;
}

void SlotService::Acquisition::retain_wal(Lsn lsn) {
  {
    const LockGuard lock(service_.mutex_);
    service_.reader_holds_.at(this).hold =
        service_.wal_.get_retention().acquire_hold("the consumer of " + slot_.name, lsn);
  }
  // If the slot is still valid, it had the WAL when the hold was requested.
  checked_version_ = 0;
  check_validity();
}

void SlotService::Acquisition::release_wal() {
  const LockGuard lock(service_.mutex_);
  service_.reader_holds_.at(this).hold.reset();
}

void SlotService::expire_reader_holds_unlocked(bool is_disk_short) {
  for (auto& [acquisition, reader_hold] : reader_holds_) {
    assume_held(acquisition->service_.mutex_);  // It is mutex_.
    if (acquisition->has_progress_.exchange(false) && !is_disk_short) {
      reader_hold.expiry_time = kNoDeadline;
    }
    if (const slot::Slot* slot = acquisition->find_held_slot_unlocked();
        slot == nullptr || !slot->is_valid() || has_discarded_slot(*slot)) {
      reader_hold.expiry_time =
          std::min(reader_hold.expiry_time, make_deadline(kReaderHoldTimeout));
    }
    if (get_monotonic_time() >= reader_hold.expiry_time) {
      reader_hold.hold.reset();
    }
  }
}

void SlotService::Acquisition::check_validity() {
  if (checked_version_ == service_.version_) {
    return;
  }
  const LockGuard lock(service_.mutex_);
  const slot::Slot* slot = find_held_slot_unlocked();
  if (slot == nullptr) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "this session no longer holds replication slot \"{}\"", slot_.name)
        .with_detail("The primary lost contact with this node and revoked the acquisition.")
        .with_hint("Start the consumer again.");
  }
  if (!slot->is_valid()) {
    slot::unwrap_result({Outcome::kInvalidated, *slot});
  }
  if (service_.has_discarded_slot(*slot)) {
    throw make_missing_wal_error(slot_.name);
  }
  checked_version_ = service_.version_;
}

void SlotService::Acquisition::check_primary_contact() const {
  if (slot_.scope == Scope::kCluster && service_.is_isolated()) {
    redirect_consumer(slot_.name, is_replication_, service_.redirected_consumer_count_);
  }
}

void SlotService::Acquisition::report_read_error(const Error& error) {
  if (error.get_state() == sql_state::kUndefinedFile &&
      (service_.can_restore_slot_wal() || service_.has_standby_with_slot_wal() ||
       (service_.replicator_.is_non_voter() && slot_.scope == Scope::kCluster))) {
    throw make_missing_wal_error(slot_.name);
  }
  const bool is_unreadable =
      error.get_state() == sql_state::kUndefinedFile ||
      (error.get_state() == sql_state::kDataCorrupted && has_checksum_failure() &&
       service_.replicator_.get_status().peers.empty());
  if (is_unreadable) {
    try_invalidate(slot::Invalidation::kWalRemoved, slot_.restart_lsn);
  }
}

bool SlotService::Acquisition::try_invalidate(slot::Invalidation invalidation, Lsn lsn) {
  if (!is_defined(invalidation, service_.get_cluster_version())) {
    return false;
  }
  service_.commit_command(slot_.scope, {.operation = Operation::kInvalidate,
                                        .session = session_,
                                        .name = slot_.name,
                                        .restart_lsn = lsn + 1,
                                        .invalidation = invalidation});
  checked_version_ = 0;
  return true;
}

void SlotService::Acquisition::set_position(Lsn restart_lsn, Lsn confirmed_lsn,
                                            const slot::BackfillState& backfill,
                                            bool is_caught_up) {
  slot_.raise_positions(restart_lsn, confirmed_lsn, backfill);
  is_caught_up_ = is_caught_up;
}

void SlotService::Acquisition::request_backfill(slot::BackfillRequest request) {
  request.slot_create_lsn = slot_.create_record_lsn;
  service_.submit_command(slot_.scope, {.operation = Operation::kBackfill,
                                        .session = session_,
                                        .name = slot_.name,
                                        .backfill_request = std::move(request)});
}

Lsn SlotService::Acquisition::get_last_backfill_lsn() {
  service_.wait_for_current_state();
  const LockGuard lock(service_.mutex_);
  const slot::Slot* slot = find_held_slot_unlocked();
  return slot != nullptr ? slot->last_backfill_lsn : kMaxLsn;
}

void SlotService::Acquisition::request_advance() {
  {
    const LockGuard lock(service_.mutex_);
    if (const slot::Slot* slot = find_held_slot_unlocked();
        slot != nullptr && slot->confirmed_lsn >= slot_.confirmed_lsn &&
        slot->restart_lsn >= slot_.restart_lsn) {
      return;  // The slot has advanced with the slot records.
    }
  }
  service_.submit_command(slot_.scope, make_advance_command());
}

void SlotService::Acquisition::announce_release() {
  service_.execute_command(slot_.scope,
                           {.operation = Operation::kAdvance,
                            .session = session_,
                            .name = slot_.name,
                            .is_release_pending = true},
                           Interrupts::kFatalOnly);
}

void SlotService::Acquisition::commit_advance() {
  const slot::Result result = service_.commit_command(slot_.scope, make_advance_command());
  if (result.slot.holder != session_ || !result.slot.is_valid()) {
    checked_version_ = 0;
    check_validity();
  }
}

}  // namespace walshift::node
