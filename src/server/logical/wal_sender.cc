#include "server/logical/wal_sender.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <atomic>
#include <cstring>
#include <deque>

#include "common/arithmetic.h"
#include "node/node.h"
#include "protocol/backend_messages.h"
#include "server/logical/output_cache.h"
#include "server/logical/slot_reader.h"
#include "server/session/queued_output.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "transaction/database.h"

namespace walshift::server {
namespace {

using protocol::BackendType;
using protocol::FrontendType;

// The first byte of a CopyData message.
constexpr char kXLogData = 'w';
constexpr char kKeepalive = 'k';
constexpr char kStatusUpdate = 'r';
constexpr char kHotStandbyFeedback = 'h';

// A stream queues the output of one record up to this size, and then waits for its client.
constexpr size_t kMaxQueuedSize = 256 << 20;

// The WAL that is decoded between two checks for input, and the most by which restart_lsn trails.
constexpr Lsn kBatchSize = 256 << 10;

// A stream that is further behind the applied WAL is background work, and delays no live stream.
constexpr Lsn kMaxLiveLag = 16 << 20;

// Debezium refuses a slot whose restart_lsn is after the last transaction that it has processed, so
// restart_lsn stays at that transaction until this much WAL without output has followed it.
constexpr Lsn kRestartMargin = 64 << 10;

// Each advance of a cluster slot is a WAL record, and some clients confirm every message.
constexpr Duration kAdvanceInterval = 100ms;

// A keepalive reports progress over WAL that had no output; less often over slot records alone.
constexpr Duration kProgressInterval = 50ms;
constexpr Duration kIdleProgressInterval = 1s;

// A wakeup and a send cost more than the decoding of a transaction. Each stream therefore sends at
// most once per interval, which grows with the number of streams (journal/shared-decoding.md).
constexpr Duration kSendIntervalPerStream = 50us;
constexpr Duration kMaxSendInterval = 50ms;

// A terminated stream buffers the rest of its transaction up to this size, so that it releases the
// slot at once. The client then has this time to read the buffer and the error.
constexpr size_t kMaxFinalOutputSize = 64 << 20;
constexpr Duration kFinalOutputTimeout = 2s;

// Clients compute their lag from the send time of a message, which shared output contains.
constexpr Duration kMaxSendTimeError = 100ms;

std::atomic<int> stream_count = 0;

// The CopyData and XLogData headers. The numbers are big-endian.
struct [[gnu::packed]] DataHeader {
  BackendType type = BackendType::kCopyData;
  uint32_t size = 0;
  char data_type = kXLogData;
  uint64_t start_lsn = 0;
  uint64_t end_lsn = 0;
  uint64_t send_time = 0;
};

std::string replace_send_times(std::string messages, WallTime send_time) {
  DataHeader header;
  for (size_t offset = 0; offset < messages.size();
       offset += sizeof(header.type) + swap_bytes(header.size)) {
    std::memcpy(&header, &messages[offset], sizeof(header));
    header.send_time = swap_bytes<uint64_t>(send_time);
    std::memcpy(&messages[offset], &header, sizeof(header));
  }
  return messages;
}

bool is_termination(const Error& error) { return error.get_state() == sql_state::kAdminShutdown; }

// Sends the buffered output and `error`, and closes the connection.
void send_final_output(runtime::Transport& transport, QueuedOutput& output, const Error& error) {
  const absl::Cleanup shut_down_socket = [&] { transport.shut_down(); };
  const TimePoint deadline = make_deadline(kFinalOutputTimeout);
  protocol::write_error(output.get_buffer(), error);
  while (!output.try_flush()) {
    transport.wait_writable(deadline, runtime::Interrupts::kNone);
  }
  // Feedback that arrives after the close would reset the connection and discard the kernel's
  // buffer.
  std::array<char, 4096> input;
  while (get_monotonic_time() < deadline && transport.try_read(input) != size_t{0}) {
    transport.wait_readable(deadline);
  }
}

Duration get_send_interval() {
  return std::min(kSendIntervalPerStream * stream_count.load(), kMaxSendInterval);
}

// All streams use the same instants, so that one timer expiry serves them all.
TimePoint get_round_time(TimePoint now, Duration interval) {
  return now - now.time_since_epoch() % interval;
}

// Lists what determines the message of a change, or with `includes_selection` the whole output.
std::vector<std::string> describe_output_format(const slot::Slot& slot, bool includes_selection,
                                                const decoding::PluginOptions& options,
                                                Session& session) {
  const Settings& settings = session.get_settings();
  // The text of search_path can contain "$user".
  std::vector<std::string> format = session.get_search_path();
  format.insert(
      format.begin(),
      {slot.plugin, settings.get_text(Setting::kTimeZone),
       settings.get_text(Setting::kExtraFloatDigits), settings.get_text(Setting::kDateStyle),
       settings.get_text(Setting::kIntervalStyle), std::to_string(format.size())});
  format.push_back(includes_selection ? slot::format_shard(slot.shard) : "");
  format.emplace_back(includes_selection && slot.has_ddl_messages ? "ddl" : "");
  for (const auto& [name, value] : options) {
    if (includes_selection || name != "publication_names") {
      format.push_back(name);
      format.push_back(value ? "=" + *value : "");
    }
  }
  return format;
}

class WalSender final : private decoding::MessageSink {
 public:
  WalSender(Session& session, const ReplicationCommand& command, QueuedOutput& output)
      : session_(session),
        connection_(session.get_connection()),
        output_(output),
        status_(session.get_status().stream),
        applied_watermark_(session.get_node().get_database().get_applied_watermark()),
        timeout_(session.get_settings().get_duration(Setting::kWalSenderTimeout)),
        acquisition_(session.get_node().get_slot_service(), session.get_slot_user(),
                     command.slot_name),
        slot_(acquisition_.get_slot()),
        message_format_id_(intern_format(describe_output_format(slot_, /*includes_selection=*/false,
                                                                command.plugin_options, session))),
        reader_(session, acquisition_,
                session.get_node().get_wal().get_wal_position(command.start_lsn), kMaxLsn,
                command.plugin_options, *this, *message_format_id_),
        batch_cache_(session.get_node().get_wal(),
                     session.get_node().get_database().get_catalog_history()),
        output_cache_(describe_output_format(slot_, /*includes_selection=*/true,
                                             command.plugin_options, session)),
        restart_points_{reader_.get_position()},
        confirmed_lsn_(slot_.confirmed_lsn) {
    status_.is_streaming = true;
    ++stream_count;
  }

  ~WalSender() override {
    if (is_inside_message_) {
      connection_.get_transport()
          .shut_down();  // The client would read an error as part of that message.
    }
    --stream_count;
    status_.is_streaming = false;
    submit_advance();
  }

  void run_stream() {
    protocol::write_copy_response(output_.get_buffer(), BackendType::kCopyBothResponse,
                                  protocol::Format::kText, 0);
    // Input that arrived with the command no longer makes the socket ready.
    read_client_messages();
    while (is_transaction_partly_sent() || !has_received_copy_done_) {
      if (!is_transaction_partly_sent()) {
        runtime::check_interrupts();
        check_role();
      }
      session_.get_node().get_replicator().request_low_lag();
      const bool is_caught_up = decode_batch();
      if (!is_transaction_partly_sent()) {
        reader_.request_backfill();
      }
      if (is_caught_up && !is_transaction_partly_sent() && output_.get_unsent_size() == 0) {
        acquisition_.check_primary_contact();
      }
      // The client cannot answer a keepalive before it has read the queue.
      if (output_.is_backlogged()) {
        flush_output();
      }
      const TimePoint next_timer = run_timers();
      const TimePoint previous_reply_time = last_reply_time_;
      flush_output();
      // A message that was read during the flush can have made a timer due.
      if (!is_caught_up || is_terminating_ || last_reply_time_ != previous_reply_time ||
          wait_for_work(next_timer)) {
        read_client_messages();
      }
    }
    protocol::write_empty_message(output_.get_buffer(), BackendType::kCopyDone);
  }

 private:
  bool is_transaction_partly_sent() const { return last_message_position_ == reader_.get_lsn(); }

  // A stream can run for months, so it must not outlive the attributes that its login needed.
  void check_role() {
    const catalog::CatalogPtr catalog = session_.get_node().get_database().get_catalog();
    const Oid role_oid = session_.get_status().user_oid;
    if (const catalog::Role* role = sql::find_role(*catalog, role_oid);
        role == nullptr || !role->can_login) {
      throw Error(sql_state::kInvalidAuthorizationSpecification,
                  "the role of this stream is no longer permitted to log in");
    }
    sql::Authorizer(*catalog, role_oid).check_replication("stream changes");
  }

  void write_message(Lsn lsn, Xid, std::string_view bytes, bool is_metadata) override {
    write_header(is_metadata ? kInvalidLsn : lsn, bytes.size());
    output_cache_.record_bytes(bytes);
    write_message_end(bytes);
  }

  void write_long_message(Lsn lsn, Xid, decoding::OutputQueue& blocks) override {
    output_cache_.finish_recording();
    write_header(lsn, blocks.get_size());
    send_message_end([&] {
      for (std::string block; !blocks.is_empty(); block.clear()) {
        blocks.take_block(block);
        output_.write_bytes(block, buffer_size_);
      }
    });
  }

  // Starts the XLogData message whose data has `size` bytes.
  void write_header(Lsn lsn, size_t size) {
    last_message_position_ = reader_.get_lsn();
    has_transaction_output_ = true;
    const Lsn client_lsn = lsn == kInvalidLsn ? lsn : lsn + reader_.get_client_lsn_offset();
    const DataHeader header{
        .size = swap_bytes<uint32_t>(sizeof(header) - sizeof(header.type) + size),
        .start_lsn = swap_bytes(client_lsn),
        .end_lsn = swap_bytes(client_lsn),
        .send_time = swap_bytes<uint64_t>(batch_time_)};
    const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof(header));
    output_.get_buffer() += bytes;
    output_cache_.record_bytes(bytes);
    is_inside_message_ = true;
  }

  void write_message_end(std::string_view bytes) {
    if (std::string& buffer = output_.get_buffer(); buffer.size() + bytes.size() < buffer_size_) {
      buffer += bytes;
      is_inside_message_ = false;
    } else {
      send_message_end([&] { output_.write_bytes(bytes, buffer_size_); });
    }
  }

  void send_message_end(const std::function<void()>& write_end) {
    // Not after the flush: if this is the commit, its confirmation would exceed reader_.get_lsn().
    read_client_messages();
    write_end();
    is_inside_message_ = false;
    output_.try_flush();
    if (output_.is_over_limit() ||
        output_.get_unsent_size() > (is_terminating_ ? kMaxFinalOutputSize : kMaxQueuedSize)) {
      reader_.release_grant();
      wait_for_client();
    }
    runtime::pause_at_injection_point("stream_after_flush");
  }

  void report_warning(const Error& warning) override {
    std::string notice;
    session_.write_notice(notice, sql::NoticeSeverity::kWarning, warning);
    output_.write_bytes(notice, buffer_size_);
  }

  // Not for use inside a step of the reader.
  void flush_output() {
    if (!output_.try_flush()) {
      reader_.release_memory();
      wait_for_client();
    }
    if (!output_.is_backlogged()) {
      queued_record_lsn_ = kMaxLsn;
    }
  }

  // A termination only ends the wait: it stays pending and is thrown between transactions.
  void wait_for_client() {
    if (is_terminating_ && output_.get_unsent_size() <= kMaxFinalOutputSize &&
        !output_.is_over_limit()) {
      return;
    }
    try {
      if (!output_.try_flush()) {
        wait_for_flush();
      }
    } catch (const Error& error) {
      if (!is_termination(error) || std::exchange(is_terminating_, true)) {
        throw;
      }
    }
  }

  // Reads while it waits, because a client that is blocked in sending feedback does not read.
  void wait_for_flush() {
    TimePoint progress_time;
    size_t unsent_size = SIZE_MAX;
    do {
      if (std::exchange(unsent_size, output_.get_unsent_size()) > output_.get_unsent_size()) {
        progress_time = get_monotonic_time();
      }
      runtime::Task::get_current().check_interrupts(runtime::Interrupts::kFatalOnly);
      const TimePoint deadline =
          timeout_ > 0s ? std::max(progress_time, last_reply_time_) + timeout_ : kNoDeadline;
      if (get_monotonic_time() >= deadline) {
        connection_.get_transport().shut_down();
        throw_timeout();
      }
      if (has_received_copy_done_) {
        // Further input belongs to the next command, and stays unread.
        connection_.get_transport().wait_writable(deadline, runtime::Interrupts::kFatalOnly);
      } else if (connection_.get_transport().wait_ready(/*is_write_pending=*/true, deadline)) {
        read_client_messages();
      }
    } while (!output_.try_flush());
  }

  // A stream adopts no other reloaded setting, because its output format must not change.
  void refresh_timeout() {
    const SettingService& settings = session_.get_server().settings;
    const uint64_t version = settings.get_version();
    if (std::exchange(node_settings_version_, version) != version &&
        session_.get_settings().get_session_source(Setting::kWalSenderTimeout).empty()) {
      timeout_ = settings.get_snapshot()->values.get_duration(Setting::kWalSenderTimeout);
      reply_deadline_.reset();
    }
  }

  [[noreturn]] void throw_timeout() const {
    throw Error(sql_state::kConnectionFailure,
                "terminating the stream of slot \"{}\": no reply within wal_sender_timeout ({} ms)",
                slot_.name, timeout_ / 1ms)
        .mark_fatal();
  }

  // Waits for input, `next_timer`, or new WAL and the next send interval. Returns false only if the
  // socket had no input.
  bool wait_for_work(TimePoint next_timer) {
    runtime::Transport& transport = connection_.get_transport();
    const TimePoint now = get_monotonic_time();
    const Duration interval = get_send_interval();
    bool has_waited = false;
    const runtime::WaitScope scope(runtime::WaitEvent::kNewWal);
    // At a lower rate of commits, the timer would only add a wakeup.
    if (now - std::exchange(last_wait_time_, now) < 2 * interval) {
      const TimePoint send_time = get_round_time(now, interval) + interval;
      for (; get_monotonic_time() < send_time; has_waited = true) {
        if (transport.wait_readable(send_time)) {
          return true;
        }
      }
    }
    if (applied_watermark_.get_lsn() > reader_.get_lsn()) {
      return !has_waited;
    }
    const runtime::Watermark::Alarm alarm(applied_watermark_, reader_.get_lsn() + 1);
    return transport.wait_readable(next_timer);
  }

  // Returns true if it reached the end of the applied WAL.
  bool decode_batch() {
    batch_time_ = get_wall_time();
    buffer_size_ = DecodingMemory::get_buffer_size();
    const Lsn limit_lsn = batch_cache_.get_round_limit(
        get_round_time(get_monotonic_time(), get_send_interval()), applied_watermark_.get_lsn());
    const bool is_background = reader_.is_copying() || limit_lsn > reader_.get_lsn() + kMaxLiveLag;
    runtime::Task::get_current().set_workload_class(
        is_background ? runtime::WorkloadClass::kBackground : runtime::WorkloadClass::kStream);
    const Lsn batch_end_lsn = reader_.get_lsn() + kBatchSize;
    output_end_lsn_ = kInvalidLsn;
    // A stream that stopped inside a shared batch would split the output that others reuse.
    while (decode_step(limit_lsn) &&
           (output_cache_.is_recording() ||
            (reader_.get_lsn() < batch_end_lsn && !output_.is_backlogged()))) {
    }
    output_cache_.finish_recording();
    status_.sent_lsn = reader_.get_lsn();
    if (output_end_lsn_ != kInvalidLsn) {
      sample_lags(output_end_lsn_);
    }
    return reader_.get_lsn() >= limit_lsn;
  }

  // Returns false at `limit_lsn`, and inside a transaction.
  bool decode_step(Lsn limit_lsn) {
    if (const auto& batch = reader_.enter_batch(batch_cache_, limit_lsn);
        batch && !output_cache_.is_recording() && output_cache_.has_other_streams()) {
      const auto output = output_cache_.claim_output(*batch, reader_.get_batch_index());
      if (output && reader_.get_decoder().can_reuse_output(output->dependencies)) {
        write_shared_output(*output,
                            batch->get_records()[output->last_message_index].contents.start_lsn);
        return true;
      }
      output_cache_.start_recording(batch, reader_.get_batch_index(), batch_time_);
    }
    const Lsn record_start_lsn = reader_.get_lsn();
    const std::optional<wal::RecordType> type = reader_.decode_step(limit_lsn);
    if (!type || reader_.is_inside_transaction()) {
      return false;
    }
    if (output_cache_.is_recording()) {
      output_cache_.record_step(reader_.get_batch_index(),
                                reader_.get_decoder().get_output_dependencies());
    }
    finish_step(*type, record_start_lsn);
    return true;
  }

  // `last_record_lsn` is the start of the record of the last message.
  void write_shared_output(const OutputCache::Output& output, Lsn last_record_lsn) {
    runtime::yield_after_long_step();
    if (!output.bytes.empty()) {
      acquisition_.check_validity();
      if ((batch_time_ - output.send_time) * 1us <= kMaxSendTimeError) {
        write_message_end(output.bytes);
      } else {
        write_message_end(replace_send_times(output.bytes, batch_time_));
      }
      has_transaction_output_ = true;
      finish_step(reader_.skip_records(output.last_message_index + 1), last_record_lsn);
    }
    if (const Lsn lsn = reader_.get_lsn(); reader_.get_batch_index() < output.end_index) {
      finish_step(reader_.skip_records(output.end_index), lsn);
    }
  }

  void finish_step(wal::RecordType type, Lsn record_start_lsn) {
    has_unreported_transaction_ |=
        type == wal::RecordType::kRichTransaction || type == wal::RecordType::kCommit;
    if (!output_.is_backlogged()) {
      queued_record_lsn_ = kMaxLsn;
    } else if (has_transaction_output_) {
      queued_record_lsn_ = record_start_lsn;
    }
    output_end_lsn_ = has_transaction_output_ ? reader_.get_lsn() : output_end_lsn_;
    update_restart_points(record_start_lsn);
  }

  // Call it after each record.
  void update_restart_points(Lsn record_start_lsn) {
    slot::SlotPosition point = reader_.get_position();
    if (!std::exchange(has_transaction_output_, false)) {
      if (point.lsn <=
          std::max(restart_points_.back().lsn, initial_confirmed_lsn_) + kRestartMargin) {
        return;
      }
    } else if (point.lsn - record_start_lsn <= kBatchSize) {
      // A consumer can also store the LSN of a change, which lies inside the record.
      point.restart_lsn = std::min(point.restart_lsn, record_start_lsn);
    }
    if (const size_t count = restart_points_.size();
        count > 1 && restart_points_[count - 1].lsn - restart_points_[count - 2].lsn < kBatchSize) {
      restart_points_.pop_back();
    }
    restart_points_.push_back(point);
  }

  // Returns the time at which the next timer is due.
  TimePoint run_timers() {
    const TimePoint now = get_monotonic_time();
    TimePoint next_timer = now + kIdleProgressInterval;
    const auto is_due = [&](TimePoint due_time) {
      if (due_time > now) {
        next_timer = std::min(next_timer, due_time);
      }
      return due_time <= now;
    };
    if (confirmed_lsn_ > slot_.confirmed_lsn && is_due(last_advance_time_ + kAdvanceInterval)) {
      last_advance_time_ = now;
      submit_advance();
    }
    const Duration progress_interval =
        has_unreported_transaction_ ? kProgressInterval : kIdleProgressInterval;
    if (std::exchange(is_keepalive_requested_, false) ||
        ((reader_.get_lsn() > reported_lsn_ || reader_.is_inside_transaction()) &&
         is_due(last_keepalive_time_ + progress_interval))) {
      write_keepalive(now, false);
    }
    refresh_timeout();
    if (timeout_ > 0s && !reply_deadline_ && is_due(last_reply_time_ + timeout_ / 2)) {
      reply_deadline_ = now + timeout_ / 2;
      write_keepalive(now, true);
    }
    if (reply_deadline_ && is_transaction_partly_sent()) {
      // A client that still reads gets its whole transaction; wait_for_flush detects the others.
      reply_deadline_ = now + timeout_ / 2;
    } else if (reply_deadline_ && is_due(*reply_deadline_)) {
      throw_timeout();
    }
    return next_timer;
  }

  // Drivers confirm a keepalive's LSN by themselves once the application has confirmed the LSN of
  // the last message. That of a change can precede commits which the application has not confirmed,
  // so inside a transaction a keepalive reports no progress.
  void write_keepalive(TimePoint now, bool is_reply_requested) {
    last_keepalive_time_ = now;
    reported_lsn_ = reader_.get_lsn();
    // The end of a backlog is reported promptly, also if only slot records remain.
    has_unreported_transaction_ &= reported_lsn_ < applied_watermark_.get_lsn();
    protocol::MessageWriter writer(output_.get_buffer(), BackendType::kCopyData);
    writer.write_fixed(kKeepalive);
    writer.write_big_endian((is_transaction_partly_sent() ? confirmed_lsn_ : reported_lsn_) +
                            reader_.get_client_lsn_offset());
    writer.write_big_endian(batch_time_);
    writer.write_fixed(is_reply_requested);
  }

  // Can run inside a transaction, so it writes nothing.
  void read_client_messages() {
    while (const auto message =
               has_received_copy_done_ ? std::nullopt : connection_.try_read_message()) {
      last_reply_time_ = get_monotonic_time();
      reply_deadline_.reset();
      runtime::yield_if_due(runtime::Interrupts::kNone);
      switch (message->type) {
        case FrontendType::kCopyData:
          read_feedback(message->body);
          break;
        case FrontendType::kCopyDone:
          has_received_copy_done_ = true;
          break;
        case FrontendType::kTerminate:
          throw Error(sql_state::kConnectionFailure, "client closed the connection").mark_fatal();
        default:
          throw Error(sql_state::kProtocolViolation, "invalid standby message type {}",
                      static_cast<int>(message->type))
              .mark_fatal();
      }
    }
  }

  // A consumer has no reason to confirm records that it received nothing for, so they are no lag.
  void sample_lags(Lsn output_end_lsn) {
    const LockGuard lock(session_.get_status().mutex);
    for (auto* meter : {&status_.write_lag, &status_.flush_lag, &status_.replay_lag}) {
      meter->add_sample(output_end_lsn);
    }
  }

  void record_reply() {
    const TimePoint now = get_monotonic_time();
    const LockGuard lock(session_.get_status().mutex);
    status_.reply_time = get_wall_time();
    status_.write_lag.add_report(status_.write_lsn, now);
    status_.flush_lag.add_report(status_.flush_lsn, now);
    status_.replay_lag.add_report(status_.replay_lsn, now);
  }

  void read_feedback(std::string_view body) {
    protocol::MessageReader reader(body);
    const char type = reader.read_fixed<char>();
    if (type == kStatusUpdate) {
      const auto read_position = [&] {
        return subtract_saturating(reader.read_big_endian<Lsn>(), reader_.get_client_lsn_offset());
      };
      status_.write_lsn = read_position();
      status_.flush_lsn = read_position();
      status_.replay_lsn = read_position();
      confirmed_lsn_ =
          std::max(confirmed_lsn_,
                   std::min<Lsn>({status_.flush_lsn, reader_.get_lsn(), queued_record_lsn_}));
      reader.read_big_endian<WallTime>();
      record_reply();
      is_keepalive_requested_ |= reader.read_fixed<bool>();
    } else if (type != kHotStandbyFeedback) {
      throw Error(sql_state::kProtocolViolation, "invalid feedback message type {}", int{type})
          .mark_fatal();
    }
  }

  void submit_advance() {
    if (confirmed_lsn_ <= slot_.confirmed_lsn) {
      return;
    }
    while (restart_points_.size() > 1 && restart_points_[1].lsn <= confirmed_lsn_) {
      restart_points_.pop_front();
    }
    // Only a consumer that confirms keepalives lets the slot advance over slot records.
    acquisition_.set_position(restart_points_.front().restart_lsn, confirmed_lsn_,
                              reader_.confirm_backfill(confirmed_lsn_),
                              /*is_caught_up=*/confirmed_lsn_ > restart_points_.back().lsn);
    acquisition_.request_advance();
  }

  Session& session_;
  protocol::Connection& connection_;
  QueuedOutput& output_;
  StreamStatus& status_;
  const runtime::Watermark& applied_watermark_;
  size_t buffer_size_ = DecodingMemory::get_buffer_size();
  bool is_inside_message_ = false;
  Lsn queued_record_lsn_ = kMaxLsn;  // The start of the last record with output, if that is queued.
  uint64_t node_settings_version_ = 0;
  Duration timeout_;  // Zero disables it.
  node::SlotService::Acquisition acquisition_;
  const slot::Slot& slot_;
  const std::shared_ptr<const uint64_t> message_format_id_;
  SlotReader reader_;
  BatchCache batch_cache_;
  OutputCache output_cache_;

  // Record boundaries, ascending; the first is at or before confirmed_lsn_. A client can confirm
  // any LSN, but reading must restart at a boundary.
  std::deque<slot::SlotPosition> restart_points_;
  Lsn confirmed_lsn_;
  const Lsn initial_confirmed_lsn_ = confirmed_lsn_;
  Lsn last_message_position_ = kInvalidLsn;  // reader_.get_lsn() when the last message was written.
  Lsn output_end_lsn_ = kInvalidLsn;         // Of the last record of this batch that had output.
  Lsn reported_lsn_ = kInvalidLsn;
  bool has_transaction_output_ = false;
  bool is_keepalive_requested_ = false;
  bool has_received_copy_done_ = false;
  bool has_unreported_transaction_ = false;
  bool is_terminating_ = false;

  WallTime batch_time_ = 0;
  TimePoint last_wait_time_;
  TimePoint last_advance_time_;
  TimePoint last_keepalive_time_;
  TimePoint last_reply_time_ = get_monotonic_time();
  std::optional<TimePoint> reply_deadline_;
};

}  // namespace

void stream_changes(Session& session, const ReplicationCommand& command) {
  protocol::Connection& connection = session.get_connection();
  QueuedOutput output(connection, session.get_node().get_database().get_spill_directory());
  try {
    WalSender(session, command, output).run_stream();
    if (output.is_backlogged()) {
      output.flush();
    }
  } catch (const Error& error) {
    if (output.is_backlogged() || (is_termination(error) && output.get_unsent_size() != 0)) {
      send_final_output(connection.get_transport(), output, error);
    }
    throw;
  }
}

}  // namespace walshift::server
