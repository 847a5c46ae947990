#include "gateway/relay.h"

namespace walshift::gateway {
namespace {

using Progress = OutputFilter::Progress;

// A relay stops reading from one side while this much waits for the other.
constexpr size_t kMaxBacklogSize = size_t{64} << 10;

// A longer request cannot be sent again. This exceeds what a node can have received but not begun.
constexpr size_t kRetainedInputSize = size_t{1} << 20;

// How long a former primary has to answer a request or hand it over, which is cheaper than asking
// its successor for the outcome.
constexpr Duration kHandoverTimeout = 200ms;

constexpr Duration kRetryInterval = 10ms;

// The end of the input can follow a Terminate message, after which a client expects no error.
std::string_view read_client_input(protocol::Connection& client) {
  try {
    return client.try_read_bytes();
  } catch (const Error&) {
    client.get_transport().shut_down();
    throw;
  }
}

}  // namespace

Relay::Relay(RelayContext& context, protocol::Connection& client,
             const protocol::StartupRequest& request)
    : Relay(context, client, "", {.is_pinned = true}) {
  write_request(first_request_, request);
}

Relay::Relay(RelayContext& context, protocol::Connection& client, std::string token,
             ResumePoint point)
    : context_(context),
      client_(client),
      token_(std::move(token)),
      point_(std::move(point)),
      input_start_(point_.input_offset),
      sent_offset_(point_.input_offset) {
  point_.lsn = kInvalidLsn;
  ++context_.session_count;
}

bool Relay::run() {
  while (true) {
    runtime::Task::get_current().check_interrupts(runtime::Interrupts::kFatalOnly);
    if (stream_ && !receive_output()) {
      client_.flush(make_deadline(Link::kSilenceTimeout));
      return false;
    }
    if (is_between_transactions()) {
      context_.check_closure();
    }
    TimePoint deadline = stream_ ? leave_superseded_node() : kNoDeadline;
    std::optional<runtime::Watermark::Alarm> route_alarm;
    if (!stream_) {
      const runtime::Watermark& change_count = context_.router.get_change_count();
      route_alarm.emplace(change_count, change_count.get_lsn() + 1);
      if (get_monotonic_time() < retry_time_) {
        deadline = retry_time_;
      } else if (context_.is_local_primary()) {
        client_.flush();  // The local session would wait for input first.
        retry_time_ = make_deadline(kRetryInterval);
        return true;
      } else {
        deadline = attach();
      }
    }
    if (stream_) {
      deadline = std::min(deadline, renew_token());
      send_input();
    }
    wait_and_read_client(deadline);
  }
}

// Returns false if the node has ended the session.
bool Relay::receive_output() {
  if (!client_.try_flush() && client_.get_unsent_size() >= kMaxBacklogSize) {
    return true;
  }
  const auto [state, delivery_request] = stream_->take_input(filter_.get_input());
  filter_.filter_input(
      client_.get_output(),
      [this](protocol::BackendType type, std::string_view body) { handle_message(type, body); });
  if (!stream_) {
    return true;
  }
  if (state == LinkStream::State::kLost) {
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
    context_.move_count += std::exchange(is_resuming_, false) ? 1 : 0;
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
  for (auto& [key, value] : point.state) {
    if (value.empty()) {
      point_.state.erase(key);
    } else {
      point_.state[key] = std::move(value);
    }
  }
  point.state = std::move(point_.state);
  point_ = std::move(point);
  discard_input(point_.input_offset);
  if (point_.is_handover || point_.input_offset == sent_offset_) {
    point_.lsn = kInvalidLsn;
  }
  if (point_.is_handover) {
    detach();
  }
}

bool Relay::can_move() const {
  return !point_.is_pinned && input_start_ == point_.input_offset &&
         filter_.get_progress() != Progress::kIrrevocable;
}

void Relay::detach() {
  if (!can_move()) {
    end_session(has_pending_input()
                    ? Error(sql_state::kTransactionResolutionUnknown,
                            "the connection to the primary was lost during a request that cannot "
                            "be repeated")
                    : Error(sql_state::kAdminShutdown,
                            "terminating connection because its primary is gone and its state "
                            "cannot move"));
  }
  stream_ = nullptr;
  route_ = nullptr;
  filter_.get_input().clear();
  sent_offset_ = point_.input_offset;
}

// Returns when to call it again.
TimePoint Relay::leave_superseded_node() {
  const TimePoint superseded_time = route_->superseded_time;
  if (superseded_time == kNoDeadline || !can_move() || filter_.get_progress() != Progress::kNothing)
      [[likely]] {
    return kNoDeadline;
  }
  if (has_pending_input() && get_monotonic_time() < superseded_time + kHandoverTimeout) {
    return superseded_time + kHandoverTimeout;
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
  stream_ = route_->link->open_stream();
  is_resuming_ = !token_.empty();
  if (is_resuming_) {
    first_request_.clear();
    write_resumption(first_request_, token_, make_resumption());
  }
  // The link can have failed or been superseded before the stream existed.
  return get_monotonic_time();
}

Resumption Relay::make_resumption() const {
  return {point_, filter_.get_progress() != Progress::kNothing};
}

void Relay::return_input() { client_.prepend_input(input_); }

// A node answers Flush with a resume point, and with a token if one is due. Returns when to call it
// again. In a transaction, Flush would restart idle_in_transaction_session_timeout.
TimePoint Relay::renew_token() {
  if (!is_between_transactions()) {
    return kNoDeadline;
  }
  if (get_monotonic_time() >= renewal_time_) {
    renewal_time_ = make_deadline(kTokenRenewalInterval);
    ByteWriter writer(input_);
    writer.write_fixed(protocol::FrontendType::kFlush);
    writer.write_big_endian(uint32_t{sizeof(uint32_t)});
  }
  return renewal_time_;
}

void Relay::send_input() {
  if (!first_request_.empty()) {
    first_request_.erase(0, stream_->try_write(first_request_)).shrink_to_fit();
  }
  // Input waits for the node's reply, so that a resumption that arrives late executes nothing.
  if (!first_request_.empty() || is_resuming_ || sent_offset_ == get_input_end()) {
    return;
  }
  if (point_.lsn == kInvalidLsn) {
    point_.lsn = route_->applied_lsn;
  }
  sent_offset_ += stream_->try_write(std::string_view(input_).substr(sent_offset_ - input_start_));
  if (sent_offset_ - input_start_ >= 2 * kRetainedInputSize) {
    discard_input(sent_offset_ - kRetainedInputSize);
  }
}

void Relay::discard_input(uint64_t end_offset) {
  constexpr size_t kMaxIdleBufferSize = size_t{8} << 10;
  if (end_offset > input_start_) {
    input_.erase(0, end_offset - std::exchange(input_start_, end_offset));
  }
  if (input_.empty() && input_.capacity() > kMaxIdleBufferSize) {
    input_.shrink_to_fit();
  }
}

// Events of the stream and of the router end the wait too, by unparking the task.
void Relay::wait_and_read_client(TimePoint deadline) {
  const bool was_backlogged = client_.get_unsent_size() >= kMaxBacklogSize;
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
    input_ += read_client_input(client_);
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
  }
}

void Relay::end_session(Error error) {
  ++context_.failed_move_count;
  if (filter_.is_inside_message()) {
    client_.get_transport().shut_down();  // The client would read the error as part of a value.
  }
  throw std::move(error).mark_fatal();
}

}  // namespace walshift::gateway
