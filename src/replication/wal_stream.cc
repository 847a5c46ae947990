#include "replication/wal_stream.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "consensus/validation.h"

namespace walshift::replication {
namespace {

using runtime::Watermark;

// Small enough that copying and checksumming a batch does not delay heartbeats.
constexpr size_t kMaxBatchSize = size_t{256} << 10;
// A backlog of this size is not delayed: a larger frame would save little.
constexpr size_t kMaxDelayedSize = size_t{128} << 10;
static_assert(kMaxDelayedSize < consensus::kMinBacklogSize);
// Bounds the memory of a receiver whose disk is slower than the network.
constexpr size_t kMaxUnflushedSize = size_t{16} << 20;

enum class FrameKind : uint8_t {
  kBatch,
  kWalUnavailable,
  // The receiver's last record is not the sender's.
  kLogMismatch,
};

Error make_mismatch_error(const Channel& channel, wal::LogPosition position) {
  return {sql_state::kObjectNotInPrerequisiteState,
          "this node and node id {} have different records of term {} before {}",
          channel.get_peer_id(), position.term, format_lsn(position.lsn)};
}

// Where the receiver's log ends. If all nodes return to a snapshot, they use its next term again,
// so equal positions do not prove equal logs.
struct StreamRequest {
  wal::LogPosition start;
  uint64_t nonce = 0;                            // TermHistory::get_nonce_at(start.lsn).
  std::optional<uint64_t> last_record_checksum;  // Absent if the log no longer has the record.
  Lsn last_record_start_lsn = kInvalidLsn;       // Saves the sender a scan. Release 0.3.0 omits it.
};

// The search for the last record can take longer than the sender waits, so a retry uses the result
// in `previous_request`.
std::string encode_request(const wal::Wal& wal, wal::LogPosition start,
                           const std::string& previous_request) {
  std::string request;
  ByteWriter writer(request);
  writer.write_fixed(start.term);
  writer.write_fixed(start.lsn);
  writer.write_fixed(wal.get_term_history().get_nonce_at(start.lsn));
  if (previous_request.size() > request.size() && previous_request.starts_with(request)) {
    return previous_request;
  }
  runtime::run_blocking([&] {
    wal.visit_record_before(start.lsn, [&](const wal::Record& record) {
      writer.write_fixed(compute_record_checksum(record));
      writer.write_fixed(record.start_lsn);
    });
  });
  return request;
}

StreamRequest decode_request(std::string_view bytes) {
  ByteReader reader(bytes, sql_state::kProtocolViolation);
  StreamRequest request{{reader.read_fixed<Term>(), reader.read_fixed<Lsn>()},
                        reader.read_fixed<uint64_t>()};
  if (!reader.is_at_end()) {
    request.last_record_checksum = reader.read_fixed<uint64_t>();
  }
  if (!reader.is_at_end()) {
    request.last_record_start_lsn = reader.read_fixed<Lsn>();
  }
  return request;
}

bool matches_last_record(const wal::Wal& wal, const StreamRequest& request) {
  if (request.nonce != wal.get_term_history().get_nonce_at(request.start.lsn)) {
    return false;
  }
  bool is_matching = true;
  const auto compare_record = [&](const wal::Record& record) {
    is_matching = record.end_lsn == request.start.lsn &&
                  (!request.last_record_checksum ||
                   request.last_record_checksum == compute_record_checksum(record));
  };
  runtime::run_blocking([&] {
    wal.visit_record_before(request.start.lsn, compare_record, request.last_record_start_lsn);
  });
  return is_matching;
}

class Sender {
 public:
  Sender(Channel& channel, const wal::Wal& wal, const Watermark& commit_watermark,
         StreamPacer& pacer, Duration idle_timeout, StreamProgress& progress)
      : channel_(channel),
        wal_(wal),
        commit_watermark_(commit_watermark),
        idle_timeout_(idle_timeout),
        progress_(progress),
        schedule_(pacer, channel.get_peer_id(),
                  [&task = runtime::Task::get_current()] { task.unpark(); }) {}

  // Returns only if the receiver's last record is not this log's.
  void run(const StreamRequest& request) {
    position_ = request.start;
    bool is_start_verified = false;
    runtime::Task& task = runtime::Task::get_current();
    while (true) {
      task.check_interrupts();
      // Read first: after a truncation it could describe other records than those of the batch.
      const Lsn commit_lsn = commit_watermark_.get_lsn();
      const Lsn insert_lsn = wal_.get_insert_watermark().get_lsn();
      if (!is_start_verified && wal_.contains(request.start)) {
        is_start_verified = matches_last_record(wal_, request);
        if (!is_start_verified && wal_.contains(request.start)) {
          return;
        }
      }
      const TimePoint now = get_monotonic_time();
      if (is_start_verified && wait_for_schedule(insert_lsn, commit_lsn, now)) {
        continue;
      }
      // There is no batch while this node, a standby, is behind the receiver or diverges from it.
      const auto batch = is_start_verified
                             ? wal_.read_batch_after(position_, kMaxLsn, kMaxBatchSize)
                             : std::nullopt;
      if (batch && !batch->bytes.empty()) {
        position_ = validate_records(position_, batch->bytes);
        record_time_ = now;
        schedule_.record_sent_records(std::max(insert_lsn, position_.lsn), now);
        const bool is_update =
            schedule_.try_begin_update(now) || position_.lsn - sent_commit_lsn_ >= kMaxBatchSize;
        send_batch(batch->bytes,
                   is_update ? std::min(commit_lsn, position_.lsn) : sent_commit_lsn_);
        task.yield();
        continue;
      }
      const Lsn shared_commit_lsn = batch ? std::min(commit_lsn, position_.lsn) : sent_commit_lsn_;
      if (shared_commit_lsn > sent_commit_lsn_ || get_monotonic_time() >= keepalive_deadline_) {
        schedule_.try_begin_update(now);
        send_batch({}, shared_commit_lsn);
      }
      const Watermark::Alarm insert_alarm(wal_.get_insert_watermark(), insert_lsn + 1);
      const Watermark::Alarm commit_alarm(commit_watermark_, commit_lsn + 1);
      task.park(keepalive_deadline_);
    }
  }

 private:
  // Returns false, without waiting, if there is nothing to send or the next frame is due.
  bool wait_for_schedule(Lsn insert_lsn, Lsn commit_lsn, TimePoint now) {
    const bool has_records = insert_lsn > position_.lsn;
    const TimePoint due_time = has_records ? std::max(schedule_.get_record_time(now),
                                                      wal_.get_next_group_time(record_time_))
                                           : schedule_.get_update_time(now);
    if (now >= due_time || (has_records ? insert_lsn - position_.lsn >= kMaxDelayedSize
                                        : commit_lsn <= sent_commit_lsn_)) {
      return false;
    }
    // While records are delayed, their successors need not wake this thread.
    std::optional<Watermark::Alarm> insert_alarm;
    if (!has_records) {
      insert_alarm.emplace(wal_.get_insert_watermark(), insert_lsn + 1);
    }
    runtime::Task::get_current().park(due_time);
    return true;
  }

  void send_batch(std::string_view records, Lsn commit_lsn) {
    header_.clear();
    ByteWriter writer(header_);
    writer.write_fixed(FrameKind::kBatch);
    writer.write_fixed(commit_lsn);
    writer.write_fixed(position_.term);
    channel_.write_frame(header_, records, idle_timeout_);
    sent_commit_lsn_ = commit_lsn;
    progress_.record_message(position_.lsn, records.size());
    keepalive_deadline_ = make_deadline(idle_timeout_ / 3);
  }

  Channel& channel_;
  const wal::Wal& wal_;
  const Watermark& commit_watermark_;
  const Duration idle_timeout_;
  StreamProgress& progress_;
  StreamPacer::Stream schedule_;
  wal::LogPosition position_;
  Lsn sent_commit_lsn_ = kInvalidLsn;
  TimePoint record_time_;  // Of the last frame with records.
  TimePoint keepalive_deadline_;
  std::string header_;
};

}  // namespace

wal::LogPosition validate_records(wal::LogPosition previous, std::string_view records) {
  wal::LogPosition end{previous.term, previous.lsn + records.size()};
  for (wal::RecordIterator iterator(records, previous.lsn);
       const auto record = iterator.read_record();) {
    if (record->type == wal::RecordType::kTermStart) {
      const Term term = wal::decode_term_start(record->payload);
      if (term <= end.term) {
        throw Error(sql_state::kProtocolViolation, "WAL of term {} at {} follows term {}", term,
                    format_lsn(record->start_lsn), end.term);
      }
      end.term = term;
    } else if (record->type == wal::RecordType::kMembership) {
      consensus::validate_membership(consensus::decode_membership(record->payload));
    }
  }
  return end;
}

void send_wal_stream(Channel& channel, const wal::Wal& wal, const Watermark& commit_watermark,
                     StreamPacer& pacer, Duration idle_timeout, StreamProgress& progress) {
  const absl::Cleanup reset_progress = [&progress] { progress = {}; };
  const StreamRequest request = decode_request(channel.read_frame(idle_timeout));
  FrameKind kind = FrameKind::kLogMismatch;
  try {
    Sender(channel, wal, commit_watermark, pacer, idle_timeout, progress).run(request);
  } catch (const Error& error) {
    // The receiver reseeds, which a transient failure must not cause.
    if (error.get_state() != sql_state::kUndefinedFile &&
        error.get_state() != sql_state::kDataCorrupted) {
      throw;
    }
    log_warning("cannot send WAL to node id {}: {}", channel.get_peer_id(), error.what());
    kind = FrameKind::kWalUnavailable;
  }
  channel.write_frame(std::string(1, static_cast<char>(kind)), {}, idle_timeout);
  if (kind == FrameKind::kLogMismatch) {
    throw make_mismatch_error(channel, request.start);
  }
}

bool receive_wal_stream(Channel& channel, wal::Wal& wal, consensus::Consensus& consensus,
                        Duration idle_timeout, StreamProgress& progress, std::string& last_request,
                        const std::function<void(Lsn, size_t)>& wait_for_credit,
                        const std::function<bool(size_t)>& should_stop) {
  const absl::Cleanup reset_progress = [&progress] { progress = {}; };
  wal::LogPosition position = wal.get_insert_position();
  const std::string request = encode_request(wal, position, last_request);
  last_request = request;
  channel.write_frame(request, {}, idle_timeout);
  while (true) {
    ByteReader frame(channel.read_frame(idle_timeout), sql_state::kProtocolViolation);
    runtime::check_interrupts();
    switch (const auto kind = frame.read_fixed<FrameKind>()) {
      case FrameKind::kBatch:
        break;
      case FrameKind::kWalUnavailable:
        return false;
      case FrameKind::kLogMismatch:
        if (channel.get_peer_id() != consensus.get_primary_id()) {
          return false;  // The primary decides which of the two standbys has diverged.
        }
        consensus.report_log_mismatch();
        throw make_mismatch_error(channel, position);
      default:
        throw Error(sql_state::kProtocolViolation, "WAL stream has unknown frame kind {}",
                    static_cast<int>(kind));
    }
    const auto commit_lsn = frame.read_fixed<Lsn>();
    const auto end_term = frame.read_fixed<Term>();
    const std::string_view records = frame.get_remaining();
    const wal::LogPosition end{end_term, position.lsn + records.size()};
    if (!records.empty()) {
      wait_for_credit(position.lsn, records.size());
    }
    const auto can_append = [&] {
      return validate_records(position, records) == end && consensus.can_replicate(end);
    };
    if (!wal.append_replicated(position, records, std::ref(can_append))) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "WAL of term {} at {} does not continue the current primary's log", end_term,
                  format_lsn(position.lsn));
    }
    position = end;
    progress.record_message(end.lsn, records.size());
    consensus.advance_commit_lsn(std::min(commit_lsn, end.lsn));
    if (should_stop(records.size())) {
      return true;
    }
    if (end.lsn > kMaxUnflushedSize) {
      wal.get_flush_watermark().wait_for(end.lsn - kMaxUnflushedSize);
    }
    if (records.size() >= kMaxBatchSize / 8) {
      runtime::Task::get_current().yield();
    }
    runtime::yield_if_due();
  }
}

}  // namespace walshift::replication
