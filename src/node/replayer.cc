#include "node/replayer.h"

#include "common/corruption.h"
#include "common/log.h"
#include "wal/reader.h"

namespace walshift::node {

// Bounds the memory of a batch, and the wait of its first commit, during catch-up.
constexpr uint64_t kMaxUnpublishedSize = uint64_t{256} << 10;

Replayer::Replayer(const Checkpoint& checkpoint, const wal::Wal& wal,
                   const runtime::Watermark& commit_watermark, transaction::Database& database,
                   SlotService& slot_service)
    : wal_(wal),
      commit_watermark_(commit_watermark),
      database_(database),
      slot_service_(slot_service),
      is_rich_(checkpoint.is_rich) {
  database_.publish(checkpoint.redo_lsn);
  worker_.emplace("replay", [this, redo_lsn = checkpoint.redo_lsn] {
    try {
      replay_records(redo_lsn);
    } catch (const Error& error) {
      if (error.is_fatal() || !has_checksum_failure()) {
        throw;
      }
      log_warning("replay has stopped: {}", error.what());
      has_failed_ = true;
    }
  });
}

Checkpoint Replayer::capture_checkpoint() {
  const std::lock_guard lock(control_record_mutex_);
  return {database_.get_applied_watermark().get_lsn(), is_rich_, slot_service_.capture_state()};
}

void Replayer::replay_records(Lsn redo_lsn) {
  const runtime::Watermark& flush_watermark = wal_.get_flush_watermark();
  wal::Reader reader(wal_, redo_lsn);
  while (true) {
    const TimePoint deadline = database_.drain_overlays();
    if (!commit_watermark_.wait_for(reader.get_lsn() + 1, deadline) ||
        !flush_watermark.wait_for(reader.get_lsn() + 1, deadline)) {
      continue;
    }
    // In this order: an earlier flush LSN could belong to a tail that has since been replaced.
    const Lsn commit_lsn = commit_watermark_.get_lsn();
    const Lsn limit_lsn = std::min(commit_lsn, flush_watermark.get_lsn());

    while (const std::optional<wal::Record> record = reader.read_record(limit_lsn)) {
      runtime::check_interrupts();
      record_count_.store(get_record_count() + 1, std::memory_order_relaxed);
      if (wal::is_control_record(record->type) || wal::is_chunked_begin(record->type) ||
          wal::is_chunked_end(record->type)) {
        apply_control_record(*record);
        continue;
      }
      database_.apply_record(*record);
      if (record->end_lsn == limit_lsn ||
          record->end_lsn - database_.get_applied_watermark().get_lsn() >= kMaxUnpublishedSize) {
        database_.publish(record->end_lsn);
      }
    }
  }
}

void Replayer::apply_control_record(const wal::Record& record) {
  if constexpr (injection::kEnabled) {
    runtime::pause_at_injection_point(
        fmt::format("replay_before_{}", wal::get_record_type_name(record.type)));
  }
  if (record.type == wal::RecordType::kMembership) {
    database_.publish(record.end_lsn);  // It took effect when it was appended.
    return;
  }
  const std::lock_guard lock(control_record_mutex_);
  database_.apply_record(record);
  if (wal::is_chunked_begin(record.type)) {
    slot_service_.begin_chunked_transaction(record.start_lsn);
    database_.publish(record.end_lsn);
  } else if (wal::is_chunked_end(record.type)) {
    database_.publish(record.end_lsn);
    slot_service_.end_chunked_transaction(wal::split_chunked_payload(record.payload).begin_lsn);
  } else {
    slot_service_.apply_record(record);
  }
  if (record.type == wal::RecordType::kStatus) {
    is_rich_ = wal::decode_status(record.payload);
  }
}

}  // namespace walshift::node
