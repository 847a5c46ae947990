#include "node/disk_monitor.h"

#include <numeric>

#include "common/arithmetic.h"
#include "common/corruption.h"
#include "common/log.h"
#include "node/archiver.h"
#include "node/disk_space.h"
#include "node/node.h"
#include "node/quarantine.h"
#include "transaction/apply/value_reclaimer.h"
#include "transaction/database.h"

namespace walshift::node {

constexpr Duration kDiskCheckInterval = 200ms;
// Covers a checkpoint and the removal of its WAL.
constexpr Duration kMaxStreamPause = 10s;
constexpr Duration kReportInterval = 1s;
// Even a full disk retains the WAL of members and archives that keep up.
constexpr uint64_t kMinPeerWalKeepSize = uint64_t{16} << 20;
constexpr uint64_t kMinArchiveWalKeepSize = uint64_t{32} << 20;

DiskMonitor::DiskMonitor(const NodeOptions& options, Node& node, const storage::Store& store,
                         const Replayer& replayer, Checkpointer& checkpointer)
    : options_(options),
      node_(node),
      store_(store),
      replayer_(replayer),
      checkpointer_(checkpointer),
      max_peer_wal_keep_size_(options.disk.max_peer_wal_keep_size),
      soft_pause_deadline_(make_deadline(kMaxStreamPause)),
      hard_pause_deadline_(soft_pause_deadline_),
      worker_("disk-monitor", [this] { run_checks(); }) {}

void DiskMonitor::run_checks() {
  bool has_recovered = false;
  TimePoint report_deadline;
  while (true) {
    if (get_monotonic_time() >= report_deadline) {
      report_deadline = make_deadline(kReportInterval);
      node_.get_replicator().announce_archive({node_.get_archiver().get_required_lsn()});
    }
    limit_backlog();
    const DiskSpace space = get_disk_space(options_.directory);
    limit_retention(space);
    check_free_space(space);
    check_store_files();
    check_corruption();
    if (!has_recovered && node_.get_role() != Role::kRecovering) {
      has_recovered = true;
      const Lsn end_lsn = node_.get_wal().get_flush_watermark().get_lsn();
      release_quarantines(options_.directory, node_.get_wal().get_term_history(), end_lsn);
    }
    runtime::sleep_for(kDiskCheckInterval);
  }
}

// A flush drops overwritten rows, but writes each retired value that a slot retained when it began.
uint64_t DiskMonitor::estimate_value_flush_size() const {
  return node_.get_slot_service().is_rich() &&
                 node_.get_database().get_value_reclaimer().get_retired_size() != 0
             ? store_.get_unflushed_size()
             : 0;
}

// A standby that catches up receives WAL faster than checkpoints remove it, and they need space.
void DiskMonitor::limit_backlog() {
  wal::Wal& wal = node_.get_wal();
  // Read before the space, so that a concurrent write or removal cannot raise a limit too far.
  const Lsn oldest_lsn = wal.get_retention().get_oldest_lsn();
  const Lsn flush_lsn = wal.get_flush_watermark().get_lsn();
  const Lsn applied_lsn = node_.get_database().get_applied_watermark().get_lsn();
  const DiskSpace space = get_disk_space(options_.directory);
  const uint64_t value_size = estimate_value_flush_size();
  const auto compute_limit = [&](uint64_t free_size, uint64_t kept_segment_count, Lsn start_lsn,
                                 TimePoint& pause_deadline) {
    const uint64_t usable_size = subtract_saturating(space.available_size, free_size + value_size);
    if (usable_size > 0) {
      pause_deadline = make_deadline(kMaxStreamPause);
    }
    const bool can_free_space =
        get_monotonic_time() < pause_deadline && space.can_take_checkpoint() &&
        flush_lsn > oldest_lsn + kept_segment_count * wal::WalOptions().segment_size;
    // The stream can reach the limit before the next check, and takes more space than its LSNs
    // span: each segment keeps its preallocation, and replay writes the row store.
    return usable_size > 0 || can_free_space ? start_lsn + usable_size / 2 : kMaxLsn;
  };
  // The WAL that is not yet applied can add as many bytes of values for the slots to retain.
  const Lsn soft_start_lsn =
      node_.get_slot_service().is_rich() ? std::midpoint(applied_lsn, flush_lsn) : flush_lsn;
  // Both are within the reserve, where checkpoints start. The WAL's preallocation takes some of the
  // rest. A slot can keep three segments on any disk, and commits must not wait for those.
  const Lsn soft_limit =
      compute_limit(space.reserve_size / 8 * 7, 2, soft_start_lsn, soft_pause_deadline_);
  node_.set_backlog_limits(
      std::min(soft_limit, node_.get_archiver().compute_backlog_limit()),
      compute_limit(space.reserve_size / 4 * 3, 3, flush_lsn, hard_pause_deadline_));
}

void DiskMonitor::limit_retention(const DiskSpace& space) {
  wal::Wal& wal = node_.get_wal();
  replication::Replicator& replicator = node_.get_replicator();
  const Lsn oldest_lsn = wal.get_retention().get_oldest_lsn();
  const uint64_t wal_size = wal.get_flush_watermark().get_lsn() - oldest_lsn;
  const uint64_t keep_size = space.get_wal_keep_size(wal_size);
  // A member that loses its WAL can reseed, but an archive cannot, so it yields only what is
  // needed.
  const uint64_t peer_keep_size = space.available_size < space.reserve_size ? 0 : keep_size;
  replicator.set_peer_wal_keep_size(
      std::max(std::min(peer_keep_size, max_peer_wal_keep_size_.load()), kMinPeerWalKeepSize));
  const replication::Status status = replicator.get_status();
  node_.get_archiver().update_retention(status, std::max(keep_size, kMinArchiveWalKeepSize));
  node_.get_archiver().update_commit_times(status);
  if (wal_size > peer_keep_size) {
    wal.remove_unretained_segments();
  }
}

void DiskMonitor::check_free_space(const DiskSpace& space) {
  wal::Wal& wal = node_.get_wal();
  if (space.available_size < space.reserve_size + estimate_value_flush_size() &&
      wal.get_flush_watermark().get_lsn() >
          wal.get_retention().get_oldest_lsn() + wal::WalOptions().segment_size &&
      space.can_take_checkpoint()) {
    checkpointer_.request_checkpoint();
  }
  // The last quarter of the reserve is for the checkpoints and slot records that free space.
  const bool is_space_exhausted = space.available_size < space.reserve_size / 4;
  if (std::exchange(is_space_exhausted_, is_space_exhausted) != is_space_exhausted) {
    wal.set_space_exhausted(is_space_exhausted);
    log_warning("{} bytes of disk space are available; {} transactions; WAL is retained for {}",
                space.available_size, is_space_exhausted ? "refusing" : "accepting",
                wal.get_retention().describe_holds());
  }
}

void DiskMonitor::check_store_files() {
  const TimePoint start_time = get_monotonic_time();
  if (start_time < next_file_check_time_ || has_checksum_failure()) {
    return;
  }
  try {
    store_.check_files_exist();
  } catch (const Error& error) {
    log_warning("{}", error.what());
  }
  // A store with many files is checked less often.
  next_file_check_time_ =
      make_deadline(std::clamp<Duration>(200 * (get_monotonic_time() - start_time), 1s, 20s));
}

void DiskMonitor::check_corruption() {
  if (has_checksum_failure() && !std::exchange(has_requested_reseed_, true)) {
    node_.start_repair();
  }
  if (node_.take_checkpoint_request()) {
    checkpointer_.request_checkpoint();
  }
  if (!replayer_.has_failed()) {
    return;
  }
  // A standby that has received an invalid record remains useful for its disk and its vote. If it
  // is elected, its stalled replay makes it transfer leadership.
  const bool is_own_record_invalid = node_.get_writable_term() != 0 && !has_checksum_failure();
  if (is_own_record_invalid || node_.get_replicator().get_status().peers.empty()) {
    log_fatal("cannot replay WAL: {}", replayer_.get_failure());
  }
}

}  // namespace walshift::node
