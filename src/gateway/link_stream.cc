#include "gateway/link_stream.h"

#include "common/arithmetic.h"

namespace walshift::gateway {

using runtime::WakeupList;

LinkStream::~LinkStream() {
  shut_down();
  const LockGuard guard(link_->mutex_);
  set_unacknowledged_size_unlocked(0);
  link_->shared_input_.used_size -= shared_input_size_;
  link_->streams_.erase(id_);
}

size_t LinkStream::get_writable_size_unlocked() const {
  const size_t window_size =
      kWindowSize + get_shared_size_unlocked() +
      subtract_saturating(link_->shared_output_.size, link_->shared_output_.used_size);
  return is_open_unlocked() ? std::min(window_size, kMaxWindowSize) - unacknowledged_size_ : 0;
}

void LinkStream::set_unacknowledged_size_unlocked(size_t size) {
  link_->shared_output_.used_size -= get_shared_size_unlocked();
  unacknowledged_size_ = size;
  link_->shared_output_.used_size += get_shared_size_unlocked();
}

size_t LinkStream::get_shared_size() const {
  const LockGuard guard(link_->mutex_);
  return get_shared_size_unlocked();
}

void LinkStream::update_shared_input_unlocked() {
  const size_t size = is_closed_ || !link_->is_node_
                          ? 0
                          : subtract_saturating(input_.size() + consumed_size_, kWindowSize);
  link_->shared_input_.used_size += size - std::exchange(shared_input_size_, size);
}

void LinkStream::close_unlocked() {
  is_closed_ = true;
  // The relay can lend this stream's part of the shared window to another one at once. To the
  // session, it is as if the connection had been lost earlier.
  if (shared_input_size_ > 0) {
    input_ = input_.substr(0, kWindowSize);
    update_shared_input_unlocked();
  }
}

void LinkStream::bind_to_current_task() {
  const LockGuard guard(link_->mutex_);
  task_ = runtime::Task::get_current().shared_from_this();
}

void LinkStream::wake_unlocked(WakeupList& wakeups) {
  has_events_ = true;
  if (task_) {
    wakeups.add_task(task_);
  }
}

void LinkStream::handle_frame_unlocked(Link::FrameType type, protocol::MessageReader& reader,
                                       WakeupList& wakeups) {
  const auto check_window = [this](uint64_t size, size_t max_size) {
    if (size > max_size) {
      throw Error(sql_state::kProtocolViolation, "stream {} exceeds its window by {} bytes", id_,
                  size - max_size);
    }
  };
  wake_unlocked(wakeups);
  switch (type) {
    case Link::FrameType::kData:
      check_window(reader.get_remaining().size() + input_.size() + consumed_size_, kMaxWindowSize);
      input_ += is_closed_ ? std::string_view() : reader.get_remaining();
      update_shared_input_unlocked();
      check_window(link_->shared_input_.used_size, link_->shared_input_.size);
      return;
    case Link::FrameType::kCredit: {
      const uint64_t size = reader.read_varint();
      check_window(size, unacknowledged_size_);
      set_unacknowledged_size_unlocked(unacknowledged_size_ - size);
      return;
    }
    case Link::FrameType::kClose:
      close_unlocked();
      return;
    case Link::FrameType::kDeliveryRequest:
      delivery_request_ =
          reader.read_fixed<bool>() ? OutputState::kAcknowledged : OutputState::kTransmitted;
      return;
    case Link::FrameType::kDelivery:
      is_delivered_ = true;
      return;
    case Link::FrameType::kProbeReply:
      probe_reply_ = reader.get_remaining();
      return;
    case Link::FrameType::kProbe:
    case Link::FrameType::kStatus:
    case Link::FrameType::kOpen:
      break;
  }
  throw Error(sql_state::kProtocolViolation, "invalid link frame type {}", static_cast<int>(type));
}

void LinkStream::consume_input_unlocked(size_t size, WakeupList& wakeups) {
  constexpr size_t kMaxIdleBufferSize = size_t{8} << 10;
  input_.erase(0, size);
  if (input_.empty() && input_.capacity() > kMaxIdleBufferSize) {
    input_.shrink_to_fit();
  }
  has_events_.store(!input_.empty() || delivery_request_ || !is_open_unlocked(),
                    std::memory_order_relaxed);
  consumed_size_ += size;
  if (consumed_size_ >= kWindowSize / 4) {
    std::string payload;
    ByteWriter(payload).write_varint(std::exchange(consumed_size_, 0));
    link_->add_frame_unlocked(Link::FrameType::kCredit, id_, payload, wakeups);
    update_shared_input_unlocked();
  }
}

void LinkStream::send_frame(Link::FrameType type, std::string_view payload) {
  WakeupList wakeups;
  const LockGuard guard(link_->mutex_);
  link_->add_frame_unlocked(type, id_, payload, wakeups);
}

LinkStream::Events LinkStream::take_input(std::string& input) {
  if (!has_events_) {
    return {State::kOpen, std::nullopt};
  }
  WakeupList wakeups;
  const LockGuard guard(link_->mutex_);
  input += input_;
  consume_input_unlocked(input_.size(), wakeups);
  const State state = is_open_unlocked() ? State::kOpen
                      : is_closed_       ? State::kClosed
                                         : State::kLost;
  return {state, std::exchange(delivery_request_, std::nullopt)};
}

void LinkStream::confirm_delivery() { send_frame(Link::FrameType::kDelivery, {}); }

bool LinkStream::is_writable() const {
  const LockGuard guard(link_->mutex_);
  return get_writable_size_unlocked() > 0;
}

void LinkStream::set_probe_handler(ProbeHandler handler) {
  const LockGuard guard(link_->mutex_);
  probe_handler_ = std::move(handler);
}

void LinkStream::send_probe() {
  take_probe_reply();
  send_frame(Link::FrameType::kProbe, {});
}

std::string LinkStream::take_probe_reply() {
  const LockGuard guard(link_->mutex_);
  return std::exchange(probe_reply_, {});
}

std::optional<size_t> LinkStream::try_read(std::span<char> buffer) {
  if (!has_events_) {
    return std::nullopt;
  }
  WakeupList wakeups;
  const LockGuard guard(link_->mutex_);
  const size_t size = input_.copy(buffer.data(), buffer.size());
  consume_input_unlocked(size, wakeups);
  return size == 0 && is_open_unlocked() ? std::nullopt : std::optional(size);
}

size_t LinkStream::read_some(std::span<char> buffer, TimePoint deadline,
                             runtime::Interrupts interrupts) {
  runtime::Task& task = runtime::Task::get_current();
  task.check_interrupts(interrupts);
  std::optional<size_t> size;
  const runtime::WaitScope scope(runtime::WaitEvent::kClientRead);
  if (!task.wait_until([&] { return (size = try_read(buffer)).has_value(); }, deadline,
                       interrupts)) {
    throw Error(sql_state::kConnectionFailure, "timeout while receiving from a relayed client")
        .mark_fatal();
  }
  return *size;
}

bool LinkStream::wait_ready(bool is_write_pending, TimePoint deadline) {
  UniqueLock guard(link_->mutex_);
  const auto is_readable = [this]() REQUIRES(link_->mutex_) {
    return !input_.empty() || !is_open_unlocked();
  };
  if (!is_readable() && !(is_write_pending && get_writable_size_unlocked() > 0)) {
    guard.unlock();
    const runtime::WaitScope scope(is_write_pending ? runtime::WaitEvent::kClientWrite
                                                    : runtime::WaitEvent::kClientRead);
    runtime::Task::get_current().park(deadline);
    guard.lock();
  }
  return is_readable();
}

size_t LinkStream::try_write(std::string_view bytes) {
  WakeupList wakeups;
  const LockGuard guard(link_->mutex_);
  bytes = bytes.substr(0, get_writable_size_unlocked());
  set_unacknowledged_size_unlocked(unacknowledged_size_ + bytes.size());
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxFrameDataSize) {
    link_->add_frame_unlocked(Link::FrameType::kData, id_, bytes.substr(offset, kMaxFrameDataSize),
                              wakeups);
  }
  return bytes.size();
}

void LinkStream::wait_for_peer(const std::function<bool()>& condition, TimePoint deadline,
                               runtime::Interrupts interrupts) {
  if (output_timeout_ > 0s) {
    deadline = std::min(deadline, make_deadline(output_timeout_));
  }
  bool is_met = false;
  const runtime::WaitScope scope(runtime::WaitEvent::kClientWrite);
  runtime::Task::get_current().wait_until(
      [&] {
        const LockGuard guard(link_->mutex_);
        is_met = condition();
        return is_met || !is_open_unlocked();
      },
      deadline, interrupts);
  if (!is_met) {
    throw Error(sql_state::kConnectionFailure, "cannot send to a client of the relay at {}",
                format_address(get_peer_address()))
        .mark_fatal();
  }
}

void LinkStream::wait_writable(TimePoint deadline, runtime::Interrupts interrupts) {
  wait_for_peer([this]() REQUIRES(link_->mutex_) { return get_writable_size_unlocked() > 0; },
                deadline, interrupts);
}

void LinkStream::wait_for_output(OutputState state) {
  send_frame(Link::FrameType::kDeliveryRequest, std::string(1, static_cast<char>(state)));
  wait_for_peer([this]() REQUIRES(link_->mutex_) { return std::exchange(is_delivered_, false); },
                kNoDeadline, runtime::Interrupts::kFatalOnly);
}

bool LinkStream::is_closed_by_peer() const {
  const LockGuard guard(link_->mutex_);
  return !is_open_unlocked();
}

void LinkStream::shut_down() {
  WakeupList wakeups;
  const LockGuard guard(link_->mutex_);
  if (!is_closed_) {
    close_unlocked();
    link_->add_frame_unlocked(Link::FrameType::kClose, id_, {}, wakeups);
    wake_unlocked(wakeups);
  }
}

}  // namespace walshift::gateway
