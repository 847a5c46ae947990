// A request is a key range (two strings) and the least LSN that it may have (8). The reply is the
// term and LSN of a snapshot (8 each), frames of its rows, and an empty frame. A source that meets
// a damaged block closes the connection, and another source continues after the last row.

#include "node/range_repairer.h"

#include <algorithm>

#include "common/injection.h"
#include "common/log.h"
#include "node/node.h"
#include "replication/failure_log.h"
#include "storage/range_repair.h"
#include "transaction/apply/load_tracker.h"
#include "transaction/range_source.h"

namespace walshift::node {
namespace {

constexpr Duration kIdleTimeout = 10s;
constexpr Duration kReplayTimeout = 1s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kAttemptInterval = 1s;

// Rows are written at about a tenth of a reseed's rate, and the node is closed meanwhile.
constexpr uint64_t kMaxRepairedSize = uint64_t{4} << 30;

// Until replay has passed its repaired ranges, a snapshot is no state of the log.
Lsn get_min_consistent_lsn(const storage::Store& store) {
  return store.get_repaired_ranges().get_max_lsn();
}

}  // namespace

void send_key_range(replication::Channel& channel, Node& node) {
  const transaction::Database& database = node.get_database();
  ByteReader request(channel.read_frame(kIdleTimeout), sql_state::kProtocolViolation);
  storage::KeyRange range{std::string(request.read_string()), std::string(request.read_string())};
  const Lsn min_lsn =
      std::max(request.read_fixed<Lsn>(), get_min_consistent_lsn(database.get_store()));
  if (!transaction::has_only_rows(range) && !transaction::has_only_values(range)) {
    throw Error(sql_state::kProtocolViolation, "the requested key range has system keys");
  }
  database.get_applied_watermark().wait_for(min_lsn, make_deadline(kReplayTimeout));
  // The keys of an open transaction's sorted blocks are no state of the log.
  const auto has_open_blocks = [](const transaction::Snapshot& snapshot) {
    return !std::ranges::all_of(snapshot.hidden_versions, &transaction::HiddenVersion::is_aborted);
  };
  transaction::SnapshotPtr snapshot = database.get_snapshot();
  for (const TimePoint deadline = make_deadline(kReplayTimeout); has_open_blocks(*snapshot);
       snapshot = database.get_snapshot()) {
    if (!database.get_applied_watermark().wait_for(snapshot->lsn + 1, deadline) ||
        get_monotonic_time() >= deadline) {
      throw Error(sql_state::kCannotConnectNow, "cannot send rows while a bulk insert commits");
    }
  }
  if (snapshot->lsn < min_lsn) {
    throw Error(sql_state::kCannotConnectNow, "cannot send rows as of {}: replay is at {}",
                format_lsn(min_lsn), format_lsn(snapshot->lsn));
  }
  // After the snapshot, which has no later erasure.
  if (transaction::has_only_values(range) && node.get_slot_service().lacks_slot_wal()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot send external values: this node may lack some that a slot needs");
  }
  transaction::check_no_incomplete_load(database.get_store(), snapshot->rows, range);
  std::string frame;
  ByteWriter(frame).write_fixed(database.get_wal().get_term_at(snapshot->lsn));
  ByteWriter(frame).write_fixed(snapshot->lsn);
  channel.write_frame({}, frame, kIdleTimeout);
  transaction::RangeSource source(database.get_store(), snapshot, std::move(range));
  do {
    runtime::pause_at_injection_point("repair_before_sending");
    runtime::check_interrupts();
    runtime::run_blocking([&] { frame = source.read_frame(); });
    channel.write_frame({}, frame, kIdleTimeout);
  } while (!frame.empty());
}

RangeRepairer::RangeRepairer(Node& node, std::function<void()> request_reopen)
    : node_(node),
      request_reopen_(std::move(request_reopen)),
      worker_("repair", [this] { run_attempts(); }) {}

void RangeRepairer::run_attempts() {
  node_.get_replicator().decline_leadership();
  for (replication::FailureLog failure_log;; runtime::sleep_for(kAttemptInterval)) {
    try {
      storage::Damage damage = storage::locate_damage(node_.get_store());
      if (is_repairable(damage) && !is_current_standby()) {
        // A primary serves its other rows until a standby is fit to succeed it.
        while (!is_current_standby() && !node_.get_replicator().is_reseeding()) {
          runtime::sleep_for(kRetryInterval);
        }
        damage = storage::locate_damage(node_.get_store());
      }
      if (!is_repairable(damage) || node_.get_replicator().is_reseeding()) {
        break;
      }
      repair_ranges(std::move(damage));
      return request_reopen_();
    } catch (const std::exception& exception) {
      runtime::check_interrupts();
      const auto* error = dynamic_cast<const Error*>(&exception);
      failure_log.report_failure(
          "repairing key ranges",
          error != nullptr ? *error : Error(sql_state::kIoError, "{}", exception.what()));
      if (error != nullptr && (error->get_state() == sql_state::kDataCorrupted ||
                               error->get_state() == sql_state::kDiskFull)) {
        break;
      }
      if (node_.get_store().is_frozen()) {
        return request_reopen_();  // Replay continues until the damage is found again.
      }
    }
  }
  reservation_ = {};
  log_warning("stored data is corrupt; the node will replace it with a copy from a peer");
  node_.get_replicator().request_reseed();
}

bool RangeRepairer::is_repairable(const storage::Damage& damage) const {
  // A peer may have erased values that a local slot needs. A reseed invalidates such a slot.
  const bool can_take_values = std::ranges::none_of(
      node_.get_slot_service().list_applied_slots(),
      [](const slot::Slot& slot) { return slot.scope == slot::Scope::kLocal; });
  uint64_t size = 0;
  for (const storage::KeyRange& range : damage.ranges) {
    if (!transaction::has_only_rows(range) &&
        !(can_take_values && transaction::has_only_values(range))) {
      return false;
    }
    size += node_.get_store().estimate_size(range);
  }
  return !damage.ranges.empty() && size <= kMaxRepairedSize &&
         node_.get_cluster_version() >= kFormatVersion4 &&
         !injection::reach_point("repair_by_key_range");
}

// A node that still catches up needs its checkpoints, which end with its replay.
bool RangeRepairer::is_current_standby() const {
  replication::Replicator& replicator = node_.get_replicator();
  const replication::Leadership leadership = replicator.get_status().leadership;
  return !leadership.is_primary && leadership.primary_id != kNoNode &&
         replicator.get_commit_watermark().get_lsn() >=
             replicator.get_catch_up_lsn().value_or(kMaxLsn);
}

// The node is elected if it has the only log that can win, and then needs its replay.
void RangeRepairer::pause_as_standby() const {
  runtime::sleep_for(kRetryInterval);
  if (node_.get_replicator().get_status().leadership.is_primary) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "this node has become the primary");
  }
}

void RangeRepairer::repair_ranges(storage::Damage damage) {
  log_warning("{} table files are corrupt; the node will copy {} key ranges from its peers",
              damage.files.size(), damage.ranges.size());
  // The store must not pass the peers' snapshots, whose rows would undo its later changes.
  node_.get_store().freeze();
  storage::RangeRepair repair(node_.get_store(), std::move(damage));
  replication::Replicator& replicator = node_.get_replicator();
  snapshot_positions_.clear();
  for (std::map<NodeId, replication::FailureLog> failure_logs; repair.find_missing_range();) {
    replication::Status status = replicator.get_status();
    // The primary comes last, to keep the load off it.
    std::ranges::partition(status.peers, [&](const replication::PeerStatus& peer) {
      return peer.id != status.leadership.primary_id;
    });
    for (const replication::PeerStatus& peer : status.peers) {
      try {
        while (peer.is_reachable && repair.find_missing_range()) {
          receive_range(peer.id, repair);
        }
      } catch (const Error& error) {
        runtime::check_interrupts();
        if (error.get_state() == sql_state::kDiskFull) {
          throw;
        }
        failure_logs[peer.id].report_failure(
            fmt::format("copying a key range from node id {}", peer.id), error);
      }
    }
    if (repair.find_missing_range()) {
      pause_as_standby();
    }
  }
  const wal::Wal& wal = node_.get_wal();
  for (const wal::LogPosition& position : snapshot_positions_) {
    const TimePoint deadline = make_deadline(kRetryInterval);
    // In this order: an earlier flush LSN could belong to a tail that has since been replaced.
    while (!replicator.get_commit_watermark().wait_for(position.lsn, deadline) ||
           !wal.get_flush_watermark().wait_for(position.lsn, deadline)) {
      pause_as_standby();
    }
    if (!wal.contains(position)) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "a peer's snapshot at {} in term {} is not part of this node's log",
                  format_lsn(position.lsn), position.term);
    }
  }
  repair.complete();
  runtime::pause_at_injection_point("repair_before_reopening");
}

void RangeRepairer::receive_range(NodeId source_id, storage::RangeRepair& repair) {
  const storage::Store& store = node_.get_store();
  const Lsn min_lsn = std::max(store.get_applied_lsn(), get_min_consistent_lsn(store));
  const storage::KeyRange range = repair.find_missing_range().value();
  std::string request;
  ByteWriter writer(request);
  writer.write_string(range.begin);
  writer.write_string(range.end);
  writer.write_fixed(min_lsn);
  replication::Channel channel =
      node_.get_replicator().connect_to_peer(source_id, replication::ChannelPurpose::kKeyRange);
  channel.write_frame({}, request, kIdleTimeout);
  ByteReader reply(channel.read_frame(kIdleTimeout), sql_state::kProtocolViolation);
  const wal::LogPosition position{reply.read_fixed<Term>(), reply.read_fixed<Lsn>()};
  if (position.lsn < min_lsn) {
    throw Error(sql_state::kProtocolViolation, "a peer's snapshot is at {}, before {}",
                format_lsn(position.lsn), format_lsn(min_lsn));
  }
  std::string_view frame = channel.read_frame(kIdleTimeout);
  snapshot_positions_.push_back(position);
  for (repair.add_rows(frame, position.lsn); !frame.empty(); repair.add_rows(frame, position.lsn)) {
    runtime::check_interrupts();
    frame = channel.read_frame(kIdleTimeout);
    reserve_disk_space(repair, frame.size());
  }
}

// The installation writes all rows again, and the node cannot open without it. A reseed needs no
// such space, because it can replace the row store.
void RangeRepairer::reserve_disk_space(const storage::RangeRepair& repair, size_t frame_size) {
  reservation_ = {};
  reservation_ =
      node_.get_disk_ledger().reserve_space(disk::Use::kSeed, repair.get_size() + (2 * frame_size));
}

}  // namespace walshift::node
