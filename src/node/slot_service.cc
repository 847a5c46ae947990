#include "node/slot_service.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/log.h"
#include "transaction/apply/value_reclaimer.h"
#include "transaction/database.h"
#include "wal/wal.h"

// The node's side of the service. The sessions' side is in slot_requests.cc.
namespace walshift::node {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
// In lean mode no slot retains WAL, and fewer wakeups keep an idle node cheap.
constexpr Duration kLeanMaintenanceInterval = 500ms;
constexpr Duration kCheckpointWaitTimeout = 5s;

// How long a peer may be unreachable before its sessions lose their slots.
constexpr Duration kRevocationTimeout = 1s;
// The same for their temporary slots, if the peer is only silent. It may be paused.
constexpr Duration kTemporarySlotTimeout = 25s;

// After this time without a primary, the consumers of cluster slots must try another node.
constexpr Duration kIsolationTimeout = 10s;

// A longer time without a primary, or without running, restarts the idle timeout of each slot.
constexpr Duration kMinimumOutageDuration = 2s;

// A primary that lacks the WAL of a slot has invalidated the slot after this time.
constexpr Duration kReseedDelay = 1s;

// How long a node that lacks the WAL of a slot waits for members that may have it.
constexpr Duration kMemberWaitTimeout = 30s;

// While this file exists, a slot may lack WAL that the node has discarded for lack of space.
constexpr std::string_view kDiscardMarkerName = "slot_wal_discarded";

// Exceeds the 10 s between the confirmations of a working consumer.
constexpr Duration kValueConfirmationTimeout = 15s;

std::optional<Lsn> get_end_lsn(const wal::AppendResult& result) {
  return result.status == wal::AppendStatus::kAppended ? std::optional(result.end_lsn)
                                                       : std::nullopt;
}

}  // namespace

SlotService::SlotService(SlotServiceOptions options, wal::Wal& wal, transaction::Database& database,
                         replication::Replicator& replicator)
    : options_(std::move(options)),
      wal_(wal),
      database_(database),
      replicator_(replicator),
      retention_hold_(wal.get_retention().acquire_oldest_hold("the slots")),
      state_machine_(options_.node_id, replicator.get_incarnation(), *this) {
  inherited_creations_ = list_creation_markers(options_.directory);
  if (!options_.checkpoint_state.empty()) {
    state_machine_.restore_replicated_state(options_.checkpoint_state);
  }
  if (const auto bytes = local_file_.load_slots()) {
    state_machine_.restore_local_slots(*bytes, retention_hold_->get_lsn(),
                                       database.get_value_reclaimer().get_reclaimed_lsn());
  }
  if (local_file_.has_lost_file()) {
    state_machine_.request_local_save();
  }
  if (std::filesystem::exists(options_.directory / kDiscardMarkerName)) {
    discarded_lsn_ = retention_hold_->get_lsn();
  }
  is_rich_ = state_machine_.is_rich();
  replicator_.set_disk_report({retention_hold_->get_lsn()});
}

SlotService::~SlotService() = default;

void SlotService::start() {
  maintenance_worker_.emplace("slots", [this] {
    while (true) {
      try {
        run_maintenance();
      } catch (const std::exception& error) {
        log_warning("slot maintenance failed: {}", error.what());
      }
      runtime::sleep_for(is_rich_ ? kMaintenanceInterval : kLeanMaintenanceInterval);
    }
  });
}

void SlotService::stop() { maintenance_worker_.reset(); }

void SlotService::apply_record(const wal::Record& record) {
  if (record.type == wal::RecordType::kSlot && slot::is_backfill_command(record.payload)) {
    // The other actions have no storage_id.
    database_.retain_storage(slot::decode_command(record.payload).backfill_request.storage_id,
                             record.end_lsn);
  }
  UniqueLock lock(mutex_);
  applying_lsn_ = record.end_lsn;
  lock.unlock();
  // A slot that starts at this record takes the snapshot at exactly its end.
  database_.publish_snapshot(record.end_lsn);
  lock.lock();
  applying_lsn_ = kMaxLsn;
  event_snapshot_ = database_.get_snapshot();
  if (record.type == wal::RecordType::kTermStart) {
    event_log_.cancel_switch_timer();
    state_machine_.apply_term_start(wal::decode_term_start(record.payload), record.end_lsn);
  } else if (record.type == wal::RecordType::kClusterVersion) {
    state_machine_.apply_cluster_version(wal::decode_cluster_version(record.payload));
  } else if (record.type == wal::RecordType::kStatus) {
    is_rich_ = wal::decode_status(record.payload);
    event_log_.log_switch(is_rich_, record.end_lsn);
    state_machine_.apply_status_record(is_rich_, record.end_lsn);
    event_log_.log_invalidations();
  } else {
    apply_slot_record_unlocked(record);
  }
  has_timed_out_ = false;
  event_log_.track_valid_slot();
  event_snapshot_.reset();
  ++version_;
  state_changed_.notify_all();
}

void SlotService::apply_slot_record_unlocked(const wal::Record& record) {
  using slot::Operation;
  const slot::SlotSet& slots = state_machine_.get_slot_set(slot::Scope::kCluster);
  const size_t previous_slot_count = slots.get_slots().size();
  const slot::Command command = slot::decode_command(record.payload);
  const bool is_own_revocation = command.operation == Operation::kRevokeNode &&
                                 command.session.node_id == options_.node_id &&
                                 state_machine_.has_joined();
  const slot::SlotSet::Map previous_slots =
      is_own_revocation ? slots.get_slots() : slot::SlotSet::Map();
  state_machine_.apply_slot_record(record.payload, record.start_lsn, record.end_lsn);
  end_owner_sessions_unlocked(previous_slots);
  if (slots.get_slots().size() < previous_slot_count) {
    remove_unused_counters_unlocked();
  }
  if (command.is_release_pending || command.operation == Operation::kTerminate) {
    release_announcement_time_ = get_monotonic_time();
  }
  if (command.operation == Operation::kInvalidate) {
    if (const slot::Slot* slot = slots.find_slot(command.name)) {
      event_log_.log_invalidation(*slot);
    }
  } else if (command.target.node_id == options_.node_id && state_machine_.has_joined()) {
    const slot::Slot* slot = slots.find_slot(command.name);
    if (slot != nullptr && slot->get_active_session() == command.target) {
      options_.on_session_signal(command.target.process_id, command.operation);
    }
  }
}

// A session does not outlive a temporary slot that it has not dropped.
void SlotService::end_owner_sessions_unlocked(const slot::SlotSet::Map& previous_slots) {
  for (const auto& [name, slot] : previous_slots) {
    if (slot.is_temporary && slot.state == slot::State::kReady &&
        state_machine_.get_slot_set(slot::Scope::kCluster).find_slot(name) == nullptr) {
      options_.on_session_signal(slot.owner.process_id, slot::Operation::kRevokeNode);
    }
  }
}

void SlotService::begin_chunked_transaction(Lsn begin_lsn) {
  const LockGuard lock(mutex_);
  state_machine_.begin_chunked_transaction(begin_lsn);
}

void SlotService::end_chunked_transaction(Lsn begin_lsn) {
  const LockGuard lock(mutex_);
  state_machine_.end_chunked_transaction(begin_lsn);
}

void SlotService::wait_for_current_state() {
  const runtime::Watermark& applied_watermark = database_.get_applied_watermark();
  if (replicator_.has_lease()) {
    applied_watermark.wait_for(replicator_.get_commit_watermark().get_lsn());
  }
  const Lsn applied_lsn = applied_watermark.get_lsn();
  UniqueLock lock(mutex_);
  state_changed_.wait_until(lock, [&]() REQUIRES(mutex_) { return applying_lsn_ > applied_lsn; });
}

void SlotService::remove_unused_counters_unlocked() {
  std::erase_if(counters_, [this](const auto& entry)
                               REQUIRES(mutex_) { return !state_machine_.has_slot(entry.first); });
}

void SlotService::on_leadership_changed(const replication::Leadership& leadership) {
  const LockGuard lock(mutex_);
  state_machine_.change_leadership(leadership.is_primary ? leadership.term : 0);
}

void SlotService::on_message_received(std::string_view payload) {
  try {
    const LockGuard lock(mutex_);
    state_machine_.receive_message(payload);
  } catch (const Error& error) {
    log_warning("ignoring a malformed slot command from a peer: {}", error.what());
  }
}

void SlotService::prepare_checkpoint() {
  runtime::run_blocking([this] { run_maintenance(); });
  // The first round trip applies the invalidations, and the second one the off record they cause.
  const TimePoint deadline = make_deadline(kCheckpointWaitTimeout);
  if (wait_for_primary(deadline)) {
    wait_for_remote_creations(deadline);
    wait_for_primary(deadline);
  }
}

// A creation that has failed with its node keeps rich mode on until the primary revokes it.
void SlotService::wait_for_remote_creations(TimePoint deadline) {
  UniqueLock lock(mutex_);
  const Lsn applied_lsn = get_applied_lsn();
  const auto is_unfinished = [&](const auto& entry) {
    const slot::Slot& slot = entry.second;
    return slot.state == slot::State::kCreating && slot.owner.node_id != options_.node_id &&
           slot.confirmed_lsn <= applied_lsn;
  };
  const slot::SlotSet& slots = state_machine_.get_slot_set(slot::Scope::kCluster);
  state_changed_.wait_until(
      lock, [&] { return std::ranges::none_of(slots.get_slots(), is_unfinished); }, deadline);
}

std::string SlotService::capture_state() const {
  const LockGuard lock(mutex_);
  return state_machine_.encode_replicated_state();
}

void SlotService::on_checkpoint_durable() {
  save_local_slots();
  database_.get_value_reclaimer().request_compaction();
}

void SlotService::run_maintenance() {
  if (has_primary(replicator_.get_status().leadership)) {
    isolation_time_ = kNoDeadline;
    redirected_consumer_count_ = 0;
  } else {
    isolation_time_ = std::min(isolation_time_.load(), make_deadline(kIsolationTimeout));
    last_outage_time_ = get_monotonic_time();
  }
  const disk::Decision decision = options_.disk_ledger->update_decision();
  const bool is_non_voter = replicator_.is_non_voter();
  discard_backlog_wal(decision);
  slot::Limits limits = compute_limits(decision);
  if (is_non_voter) {
    // It gives up its own copy of the WAL, and the slots continue on the other nodes.
    limits.are_local = true;
    discarded_lsn_ = limits.minimum_restart_lsn;
  }
  bool is_discard_complete = false;
  {
    const LockGuard lock(mutex_);
    resolve_inherited_creations_unlocked();
    state_machine_.run_maintenance(limits);
    expire_reader_holds_unlocked(decision.shortage_size > 0);
    event_log_.log_invalidations();
    ++version_;
    is_discard_complete =
        discarded_lsn_ != kInvalidLsn &&
        state_machine_.get_slot_set(slot::Scope::kCluster).get_minimum_restart_lsn() >=
            discarded_lsn_;
  }
  if (is_discard_complete) {
    std::filesystem::remove(options_.directory / kDiscardMarkerName);
  }
  if (decision.shortage_size > 0) {
    database_.get_value_reclaimer().request_compaction();
  }
  remove_settled_markers();
  save_local_slots();
}

void SlotService::set_limits(const SlotLimits& limits) {
  const LockGuard lock(mutex_);
  limits_ = limits;
}

// The record that advances, drops or invalidates a slot may follow more WAL than the disk can hold.
// A slot that still needs the discarded WAL at the end of the backlog is invalidated.
void SlotService::discard_backlog_wal(const disk::Decision& decision) {
  if (decision.min_retained_lsn <= decision.usage.oldest_lsn ||
      !(options_.disk_ledger->is_stream_paused() || replicator_.get_status().has_backlog)) {
    return;
  }
  // The compaction that frees some of the retired values needs room for a copy of the others.
  const Lsn limit_lsn =
      decision.min_retained_lsn + database_.get_value_reclaimer().get_retired_size();
  const Lsn segment_end_lsn = std::min(wal_.find_segment_end(limit_lsn - 1),
                                       decision.usage.applied_lsn - disk::kMinRetainedSize);
  try {
    if (const Path path = options_.directory / kDiscardMarkerName; !std::filesystem::exists(path)) {
      write_file_atomically(path, "");
    }
  } catch (const Error& error) {
    log_warning("{}", error.what());  // Only the discard can free space.
  }
  const LockGuard lock(mutex_);
  discarded_lsn_ = std::max(discarded_lsn_.load(), state_machine_.get_restart_lsn(segment_end_lsn));
}

slot::Limits SlotService::compute_limits(const disk::Decision& decision) {
  const SlotLimits configured = [this] {
    const LockGuard lock(mutex_);
    return limits_;
  }();
  const Lsn applied_lsn = database_.get_applied_watermark().get_lsn();
  slot::Limits limits{.minimum_restart_lsn = discarded_lsn_};
  // During redo and catch-up, the slots' positions and holders are outdated.
  if (applied_lsn < replicator_.get_catch_up_lsn().value_or(kMaxLsn)) {
    return limits;
  }
  const replication::Status status = replicator_.get_status();
  const Duration available_duration = update_available_duration(status.leadership);
  if (available_duration >= configured.idle_timeout) {
    limits.idle_timeout = configured.idle_timeout;
  }
  if (configured.max_wal_keep_size) {
    limits.minimum_restart_lsn =
        std::max(limits.minimum_restart_lsn,
                 subtract_saturating(applied_lsn, *configured.max_wal_keep_size));
  }
  limits.minimum_restart_lsn = std::max(limits.minimum_restart_lsn, decision.min_retained_lsn);
  // After a crash, a discard can have erased values whose WAL still exists.
  limits.minimum_confirmed_lsn = database_.get_value_reclaimer().get_reclaimed_lsn();
  if (const Lsn overdue_value_lsn = find_overdue_value_lsn(); decision.shortage_size > 0) {
    limits.minimum_confirmed_lsn = std::max(limits.minimum_confirmed_lsn, overdue_value_lsn);
  }
  if (!lacks_slot_wal()) {
    is_slot_wal_verified_ = true;
  } else if (!try_restore_slot_wal(status.leadership, available_duration)) {
    limits.minimum_restart_lsn =
        std::max(limits.minimum_restart_lsn, wal_.get_retention().get_oldest_lsn());
  }

  limits.lost_node_ids = status.membership.removed_ids;
  const TimePoint now = get_monotonic_time();
  const LockGuard lock(mutex_);
  for (const replication::PeerStatus& peer : status.peers) {
    if (!are_sessions_lost_unlocked(peer) || peer.id == options_.node_id) {
      unreachable_since_.erase(peer.id);
      continue;
    }
    const Duration duration = now - unreachable_since_.try_emplace(peer.id, now).first->second;
    const bool may_be_running =
        !peer.has_closed_connection && duration < kTemporarySlotTimeout &&
        (peer.incarnation == 0 ||
         peer.incarnation == state_machine_.get_applied_incarnation(peer.id));
    if (duration >= kRevocationTimeout) {
      (may_be_running ? limits.silent_node_ids : limits.lost_node_ids).push_back(peer.id);
    }
  }
  return limits;
}

// A peer that has restarted cannot log its join until it has caught up, which a reseed delays.
bool SlotService::are_sessions_lost_unlocked(const replication::PeerStatus& peer) const {
  return !peer.is_reachable || peer.incarnation != state_machine_.get_applied_incarnation(peer.id);
}

bool SlotService::has_primary(const replication::Leadership& leadership) const {
  return leadership.is_primary ? replicator_.has_lease() : leadership.primary_id != kNoNode;
}

bool SlotService::is_isolated() const {
  // The maintenance notices a new primary only at its next run.
  return get_monotonic_time() >= isolation_time_.load() &&
         !has_primary(replicator_.get_status().leadership);
}

// A DELETE or a DROP TABLE can make a slot retain many external values with hardly any WAL. Returns
// the commit that retired the oldest of them if a slot has not confirmed it for long, or
// kInvalidLsn.
Lsn SlotService::find_overdue_value_lsn() {
  const transaction::ValueReclaimer& reclaimer = database_.get_value_reclaimer();
  const Lsn lsn = reclaimer.get_oldest_retired_lsn();
  const TimePoint now = get_monotonic_time();
  const LockGuard lock(mutex_);
  if (std::exchange(oldest_retired_lsn_, lsn) != lsn) {
    oldest_retired_since_ = now;
  }
  return lsn != kMaxLsn && reclaimer.get_retired_size() >= disk::kMinRetainedSize &&
                 now - oldest_retired_since_ >= kValueConfirmationTimeout
             ? lsn
             : kInvalidLsn;
}

// A new slot starts at or after the applied LSN, or where an existing slot is.
void SlotService::release_values_unlocked() {
  Lsn lsn = std::min(std::max(state_machine_.get_minimum_confirmed_lsn(), discarded_lsn_.load()),
                     get_applied_lsn());
  const TimePoint now = get_monotonic_time();
  for (const auto& [acquisition, reader_hold] : reader_holds_) {
    if (now < reader_hold.expiry_time) {
      lsn = std::min<Lsn>(lsn, acquisition->value_hold_lsn_);
    }
  }
  database_.get_value_reclaimer().release_values(lsn);
}

// Returns for how long consumers have been able to use the slots.
Duration SlotService::update_available_duration(const replication::Leadership& leadership) {
  if (!has_primary(leadership)) {
    return 0s;
  }
  const LockGuard lock(mutex_);
  const TimePoint now = get_monotonic_time();
  if (now - std::exchange(last_available_time_, now) > kMinimumOutageDuration) {
    available_since_ = now;
  }
  return now - available_since_;
}

// A discard erases external values before it removes their WAL.
Lsn SlotService::get_oldest_decodable_lsn() const {
  return std::max(wal_.get_retention().get_oldest_lsn(), discarded_lsn_.load());
}

bool SlotService::has_discarded_slot(const slot::Slot& slot) const {
  return replicator_.is_non_voter() && slot.scope == slot::Scope::kCluster && slot.needs_wal() &&
         (slot.restart_lsn < get_oldest_decodable_lsn() ||
          slot.confirmed_lsn < database_.get_value_reclaimer().get_reclaimed_lsn());
}

bool SlotService::lacks_slot_wal() const {
  if (replicator_.is_non_voter()) {
    const LockGuard lock(mutex_);
    return std::ranges::any_of(state_machine_.get_slot_set(slot::Scope::kCluster).get_slots(),
                               [&](const auto& entry) { return has_discarded_slot(entry.second); });
  }
  if (is_slot_wal_verified_) {
    return false;
  }
  const LockGuard lock(mutex_);
  return state_machine_.get_slot_set(slot::Scope::kCluster).get_minimum_restart_lsn() <
         wal_.get_retention().get_oldest_lsn();
}

bool SlotService::has_standby_with_slot_wal() const {
  const replication::Status status = replicator_.get_status();
  const LockGuard lock(mutex_);
  const Lsn oldest_lsn = wal_.get_retention().get_oldest_lsn();
  Lsn standby_lsn = kMaxLsn;
  for (const replication::PeerStatus& peer : status.peers) {
    if (peer.is_reachable) {
      standby_lsn = std::min(standby_lsn, peer.disk.oldest_lsn);
    }
  }
  return std::ranges::any_of(
      state_machine_.get_slot_set(slot::Scope::kCluster).get_slots(), [&](const auto& entry) {
        const slot::Slot& slot = entry.second;
        return slot.needs_wal() && slot.restart_lsn >= standby_lsn && slot.restart_lsn < oldest_lsn;
      });
}

bool SlotService::can_restore_slot_wal() const {
  return !replicator_.is_non_voter() && lacks_slot_wal() && !options_.is_seeded &&
         discarded_lsn_ == kInvalidLsn && !replicator_.get_status().peers.empty();
}

bool SlotService::is_waiting_for_members() const {
  const replication::Status status = replicator_.get_status();
  return can_restore_slot_wal() && get_monotonic_time() < member_wait_deadline_.load() &&
         std::ranges::any_of(
             status.peers,
             [&](const replication::PeerStatus& peer) {
               return !peer.is_reachable ||
                      (status.leadership.is_primary && peer.disk.oldest_lsn == kMaxLsn);
             });
}

bool SlotService::has_valid_cluster_slot() const {
  const LockGuard lock(mutex_);
  return state_machine_.get_slot_set(slot::Scope::kCluster).has_valid_slot();
}

// Returns false if the slots must be invalidated instead. A node reseeds only once, and a standby
// only for a slot that the primary keeps, because a reseed of every standby would stop all commits.
bool SlotService::try_restore_slot_wal(const replication::Leadership& leadership,
                                       Duration available_duration) {
  const TimePoint now = get_monotonic_time();
  member_wait_deadline_ = std::min(member_wait_deadline_.load(), now + kMemberWaitTimeout);
  const bool is_waiting = is_waiting_for_members();
  if (!can_restore_slot_wal() || (leadership.is_primary && !has_standby_with_slot_wal())) {
    return is_waiting;
  }
  if (is_waiting) {
    last_member_wait_time_ = now;
  }
  const Duration elapsed = std::min(available_duration, now - last_member_wait_time_.load());
  if ((leadership.is_primary || elapsed >= kReseedDelay) && !has_requested_reseed_.exchange(true)) {
    log_warning("a slot needs WAL before {}, which is missing; the node will copy it from a peer",
                format_lsn(wal_.get_retention().get_oldest_lsn()));
    replicator_.request_reseed();
  }
  return true;
}

void SlotService::save_local_slots() {
  runtime::run_blocking([this] {
    const LockGuard file_lock(file_mutex_);
    UniqueLock lock(mutex_);
    const auto update_retention = [this]() REQUIRES(mutex_) {
      retention_hold_->advance_to(std::min(
          std::max(state_machine_.get_retained_lsn(), discarded_lsn_.load()), get_applied_lsn()));
      release_values_unlocked();
    };
    // Also before the write, which fails on a full disk.
    update_retention();
    if (auto bytes = state_machine_.begin_local_save()) {
      const std::string fallback_bytes = state_machine_.encode_local_fallback();
      lock.unlock();
      try {
        wal_.wait_for_replayed_records();
        local_file_.save_slots(*bytes, fallback_bytes);
      } catch (const Error&) {
        lock.lock();
        state_machine_.abort_local_save();
        update_retention();
        throw;
      }
      lock.lock();
      state_machine_.finish_local_save(std::move(*bytes));
      update_retention();
    }
  });
}

std::optional<Lsn> SlotService::append_status_record(Term term, bool is_on) {
  if (is_on) {
    announce_slot_creation_unlocked(term);  // The requested slots start at this record.
  } else {
    event_log_.start_switch_timer();
  }
  return get_end_lsn(wal_.append(wal::RecordType::kStatus, wal::encode_status(is_on), term));
}

std::optional<Lsn> SlotService::append_slot_record(Term term, std::string_view payload) {
  slot::Command command = slot::decode_command(payload);
  const bool is_sync = command.operation == slot::Operation::kSync;
  std::string answered_payload;
  if (is_sync && command.restart_lsn != kInvalidLsn) {
    command.restart_lsn = database_.find_outdated_write(term, command.restart_lsn);
    payload = answered_payload = encode_command(command, state_machine_.get_cluster_version());
  } else if (command.operation == slot::Operation::kCreate || (is_sync && !command.name.empty())) {
    announce_slot_creation_unlocked(term);
  }
  return get_end_lsn(wal_.append(wal::RecordType::kSlot, payload, term));
}

void SlotService::announce_slot_creation_unlocked(Term term) {
  if (state_machine_.get_cluster_version() < kFormatVersion4) {
    database_.announce_slot_creation(term);
  }
}

void SlotService::set_log_logical_info(bool is_set) {
  if (is_set && !is_rich_) {
    event_log_.start_switch_timer();
  }
  wal_.set_log_logical_info(is_set);
}

void SlotService::set_barrier(bool is_set) { wal_.set_barrier(is_set); }

bool SlotService::is_barrier_complete() { return wal_.is_barrier_complete(); }

void SlotService::enable_writes(Term term) { options_.on_writable(term); }

void SlotService::send_to_primary(std::string payload) {
  replicator_.send_to_primary(std::move(payload));
}

Lsn SlotService::get_applied_lsn() {
  return event_snapshot_ ? event_snapshot_->lsn : database_.get_applied_watermark().get_lsn();
}

WallTime SlotService::get_current_time() { return get_wall_time(); }

bool SlotService::is_held(std::string_view injection_point) {
  // The state machine repeats the call at each event; only the first one counts as a hit.
  const bool is_point_held = injection_point == held_injection_point_
                                 ? injection::is_held(injection_point)
                                 : injection::reach_point(injection_point);
  held_injection_point_ = is_point_held ? injection_point : std::string_view();
  return is_point_held;
}

}  // namespace walshift::node
