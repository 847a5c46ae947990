#include "node/archiver.h"

#include "archive/archive_writer.h"
#include "common/arithmetic.h"
#include "common/log.h"

namespace walshift::node {
namespace {

// A standby waits longer, so in a shared directory it finds that the primary has written its WAL.
constexpr Duration kPrimaryDelay = 2s;
constexpr Duration kStandbyDelay = 4s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kStopTimeout = 3s;
constexpr Duration kProgressTimeout = 10s;
// A time record proves to a restore that no earlier commit follows it, also on an idle cluster.
constexpr Duration kTimeRecordInterval = 1s;

}  // namespace

Archiver::Archiver(uint64_t system_identifier, wal::Wal& wal, replication::Replicator& replicator)
    : system_identifier_(system_identifier),
      wal_(wal),
      replicator_(replicator),
      hold_(wal.get_retention().acquire_oldest_hold("the archive")) {}

void Archiver::set_directory(const Path& directory) {
  const LockGuard worker_lock(worker_mutex_);
  if (std::exchange(directory_, directory) == directory) {
    return;
  }
  worker_.reset();
  const LockGuard lock(status_mutex_);
  status_.archived_lsn = kInvalidLsn;
  round_start_time_.reset();
  failure_.clear();
  required_lsn_ = directory.empty() ? kMaxLsn : kInvalidLsn;
  if (!directory.empty()) {
    wal_.set_commit_times_needed(true);
    worker_.emplace("archive", [this, directory] { run_rounds(directory); });
  }
}

void Archiver::stop() {
  if (const LockGuard worker_lock(worker_mutex_); worker_ && replicator_.get_catch_up_lsn()) {
    const Lsn end_lsn = get_durable_lsn();
    const TimePoint deadline = make_deadline(kStopTimeout);
    is_stopping_ = true;
    worker_->unpark();
    while (get_status().archived_lsn < end_lsn && !find_problem() &&
           get_monotonic_time() < deadline) {
      runtime::sleep_for(kPollInterval, runtime::Interrupts::kNone);
    }
  }
  set_directory({});
}

void Archiver::run_rounds(const Path& directory) {
  // Until it knows a primary, the node may run on an outdated or a copied directory.
  while (!replicator_.get_catch_up_lsn()) {
    runtime::sleep_for(kPollInterval);
  }
  archive::ArchiveWriter writer(directory, system_identifier_, wal_);
  while (true) {
    try {
      archive_committed_wal(writer);
    } catch (const std::exception& error) {
      runtime::check_interrupts();
      const LockGuard lock(status_mutex_);
      status_.failures.record_event(status_.archived_lsn);
      failure_ = error.what();
    }
  }
}

Lsn Archiver::get_durable_lsn() const {
  // In this order: an earlier flush LSN could belong to a tail that has since been replaced.
  const Lsn commit_lsn = replicator_.get_commit_watermark().get_lsn();
  return std::min(commit_lsn, wal_.get_flush_watermark().get_lsn());
}

// A failed round is always followed by the delay.
void Archiver::wait_for_round() {
  const TimePoint deadline = make_deadline(replicator_.has_lease() ? kPrimaryDelay : kStandbyDelay);
  const Lsn due_lsn = find_problem() ? kMaxLsn : get_due_lsn();
  const runtime::Watermark::Alarm commit_alarm(replicator_.get_commit_watermark(), due_lsn);
  const runtime::Watermark::Alarm flush_alarm(wal_.get_flush_watermark(), due_lsn);
  runtime::Task::get_current().wait_until(
      [&] { return is_stopping_ || get_durable_lsn() >= due_lsn; }, deadline);
}

Lsn Archiver::get_due_lsn() const {
  return std::max(get_status().archived_lsn, wal_.get_retention().get_oldest_lsn()) + max_lag_size_;
}

Lsn Archiver::compute_backlog_limit() const {
  // A standby that keeps up never waits, so a slow archive delays no commit.
  const bool has_large_backlog = replicator_.get_status().heartbeat_commit_lsn >
                                 wal_.get_insert_watermark().get_lsn() + max_lag_size_;
  const bool is_working =
      required_lsn_ != kMaxLsn && replicator_.get_catch_up_lsn() && !find_problem();
  return has_large_backlog && is_working ? get_due_lsn() : kMaxLsn;
}

void Archiver::archive_committed_wal(archive::ArchiveWriter& writer) {
  runtime::check_interrupts();
  replicator_.get_commit_watermark().wait_for(get_status().archived_lsn + 1);
  const Lsn target_lsn = get_durable_lsn();
  if (const LockGuard lock(status_mutex_); !round_start_time_) {
    round_start_time_ = progress_time_ = get_monotonic_time();
  }
  wait_for_round();
  for (Lsn archived_lsn = kInvalidLsn; archived_lsn < target_lsn;) {
    archived_lsn = writer.find_end_lsn(get_durable_lsn(), replicator_.has_lease());
    record_progress(writer, archived_lsn);
    if (archived_lsn < target_lsn) {
      const bool is_after_gap = writer.is_after_gap();
      archived_lsn = writer.append_file(get_durable_lsn());
      record_progress(writer, archived_lsn);
      const LockGuard lock(status_mutex_);
      status_.writes.record_event(archived_lsn);
      status_.gap_count += is_after_gap ? 1 : 0;
      failure_.clear();
    }
  }
  const LockGuard lock(status_mutex_);
  failure_.clear();
  round_start_time_.reset();
}

void Archiver::record_progress(const archive::ArchiveWriter& writer, Lsn archived_lsn) {
  required_lsn_ = writer.get_required_lsn();
  const LockGuard lock(status_mutex_);
  status_.archived_lsn = archived_lsn;
  progress_time_ = get_monotonic_time();
}

Lsn Archiver::find_cluster_required_lsn(const replication::Status& status) const {
  Lsn required_lsn = required_lsn_;
  for (const replication::PeerStatus& peer : status.peers) {
    required_lsn = std::min(required_lsn, peer.archive.unarchived_lsn);
  }
  return required_lsn;
}

// A member that loses its disk gets from its peers the WAL that its own archive still lacks.
void Archiver::update_retention(const replication::Status& status, uint64_t max_keep_size) {
  max_lag_size_ = max_keep_size / 4;
  const Lsn required_lsn = find_cluster_required_lsn(status);
  if (required_lsn == kMaxLsn) {
    hold_.reset();
    return;
  }
  // A new hold, because the required LSN falls when a member changes its directory.
  hold_ = wal_.get_retention().acquire_oldest_hold("the archive");
  const Lsn flush_lsn = wal_.get_flush_watermark().get_lsn();
  const auto apply_limit = [&](Lsn lsn, uint64_t keep_size) {
    return std::max(lsn, subtract_saturating(flush_lsn, keep_size));
  };
  hold_->advance_to(std::min(apply_limit(required_lsn_, max_keep_size),
                             apply_limit(required_lsn, replicator_.get_peer_wal_keep_size())));
}

void Archiver::update_commit_times(const replication::Status& status) {
  wal_.set_commit_times_needed(find_cluster_required_lsn(status) != kMaxLsn);
  if (!wal_.needs_commit_times() || !status.leadership.is_primary ||
      get_monotonic_time() < time_record_deadline_) {
    return;
  }
  time_record_deadline_ = make_deadline(kTimeRecordInterval);
  try {
    std::ignore = wal_.append(wal::RecordType::kTime, wal::encode_time(get_wall_time()),
                              status.leadership.term);
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDiskFull) {
      throw;
    }
  }
}

ArchiveStatus Archiver::get_status() const {
  const LockGuard lock(status_mutex_);
  ArchiveStatus status = status_;
  status.lag = round_start_time_ ? get_monotonic_time() - *round_start_time_ : 0s;
  return status;
}

std::optional<Problem> Archiver::find_problem() const {
  const LockGuard lock(status_mutex_);
  const bool is_hung =
      round_start_time_ && get_monotonic_time() > progress_time_ + kProgressTimeout;
  if (failure_.empty() && !is_hung) {
    return std::nullopt;
  }
  return Problem{"archive_failed",
                 fmt::format("cannot archive WAL: {}; repair or change wal_archive_directory "
                             "before the retained WAL runs out of disk space",
                             failure_.empty() ? "the directory does not respond" : failure_)};
}

}  // namespace walshift::node
