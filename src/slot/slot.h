#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/codec_fields.h"
#include "common/error.h"
#include "common/identifiers.h"
#include "slot/backfill.h"
#include "slot/shard.h"

namespace walshift::slot {

// The limit applies to each scope separately.
inline constexpr size_t kMaxSlotCount = 10'000;

enum class Scope : uint8_t { kCluster, kLocal };

enum class State : uint8_t {
  kRequested,  // Waits for the on record, and has no position yet.
  kCreating,   // Has its start position, and is removed unless its owner persists it.
  kReady,
};

enum class Invalidation : uint8_t {
  kNone,
  kWalLevelInsufficient,
  kWalRemoved,
  kIdleTimeout,
  kRestored,
  kHistoryLost,
  kStateCorrupted,
  kRowFilterFailed,
};

constexpr bool is_defined(Scope scope, FormatVersion) { return scope <= Scope::kLocal; }
constexpr bool is_defined(State state, FormatVersion) { return state <= State::kReady; }
constexpr bool is_defined(Invalidation invalidation, FormatVersion version) {
  if (version >= kFormatVersion4) {
    return invalidation <= Invalidation::kRowFilterFailed;
  }
  return invalidation <=
         (version == kFormatVersion1 ? Invalidation::kRestored : Invalidation::kStateCorrupted);
}

// Returns the value of pg_replication_slots.invalidation_reason; empty for kNone.
std::string_view get_invalidation_name(Invalidation invalidation);

// Identifies a client session in the cluster.
struct SessionId {
  NodeId node_id = kNoNode;
  int32_t process_id = 0;

  bool is_set() const { return node_id != kNoNode; }
  bool operator==(const SessionId&) const = default;
  auto get_fields() { return std::tie(node_id, process_id); }
};

struct Slot {
  std::string name;
  std::string plugin;
  Scope scope = Scope::kCluster;
  State state = State::kRequested;
  bool is_temporary = false;
  SessionId owner;   // Set until the slot is ready; always set for a temporary slot.
  SessionId holder;  // The session that has acquired the slot.

  Lsn activation_lsn = kInvalidLsn;  // The end of the on record that the slot depends on.
  // A record boundary at or before confirmed_lsn and the begin record of each transaction open
  // there.
  Lsn restart_lsn = kInvalidLsn;
  Lsn confirmed_lsn = kInvalidLsn;  // Transactions that end after it are delivered.

  Invalidation invalidation = Invalidation::kNone;
  Lsn invalidation_lsn = kInvalidLsn;
  WallTime inactive_since = 0;

  Oid role_oid = kInvalidOid;  // The login role of the active session; kInvalidOid if unknown.
  // The active session is about to release the slot, so other sessions wait instead of failing.
  bool is_release_pending = false;
  // If set, the slot has advanced by itself over the slot records from here to confirmed_lsn.
  Lsn skip_start_lsn = kInvalidLsn;

  // Both are kInvalidLsn for a slot from before cluster version 3.
  Lsn create_record_lsn = kInvalidLsn;  // Its end. Distinguishes cluster slots of one name.
  Lsn start_lsn = kInvalidLsn;          // The first confirmed_lsn; for a copy, its source's.
  bool was_used = false;  // It was acquired or, from version 4, has refused another creation.

  BackfillState backfill;               // At confirmed_lsn.
  Lsn last_backfill_lsn = kInvalidLsn;  // The end of the last request that applies to the slot.
  std::vector<BackfillSource> backfill_sources;
  Shard shard;
  bool has_ddl_messages = false;
  // The role that may use the slot. Any role may use one from before cluster version 4.
  Oid owner_role_oid = kInvalidOid;

  // Lower values have no effect. `new_backfill` is the state at `new_confirmed_lsn`.
  void raise_positions(Lsn new_restart_lsn, Lsn new_confirmed_lsn,
                       const BackfillState& new_backfill);

  bool is_valid() const { return invalidation == Invalidation::kNone; }
  bool needs_wal() const { return is_valid() && state != State::kRequested; }
  SessionId get_active_session() const { return owner.is_set() ? owner : holder; }
  bool is_active() const { return get_active_session().is_set(); }
  bool operator==(const Slot&) const = default;

  const std::string& get_key() const { return name; }
  auto get_fields() {
    return std::tie(name, plugin, scope, state, is_temporary, owner, holder, activation_lsn,
                    restart_lsn, confirmed_lsn, invalidation, invalidation_lsn, inactive_since,
                    codec::kSinceVersion2, role_oid, is_release_pending, skip_start_lsn,
                    codec::kSinceVersion3, create_record_lsn, start_lsn, was_used,
                    codec::kSinceVersion4, backfill, last_backfill_lsn, backfill_sources, shard,
                    has_ddl_messages, owner_role_oid);
  }
};

// Throws 42622 if no slot can have a name as long as `name`.
void check_slot_name_length(std::string_view name);

// Throws 42602, 42622 or 42939 unless PostgreSQL accepts `name` for a new slot.
void validate_slot_name(std::string_view name);

}  // namespace walshift::slot
