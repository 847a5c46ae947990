#include "slot/command.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "common/codec.h"

namespace walshift::slot {
namespace {

constexpr std::array kOperationNames = {"create",      "persist",   "acquire",    "advance",
                                        "release",     "drop",      "invalidate", "end_session",
                                        "revoke_node", "join",      "sync",       "restore",
                                        "cancel",      "terminate", "backfill",   "set_owner"};
static_assert(kOperationNames.size() == static_cast<size_t>(Operation::kSetOwner) + 1);

std::string_view get_prevention_hint(Invalidation invalidation) {
  switch (invalidation) {
    case Invalidation::kWalLevelInsufficient:
      return " To prevent this, create it with logical_slot_scope = cluster.";
    case Invalidation::kWalRemoved:
      return " To prevent this, raise max_slot_wal_keep_size or add disk space.";
    case Invalidation::kIdleTimeout:
      return " To prevent this, raise idle_replication_slot_timeout.";
    case Invalidation::kRowFilterFailed:
      return " First correct the row filter that the server log names.";
    default:
      return "";
  }
}

Error make_invalidation_error(const Slot& slot) {
  return Error(sql_state::kObjectNotInPrerequisiteState,
               "can no longer access replication slot \"{}\"", slot.name)
      .with_detail(
          fmt::format("This replication slot has been invalidated due to \"{}\" at LSN {}.",
                      get_invalidation_name(slot.invalidation), format_lsn(slot.invalidation_lsn)))
      .with_hint(fmt::format("Drop the slot, create it again and reload the consumer from a new "
                             "snapshot.{}",
                             get_prevention_hint(slot.invalidation)));
}

}  // namespace

std::string encode_command(const Command& command, FormatVersion version) {
  return codec::encode(command, version);
}

Command decode_command(std::string_view payload) {
  return codec::decode<Command>(payload, "a slot operation");
}

bool is_backfill_command(std::string_view payload) try {
  ByteReader reader(payload);
  if (codec::internal::read_version(reader) < kFormatVersion4) {
    return false;
  }
  const std::string_view message = reader.read_string();
  protozero::pbf_reader fields(message.data(), message.size());
  return fields.next() && fields.tag() == 1 &&
         fields.wire_type() == protozero::pbf_wire_type::varint &&
         fields.get_uint64() == static_cast<uint64_t>(Operation::kBackfill);
} catch (...) {
  codec::internal::rethrow_decoding_error("a slot operation", sql_state::kDataCorrupted);
}

bool is_backfill_addressee(const Slot& slot, const Command& command, Lsn end_lsn) {
  const auto is_named = [&](const BackfillSource& source) {
    return source.name == command.name && end_lsn <= source.end_lsn &&
           source.create_record_lsn == command.backfill_request.slot_create_lsn;
  };
  return slot.scope == Scope::kCluster && (is_named({slot.name, slot.create_record_lsn, kMaxLsn}) ||
                                           std::ranges::any_of(slot.backfill_sources, is_named));
}

bool is_session_ended(const Slot& slot, const Command& command) {
  const SessionId session = slot.get_active_session();
  if (command.operation == Operation::kRestore) {
    return session.is_set();
  }
  if (command.operation == Operation::kEndSession) {
    return session == command.session;
  }
  const bool is_kept = command.is_temporary && slot.is_temporary && slot.state == State::kReady;
  return !is_kept && session.node_id == command.session.node_id;
}

std::string describe_command(const Command& command) {
  std::string text = kOperationNames[static_cast<size_t>(command.operation)];
  if (!command.name.empty()) {
    // Only a creation validates the name, so it can contain a line break.
    text += " slot=" + absl::CEscape(command.name);
  }
  if (command.session.is_set()) {
    text += fmt::format(" node={} pid={}", command.session.node_id, command.session.process_id);
  }
  if (command.operation == Operation::kAdvance) {
    text += " confirmed_lsn=" + format_lsn(command.confirmed_lsn);
  }
  if (command.operation == Operation::kInvalidate) {
    text += fmt::format(" reason={}", get_invalidation_name(command.invalidation));
  }
  if (command.operation == Operation::kBackfill) {
    constexpr std::array kActionNames = {"start", "chunk", "resync"};
    const BackfillRequest& request = command.backfill_request;
    text += fmt::format(" action={} table_oid={}",
                        kActionNames[static_cast<size_t>(request.action)], request.table_oid);
  }
  return text;
}

Slot unwrap_result(Result result) {
  const Slot& slot = result.slot;
  switch (result.outcome) {
    case Outcome::kSuccess:
      break;
    case Outcome::kNotFound:
    case Outcome::kOutdated:
      throw Error(sql_state::kUndefinedObject, "replication slot \"{}\" does not exist", slot.name);
    case Outcome::kDuplicateName:
      throw Error(sql_state::kDuplicateObject, "replication slot \"{}\" already exists", slot.name);
    case Outcome::kLimitReached:
      throw Error(sql_state::kConfigurationLimitExceeded, "all {} replication slots are in use",
                  kMaxSlotCount)
          .with_hint("Drop a slot that is no longer needed.");
    case Outcome::kInUse:
      throw Error(sql_state::kObjectInUse, "replication slot \"{}\" is active for PID {}",
                  slot.name, slot.get_active_session().process_id)
          .with_detail(
              fmt::format("That session runs on node {}.", slot.get_active_session().node_id));
    case Outcome::kNotPermitted:
      throw Error(sql_state::kInsufficientPrivilege, "must be owner of replication slot \"{}\"",
                  slot.name)
          .with_hint("A superuser can change the owner with walshift_set_slot_owner.");
    case Outcome::kInvalidated:
      throw make_invalidation_error(slot);
    case Outcome::kLevelInsufficient:
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "logical decoding on standby requires \"effective_wal_level\" >= \"logical\" on "
                  "the primary")
          .with_hint(
              "Create the slot with logical_slot_scope = cluster, or create a slot on the primary "
              "first.");
    case Outcome::kAborted:
      throw Error(sql_state::kSerializationFailure,
                  "creation of replication slot \"{}\" was aborted", slot.name)
          .with_detail(
              "The primary changed or lost contact with this node, or logical decoding was turned "
              "off.")
          .with_hint("Retry the creation.");
  }
  return std::move(result.slot);
}

}  // namespace walshift::slot
