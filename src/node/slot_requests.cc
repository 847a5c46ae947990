#include <algorithm>

#include "common/log.h"
#include "node/slot_service.h"
#include "runtime/transport.h"
#include "transaction/database.h"
#include "wal/wal.h"

// The sessions' side of SlotService.
namespace walshift::node {
namespace {

using runtime::Interrupts;
using slot::Operation;
using slot::Outcome;
using slot::Scope;

// How long a session waits for a quorum, before it reports 08007.
constexpr Duration kCommitTimeout = 10s;
constexpr Duration kQuorumProbeInterval = 1s;

// How long the login of a replication connection waits for the node to catch up. The refusal must
// arrive within the 10 s for which the command-line tools try to connect.
constexpr Duration kLoginTimeout = 8s;
constexpr Duration kLocalSnapshotTimeout = 5s;

// Each poll for the open writers that a snapshot waits for is a WAL record.
constexpr Duration kMinWriterPollInterval = 10ms;
constexpr Duration kMaxWriterPollInterval = 1s;

// How long a session waits for another session's pending release or revocation.
constexpr Duration kPendingReleaseTimeout = 5s;

Error make_unknown_outcome_error(std::string_view name, std::string cause) {
  return Error(sql_state::kTransactionResolutionUnknown,
               "the outcome of the operation on replication slot \"{}\" is unknown", name)
      .with_detail(std::move(cause))
      .with_hint("Reconnect and query pg_replication_slots.")
      .mark_fatal();
}

void check_client_connection(const runtime::Transport& client) {
  if (client.is_closed_by_peer()) {
    throw Error(sql_state::kConnectionFailure, "client closed the connection").mark_fatal();
  }
}

slot::Command make_rollback_command(slot::SessionId session, const SlotCreationId& creation) {
  return {.operation = Operation::kDrop,
          .session = session,
          .name = creation.name,
          .confirmed_lsn = creation.create_record_lsn,
          .is_rollback = true};
}

}  // namespace

// Shared with the state machine, because the session can stop waiting first.
struct SlotService::PendingResult {
  const std::shared_ptr<runtime::Task> task = runtime::Task::get_current().shared_from_this();
  std::atomic<bool> is_complete = false;
  slot::Result result;
  transaction::SnapshotPtr snapshot;

  bool wait_for_completion(TimePoint deadline = kNoDeadline,
                           Interrupts interrupts = Interrupts::kAll) {
    return task->wait_until([this] { return is_complete.load(); }, deadline, interrupts);
  }
};

std::shared_ptr<SlotService::PendingResult> SlotService::submit_command(Scope scope,
                                                                        slot::Command command) {
  auto pending = std::make_shared<PendingResult>();
  const LockGuard lock(mutex_);
  resolve_inherited_creations_unlocked();
  if (command.is_release_pending) {
    release_announcement_time_ = get_monotonic_time();
  }
  event_snapshot_ = database_.get_snapshot();
  state_machine_.submit_command(
      scope, std::move(command),
      [this, weak_pending = std::weak_ptr(pending)](const slot::Result& result) REQUIRES(mutex_) {
        if (const auto waiter = weak_pending.lock()) {
          waiter->result = result;
          waiter->snapshot = event_snapshot_;
          waiter->is_complete = true;
          waiter->task->unpark();
        }
      });
  event_snapshot_.reset();
  if (scope == Scope::kLocal) {
    remove_unused_counters_unlocked();
  }
  state_changed_.notify_all();
  return pending;
}

void SlotService::throw_quorum_timeout() {
  has_timed_out_ = true;
  throw Error(sql_state::kTransactionResolutionUnknown,
              "no quorum confirmed the replication slot operation within {} s", kCommitTimeout / 1s)
      .with_hint("Reconnect and query pg_replication_slots.")
      .mark_fatal();
}

slot::Result SlotService::execute_command(Scope scope, const slot::Command& command,
                                          Interrupts interrupts) {
  const auto pending = submit_command(scope, command);
  if (!pending->wait_for_completion(make_deadline(kCommitTimeout), interrupts)) {
    throw_quorum_timeout();
  }
  return pending->result;
}

// Executes a command that cannot be undone, so a cancellation no longer applies.
slot::Result SlotService::commit_command(Scope scope, const slot::Command& command) {
  try {
    slot::Result result = execute_command(scope, command, Interrupts::kFatalOnly);
    if (scope == Scope::kLocal) {
      save_local_slots();
    }
    return result;
  } catch (const Error& error) {
    throw make_unknown_outcome_error(command.name, error.get_message());
  }
}

// A lean chunked commit can delay the on record for any time, so the timeout applies to probes.
void SlotService::wait_for_start_position(PendingResult& creation) {
  TimePoint deadline = make_deadline(kCommitTimeout);
  TimePoint next_deadline = deadline;
  std::shared_ptr<PendingResult> probe;
  while (!creation.wait_for_completion(std::min(deadline, make_deadline(kQuorumProbeInterval)))) {
    if (probe == nullptr || probe->is_complete) {
      deadline = std::exchange(next_deadline, make_deadline(kCommitTimeout));
      probe = submit_command(Scope::kCluster, {.operation = Operation::kSync});
    } else if (get_monotonic_time() >= deadline) {
      throw_quorum_timeout();
    }
  }
}

void SlotService::release_slot(Scope scope, slot::SessionId session, const std::string& name,
                               Duration timeout) {
  const auto pending =
      submit_command(scope, {.operation = Operation::kRelease, .session = session, .name = name});
  try {
    pending->wait_for_completion(make_deadline(has_timed_out_ ? 0s : timeout),
                                 Interrupts::kFatalOnly);
  } catch (const Error&) {
    // The session is ending, and its fatal interrupt stays pending.
  }
}

// Other nodes do not know this node's local slots, and can give a cluster slot the same name.
// Guessing which one a consumer means could skip transactions.
Scope SlotService::resolve_scope(const SlotUser& user, const std::string& name) const {
  const LockGuard lock(mutex_);
  if (user.chosen_scope && state_machine_.was_name_ambiguous(name)) {
    return *user.chosen_scope;  // A repeated drop must not remove the other slot.
  }
  if (state_machine_.get_slot_set(Scope::kLocal).find_slot(name) == nullptr) {
    return Scope::kCluster;
  }
  if (state_machine_.get_slot_set(Scope::kCluster).find_slot(name) == nullptr) {
    return Scope::kLocal;
  }
  if (!user.chosen_scope) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "both a local and a cluster replication slot are named \"{}\"", name)
        .with_hint("Set logical_slot_scope in this session to select one.");
  }
  return *user.chosen_scope;
}

slot::Slot SlotService::create_slot(const SlotUser& user, const SlotCreation& creation,
                                    const runtime::Transport& client) {
  slot::validate_slot_name(creation.name);
  const Scope scope =
      creation.source_name.empty() ? creation.scope : resolve_scope(user, creation.source_name);
  const slot::SessionId session{options_.node_id, user.process_id};
  if (creation.is_temporary) {
    const LockGuard lock(mutex_);
    temporary_slot_owners_.insert(user.process_id);
  }
  const slot::Command command{.operation = Operation::kCreate,
                              .session = session,
                              .name = creation.name,
                              .plugin = creation.plugin,
                              .source_name = creation.source_name,
                              .is_temporary = creation.is_temporary,
                              .role_oid = user.role_oid,
                              .backfill = {creation.has_backfill ? slot::BackfillMode::kWaiting
                                                                 : slot::BackfillMode::kNone},
                              .shard = creation.shard,
                              .has_ddl_messages = creation.has_ddl_messages,
                              .owner_role_oid = creation.owner_role_oid,
                              .permitted_role_oids = user.permitted_role_oids};
  std::shared_ptr<PendingResult> pending;
  std::optional<SlotCreationId> persisting_id;  // Set once the creation can take effect.
  try {
    do {
      pending = submit_command(scope, command);
      runtime::pause_at_injection_point("creation_after_request");
      wait_for_start_position(*pending);
      // An unfinished or temporary slot of an unreachable node is about to be removed.
    } while (pending->result.outcome == Outcome::kDuplicateName &&
             pending->result.slot.owner.is_set() &&
             wait_for_release({Outcome::kInUse, pending->result.slot}, /*is_unlimited=*/false));
    slot::unwrap_result(pending->result);
    runtime::pause_at_injection_point("creation_before_persist");
    if (creation.before_persist) {
      creation.before_persist(pending->snapshot);
    }
    const SlotCreationId id{creation.name, pending->result.slot.create_record_lsn};
    // A temporary slot ends with its session, and a local slot's own file is its last step.
    const bool needs_marker = scope == Scope::kCluster && !creation.is_temporary;
    if (needs_marker && creation.announce_persist) {
      creation.announce_persist(id);
    }
    check_client_connection(client);
    runtime::check_interrupts();
    persisting_id = id;
    if (needs_marker) {
      runtime::run_blocking([&] { add_creation_marker(options_.directory, id); });
    }
    slot::Slot slot = slot::unwrap_result(commit_command(
        scope, {.operation = Operation::kPersist, .session = session, .name = creation.name}));
    runtime::pause_at_injection_point("creation_after_persist");
    check_client_connection(client);
    if (needs_marker && !creation.source_name.empty()) {
      const LockGuard lock(mutex_);
      unfinished_copies_[id] = {user.process_id, creation.source_name};
    }
    return slot;
  } catch (const std::exception&) {
    if (persisting_id) {
      const LockGuard lock(mutex_);
      roll_back_creation_unlocked(scope, session, *persisting_id);
    }
    // After a refusal, the release could only end this session's acquisition of an older slot.
    if (pending == nullptr || !pending->is_complete ||
        pending->result.outcome == Outcome::kSuccess) {
      release_slot(scope, session, creation.name, kReleaseTimeoutAfterError);
    }
    throw;
  }
}

void SlotService::finish_creation(const SlotCreationId& creation, runtime::Transport& client) {
  {
    const LockGuard lock(mutex_);
    unfinished_copies_.erase(creation);
  }
  try {
    check_client_connection(client);
    runtime::run_blocking([&] { remove_creation_marker(options_.directory, creation); });
  } catch (const std::exception& error) {
    log_warning("undoing the creation of slot \"{}\": {}", creation.name, error.what());
    {
      const LockGuard lock(mutex_);
      roll_back_creation_unlocked(Scope::kCluster, {}, creation);
    }
    client.shut_down();
  }
}

// A request that copies a slot and then drops or advances the source would lose changes if the copy
// were undone. An acquisition prevents that, also where a relay requests the rollback.
void SlotService::keep_unfinished_copies(const SlotUser& user, const std::string& source_name) {
  std::vector<std::string> names;
  UniqueLock lock(mutex_);
  for (const auto& [id, origin] : unfinished_copies_) {
    const slot::Slot* copy = state_machine_.get_slot_set(Scope::kCluster).find_slot(id.name);
    if (origin == std::pair(user.process_id, source_name) && copy != nullptr &&
        copy->create_record_lsn == id.create_record_lsn && !copy->was_used) {
      names.push_back(id.name);
    }
  }
  lock.unlock();
  const slot::SessionId session{options_.node_id, user.process_id};
  for (const std::string& name : names) {
    commit_command(Scope::kCluster, {.operation = Operation::kAcquire,
                                     .session = session,
                                     .name = name,
                                     .role_oid = user.role_oid});
    release_slot(Scope::kCluster, session, name, kCommitTimeout);
  }
}

// The persist command can still take effect, and the node's next command follows it.
void SlotService::roll_back_creation_unlocked(Scope scope, slot::SessionId session,
                                              const SlotCreationId& creation) {
  state_machine_.submit_command(scope, make_rollback_command(session, creation),
                                [this, creation](const slot::Result&)
                                    REQUIRES(mutex_) { settled_creations_.push_back(creation); });
  state_changed_.notify_all();
}

// An older copy of the directory can have the marker of a creation that has since succeeded. The
// node knows whether it has such a copy once it has reached a primary.
void SlotService::resolve_inherited_creations_unlocked() {
  if (inherited_creations_.empty() ||
      !(replicator_.get_catch_up_lsn() || replicator_.was_disk_outdated())) {
    return;
  }
  for (const SlotCreationId& creation : std::exchange(inherited_creations_, {})) {
    if (replicator_.was_disk_outdated()) {
      log_warning("not undoing the creation of slot \"{}\", because the disk is outdated",
                  creation.name);
      settled_creations_.push_back(creation);
    } else {
      roll_back_creation_unlocked(Scope::kCluster, {}, creation);
    }
  }
}

void SlotService::remove_settled_markers() {
  UniqueLock lock(mutex_);
  const std::vector<SlotCreationId> creations = std::exchange(settled_creations_, {});
  lock.unlock();
  for (const SlotCreationId& creation : creations) {
    remove_creation_marker(options_.directory, creation);
  }
}

void SlotService::undo_creation(const SlotCreationId& creation) {
  // The creating session can still run, and its persist command can follow the drop.
  slot::Result result;
  do {
    result = execute_command(Scope::kCluster, make_rollback_command({}, creation));
  } while (wait_for_release(result, /*is_unlimited=*/true));
}

void SlotService::drop_slot(const SlotUser& user, const std::string& name, bool wait_if_active,
                            const runtime::Transport& client) {
  const slot::SessionId session{options_.node_id, user.process_id};
  keep_unfinished_copies(user, name);
  // Once the drop has waited for a slot, it applies to no later one of that name.
  Lsn creation_limit_lsn = kInvalidLsn;
  while (true) {
    const Scope scope = resolve_scope(user, name);
    runtime::check_interrupts();
    const TimePoint start_time = get_monotonic_time();
    const Term term = replicator_.get_status().leadership.term;
    const slot::Result result =
        commit_command(scope, {.operation = Operation::kDrop,
                               .session = session,
                               .name = name,
                               .confirmed_lsn = creation_limit_lsn,
                               .permitted_role_oids = user.permitted_role_oids});
    if (result.outcome == Outcome::kOutdated) {
      // After a fault, the client may have given up on this drop and created the slot itself.
      if (creation_limit_lsn != kInvalidLsn || last_outage_time_.load() >= start_time ||
          client.is_closed_by_peer() || replicator_.get_status().leadership.term != term) {
        throw Error(sql_state::kSerializationFailure,
                    "replication slot \"{}\" was created while its drop was delayed", name)
            .with_hint("Repeat the drop if it should remove the new slot.");
      }
      continue;  // This node had not applied the slot's creation.
    }
    if (result.slot.holder == session || !wait_for_release(result, wait_if_active)) {
      slot::unwrap_result(result);
      return;
    }
    runtime::pause_at_injection_point("drop_after_wait");
    creation_limit_lsn = result.slot.create_record_lsn + 1;
    check_client_connection(client);
  }
}

// Returns true if `result` is a refusal because the slot was in use, and it no longer is. Unless
// `is_unlimited`, waits only for a pending release or for a session on an unreachable node, which
// is about to be revoked, so that a consumer can continue in another session without retrying.
bool SlotService::wait_for_release(const slot::Result& result, bool is_unlimited) {
  const auto is_unreachable_holder = [&](const replication::PeerStatus& peer) {
    const LockGuard lock(mutex_);
    return peer.id == result.slot.get_active_session().node_id && are_sessions_lost_unlocked(peer);
  };
  if (result.outcome != Outcome::kInUse) {
    return false;
  }
  if (!is_unlimited && !result.slot.is_release_pending &&
      std::ranges::none_of(replicator_.get_status().peers, is_unreachable_holder)) {
    return false;
  }
  const auto is_released = [&]() REQUIRES(mutex_) {
    const slot::Slot* slot =
        state_machine_.get_slot_set(result.slot.scope).find_slot(result.slot.name);
    return slot == nullptr || !slot->is_active();
  };
  UniqueLock lock(mutex_);
  return state_changed_.wait_until(
      lock, is_released, is_unlimited ? kNoDeadline : make_deadline(kPendingReleaseTimeout));
}

// A consumer can have its response before its advance is applied.
void SlotService::wait_for_pending_releases() {
  UniqueLock lock(mutex_);
  const TimePoint deadline = release_announcement_time_ + kPendingReleaseTimeout;
  for (const Scope scope : {Scope::kLocal, Scope::kCluster}) {
    const slot::SlotSet& slots = state_machine_.get_slot_set(scope);
    std::vector<std::string> names;
    for (const auto& [name, slot] : slots.get_slots()) {
      if (slot.is_release_pending) {
        names.push_back(name);
      }
    }
    const auto are_released = [&] {
      std::erase_if(names, [&](const std::string& name) {
        const slot::Slot* slot = slots.find_slot(name);
        return slot == nullptr || !slot->is_release_pending;
      });
      return names.empty();
    };
    state_changed_.wait_until(lock, are_released, deadline);
  }
}

void SlotService::resync_table(const SlotUser& user, const slot::Slot& slot, Oid table_oid) {
  slot::unwrap_result(commit_command(
      Scope::kCluster, {.operation = Operation::kBackfill,
                        .session = {options_.node_id, user.process_id},
                        .name = slot.name,
                        .backfill_request = {.action = slot::BackfillAction::kResync,
                                             .slot_create_lsn = slot.create_record_lsn,
                                             .table_oid = table_oid},
                        .permitted_role_oids = user.permitted_role_oids}));
}

void SlotService::set_owner(const SlotUser& user, const std::string& name, Oid owner_role_oid) {
  slot::unwrap_result(
      commit_command(resolve_scope(user, name), {.operation = Operation::kSetOwner,
                                                 .session = {options_.node_id, user.process_id},
                                                 .name = name,
                                                 .owner_role_oid = owner_role_oid}));
}

bool SlotService::signal_active_session(int32_t process_id, const slot::Slot& slot,
                                        Operation signal) {
  const slot::SessionId target = slot.get_active_session();
  return execute_command(Scope::kCluster, {.operation = signal,
                                           .session = {options_.node_id, process_id},
                                           .name = slot.name,
                                           .target = target})
             .outcome == Outcome::kSuccess;
}

bool SlotService::wait_for_primary(TimePoint deadline) {
  return submit_command(Scope::kCluster, {.operation = Operation::kSync})
      ->wait_for_completion(deadline);
}

FormatVersion SlotService::get_cluster_version() const {
  const LockGuard lock(mutex_);
  return state_machine_.get_cluster_version();
}

// Returns kMaxLsn without a valid slot of that plugin, the only one that reads publications.
Lsn SlotService::find_oldest_pgoutput_start() const {
  Lsn lsn = kMaxLsn;
  for (const slot::Slot& slot : list_applied_slots()) {
    if (slot.is_valid() && slot.plugin == "pgoutput") {
      lsn = std::min(lsn, std::max(slot.start_lsn, kInvalidLsn + 1));
    }
  }
  return lsn;
}

bool SlotService::prepare_snapshot(Scope scope, const std::string& name,
                                   const runtime::Transport& client,
                                   const std::function<void()>& check_wait) {
  slot::validate_slot_name(name);
  const bool can_wait = get_cluster_version() >= kFormatVersion4;
  // Afterwards, the primary answers only once it has applied each change that the client has seen.
  if (replicator_.has_lease()) {
    wait_for_current_state();
    const Term term = replicator_.get_status().leadership.term;
    const LockGuard lock(mutex_);
    announce_slot_creation_unlocked(term);
  } else if (scope == Scope::kLocal) {
    synchronize_local_snapshot(name);
  } else if (can_wait) {
    synchronize_slots();
  }
  if (can_wait) {
    wait_for_outdated_writers(name, client, check_wait);
  }
  return can_wait;
}

void SlotService::synchronize_local_snapshot(const std::string& name) {
  const bool is_required = find_oldest_pgoutput_start() != kMaxLsn;
  // Otherwise a local slot needs no quorum, and its creation continues after a timeout.
  if ((is_required || has_primary(replicator_.get_status().leadership)) &&
      !submit_command(Scope::kCluster, {.operation = Operation::kSync, .name = name})
           ->wait_for_completion(make_deadline(kLocalSnapshotTimeout)) &&
      is_required) {
    throw Error(sql_state::kSerializationFailure,
                "cannot take a snapshot for replication slot \"{}\": no primary has responded",
                name)
        .with_detail("Another slot's stream could lack rows that this snapshot lacks too.")
        .with_hint("Retry, or create the slot with NOEXPORT_SNAPSHOT.");
  }
}

// A slot that starts after a writer's first write uses the publications of the commit, so only
// later writers matter. A poll, unlike a deferred command, does not delay the node's other
// commands.
void SlotService::wait_for_outdated_writers(const std::string& name,
                                            const runtime::Transport& client,
                                            const std::function<void()>& check_wait) {
  Lsn limit_lsn = kMaxLsn;  // Writers that begin after the first answer have every relevant change.
  for (Duration interval = kMinWriterPollInterval;;
       interval = std::min(2 * interval, kMaxWriterPollInterval)) {
    const Lsn minimum_lsn = find_oldest_pgoutput_start();
    if (minimum_lsn == kMaxLsn || execute_command(Scope::kCluster, {.operation = Operation::kSync,
                                                                    .restart_lsn = minimum_lsn})
                                          .slot.restart_lsn >= limit_lsn) {
      return;
    }
    if (limit_lsn == kMaxLsn) {
      limit_lsn = database_.get_applied_watermark().get_lsn();
      log_info(
          "the snapshot of slot \"{}\" waits for transactions that wrote before a publication "
          "changed",
          name);
    }
    check_wait();
    runtime::pause_at_injection_point("snapshot_waits_for_writers");
    runtime::sleep_for(interval);
    check_client_connection(client);
  }
}

void SlotService::synchronize_slots() {
  execute_command(Scope::kCluster, {.operation = Operation::kSync});
}

// A subscriber reads the published tables once, and would silently omit one that this node lacks.
bool SlotService::admit_consumer() {
  if (replicator_.has_lease() ||
      (!is_isolated() && wait_for_primary(make_deadline(kLoginTimeout)))) {
    return true;
  }
  const LockGuard lock(mutex_);
  // A login does not name its slot, so the node refuses one login for each consumer that it has
  // sent away. If another client gets that refusal, both try again.
  const bool is_redirected = redirected_consumer_count_ > 0 && redirected_consumer_count_-- > 0;
  if (is_redirected || state_machine_.get_slot_set(Scope::kLocal).get_slots().empty()) {
    throw Error(sql_state::kCannotConnectNow,
                "cannot accept a replication connection: this node has no primary or lags behind "
                "it, so it may lack commits")
        .with_hint(
            "Connect to another node. To save what this one has, stop it and run walshift backup "
            "create --node-directory.");
  }
  return false;
}

void SlotService::end_session(int32_t process_id) {
  UniqueLock lock(mutex_);
  if (temporary_slot_owners_.erase(process_id) == 0) {
    return;
  }
  lock.unlock();
  for (const Scope scope : {Scope::kCluster, Scope::kLocal}) {
    submit_command(
        scope, {.operation = Operation::kEndSession, .session = {options_.node_id, process_id}});
  }
}

std::vector<slot::Slot> SlotService::list_slots() {
  wait_for_current_state();
  wait_for_pending_releases();
  return list_applied_slots();
}

std::vector<slot::Slot> SlotService::list_applied_slots() const {
  std::vector<slot::Slot> slots;
  const LockGuard lock(mutex_);
  for (const Scope scope : {Scope::kLocal, Scope::kCluster}) {
    for (const auto& [name, slot] : state_machine_.get_slot_set(scope).get_slots()) {
      if (slot.state == slot::State::kReady) {
        slots.push_back(slot);
      }
    }
  }
  return slots;
}

slot::SlotPosition SlotService::get_applied_position() {
  const LockGuard lock(mutex_);
  const Lsn applied_lsn = get_applied_lsn();
  return {applied_lsn, state_machine_.get_restart_lsn(applied_lsn)};
}

Lsn SlotService::get_lag_end_lsn() {
  const LockGuard lock(mutex_);
  return state_machine_.exclude_slot_records(get_applied_lsn());
}

SlotStatistics SlotService::get_statistics(const std::string& name) const {
  const LockGuard lock(mutex_);
  const auto entry = counters_.find(name);
  return entry == counters_.end()
             ? SlotStatistics()
             : SlotStatistics{entry->second->transaction_count, entry->second->byte_count};
}

}  // namespace walshift::node
