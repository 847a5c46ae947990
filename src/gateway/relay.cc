#include "gateway/relay.h"

#include <absl/cleanup/cleanup.h>

#include "common/crypto.h"
#include "common/log.h"
#include "gateway/state_keys.h"

namespace walshift::gateway {
namespace {

using Progress = OutputFilter::Progress;

// A relay stops reading from one side while this much waits for the other.
constexpr size_t kMaxBacklogSize = size_t{64} << 10;

// A longer request cannot be sent again. With the part of the shared window that the stream uses,
// this exceeds what a node can have received but not begun.
constexpr size_t kRetainedInputSize = size_t{1} << 20;

// How long a former primary has to answer a request or hand it over, which is cheaper than asking
// its successor for the outcome.
constexpr Duration kHandoverTimeout = 200ms;

constexpr Duration kRetryInterval = 10ms;

// A checkpoint can remove the WAL from an old LSN on, so a long request's LSN is kept recent.
constexpr Duration kProbeInterval = 1s;

// A request may have ended its primaries in a way that they could not report.
constexpr size_t kMaxLostPrimaryCount = 2;

// The end of the input can follow a Terminate message, after which a client expects no error.
std::string_view read_client_input(protocol::Connection& client) {
  try {
    return client.try_read_bytes();
  } catch (const Error&) {
    client.get_transport().shut_down();
    throw;
  }
}

// Returns the detail of the ErrorResponse at the start of `input`, or else its message.
std::string read_error_cause(std::string_view input) {
  protocol::MessageReader reader(input);
  reader.read_bytes(1 + sizeof(uint32_t));
  std::string cause;
  while (const char code = reader.read_fixed<char>()) {
    if (const std::string_view value = reader.read_c_string(); code == 'M' || code == 'D') {
      cause = value;
    }
  }
  return cause;
}

}  // namespace

void RelayContext::begin_drain() {
  is_draining = true;
  runtime::WakeupList wakeups;
  const LockGuard guard(mutex);
  for (const auto& [process_id, relay] : relays) {
    wakeups.add_task(relay->task_);
  }
}

void RelayContext::cancel_request(const protocol::CancelRequest& request) {
  {
    runtime::WakeupList wakeups;
    const LockGuard guard(mutex);
    for (auto [entry, end] = relays.equal_range(request.process_id); entry != end; ++entry) {
      if (Relay& relay = *entry->second;
          are_secrets_equal(relay.cancel_request_.cancel_key, request.cancel_key)) {
        relay.has_cancel_request_ = true;
        wakeups.add_task(relay.task_);
      }
    }
  }
  router.send_cancel_request(request);
}

Relay::Relay(RelayContext& context, protocol::Connection& client,
             const protocol::StartupRequest& request)
    : Relay(context, client, {.is_pinned = true}) {
  write_request(first_request_, request);
}

Relay::Relay(RelayContext& context, protocol::Connection& client, std::string token,
             ResumePoint point, protocol::CancelRequest cancel_request)
    : Relay(context, client, std::move(point)) {
  token_ = std::move(token);
  register_cancel_request(std::move(cancel_request));
}

Relay::Relay(RelayContext& context, protocol::Connection& client, ResumePoint point)
    : context_(context),
      client_(client),
      point_(std::move(point)),
      sent_offset_(point_.input_offset) {
  point_.lsn = kInvalidLsn;
  for (auto& [key, value] : std::exchange(point_.state, {})) {
    state_.set_value(key, std::move(value));
  }
  context_.router.add_session();
}

Relay::~Relay() {
  unregister_cancel_request();
  context_.router.remove_session();
}

void Relay::register_cancel_request(protocol::CancelRequest request) {
  unregister_cancel_request();
  cancel_request_ = std::move(request);
  const LockGuard guard(context_.mutex);
  context_.relays.emplace(cancel_request_.process_id, this);
}

void Relay::unregister_cancel_request() {
  const LockGuard guard(context_.mutex);
  for (auto [entry, end] = context_.relays.equal_range(cancel_request_.process_id); entry != end;
       ++entry) {
    if (entry->second == this) {
      context_.relays.erase(entry);
      return;
    }
  }
}

// Call it before adding input, to which an earlier cancel request does not apply.
void Relay::take_cancel_request() {
  if (has_cancel_request_ && has_cancel_request_.exchange(false)) [[unlikely]] {
    is_canceled_ = has_pending_input();
  }
}

bool Relay::run() {
  try {
    return relay_bytes();
  } catch (const Error& error) {
    throw_final_error(error);
  } catch (const std::exception& exception) {
    throw_final_error(Error(sql_state::kInternalError, "{}", exception.what()));
  }
}

bool Relay::relay_bytes() {
  task_->set_hot_memory_lister([this](PrefetchList& list) {
    client_.list_hot_memory(list);
    list.add_object(stream_.get());
  });
  const absl::Cleanup remove_lister = [this] { task_->set_hot_memory_lister(nullptr); };
  const runtime::PeerProbeScope probe_scope([this] {
    if (!token_.empty() && !filter_.is_inside_message() && client_.get_unsent_size() == 0) {
      client_.probe_client();
    }
  });
  while (true) {
    task_->check_interrupts(runtime::Interrupts::kFatalOnly);
    take_cancel_request();
    if (stream_ && !receive_output()) {
      client_.flush(make_deadline(Link::kIdleTimeout));
      return false;
    }
    if (is_between_transactions()) {
      context_.check_closure();
      if (context_.is_draining.load(std::memory_order_relaxed)) [[unlikely]] {
        client_.flush();
        throw Error(sql_state::kAdminShutdown,
                    "terminating connection because the gateway is stopping");
      }
    }
    TimePoint deadline = stream_ ? leave_superseded_node() : kNoDeadline;
    std::optional<runtime::Watermark::Alarm> route_alarm;
    if (!stream_) {
      const runtime::Watermark& change_count = context_.router.get_change_count();
      route_alarm.emplace(change_count, change_count.get_lsn() + 1);
      const TimePoint move_time =
          has_pending_input() ? retry_time_ : std::max(retry_time_, idle_move_time_);
      if (get_monotonic_time() < move_time) {
        deadline = move_time;
      } else if (context_.is_local_primary()) {
        client_.flush();  // The local session would wait for input first.
        retry_time_ = make_deadline(kRetryInterval);
        return true;
      } else {
        context_.check_fitness();
        deadline = attach();
      }
    }
    if (stream_) {
      send_input();
      deadline = std::min(deadline, probe_session());
    }
    wait_and_read_client(deadline);
  }
}

// Returns false if the node has ended the session.
bool Relay::receive_output() {
  receive_progress();
  const auto record_output = [this] {
    if (route_->superseded_time.load() != kNoDeadline) [[unlikely]] {
      superseded_output_time_ = get_monotonic_time();
    }
  };
  if (!client_.try_flush() && client_.get_unsent_size() >= kMaxBacklogSize) {
    record_output();
    return true;
  }
  const bool was_resuming = is_resuming_;
  std::string& input = filter_.get_input();
  const size_t old_size = input.size();
  const auto [state, delivery_request] = stream_->take_input(input);
  if (input.size() != old_size) {
    record_output();
  }
  // The client would take a refused resumption for the failure of a request that may have
  // committed.
  if (!is_resuming_ || point_.lsn == kInvalidLsn ||
      !input.starts_with(static_cast<char>(protocol::BackendType::kErrorResponse))) {
    filter_.filter_input(
        client_.get_output(),
        [this](protocol::BackendType type, std::string_view body) { handle_message(type, body); });
  } else if (state == LinkStream::State::kClosed) {
    end_session(Error(sql_state::kConnectionFailure, "{}", read_error_cause(input)));
  }
  if (!stream_) {
    return true;
  }
  // A cancel request that came during the resumption has found no statement to cancel.
  if (was_resuming && !is_resuming_ && is_canceled_ && !has_sent_cancellation_) {
    detach();
    return true;
  }
  if (state == LinkStream::State::kLost) {
    if (!is_resuming_ && point_.lsn != kInvalidLsn) {
      lost_terms_.insert(route_term_);
      has_exhausted_memory_ |= route_->is_memory_exhausted;
    }
    detach();
  } else if (delivery_request) {
    client_.flush();
    client_.get_transport().wait_for_output(*delivery_request);
    stream_->confirm_delivery();
    runtime::Task::get_current().unpark();  // Those waits can have consumed a stream's wakeup.
  }
  if (state == LinkStream::State::kClosed && is_resuming_) {
    ++context_.failed_move_count;
  }
  return state != LinkStream::State::kClosed;
}

void Relay::handle_message(protocol::BackendType type, std::string_view body) {
  if (type == protocol::BackendType::kResumePoint) {
    advance_point(decode_resume_point(body));
  } else if (type == protocol::BackendType::kResumeToken) {
    token_ = body;
    renewal_time_ = make_deadline(kTokenRenewalInterval);
    primary_deadline_ = kNoDeadline;
    if (std::exchange(is_resuming_, false)) {
      ++context_.move_count;
      send_probe();  // The node then revokes the previous token.
    }
  } else if (type == protocol::BackendType::kBackendKeyData) {
    protocol::MessageReader reader(body);
    register_cancel_request(
        {reader.read_big_endian<int32_t>(), std::string(reader.get_remaining())});
  } else if (type == protocol::BackendType::kMissingSlot) {
    // The node has sent all output and waits, so an error here leaves no outcome unknown.
    const Lsn lsn = std::exchange(point_.lsn, kInvalidLsn);
    context_.check_slot_name(body);
    point_.lsn = lsn;
  } else if (type == protocol::BackendType::kResumeRetry) {
    retry_time_ = make_deadline(kRetryInterval);
    detach();
  }
}

void Relay::advance_point(ResumePoint point) {
  if (point.input_offset < point_.input_offset || point.input_offset > sent_offset_) {
    throw Error(sql_state::kProtocolViolation, "a node reported input offset {}, expected {}..{}",
                point.input_offset, point_.input_offset, sent_offset_);
  }
  for (auto& [key, value] : std::exchange(point.state, {})) {
    state_.set_value(key, std::move(value));
  }
  if (point.input_offset > point_.input_offset) {
    is_canceled_ = false;
    has_sent_cancellation_ = false;
    lost_terms_.clear();
    has_exhausted_memory_ = false;
  }
  point_ = std::move(point);
  input_.discard_bytes(point_.input_offset);
  if (point_.is_handover || point_.input_offset == sent_offset_) {
    point_.lsn = kInvalidLsn;
  }
  if (point_.is_handover) {
    detach();
  }
}

bool Relay::can_move() const {
  return !point_.is_pinned && input_.get_start_offset() <= point_.input_offset &&
         filter_.get_progress() != Progress::kIrrevocable;
}

// Idle sessions move after those that wait for a response, and not all at once.
Duration Relay::compute_idle_move_delay() const {
  constexpr Duration kDelayPerSession = 2ms;
  constexpr Duration kMaxDelay = 2s;
  constexpr int kStepCount = 1024;
  if (state_.has_value({kChannelsKey})) {
    return 0s;
  }
  const Duration delay = std::min(
      kDelayPerSession * static_cast<int64_t>(context_.router.get_session_count()), kMaxDelay);
  return delay + delay * (cancel_request_.process_id % kStepCount) / kStepCount;
}

void Relay::detach() {
  if (token_.empty()) {
    end_session(Error(sql_state::kCannotConnectNow,
                      "the connection to the node was lost during the login"));
  }
  if (!can_move()) {
    end_session(has_pending_input()
                    ? Error(sql_state::kTransactionResolutionUnknown,
                            "the connection to the primary was lost during a request that cannot "
                            "be repeated")
                    : Error(sql_state::kAdminShutdown,
                            "terminating connection because the connection to the primary was "
                            "lost, and the session cannot be resumed: {}",
                            point_.is_pinned ? "it has state that exists only on that node"
                                             : "its last request cannot be repeated"));
  }
  stream_ = nullptr;
  is_probing_ = false;
  idle_move_time_ =
      std::min(get_monotonic_time(), route_->superseded_time.load()) + compute_idle_move_delay();
  route_ = nullptr;
  if (!first_request_.empty()) {
    std::string().swap(first_request_);
    first_request_memory_ = nullptr;
  }
  filter_.discard_input();
  sent_offset_ = point_.input_offset;
}

// Returns when to call it again.
TimePoint Relay::leave_superseded_node() {
  if (route_->is_redundant.load(std::memory_order_relaxed) && !is_resuming_ &&
      is_between_transactions() && can_move()) [[unlikely]] {
    detach();
    return kNoDeadline;
  }
  const TimePoint superseded_time = route_->superseded_time;
  if (superseded_time == kNoDeadline || !can_move() || filter_.get_progress() != Progress::kNothing)
      [[likely]] {
    return kNoDeadline;
  }
  // Only this node has the response of such a commit.
  if (unrecoverable_offset_ > point_.input_offset) {
    return kNoDeadline;
  }
  const TimePoint deadline =
      has_pending_input() ? std::max(superseded_time, superseded_output_time_) + kHandoverTimeout
                          : superseded_time + compute_idle_move_delay();
  const bool is_request_unsent =
      has_pending_input() && sent_offset_ == point_.input_offset && !is_resuming_;
  if (!is_request_unsent && get_monotonic_time() < deadline) {
    return deadline;
  }
  detach();
  return kNoDeadline;
}

// Opens a stream to the primary. Without one, returns when to call it again.
TimePoint Relay::attach() {
  if (has_pending_input()) {
    primary_deadline_ = std::min(primary_deadline_, make_deadline(context_.primary_timeout));
  }
  if (get_monotonic_time() >= primary_deadline_) {
    end_session(Error(point_.lsn != kInvalidLsn ? sql_state::kTransactionResolutionUnknown
                      : token_.empty()          ? sql_state::kCannotConnectNow
                                                : sql_state::kAdminShutdown,
                      "terminating connection because no primary was reachable for {} s",
                      context_.primary_timeout / 1s));
  }
  route_ = token_.empty() ? context_.router.find_login_route() : context_.router.find_primary();
  if (!route_) {
    return primary_deadline_;
  }
  route_term_ = route_->writable_term;
  is_resuming_ = !token_.empty();
  if (is_resuming_) {
    first_request_memory_ = state_.reserve_memory();
    write_resumption(first_request_, token_, make_resumption(), route_->link->get_version());
    has_sent_cancellation_ = is_canceled_;
  }
  stream_ = route_->link->open_stream();
  // The link can have failed or been superseded before the stream existed.
  return get_monotonic_time();
}

Resumption Relay::make_resumption() const {
  Resumption resumption{
      .point = point_,
      .has_output = filter_.get_progress() != Progress::kNothing,
      .completed_work = filter_.get_completed_work(),
      .input_end_offset = get_input_end(),
      .is_canceled = is_canceled_,
      .may_crash_primary = has_exhausted_memory_ || lost_terms_.size() >= kMaxLostPrimaryCount};
  resumption.point.state = state_.read_state();
  return resumption;
}

void Relay::return_input() {
  std::string bytes;
  for (std::string buffer; point_.input_offset + bytes.size() < get_input_end();) {
    bytes += input_.read_bytes(point_.input_offset + bytes.size(), buffer);
  }
  client_.prepend_input(bytes);
}

// Returns when to call it again.
TimePoint Relay::probe_session() {
  if (is_resuming_ || token_.empty() || point_.is_pinned) {
    return kNoDeadline;
  }
  const Duration interval =
      route_->superseded_time.load() == kNoDeadline ? kProbeInterval : kHandoverTimeout / 4;
  const auto get_deadline = [&] {
    return std::max(probe_time_ + interval,
                    point_.lsn == kInvalidLsn ? renewal_time_ : TimePoint());
  };
  if (get_monotonic_time() >= get_deadline()) {
    send_probe();
  }
  return get_deadline();
}

void Relay::send_probe() {
  probe_time_ = get_monotonic_time();
  is_probing_ = true;
  stream_->send_probe();
}

void Relay::receive_progress() {
  const std::string reply = is_probing_ ? stream_->take_probe_reply() : std::string();
  if (reply.empty()) [[likely]] {
    return;
  }
  is_probing_ = false;
  SessionProgress progress = decode_progress(reply);
  if (get_monotonic_time() >= renewal_time_) {
    token_ = std::move(progress.token);
    renewal_time_ = make_deadline(kTokenRenewalInterval);
  }
  if (point_.lsn != kInvalidLsn && progress.commit_offset <= point_.input_offset) {
    point_.lsn = std::max(point_.lsn, progress.lsn);
  }
  unrecoverable_offset_ = progress.unrecoverable_offset;
}

void Relay::send_input() {
  if (!first_request_.empty()) {
    first_request_.erase(0, stream_->try_write(first_request_)).shrink_to_fit();
    if (first_request_.empty()) {
      first_request_memory_ = nullptr;
    }
  }
  // Input waits for the node's reply, so that a resumption that arrives late executes nothing.
  if (!first_request_.empty() || is_resuming_ || sent_offset_ == get_input_end()) {
    return;
  }
  if (point_.lsn == kInvalidLsn) {
    point_.lsn = route_->applied_lsn;
    probe_time_ = get_monotonic_time();
  }
  for (std::string buffer; sent_offset_ < get_input_end() && stream_->is_writable();) {
    sent_offset_ += stream_->try_write(input_.read_bytes(sent_offset_, buffer));
  }
  if (sent_offset_ - input_.get_start_offset() >= 2 * kRetainedInputSize) {
    const size_t retained_size = kRetainedInputSize + stream_->get_shared_size();
    input_.discard_bytes(sent_offset_ - retained_size);
  }
  input_.store_bytes(sent_offset_);
}

// Events of the stream and of the router end the wait too, by unparking the task.
void Relay::wait_and_read_client(TimePoint deadline) {
  const bool was_backlogged = client_.get_unsent_size() >= kMaxBacklogSize;
  if (client_.get_unsent_size() > 0) {
    task_->yield_to_batch();
  }
  const bool is_flushed = client_.try_flush();
  if (is_flushed) {
    client_.shrink_buffers();
  }
  runtime::Task& task = runtime::Task::get_current();
  if (was_backlogged && client_.get_unsent_size() < kMaxBacklogSize) {
    task.yield();
    deadline = TimePoint();  // The stream can have output that receive_output has left.
  }
  if (get_input_end() - sent_offset_ >= kMaxBacklogSize) {
    // A transport has no wait that ignores input but ends on an unpark, so this polls for output.
    task.park(is_flushed ? deadline : std::min(deadline, make_deadline(kRetryInterval)));
  } else if (client_.has_buffered_input() ||
             client_.get_transport().wait_ready(!is_flushed, deadline)) {
    take_cancel_request();
    input_.append_bytes(read_client_input(client_));
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
  }
}

void Relay::end_session(Error error) {
  ++context_.failed_move_count;
  throw std::move(error);
}

// Before the error, so that a client that retries finds the name free.
void Relay::undo_slot_creations() {
  const TimePoint deadline = make_deadline(context_.primary_timeout);
  for (const protocol::RollbackRequest& request : filter_.take_rollback_requests()) {
    stream_ = nullptr;  // The creating session sees that, and may undo it first.
    try {
      if (!context_.router.send_rollback_request(request, deadline)) {
        log_warning("no primary has undone a failed slot creation; see pg_replication_slots");
      }
    } catch (const Error& interruption) {
      log_warning("cannot undo a failed slot creation: {}", interruption.what());
    }
  }
}

void Relay::throw_final_error(Error error) {
  undo_slot_creations();
  if (filter_.is_inside_message()) {
    client_.get_transport().shut_down();  // The client would read the error as part of a value.
  }
  if (!token_.empty() && point_.lsn != kInvalidLsn &&
      error.get_state() != sql_state::kTransactionResolutionUnknown) {
    error = Error(sql_state::kTransactionResolutionUnknown,
                  "the session has ended, and the outcome of its last request is unknown")
                .with_detail(error.get_message());
  }
  throw std::move(error).mark_fatal();
}

}  // namespace walshift::gateway
