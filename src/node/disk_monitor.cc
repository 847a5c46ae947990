#include "node/disk_monitor.h"

#include <absl/cleanup/cleanup.h>

#include "common/corruption.h"
#include "common/log.h"
#include "common/quota.h"
#include "node/archiver.h"
#include "node/node.h"
#include "node/quarantine.h"
#include "replication/reseed.h"
#include "transaction/apply/value_reclaimer.h"
#include "transaction/database.h"

namespace walshift::node {

// The second applies while the WAL grows, because the primary waits for a standby's new credit.
constexpr Duration kIdleCheckInterval = 200ms;
constexpr Duration kActiveCheckInterval = 50ms;
constexpr Duration kReportInterval = 1s;

DiskMonitor::DiskMonitor(const NodeOptions& options, Node& node, const storage::Store& store,
                         Replayer& replayer, Checkpointer& checkpointer)
    : options_(options),
      node_(node),
      store_(store),
      replayer_(replayer),
      checkpointer_(checkpointer),
      max_peer_wal_keep_size_(options.disk.max_peer_wal_keep_size),
      has_quarantine_(has_quarantine(options.directory)) {
  node_.get_disk_ledger().set_usage_source(this);
  absl::Cleanup remove_source = [this] { node_.get_disk_ledger().set_usage_source(nullptr); };
  worker_.emplace("disk-monitor", [this] { run_checks(); });
  std::move(remove_source).Cancel();
}

DiskMonitor::~DiskMonitor() {
  worker_.reset();
  node_.get_disk_ledger().set_usage_source(nullptr);
}

void DiskMonitor::run_checks() {
  bool has_recovered = false;
  TimePoint report_deadline;
  Lsn flush_lsn = kInvalidLsn;
  while (true) {
    if (get_monotonic_time() >= report_deadline) {
      report_deadline = make_deadline(kReportInterval);
      node_.get_replicator().announce_archive({node_.get_archiver().get_required_lsn()});
    }
    const replication::Status status = node_.get_replicator().get_status();
    update_peer_limits(status);
    const disk::Decision decision = node_.get_disk_ledger().update_decision();
    limit_retention(decision, status);
    limit_writes(decision);
    // An elected node must finish its replay before it is writable.
    replayer_.set_paused(decision.should_pause_replay && !status.leadership.is_primary);
    check_store_files();
    check_corruption();
    if (!has_recovered && node_.get_role() != Role::kRecovering) {
      has_recovered = true;
      const Lsn end_lsn = node_.get_wal().get_flush_watermark().get_lsn();
      release_quarantines(options_.directory, node_.get_wal().get_term_history(), end_lsn);
      has_quarantine_ = false;
    }
    const bool is_idle =
        std::exchange(flush_lsn, decision.usage.flush_lsn) == decision.usage.flush_lsn;
    runtime::sleep_for(is_idle ? kIdleCheckInterval : kActiveCheckInterval);
  }
}

disk::Usage DiskMonitor::get_usage() {
  wal::Wal& wal = node_.get_wal();
  const Lsn oldest_lsn = wal.get_retention().get_oldest_lsn();
  const Lsn redo_lsn = checkpointer_.get_redo_lsn();
  const Lsn applied_lsn = node_.get_database().get_applied_watermark().get_lsn();
  const Lsn commit_lsn = node_.get_replicator().get_commit_watermark().get_lsn();
  const Lsn flush_lsn = wal.get_flush_watermark().get_lsn();
  const bool can_replay = !replayer_.has_failed() && !has_checksum_failure();
  return {.oldest_lsn = oldest_lsn,
          .oldest_segment_end_lsn = wal.find_segment_end(oldest_lsn),
          .redo_lsn = redo_lsn,
          .redo_segment_end_lsn = wal.find_segment_end(redo_lsn),
          .applied_lsn = applied_lsn,
          .replayable_lsn = can_replay ? std::min(commit_lsn, flush_lsn) : redo_lsn,
          .flush_lsn = flush_lsn,
          .follower_lsn = follower_lsn_,
          .limit_lsn = limit_lsn_,
          .table_size = store_.get_table_size(),
          .memtable_size = store_.get_unflushed_size(),
          .next_compaction_size = store_.estimate_compaction_size(),
          .routine_compaction_size = store_.get_routine_compaction_size(),
          .is_primary = node_.get_writable_term() != 0,
          .is_compaction_overdue = store_.get_backlog().is_level_0_full(),
          .retains_values = node_.get_slot_service().is_rich(),
          .has_failed_write = wal.has_failed_write(),
          .has_exceeded_quota = wal.has_failed_write() && is_last_refusal_by_quota,
          .is_reseeding = is_reseeding()};
}

// A partial seed stays between two attempts, and a quarantine until the node has caught up.
bool DiskMonitor::is_reseeding() const {
  std::error_code error;
  return node_.get_writable_term() == 0 &&
         (node_.get_replicator().is_reseeding() || has_quarantine_ ||
          std::filesystem::exists(replication::get_partial_seed_directory(options_.directory),
                                  error));
}

void DiskMonitor::request_checkpoint() { checkpointer_.request_checkpoint(); }

void DiskMonitor::update_peer_limits(const replication::Status& status) {
  wal::Wal& wal = node_.get_wal();
  follower_lsn_ = follower_tracker_.find_follower_lsn(status, wal.get_retention().get_oldest_lsn(),
                                                      wal.get_flush_watermark().get_lsn(),
                                                      get_monotonic_time());
  limit_lsn_ = status.leadership.is_primary ? compute_quorum_credit(status)
                                            : node_.get_archiver().compute_backlog_limit();
}

void DiskMonitor::limit_retention(const disk::Decision& decision,
                                  const replication::Status& status) {
  wal::Wal& wal = node_.get_wal();
  node_.get_replicator().set_peer_wal_keep_size(std::max(
      std::min(decision.peer_keep_size, max_peer_wal_keep_size_.load()), disk::kMinPeerKeepSize));
  node_.get_archiver().update_retention(status, decision.archive_keep_size);
  node_.get_archiver().update_commit_times(status);
  if (const size_t count = wal.get_retention().revoke_holds(decision.min_seed_lsn); count > 0) {
    log_warning("disk space has been short for {} ms; {} backups or seeds lose their WAL",
                decision.shortage_duration / 1ms, count);
  }
  if (decision.should_remove_wal) {
    wal.remove_unretained_segments();
  }
}

void DiskMonitor::limit_writes(const disk::Decision& decision) {
  replication::Replicator& replicator = node_.get_replicator();
  // Like an absent node, one that reseeds cannot tell what will fit once it has caught up.
  const uint64_t usable_size = decision.usage.is_reseeding ? UINT64_MAX : decision.usable_size;
  replicator.set_disk_report({replicator.is_non_voter()
                                  ? node_.get_slot_service().get_oldest_decodable_lsn()
                                  : node_.get_wal().get_retention().get_oldest_lsn(),
                              usable_size, decision.granted_lsn});
  wal::Wal& wal = node_.get_wal();
  if (std::exchange(is_space_exhausted_, decision.refuses_writes) != decision.refuses_writes) {
    wal.set_space_exhausted(decision.refuses_writes);
    log_warning("{} bytes of disk space are available; {} transactions; WAL is retained for {}",
                decision.space.available_size, decision.refuses_writes ? "refusing" : "accepting",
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
