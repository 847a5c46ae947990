#include "node/slot_event_log.h"

#include "common/log.h"

namespace walshift::node {
namespace {

constexpr slot::Scope kScopes[] = {slot::Scope::kCluster, slot::Scope::kLocal};

std::string_view describe_invalidation(slot::Invalidation invalidation) {
  switch (invalidation) {
    case slot::Invalidation::kWalRemoved:
      return "its WAL exceeded max_slot_wal_keep_size or the disk space of a node, or is "
             "unreadable";
    case slot::Invalidation::kIdleTimeout:
      return "it was inactive for longer than idle_replication_slot_timeout";
    case slot::Invalidation::kWalLevelInsufficient:
      return "the primary ended rich mode, which a standby's local slot does not keep on";
    case slot::Invalidation::kRestored:
      return "the cluster was restored from a backup";
    case slot::Invalidation::kHistoryLost:
      return "an operator accepted a possible loss of committed WAL";
    case slot::Invalidation::kStateCorrupted:
      return "the file local_slots was corrupt or missing";
    case slot::Invalidation::kRowFilterFailed:
      return "the row filter of a publication raised an error for a row";
    case slot::Invalidation::kNone:
      break;
  }
  return {};
}

}  // namespace

void SlotEventLog::log_invalidations() {
  std::erase_if(logged_invalidations_, [this](const auto& entry) {
    const auto& [scope, name, lsn] = entry;
    const slot::Slot* slot = state_machine_.get_slot_set(scope).find_slot(name);
    return slot == nullptr || slot->is_valid() || slot->invalidation_lsn != lsn;
  });
  for (const slot::Scope scope : kScopes) {
    for (const auto& [name, slot] : state_machine_.get_slot_set(scope).get_slots()) {
      log_invalidation(slot);
    }
  }
}

void SlotEventLog::log_invalidation(const slot::Slot& slot) {
  if (!slot.is_valid() &&
      logged_invalidations_.emplace(slot.scope, slot.name, slot.invalidation_lsn).second) {
    log_warning("slot \"{}\" was invalidated at LSN {} ({}): {}", slot.name,
                format_lsn(slot.invalidation_lsn), get_invalidation_name(slot.invalidation),
                describe_invalidation(slot.invalidation));
  }
}

void SlotEventLog::track_valid_slot() {
  if (valid_slot_) {
    const slot::Slot* slot =
        state_machine_.get_slot_set(valid_slot_->scope).find_slot(valid_slot_->name);
    if (slot != nullptr && slot->is_valid()) {
      return;
    }
    removal_cause_ = fmt::format(" after slot \"{}\" was {}", valid_slot_->name,
                                 slot == nullptr ? "dropped" : "invalidated");
    valid_slot_.reset();
  }
  for (const slot::Scope scope : kScopes) {
    if (const slot::Slot* slot = state_machine_.get_slot_set(scope).find_valid_slot()) {
      valid_slot_ = *slot;
      return;
    }
  }
}

void SlotEventLog::log_switch(bool is_rich, Lsn end_lsn) {
  if (const std::optional<TimePoint> start_time = std::exchange(switch_start_time_, {})) {
    switch_durations_[is_rich].record_duration(get_monotonic_time() - *start_time);
  }
  track_valid_slot();
  if (is_rich) {
    log_info("effective_wal_level is logical from LSN {}: {} was requested", format_lsn(end_lsn),
             valid_slot_ ? fmt::format("slot \"{}\"", valid_slot_->name) : "a slot on the primary");
  } else {
    log_info("effective_wal_level is replica from LSN {}: the primary has no valid slot{}",
             format_lsn(end_lsn), removal_cause_);
  }
  removal_cause_.clear();
}

}  // namespace walshift::node
