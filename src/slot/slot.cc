#include "slot/slot.h"

#include "slot/field_codec.h"

namespace walshift::slot {
namespace {

constexpr size_t kMaxNameLength = 63;

auto tie_fields(auto& slot) {
  return std::tie(slot.name, slot.plugin, slot.scope, slot.state, slot.is_temporary,
                  slot.owner.node_id, slot.owner.process_id, slot.holder.node_id,
                  slot.holder.process_id, slot.activation_lsn, slot.restart_lsn, slot.confirmed_lsn,
                  slot.invalidation, slot.invalidation_lsn, slot.inactive_since);
}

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
    case Invalidation::kNone:
      break;
  }
  return {};
}

void encode_slot(const Slot& slot, ByteWriter& writer) { write_fields(writer, tie_fields(slot)); }

Slot decode_slot(ByteReader& reader) {
  Slot slot;
  read_fields(reader, tie_fields(slot));
  return slot;
}

void validate_slot_name(std::string_view name) {
  if (name.empty()) {
    throw Error(sql_state::kInvalidName, "replication slot name \"\" is too short");
  }
  if (name.size() > kMaxNameLength) {
    throw Error(sql_state::kNameTooLong, "replication slot name \"{}\" is too long", name);
  }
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
