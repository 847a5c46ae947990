#include "slot/slot.h"

#include <algorithm>

namespace walshift::slot {
namespace {

constexpr size_t kMaxNameLength = 63;

}  // namespace

std::string_view get_invalidation_name(Invalidation invalidation) {
  switch (invalidation) {
    case Invalidation::kWalLevelInsufficient:
      return "wal_level_insufficient";
    case Invalidation::kWalRemoved:
      return "wal_removed";
    case Invalidation::kIdleTimeout:
      return "idle_timeout";
    case Invalidation::kRestored:
      return "restored_from_backup";
    case Invalidation::kHistoryLost:
      return "history_lost";
    case Invalidation::kStateCorrupted:
      return "state_corrupted";
    case Invalidation::kRowFilterFailed:
      return "row_filter_failed";
    case Invalidation::kNone:
      break;
  }
  return {};
}

void Slot::raise_positions(Lsn new_restart_lsn, Lsn new_confirmed_lsn,
                           const BackfillState& new_backfill) {
  restart_lsn = std::max(restart_lsn, new_restart_lsn);
  if (new_confirmed_lsn > confirmed_lsn) {
    confirmed_lsn = new_confirmed_lsn;
    skip_start_lsn = kInvalidLsn;
    backfill = new_backfill;
  }
}

void check_slot_name_length(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    throw Error(sql_state::kNameTooLong, "replication slot name is too long: {} bytes, limit {}",
                name.size(), kMaxNameLength);
  }
}

void validate_slot_name(std::string_view name) {
  if (name.empty()) {
    throw Error(sql_state::kInvalidName, "replication slot name \"\" is too short");
  }
  check_slot_name_length(name);
  if (name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string_view::npos) {
    throw Error(sql_state::kInvalidName, "replication slot name \"{}\" contains invalid character",
                name)
        .with_hint(
            "Replication slot names may only contain lower case letters, numbers, and the "
            "underscore character.");
  }
  if (name == "pg_conflict_detection") {
    throw Error(sql_state::kReservedName, "replication slot name \"{}\" is reserved", name);
  }
}

}  // namespace walshift::slot
