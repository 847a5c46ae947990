#include "slot/state_machine.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/codec.h"
#include "common/history_epoch.h"

namespace walshift::slot {
namespace {

std::vector<Command> make_revocations(const SlotSet& slots, const Limits& limits, WallTime now,
                                      FormatVersion version) {
  std::vector<Command> commands;
  const auto add_revocations = [&](const std::vector<NodeId>& node_ids,
                                   bool keeps_temporary_slots) {
    for (const NodeId node_id : node_ids) {
      const Command command{.operation = Operation::kRevokeNode,
                            .session = {node_id},
                            .is_temporary = keeps_temporary_slots,
                            .time = now};
      if (std::ranges::any_of(slots.get_slots(), [&](const auto& entry) {
            return is_session_ended(entry.second, command);
          })) {
        commands.push_back(command);
      }
    }
  };
  add_revocations(limits.lost_node_ids, false);
  add_revocations(limits.silent_node_ids, version >= kFormatVersion4);
  return commands;
}

std::vector<Command> make_invalidations(const SlotSet& slots, const Limits& limits, WallTime now) {
  std::vector<Command> commands;
  for (const auto& [name, slot] : slots.get_slots()) {
    if (!slot.needs_wal()) {
      continue;
    }
    const Lsn minimum_restart_lsn = slot.confirmed_lsn < limits.minimum_confirmed_lsn
                                        ? std::max(limits.minimum_restart_lsn, slot.restart_lsn + 1)
                                        : limits.minimum_restart_lsn;
    const bool is_too_old = slot.restart_lsn < minimum_restart_lsn;
    const bool is_idle = limits.idle_timeout > 0s && !slot.is_active() &&
                         now - slot.inactive_since >= limits.idle_timeout / 1us;
    if (is_too_old || is_idle) {
      commands.push_back(
          {.operation = Operation::kInvalidate,
           .name = name,
           .restart_lsn = minimum_restart_lsn,
           .invalidation = is_too_old ? Invalidation::kWalRemoved : Invalidation::kIdleTimeout,
           .time = slot.inactive_since});
    }
  }
  return commands;
}

}  // namespace

auto StateMachine::get_replicated_fields(auto& self) {
  return std::tie(codec::version_1::kVarints, self.cluster_slots_, self.applied_lsn_,
                  self.applied_term_, self.is_rich_, self.status_lsn_, self.open_transactions_,
                  codec::version_1::kUncounted, self.applied_sequences_, codec::kSinceVersion2,
                  self.slot_records_start_lsn_, self.slot_records_end_lsn_,
                  self.caught_up_slot_names_);
}

auto StateMachine::get_local_fields(auto& self, auto& slots) {
  return std::tie(codec::version_1::kVarints, slots, codec::kSinceVersion2,
                  self.local_history_epoch_, codec::kSinceVersion3, self.ambiguous_names_);
}

StateMachine::StateMachine(NodeId node_id, uint64_t incarnation, Environment& environment)
    : node_id_(node_id), incarnation_(incarnation), environment_(environment) {
  saved_local_slots_ = encode_local_state(local_slots_);
  unapplied_requests_.push_back({Scope::kCluster,
                                 {.operation = Operation::kJoin,
                                  .session = {node_id},
                                  .sequence_number = ++last_sequence_number_,
                                  .incarnation = incarnation}});
}

void StateMachine::submit_command(Scope scope, Command command, Completion completion) {
  command.session.node_id = node_id_;
  command.time = environment_.get_current_time();
  if (command.operation == Operation::kSync ||
      (command.operation == Operation::kDrop && command.confirmed_lsn == kInvalidLsn)) {
    command.confirmed_lsn = applied_lsn_;
  }
  Request request{scope, command, std::move(completion)};
  const SlotSet& other_slots = scope == Scope::kCluster ? local_slots_ : cluster_slots_;
  if (command.operation == Operation::kCreate && other_slots.find_slot(command.name) != nullptr) {
    complete_request(std::move(request), {Outcome::kDuplicateName, {.name = command.name}});
  } else if (scope == Scope::kLocal) {
    complete_request(std::move(request), apply_local_command(command));
  } else {
    request.command.incarnation = incarnation_;
    request.command.sequence_number = ++last_sequence_number_;
    transmit_command(unapplied_requests_.emplace_back(std::move(request)).command);
  }
  finish_event();
}

Result StateMachine::apply_local_command(const Command& command) {
  const bool is_decoding_enabled = is_leading() ? phase_ == Phase::kRich : is_rich_;
  if (command.operation == Operation::kCreate && !is_decoding_enabled && !is_leading()) {
    return {Outcome::kLevelInsufficient, {.name = command.name}};
  }
  return local_slots_.apply_command(
      command, make_position(environment_.get_applied_lsn(), is_decoding_enabled));
}

Lsn StateMachine::get_restart_lsn(Lsn applied_lsn) const {
  return open_transactions_.get_restart_lsn(applied_lsn);
}

SlotPosition StateMachine::make_position(Lsn lsn, bool is_decoding_enabled) const {
  return {lsn, get_restart_lsn(lsn), is_decoding_enabled ? status_lsn_ : kInvalidLsn,
          cluster_version_ >= kFormatVersion3, cluster_version_ >= kFormatVersion4};
}

void StateMachine::complete_request(Request request, const Result& result) {
  if (!request.completion) {
    return;
  }
  if (request.command.operation == Operation::kCreate && result.outcome == Outcome::kSuccess &&
      result.slot.state == State::kRequested) {
    waiting_creations_.push_back(std::move(request));
  } else {
    request.completion(result);
  }
}

void StateMachine::complete_creations() {
  for (Request& request : std::exchange(waiting_creations_, {})) {
    const Slot* slot = get_slot_set(request.scope).find_slot(request.command.name);
    const Result result = slot != nullptr
                              ? Result{Outcome::kSuccess, *slot}
                              : Result{Outcome::kAborted, {.name = request.command.name}};
    complete_request(std::move(request), result);
  }
}

void StateMachine::transmit_command(Command& command) {
  if (command.operation == Operation::kJoin) {
    command.previous_incarnation = get_applied_incarnation(node_id_);
    command.time = environment_.get_current_time();
  }
  if (primary_term_ != 0) {
    append_forwarded_command(command);
  } else {
    environment_.send_to_primary(encode_command(command, cluster_version_));
  }
}

void StateMachine::retransmit_commands() {
  for (Request& request : unapplied_requests_) {
    transmit_command(request.command);
  }
}

void StateMachine::receive_message(std::string_view payload) {
  // The sender may have applied a higher cluster version before this node. It will retransmit.
  if (const Command command = decode_command(payload);
      codec::get_version(payload) <= cluster_version_) {
    append_forwarded_command(command);
  }
  finish_event();
}

void StateMachine::append_forwarded_command(const Command& command) {
  if (!is_leading()) {
    return;
  }
  // A join is a compare-and-swap, so a delayed one cannot replace a later incarnation.
  CommandSequence& sequence = appended_sequences_[command.session.node_id];
  const bool is_next = command.operation == Operation::kJoin
                           ? command.previous_incarnation == sequence.incarnation
                           : command.incarnation == sequence.incarnation &&
                                 command.sequence_number == sequence.sequence_number + 1;
  // A sync that is early delays its node's later commands, so it never waits for an activation,
  // which can last as long as a lean chunked commit.
  const bool is_early =
      command.operation == Operation::kSync &&
      (applied_lsn_ < command.confirmed_lsn || (!is_switch_complete() && !is_rich_mode_needed()));
  if (!is_next || is_early) {
    return;
  }
  if (const auto end_lsn = environment_.append_slot_record(
          primary_term_, encode_command(command, cluster_version_))) {
    sequence = {command.incarnation, command.sequence_number};
    if (command.operation == Operation::kCreate) {
      appended_creation_lsn_ = *end_lsn;
      if (command.source_name.empty() && cluster_slots_.find_slot(command.name) == nullptr) {
        activating_creation_lsn_ = *end_lsn;
      }
    }
  }
}

void StateMachine::change_leadership(Term primary_term) {
  if (primary_term != primary_term_) {
    primary_term_ = primary_term;
    local_slots_.remove_slots_in_state(State::kRequested);
    start_leading();
  }
  retransmit_commands();
  finish_event();
}

void StateMachine::start_leading() {
  if (!is_leading()) {
    return;
  }
  appended_sequences_ = applied_sequences_;
  appended_status_lsn_ = appended_creation_lsn_ = appended_maintenance_lsn_ = kInvalidLsn;
  activating_creation_lsn_ = kInvalidLsn;
  phase_ = is_rich_ ? Phase::kRich : Phase::kLean;
  environment_.set_log_logical_info(is_rich_);
  environment_.set_barrier(is_rich_);
}

Invalidation StateMachine::get_storable_invalidation(Invalidation invalidation) const {
  return is_defined(invalidation, get_cluster_version()) ? invalidation : Invalidation::kRestored;
}

void StateMachine::apply_local_history_epoch() {
  if (get_history_epoch(applied_term_) > local_history_epoch_) {
    local_history_epoch_ = get_history_epoch(applied_term_);
    local_slots_.invalidate_slots(get_storable_invalidation(Invalidation::kHistoryLost),
                                  applied_lsn_);
  }
}

void StateMachine::apply_term_start(Term term, Lsn end_lsn) {
  applied_lsn_ = end_lsn;
  if (get_history_epoch(term) > get_history_epoch(applied_term_)) {
    cluster_slots_.invalidate_slots(get_storable_invalidation(Invalidation::kHistoryLost), end_lsn);
  }
  applied_term_ = term;
  apply_local_history_epoch();
  open_transactions_.begin_term();
  for (SlotSet* slots : {&cluster_slots_, &local_slots_}) {
    slots->remove_slots_in_state(State::kRequested);
    slots->remove_slots_in_state(State::kCreating);
  }
  start_leading();
  retransmit_commands();
  finish_event();
}

void StateMachine::apply_status_record(bool is_on, Lsn end_lsn) {
  WALSHIFT_CHECK(is_on != is_rich_);
  applied_lsn_ = status_lsn_ = end_lsn;
  is_rich_ = is_on;
  for (SlotSet* slots : {&cluster_slots_, &local_slots_}) {
    if (is_on) {
      slots->apply_activation(make_position(end_lsn, true));
    } else {
      slots->apply_deactivation(end_lsn);
    }
  }
  finish_event();
}

void StateMachine::apply_cluster_version(FormatVersion version) {
  cluster_version_ = version;
  finish_event();
}

Result StateMachine::apply_cluster_command(const Command& command, Lsn start_lsn, Lsn end_lsn) {
  if (std::exchange(slot_records_end_lsn_, end_lsn) != start_lsn) {
    slot_records_start_lsn_ = start_lsn;
    caught_up_slot_names_.clear();
  }
  // A backfill request has output, so like a transaction it ends the sequence of slot records.
  if (command.operation == Operation::kBackfill) {
    slot_records_start_lsn_ = end_lsn;
    caught_up_slot_names_.clear();
  }
  const SlotPosition position = make_position(end_lsn, is_rich_);
  // Before the command, so that a slot also passes its own release record.
  std::erase_if(caught_up_slot_names_, [&](const std::string& name) {
    return !cluster_slots_.skip_to_position(name, slot_records_start_lsn_, position);
  });
  Result result = cluster_slots_.apply_command(command, position);
  if (command.is_caught_up && result.slot.holder == command.session &&
      result.slot.confirmed_lsn >= slot_records_start_lsn_ &&
      cluster_slots_.skip_to_position(command.name, slot_records_start_lsn_, position)) {
    caught_up_slot_names_.insert(command.name);
  }
  return result;
}

void StateMachine::apply_slot_record(std::string_view payload, Lsn start_lsn, Lsn end_lsn) {
  applied_lsn_ = end_lsn;
  const Command command = decode_command(payload);
  const Result result = apply_cluster_command(command, start_lsn, end_lsn);
  if (command.operation == Operation::kPersist && result.outcome == Outcome::kSuccess &&
      local_slots_.find_slot(command.name) != nullptr) {
    ambiguous_names_[command.name] = end_lsn;
  }
  if (command.sequence_number != 0) {
    applied_sequences_[command.session.node_id] = {command.incarnation, command.sequence_number};
  }
  if (command.session.node_id == node_id_ && command.incarnation == incarnation_) {
    WALSHIFT_CHECK(!unapplied_requests_.empty() &&
                   unapplied_requests_.front().command.sequence_number == command.sequence_number);
    complete_request(std::move(unapplied_requests_.front()), result);
    unapplied_requests_.pop_front();
  }
  finish_event();
}

void StateMachine::begin_chunked_transaction(Lsn begin_lsn) {
  open_transactions_.begin_transaction(begin_lsn);
}

void StateMachine::end_chunked_transaction(Lsn begin_lsn) {
  open_transactions_.end_transaction(begin_lsn);
  finish_event();
}

void StateMachine::finish_event() {
  // During redo, the cluster slot may not exist yet.
  std::erase_if(ambiguous_names_, [this](const auto& entry) {
    return entry.second <= applied_lsn_ && !has_slot(entry.first);
  });
  complete_creations();
  if (!is_leading()) {
    return;
  }
  while (advance_switch()) {
  }
  // The status record that the surviving slots call for, if any, is in the log by now.
  if (writable_term_ != primary_term_) {
    writable_term_ = primary_term_;
    environment_.enable_writes(primary_term_);
  }
}

// An unapplied create record counts, so that it shares its quorum round trip with the on record.
bool StateMachine::is_rich_mode_needed() const {
  return applied_lsn_ < activating_creation_lsn_ || cluster_slots_.has_valid_slot() ||
         local_slots_.has_valid_slot();
}

bool StateMachine::is_switch_complete() const {
  return phase_ == Phase::kLean || phase_ == Phase::kRich || phase_ == Phase::kFlagCleared;
}

// Slot presence is evaluated only where the primary can stay for long: in kLean, in kRich, and
// while the barrier is incomplete. Otherwise a switch runs to its end, whatever happens to its
// slots.
bool StateMachine::advance_switch() {
  const Phase previous_phase = phase_;
  const bool is_status_applied = applied_lsn_ >= appended_status_lsn_;
  switch (phase_) {
    case Phase::kLean:
      if (is_rich_mode_needed() && !environment_.is_held("activation_before_flag")) {
        environment_.set_log_logical_info(true);
        phase_ = Phase::kFlagSet;
      }
      break;
    case Phase::kFlagSet:
      if (!environment_.is_held("activation_before_barrier")) {
        environment_.set_barrier(true);
        phase_ = Phase::kBarrierSet;
      }
      break;
    case Phase::kBarrierSet:
      if (!environment_.is_barrier_complete()) {
        // Without an on record, the reversal needs no off record.
        phase_ = is_rich_mode_needed() ? phase_ : Phase::kOffAppended;
      } else if (!environment_.is_held("activation_before_record")) {
        append_status_record(true, Phase::kOnAppended);
      }
      break;
    case Phase::kOnAppended:
      if (is_status_applied) {
        phase_ = Phase::kRich;
      }
      break;
    case Phase::kRich:
      // A create record that is appended but not applied would precede the off record.
      if (!is_rich_mode_needed() && applied_lsn_ >= appended_creation_lsn_ &&
          !environment_.is_held("deactivation_before_record")) {
        append_status_record(false, Phase::kOffAppended);
      }
      break;
    case Phase::kOffAppended:
      if (!environment_.is_held("deactivation_before_barrier")) {
        environment_.set_barrier(false);
        phase_ = Phase::kBarrierLifted;
      }
      break;
    case Phase::kBarrierLifted:
      if (!environment_.is_held("deactivation_before_flag")) {
        environment_.set_log_logical_info(false);
        phase_ = Phase::kFlagCleared;
      }
      break;
    case Phase::kFlagCleared:
      if (is_status_applied) {
        phase_ = Phase::kLean;
      }
      break;
  }
  return phase_ != previous_phase;
}

void StateMachine::append_status_record(bool is_on, Phase next_phase) {
  if (const auto end_lsn = environment_.append_status_record(primary_term_, is_on)) {
    appended_status_lsn_ = *end_lsn;
    phase_ = next_phase;
  }
}

void StateMachine::run_maintenance(const Limits& limits) {
  if (!unapplied_requests_.empty()) {
    const uint64_t oldest = unapplied_requests_.front().command.sequence_number;
    if (std::exchange(stalled_sequence_number_, oldest) == oldest) {
      retransmit_commands();
    }
  }
  const WallTime now = environment_.get_current_time();
  for (const Command& command : make_invalidations(local_slots_, limits, now)) {
    apply_local_command(command);
  }
  if (is_leading() && applied_lsn_ >= appended_maintenance_lsn_) {
    std::vector<Command> commands = make_revocations(cluster_slots_, limits, now, cluster_version_);
    std::ranges::move(make_invalidations(cluster_slots_, limits, now),
                      std::back_inserter(commands));
    for (const Command& command : commands) {
      appended_maintenance_lsn_ =
          environment_.append_slot_record(primary_term_, encode_command(command, cluster_version_))
              .value_or(kInvalidLsn);
    }
  } else if (!is_leading() && !limits.are_local && unapplied_requests_.empty()) {
    // A standby's disk can be smaller than the primary's, so it enforces its own size limits.
    const Limits size_limits{.minimum_restart_lsn = limits.minimum_restart_lsn,
                             .minimum_confirmed_lsn = limits.minimum_confirmed_lsn};
    for (const Command& command : make_invalidations(cluster_slots_, size_limits, now)) {
      submit_command(Scope::kCluster, command);
    }
  }
  finish_event();
}

std::string StateMachine::encode_replicated_state() const {
  return codec::encode(get_replicated_fields(*this), cluster_version_);
}

void StateMachine::restore_replicated_state(std::string_view bytes) {
  cluster_version_ = codec::decode_into(bytes, get_replicated_fields(*this), "the cluster slots");
  apply_local_history_epoch();
}

std::string StateMachine::encode_local_state(const SlotSet& slots) const {
  // Version 1 lacks the epoch, without which the next start would invalidate the valid slots.
  const FormatVersion required_version =
      local_history_epoch_ > 0 && slots.has_valid_slot() ? kFormatVersion2 : kFormatVersion1;
  return codec::encode(get_local_fields(*this, slots),
                       std::max({cluster_version_, restored_local_version_, required_version}));
}

// Lowers each entry of `positions` to the current position of its local slot.
void StateMachine::retain_local_positions(SavedPositions& positions) const {
  for (const auto& [name, slot] : local_slots_.get_slots()) {
    if (slot.needs_wal()) {
      SavedPosition& position = positions[name];
      position.restart_lsn = std::min(position.restart_lsn, slot.restart_lsn);
      position.confirmed_lsn = std::min(position.confirmed_lsn, slot.confirmed_lsn);
    }
  }
}

std::optional<std::string> StateMachine::begin_local_save() {
  std::string bytes = encode_local_state(local_slots_);
  if (bytes == saved_local_slots_) {
    return std::nullopt;
  }
  // If the write fails, either version can be on disk.
  saved_local_slots_.clear();
  saving_positions_.clear();
  retain_local_positions(saving_positions_);
  retain_local_positions(saved_positions_);
  return bytes;
}

void StateMachine::finish_local_save(std::string bytes) {
  saved_local_slots_ = std::move(bytes);
  saved_positions_ = std::move(saving_positions_);
}

void StateMachine::abort_local_save() {
  std::erase_if(saved_positions_, [this](const auto& entry) {
    const Slot* slot = local_slots_.find_slot(entry.first);
    return slot == nullptr || !slot->needs_wal();
  });
}

void StateMachine::restore_local_slots(std::string_view bytes, Lsn oldest_wal_lsn,
                                       Lsn reclaimed_lsn) {
  local_history_epoch_ = 0;  // Version 1 does not store it.
  restored_local_version_ =
      codec::decode_into(bytes, get_local_fields(*this, local_slots_), "the local slots");
  saved_local_slots_ = bytes;
  saved_positions_.clear();
  retain_local_positions(saved_positions_);
  // The creation of a cluster slot that came with a seed or predates an upgrade is not replayed.
  for (const auto& [name, slot] : cluster_slots_.get_slots()) {
    if (slot.state == State::kReady && local_slots_.find_slot(name) != nullptr) {
      ambiguous_names_.try_emplace(name, applied_lsn_);
    }
  }
  apply_local_command({.operation = Operation::kRevokeNode,
                       .session = {node_id_},
                       .time = environment_.get_current_time()});
  // Redo does not repeat a term-start or off record that precedes the checkpoint.
  apply_local_history_epoch();
  local_slots_.apply_deactivation(status_lsn_);
  const Limits limits{.minimum_restart_lsn = oldest_wal_lsn,
                      .minimum_confirmed_lsn = reclaimed_lsn};
  for (const Command& command : make_invalidations(local_slots_, limits, 0)) {
    apply_local_command(command);
  }
}

std::string StateMachine::encode_local_fallback() const {
  return encode_local_state(
      local_slots_.make_invalidated_copy(get_storable_invalidation(Invalidation::kStateCorrupted)));
}

bool StateMachine::has_joined() const {
  return unapplied_requests_.empty() ||
         unapplied_requests_.front().command.operation != Operation::kJoin;
}

uint64_t StateMachine::get_applied_incarnation(NodeId node_id) const {
  const auto sequence = applied_sequences_.find(node_id);
  return sequence == applied_sequences_.end() ? 0 : sequence->second.incarnation;
}

Lsn StateMachine::get_retained_lsn() const {
  Lsn minimum = std::min({cluster_slots_.get_minimum_restart_lsn(),
                          local_slots_.get_minimum_restart_lsn(), get_restart_lsn(kMaxLsn)});
  for (const auto& [name, position] : saved_positions_) {
    minimum = std::min(minimum, position.restart_lsn);
  }
  return minimum;
}

Lsn StateMachine::get_minimum_confirmed_lsn() const {
  Lsn minimum = std::min(cluster_slots_.get_minimum_confirmed_lsn(),
                         local_slots_.get_minimum_confirmed_lsn());
  for (const auto& [name, position] : saved_positions_) {
    minimum = std::min(minimum, position.confirmed_lsn);
  }
  return minimum;
}

std::string StateMachine::encode_state_for_tests() const {
  std::string bytes = encode_local_state(local_slots_) + encode_replicated_state();
  codec::encode(std::tuple(codec::version_1::kVarints, waiting_creations_.size(),
                           last_sequence_number_, primary_term_, writable_term_,
                           static_cast<int>(phase_), std::max(applied_lsn_, appended_status_lsn_),
                           std::max(applied_lsn_, appended_creation_lsn_),
                           std::max(applied_lsn_, activating_creation_lsn_), appended_sequences_),
                kFormatVersion1, bytes);
  for (const Request& request : unapplied_requests_) {
    codec::encode(request.command, cluster_version_, bytes);
  }
  return bytes;
}

}  // namespace walshift::slot
