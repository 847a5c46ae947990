#include "replication/local_environment.h"

#include <cstdlib>
#include <thread>

#include "common/check.h"
#include "common/log.h"
#include "replication/vote_file.h"

namespace walshift::replication {
namespace {

constexpr Duration kDiskFullRetryInterval = 200ms;

}  // namespace

void LocalEnvironment::set_disk_report(const consensus::DiskReport& report) {
  oldest_lsn_ = report.oldest_lsn;
  usable_disk_size_ = report.usable_size;
  credit_lsn_ = report.credit_lsn;
}

consensus::DurableState LocalEnvironment::load_durable_state(const CommitFile& commit_file) {
  consensus::DurableState state = load_vote_file(options_.directory);
  if (wal_.has_lost_durable_records() || commit_file.was_wal_older()) {
    state.is_recovering = true;
    save_vote_file(options_.directory, state);
    wal_.clear_lost_durable_records();
  }
  return state;
}

void LocalEnvironment::append_membership(Term term, std::string_view payload) {
  const wal::AppendResult result = wal_.append(wal::RecordType::kMembership, payload, term);
  WALSHIFT_CHECK(result.status == wal::AppendStatus::kAppended);
}

void LocalEnvironment::append_cluster_version(Term term, FormatVersion version) {
  const wal::AppendResult result = wal_.append_cluster_version(version, term);
  WALSHIFT_CHECK(result.status == wal::AppendStatus::kAppended);
  log_info("raised the cluster version to {}, which every member supports", version);
}

void LocalEnvironment::truncate_log(Lsn end_lsn) {
  log_info("truncating uncommitted WAL from {} to {}", format_lsn(end_lsn),
           format_lsn(wal_.get_insert_position().lsn));
  write_or_abort([&] { wal_.truncate(end_lsn); });
}

void LocalEnvironment::save_state(const consensus::DurableState& state) {
  const TimePoint start_time = get_monotonic_time();
  write_or_abort([&] { save_vote_file(options_.directory, state); });
  unreported_sync_duration_ = get_monotonic_time() - start_time;
}

// Consensus cannot continue from the middle of an event. With copy-on-write, even an overwrite
// needs space; waiting for it looks to the peers like a hung disk.
void LocalEnvironment::write_or_abort(const std::function<void()>& write) const {
  for (FailureLog failure_log;; std::this_thread::sleep_for(kDiskFullRetryInterval)) {
    try {
      return write();
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDiskFull) {
        log_fatal("cannot persist replication state: {}", error.what());
      }
      if (is_stopping_) {
        // To the next start this equals a crash before the write.
        log_warning("exiting without persisting replication state: {}", error.what());
        std::_Exit(EXIT_FAILURE);
      }
      failure_log.report_failure("persisting replication state", error);
    }
  }
}

}  // namespace walshift::replication
