#include "node/checkpointer.h"

#include "common/activity_counters.h"
#include "common/corruption.h"
#include "common/log.h"

namespace walshift::node {

constexpr Duration kCheckpointRetryInterval = 1s;

Checkpointer::Checkpointer(CheckpointOptions options, const Directory& directory, wal::Wal& wal,
                           storage::Store& store, transaction::Database& database,
                           SlotService& slot_service, Replayer& replayer)
    : timeout_(options.timeout),
      max_wal_size_(options.max_wal_size),
      directory_(directory),
      wal_(wal),
      store_(store),
      database_(database),
      slot_service_(slot_service),
      replayer_(replayer),
      redo_hold_(
          wal.get_retention().acquire_hold("the checkpoint", directory.load_checkpoint().redo_lsn)),
      worker_("checkpoint", [this] { run_schedule(); }) {}

void Checkpointer::take_checkpoint() {
  const LockGuard lock(checkpoint_mutex_);
  count_activity(Activity::kCheckpoints);
  const Checkpoint checkpoint = replayer_.capture_checkpoint();
  if (checkpoint.redo_lsn > redo_hold_->get_lsn()) {
    if (const disk::Decision decision = store_.get_disk_ledger().update_decision();
        !decision.can_take_checkpoint) {
      throw Error(sql_state::kDiskFull,
                  "cannot take a checkpoint with {} bytes of disk space available",
                  decision.space.available_size);
    }
    wal_.wait_for_replayed_records();
    const TimePoint start_time = get_monotonic_time();
    store_.flush();
    count_activity(Activity::kCheckpointMicroseconds, (get_monotonic_time() - start_time) / 1us);
    runtime::pause_at_injection_point("checkpoint_before_save");
    directory_.save_checkpoint(checkpoint);
    redo_hold_->advance_to(checkpoint.redo_lsn);
    ++checkpoint_count_;
  }
  slot_service_.on_checkpoint_durable();
  runtime::pause_at_injection_point("checkpoint_before_removal");
  wal_.remove_unretained_segments();
  database_.discard_catalog_history(wal_.get_retention().get_oldest_lsn());
  discard_table_activity(
      [catalog = database_.get_catalog()](Oid oid) { return catalog->find_table(oid) == nullptr; });
}

void Checkpointer::request_checkpoint() {
  request_watermark_.advance_to(database_.get_applied_watermark().get_lsn());
}

void Checkpointer::set_options(CheckpointOptions options) {
  timeout_ = options.timeout;
  max_wal_size_ = options.max_wal_size;
  worker_.unpark();
}

void Checkpointer::wait_until_due() {
  const TimePoint start_time = get_monotonic_time();
  const runtime::Watermark& applied_watermark = database_.get_applied_watermark();
  const Lsn redo_lsn = redo_hold_->get_lsn();
  const runtime::Watermark::Alarm request_alarm(request_watermark_, redo_lsn + 1);
  while (true) {
    const Lsn due_lsn = redo_lsn + max_wal_size_;
    const TimePoint due_time = start_time + timeout_.load();
    const runtime::Watermark::Alarm size_alarm(applied_watermark, due_lsn);
    if (request_watermark_.get_lsn() > redo_lsn || applied_watermark.get_lsn() >= due_lsn) {
      return;
    }
    if (get_monotonic_time() >= due_time) {
      count_activity(Activity::kTimedCheckpoints);
      return;
    }
    runtime::check_interrupts();
    runtime::Task::get_current().park(due_time);
  }
}

void Checkpointer::run_schedule() {
  while (true) {
    wait_until_due();
    try {
      take_checkpoint();
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDiskFull && !has_checksum_failure() &&
          !replayer_.has_failed()) {
        throw;
      }
      log_warning("checkpoint failed: {}", error.what());
      runtime::sleep_for(kCheckpointRetryInterval);
    }
    runtime::check_interrupts();
  }
}

}  // namespace walshift::node
