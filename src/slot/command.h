#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "slot/slot.h"

namespace walshift::slot {

// The values are part of the WAL format.
enum class Operation : uint8_t {
  kCreate,      // Adds `name`, owned by `session`; at the position of `source_name` if that is set.
  kPersist,     // Makes the slot that `session` is creating ready.
  kAcquire,     // Makes `session` the holder.
  kAdvance,     // Raises the positions if `session` is the holder.
  kRelease,     // Undoes a kAcquire or an unpersisted kCreate of `session`, if it took effect.
  kDrop,        // Removes the slot unless it is in use, or was created after `confirmed_lsn`.
  kInvalidate,  // Applies `invalidation` unless the slot was used since the decision.
  kEndSession,  // Removes what `session` owns and releases what it holds.
  kRevokeNode,  // kEndSession for every session of `session.node_id`.
  kJoin,        // The first command of an incarnation. Acts as kRevokeNode.
  kSync,     // No effect. Is logged after the primary has reacted to the log up to `confirmed_lsn`.
  kRestore,  // Begins a cluster restored from a backup: ends all sessions, invalidates all slots.
  kCancel,   // Cancels the statement of `target` if that is the slot's active session.
  kTerminate,  // Ends `target` if that is the slot's active session.
  kBackfill,   // Logs `backfill_request` for the readers of the slot.
  kSetOwner,   // Assigns `owner_role_oid`.
};

constexpr bool is_defined(Operation operation, FormatVersion version) {
  if (version >= kFormatVersion4) {
    return operation <= Operation::kSetOwner;
  }
  return operation <= (version == kFormatVersion1 ? Operation::kRestore : Operation::kTerminate);
}

// A slot operation. It is the payload of a kSlot record and of a message to the primary.
struct Command {
  Operation operation = Operation::kSync;
  SessionId session;
  std::string name;  // kSync before version 4: a local slot that is about to take a snapshot.
  std::string plugin;
  std::string source_name;
  bool is_temporary = false;  // kRevokeNode, from version 4: keeps the finished temporary slots.
  // kSync: if set, the primary logs PublicationEvents::find_outdated_write of it instead, which
  // becomes the restart_lsn of the result.
  Lsn restart_lsn = kInvalidLsn;
  Lsn confirmed_lsn = kInvalidLsn;
  Invalidation invalidation = Invalidation::kNone;
  WallTime time = 0;  // kInvalidate: the slot's inactive_since at the decision.

  // Numbers the commands of one incarnation of `session.node_id` from 1. The sequence number is 0
  // for the primary's own decisions, which are never retransmitted.
  uint64_t sequence_number = 0;
  uint64_t incarnation = 0;
  uint64_t previous_incarnation = 0;  // kJoin only.

  Oid role_oid = kInvalidOid;       // kCreate and kAcquire: the login role of `session`.
  bool is_release_pending = false;  // kAdvance: sets Slot::is_release_pending.
  // kAdvance: if only slot records follow `confirmed_lsn`, they count as confirmed too, until the
  // next other record or the release. Otherwise each confirmation would leave a record to confirm.
  bool is_caught_up = false;
  SessionId target;
  bool is_rollback = false;  // kDrop: undoes a creation, unless Slot::was_used is set.

  BackfillState backfill;  // kCreate and kAdvance: the state at the new confirmed_lsn.
  BackfillRequest backfill_request;
  Shard shard;                       // kCreate. Without one, a copy has its source's.
  bool has_ddl_messages = false;     // kCreate. A copy also has those of its source.
  Oid owner_role_oid = kInvalidOid;  // kCreate and kSetOwner.
  // Unless it is empty, the command applies only to a slot or source of one of these roles, or
  // none.
  std::vector<Oid> permitted_role_oids;

  auto get_fields() {
    return std::tie(codec::version_1::kVarints, operation, session, name, plugin, source_name,
                    is_temporary, restart_lsn, confirmed_lsn, invalidation, time, sequence_number,
                    incarnation, previous_incarnation, codec::kSinceVersion2, role_oid,
                    is_release_pending, is_caught_up, target, codec::kSinceVersion3, is_rollback,
                    codec::kSinceVersion4, backfill, backfill_request, shard, has_ddl_messages,
                    owner_role_oid, permitted_role_oids);
  }
};

std::string encode_command(const Command& command, FormatVersion version);
Command decode_command(std::string_view payload);

// True for Operation::kBackfill. Every stream asks this of every slot record, so it decodes only
// the first field.
bool is_backfill_command(std::string_view payload);

// True if the kBackfill `command`, whose record ends at `end_lsn`, applies to `slot`.
bool is_backfill_addressee(const Slot& slot, const Command& command, Lsn end_lsn);

// True if `command`, which ends sessions, takes `slot` from its active session.
bool is_session_ended(const Slot& slot, const Command& command);

// Returns one line for `walshift wal dump`.
std::string describe_command(const Command& command);

enum class Outcome : uint8_t {
  kSuccess,
  kNotFound,
  kDuplicateName,
  kLimitReached,
  kInUse,
  kInvalidated,
  kLevelInsufficient,  // Local scope needs rich mode, which only a primary can turn on.
  kAborted,            // A term change or a revocation removed the unfinished slot.
  kOutdated,           // kDrop: the slot is newer than the command.
  kNotPermitted,
};

struct Result {
  Outcome outcome = Outcome::kSuccess;
  Slot slot;  // The slot that the outcome refers to; only the name if there is none.
};

// Returns the slot of a successful `result`, and throws the error of any other.
Slot unwrap_result(Result result);

}  // namespace walshift::slot
