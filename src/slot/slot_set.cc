#include "slot/slot_set.h"

#include <algorithm>

namespace walshift::slot {
namespace {

bool is_available(const Slot& slot, SessionId session) {
  return slot.state == State::kReady && !slot.holder.is_set() &&
         (!slot.owner.is_set() || slot.owner == session);
}

bool is_permitted(const Slot& slot, const Command& command) {
  const std::vector<Oid>& oids = command.permitted_role_oids;
  return oids.empty() || slot.owner_role_oid == kInvalidOid ||
         std::ranges::find(oids, slot.owner_role_oid) != oids.end();
}

bool is_being_created(const Slot& slot, SessionId session) {
  return slot.state != State::kReady && slot.owner == session;
}

void start_slot(Slot& slot, SlotPosition position) {
  slot.state = State::kCreating;
  slot.activation_lsn = position.activation_lsn;
  slot.restart_lsn = position.restart_lsn;
  slot.confirmed_lsn = position.lsn;
  slot.start_lsn = position.is_version_3 ? position.lsn : kInvalidLsn;
}

void invalidate_slot(Slot& slot, Invalidation invalidation, Lsn lsn) {
  slot.invalidation = invalidation;
  slot.invalidation_lsn = lsn;
}

void release_slot(Slot& slot, WallTime time) {
  slot.holder = {};
  slot.is_release_pending = false;
  slot.inactive_since = time;
}

Outcome persist_slot(Slot& slot, const Command& command) {
  if (slot.state != State::kCreating || slot.owner != command.session) {
    return Outcome::kAborted;
  }
  if (!slot.is_valid()) {
    return Outcome::kInvalidated;
  }
  slot.state = State::kReady;
  slot.inactive_since = command.time;
  if (!slot.is_temporary) {
    slot.owner = {};
  }
  return Outcome::kSuccess;
}

Outcome acquire_slot(Slot& slot, const Command& command) {
  if (!slot.is_valid()) {
    return Outcome::kInvalidated;
  }
  if (!is_available(slot, command.session)) {
    return Outcome::kInUse;
  }
  slot.holder = command.session;
  slot.role_oid = command.role_oid;
  slot.was_used = slot.create_record_lsn != kInvalidLsn || slot.start_lsn != kInvalidLsn;
  return Outcome::kSuccess;
}

Outcome add_backfill_request(Slot& slot, const BackfillRequest& request, Lsn end_lsn) {
  if (slot.create_record_lsn != request.slot_create_lsn) {
    return Outcome::kNotFound;
  }
  slot.last_backfill_lsn = end_lsn;
  return slot.is_valid() ? Outcome::kSuccess : Outcome::kInvalidated;
}

// A copy delivers what its source would, so the source's unconfirmed requests apply to it.
void inherit_backfill(Slot& copy, const Slot& source) {
  copy.backfill = source.backfill;
  copy.last_backfill_lsn = source.last_backfill_lsn;
  copy.backfill_sources = source.backfill_sources;
  copy.backfill_sources.push_back(
      {source.name, source.create_record_lsn, source.last_backfill_lsn});
  std::erase_if(copy.backfill_sources,
                [&](const BackfillSource& entry) { return entry.end_lsn <= copy.confirmed_lsn; });
}

// A command can wait behind a partition for any time after its session has ended.
Outcome check_drop(const Slot& slot, const Command& command) {
  if (slot.create_record_lsn > command.confirmed_lsn || (command.is_rollback && slot.was_used)) {
    return Outcome::kOutdated;
  }
  return is_available(slot, command.session) ? Outcome::kSuccess : Outcome::kInUse;
}

// Other commands can be logged between the decision to invalidate and its record.
bool is_invalidation_current(const Slot& slot, const Command& command) {
  if (!slot.needs_wal()) {
    return false;
  }
  if (command.invalidation == Invalidation::kIdleTimeout) {
    return !slot.is_active() && slot.inactive_since == command.time;
  }
  return slot.restart_lsn < command.restart_lsn;
}

}  // namespace

Result SlotSet::apply_command(const Command& command, SlotPosition position) {
  switch (command.operation) {
    case Operation::kCreate:
      return create_slot(command, position);
    case Operation::kEndSession:
    case Operation::kRevokeNode:
    case Operation::kJoin:
      end_sessions(command);
      return {};
    case Operation::kRestore:
      end_sessions(command);
      invalidate_slots(Invalidation::kRestored, position.lsn);
      return {};
    case Operation::kSync:
      return {.slot = {.restart_lsn = command.restart_lsn}};
    default:
      return update_slot(command, position);
  }
}

// Applies a command that names an existing slot.
Result SlotSet::update_slot(const Command& command, SlotPosition position) {
  const auto entry = slots_.find(command.name);
  if (entry == slots_.end()) {
    return {command.operation == Operation::kPersist ? Outcome::kAborted : Outcome::kNotFound,
            {.name = command.name}};
  }
  Slot& slot = entry->second;
  if (!is_permitted(slot, command)) {
    return {Outcome::kNotPermitted, slot};
  }
  Outcome outcome = Outcome::kSuccess;
  bool is_removed = false;
  switch (command.operation) {
    case Operation::kPersist:
      outcome = persist_slot(slot, command);
      break;
    case Operation::kAcquire:
      outcome = acquire_slot(slot, command);
      break;
    case Operation::kAdvance:
      if (slot.holder == command.session && slot.is_valid()) {
        slot.raise_positions(command.restart_lsn, command.confirmed_lsn, command.backfill);
        slot.is_release_pending |= command.is_release_pending;
      }
      break;
    case Operation::kRelease:
      is_removed = is_being_created(slot, command.session);
      if (slot.holder == command.session) {
        release_slot(slot, command.time);
      }
      break;
    case Operation::kDrop:
      outcome = check_drop(slot, command);
      is_removed = outcome == Outcome::kSuccess;
      break;
    case Operation::kInvalidate:
      if (is_invalidation_current(slot, command)) {
        invalidate_slot(slot, command.invalidation, position.lsn);
      }
      break;
    case Operation::kBackfill:
      outcome = add_backfill_request(slot, command.backfill_request, position.lsn);
      break;
    case Operation::kSetOwner:
      slot.owner_role_oid = command.owner_role_oid;
      break;
    case Operation::kCancel:
    case Operation::kTerminate:
      if (slot.state != State::kReady || slot.get_active_session() != command.target) {
        outcome = Outcome::kNotFound;
      } else if (command.operation == Operation::kTerminate) {
        slot.is_release_pending = true;
      }
      break;
    default:
      break;
  }
  Result result{outcome, slot};
  if (is_removed) {
    slots_.erase(entry);
  }
  return result;
}

Result SlotSet::create_slot(const Command& command, SlotPosition position) {
  Slot slot{.name = command.name,
            .plugin = command.plugin,
            .scope = scope_,
            .is_temporary = command.is_temporary,
            .owner = command.session,
            .role_oid = command.role_oid,
            .backfill = command.backfill,
            .shard = command.shard,
            .has_ddl_messages = command.has_ddl_messages,
            .owner_role_oid = command.owner_role_oid};
  if (position.is_version_3 && scope_ == Scope::kCluster) {
    slot.create_record_lsn = position.lsn;
  }
  if (const auto entry = slots_.find(command.name); entry != slots_.end()) {
    // The refusal tells a client that the slot exists, so no rollback may remove it afterwards.
    entry->second.was_used |= position.is_version_4;
    return {Outcome::kDuplicateName, entry->second};
  }
  if (slots_.size() >= kMaxSlotCount) {
    return {Outcome::kLimitReached, slot};
  }
  if (!command.source_name.empty()) {
    const Slot* source = find_slot(command.source_name);
    if (source == nullptr || source->state != State::kReady) {
      return {Outcome::kNotFound, {.name = command.source_name}};
    }
    if (!is_permitted(*source, command)) {
      return {Outcome::kNotPermitted, *source};
    }
    if (!source->is_valid()) {
      return {Outcome::kInvalidated, *source};
    }
    start_slot(slot, {source->confirmed_lsn, source->restart_lsn, source->activation_lsn});
    slot.start_lsn = source->start_lsn;
    slot.shard = command.shard.is_set() ? command.shard : source->shard;
    slot.has_ddl_messages |= source->has_ddl_messages;
    inherit_backfill(slot, *source);
  } else if (position.activation_lsn != kInvalidLsn) {
    start_slot(slot, position);
  }
  slots_.emplace(slot.name, slot);
  return {Outcome::kSuccess, slot};
}

void SlotSet::end_sessions(const Command& command) {
  std::erase_if(slots_, [&](const auto& entry) {
    return entry.second.owner.is_set() && is_session_ended(entry.second, command);
  });
  for (auto& [name, slot] : slots_) {
    if (is_session_ended(slot, command)) {
      release_slot(slot, command.time);
    }
  }
}

void SlotSet::apply_activation(SlotPosition position) {
  for (auto& [name, slot] : slots_) {
    if (slot.state == State::kRequested) {
      start_slot(slot, position);
    }
  }
}

void SlotSet::apply_deactivation(Lsn lsn) {
  std::erase_if(slots_, [&](const auto& entry) {
    return entry.second.state == State::kCreating && entry.second.activation_lsn < lsn;
  });
  for (auto& [name, slot] : slots_) {
    if (slot.state == State::kReady && slot.is_valid() && slot.activation_lsn < lsn) {
      invalidate_slot(slot, Invalidation::kWalLevelInsufficient, lsn);
    }
  }
}

void SlotSet::invalidate_slots(Invalidation invalidation, Lsn lsn) {
  for (auto& [name, slot] : slots_) {
    if (slot.is_valid()) {
      invalidate_slot(slot, invalidation, lsn);
    }
  }
}

bool SlotSet::skip_to_position(std::string_view name, Lsn start_lsn, SlotPosition position) {
  const auto entry = slots_.find(name);
  if (entry == slots_.end() || !entry->second.is_valid() || !entry->second.holder.is_set()) {
    return false;
  }
  Slot& slot = entry->second;
  if (slot.restart_lsn == slot.confirmed_lsn) {
    slot.restart_lsn = position.restart_lsn;
  }
  slot.confirmed_lsn = position.lsn;
  slot.skip_start_lsn = start_lsn;
  return true;
}

SlotSet SlotSet::make_invalidated_copy(Invalidation invalidation) const {
  SlotSet copy(scope_);
  for (const auto& [name, slot] : slots_) {
    if (!slot.owner.is_set()) {
      copy.slots_[name] = {.name = name,
                           .plugin = slot.plugin,
                           .scope = scope_,
                           .state = State::kReady,
                           .invalidation = invalidation};
    }
  }
  return copy;
}

void SlotSet::remove_slots_in_state(State state) {
  std::erase_if(slots_, [&](const auto& entry) { return entry.second.state == state; });
}

const Slot* SlotSet::find_slot(std::string_view name) const {
  const auto entry = slots_.find(name);
  return entry == slots_.end() ? nullptr : &entry->second;
}

// Backwards, because maintenance invalidates in name order and each of its records calls this.
const Slot* SlotSet::find_valid_slot() const {
  const auto entry = std::find_if(slots_.rbegin(), slots_.rend(),
                                  [](const auto& entry) { return entry.second.is_valid(); });
  return entry == slots_.rend() ? nullptr : &entry->second;
}

Lsn SlotSet::get_minimum_lsn(Lsn Slot::* position) const {
  Lsn minimum = kMaxLsn;
  for (const auto& [name, slot] : slots_) {
    if (slot.needs_wal()) {
      minimum = std::min(minimum, slot.*position);
    }
  }
  return minimum;
}

}  // namespace walshift::slot
