#include "node/replayer.h"

#include <absl/cleanup/cleanup.h>

#include "common/corruption.h"
#include "common/log.h"
#include "runtime/time_slice.h"
#include "transaction/record/commit_record.h"
#include "wal/reader.h"

namespace walshift::node {

// Bounds the memory of a batch, and the wait of its first commit, during catch-up.
constexpr uint64_t kMaxUnpublishedSize = uint64_t{256} << 10;

// How long a commit that the standbys have made durable waits for the primary's own sync.
constexpr Duration kLateSyncDelay = 10ms;
// Unflushed WAL stays in memory, so commits wait for the local disk beyond this size.
constexpr uint64_t kMaxEarlyReplaySize = uint64_t{64} << 20;
constexpr Duration kPausePollInterval = 10ms;
// The primary retains WAL and holds bulk writes only for a standby that advances.
constexpr Duration kMaxPauseDuration = 1s;

Replayer::Replayer(const Checkpoint& checkpoint, wal::Wal& wal,
                   const runtime::Watermark& commit_watermark, transaction::Database& database,
                   SlotService& slot_service)
    : wal_(wal),
      commit_watermark_(commit_watermark),
      database_(database),
      slot_service_(slot_service),
      start_lsn_(checkpoint.redo_lsn),
      is_rich_(checkpoint.is_rich) {
  database_.publish_snapshot(checkpoint.redo_lsn);
  worker_.emplace("replay", [this, redo_lsn = checkpoint.redo_lsn] {
    runtime::request_short_time_slice();
    const absl::Cleanup unlocker = [this] { control_record_lock_ = {}; };
    try {
      replay_records(redo_lsn);
    } catch (const Error& error) {
      // A restart can end an I/O error, but would meet an invalid record again.
      if (error.is_fatal() ||
          (!has_checksum_failure() && (error.get_state() == sql_state::kIoError ||
                                       error.get_state() == sql_state::kDiskFull))) {
        throw;
      }
      log_warning("replay has stopped: {}", error.what());
      failure_ = error.what();
      has_failed_ = true;
    }
  });
}

Checkpoint Replayer::capture_checkpoint() {
  const LockGuard lock(control_record_mutex_);
  if (has_failed_) {  // The applied LSN may be past the record, which recovery would then skip.
    throw Error(sql_state::kDataCorrupted, "replay has stopped: {}", failure_);
  }
  return {database_.get_applied_watermark().get_lsn(), is_rich_, slot_service_.capture_state()};
}

Lsn Replayer::wait_for_records(Lsn replayed_lsn, TimePoint deadline) {
  if (!commit_watermark_.wait_for(replayed_lsn + 1, deadline)) {
    return replayed_lsn;
  }
  const runtime::Watermark& flush_watermark = wal_.get_flush_watermark();
  const auto wait_for_flush = [&] {
    flush_watermark.wait_for(replayed_lsn + 1, std::min(deadline, make_deadline(kLateSyncDelay)));
  };
  if (flush_watermark.get_lsn() == replayed_lsn) {
    wait_for_flush();
  }
  // In this order: an earlier flush LSN could belong to a tail that has since been replaced.
  const Lsn commit_lsn = commit_watermark_.get_lsn();
  const Lsn flush_lsn = flush_watermark.get_lsn();
  if (flush_lsn > replayed_lsn) {
    return std::min(commit_lsn, flush_lsn);
  }
  const Lsn limit_lsn = replayed_lsn - flush_lsn < kMaxEarlyReplaySize
                            ? wal_.permit_early_replay(commit_lsn)
                            : replayed_lsn;
  if (limit_lsn <= replayed_lsn) {
    wait_for_flush();
  }
  return limit_lsn;
}

void Replayer::replay_records(Lsn redo_lsn) {
  wal::Reader reader(wal_, redo_lsn);
  while (true) {
    const TimePoint deadline = std::min(database_.drain_overlays(), database_.reclaim_values());
    const Lsn limit_lsn = wait_for_records(reader.get_lsn(), deadline);
    while (const std::optional<wal::Record> record = reader.read_record(limit_lsn)) {
      runtime::check_interrupts();
      record_count_.store(get_record_count() + 1, std::memory_order_relaxed);
      track_commit_time(*record);
      apply_record(*record, limit_lsn);
      control_record_lock_ = {};
      wait_while_paused(record->end_lsn);
    }
  }
}

void Replayer::wait_while_paused(Lsn replayed_lsn) const {
  if (is_paused_ && database_.get_applied_watermark().get_lsn() == replayed_lsn) [[unlikely]] {
    for (const TimePoint deadline = make_deadline(kMaxPauseDuration);
         is_paused_ && get_monotonic_time() < deadline;) {
      runtime::sleep_for(kPausePollInterval);
    }
  }
}

void Replayer::track_commit_time(const wal::Record& record) {
  if (const auto time = time_reader_.read_time(record);
      time && record.type != wal::RecordType::kTime) {
    last_commit_time_.store(*time, std::memory_order_relaxed);
  }
}

void Replayer::lock_slot_state(const wal::Record& record) {
  if constexpr (injection::kEnabled) {
    runtime::pause_at_injection_point(
        fmt::format("replay_before_{}", wal::get_record_type_name(record.type)));
  }
  control_record_lock_ = std::unique_lock(control_record_mutex_);
}

// The switch has no default, so a new type does not compile until it has a case. wal::Reader
// rejects a type that is not in the enumeration.
void Replayer::apply_record(const wal::Record& record, Lsn limit_lsn) {
  using enum wal::RecordType;
  switch (record.type) {
    case kLeanTransaction:
    case kRichTransaction:
    case kSequence:
    case kStatistics:
    case kLoad:
    case kChunk:
      database_.apply_record(record);
      if (record.end_lsn == limit_lsn ||
          record.end_lsn - database_.get_applied_watermark().get_lsn() >= kMaxUnpublishedSize) {
        database_.publish_snapshot(record.end_lsn);
      }
      return;
    case kLeanBegin:
    case kRichBegin:
      lock_slot_state(record);
      slot_service_.begin_chunked_transaction(record.start_lsn);
      return database_.publish_snapshot(record.end_lsn);
    case kCommit:
    case kAbort:
      lock_slot_state(record);
      database_.apply_record(record);
      database_.publish_snapshot(record.end_lsn);
      return slot_service_.end_chunked_transaction(
          wal::split_chunked_payload(record.payload).begin_lsn);
    case kTermStart:
      lock_slot_state(record);
      database_.apply_record(record);
      return slot_service_.apply_record(record);
    case kStatus:
      lock_slot_state(record);
      if (wal::decode_status(record.payload) == is_rich_) {
        throw Error(sql_state::kDataCorrupted, "the status record at {} repeats the mode {}",
                    format_lsn(record.start_lsn), is_rich_ ? "rich" : "lean");
      }
      slot_service_.apply_record(record);
      is_rich_ = wal::decode_status(record.payload);
      return;
    case kSlot:
      lock_slot_state(record);
      return slot_service_.apply_record(record);
    case kClusterVersion:
      // No file may have a newer format than the durable WAL permits.
      wal_.get_flush_watermark().wait_for(record.end_lsn);
      lock_slot_state(record);
      return slot_service_.apply_record(record);
    case kMembership:
      return database_.publish_snapshot(record.end_lsn);  // It took effect when it was appended.
    case kTime:
      time_record_lsn_ = record.end_lsn;
      return database_.publish_snapshot(record.end_lsn);
  }
}

}  // namespace walshift::node
