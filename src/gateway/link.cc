#include "gateway/link.h"

#include <absl/cleanup/cleanup.h>

#include "gateway/link_stream.h"

namespace walshift::gateway {
namespace {

// The status has the LSN from which a new primary searches for a commit, so it must be recent.
constexpr Duration kBusyStatusInterval = 10ms;

// A node stops reading from a relay that grants credit without reading.
constexpr size_t kMaxUnsentSize = size_t{4} << 20;

// Bounds the delay of output while input keeps arriving.
constexpr int kMaxGroupsPerRound = 16;

// The streams of this many frames become ready with one acquisition of the scheduler's mutex.
constexpr size_t kMaxGroupSize = 16;

}  // namespace

void Link::run(protocol::Connection& connection, const Callbacks& callbacks) {
  const absl::Cleanup close_link = [this] { close(); };
  connection.set_max_message_size(LinkStream::kMaxFrameDataSize + 16);
  {
    const LockGuard guard(mutex_);
    is_node_ = callbacks.accept_stream != nullptr;
    shared_output_.size =
        is_node_ && version_ >= kFormatVersion4 ? LinkStream::kSharedWindowSize : 0;
  }
  runtime::Transport& transport = connection.get_transport();
  TimePoint status_time = get_monotonic_time();
  for (bool is_readable = true;;) {
    task_->check_interrupts(runtime::Interrupts::kFatalOnly);
    const TimePoint now = get_monotonic_time();
    const TimePoint input_time = get_input_time();
    const bool is_silent = now - input_time >= idle_timeout_.load();
    // After a pause of this process, input can be waiting although no event has reported it.
    is_readable |= is_silent;
    for (int count = 0; count < kMaxGroupsPerRound &&
                        (std::exchange(is_readable, false) || connection.has_buffered_message());
         ++count) {
      handle_frame_group(connection, callbacks, now);
      runtime::yield_after_long_step(runtime::Interrupts::kFatalOnly);
    }
    if (is_silent && get_input_time() != now) {
      throw Error(sql_state::kConnectionFailure, "{} has sent nothing for {} ms",
                  format_address(peer_address_), (now - input_time) / 1ms)
          .mark_fatal();
    }

    if (is_status_requested_.exchange(false) ||
        now - status_time >= (callbacks.accept_stream ? kBusyStatusInterval : kStatusInterval)) {
      const std::string status = callbacks.make_status();
      runtime::WakeupList wakeups;
      const LockGuard guard(mutex_);
      add_frame_unlocked(FrameType::kStatus, 0, status, wakeups);
      status_time = now;
    }
    take_output(connection.get_output());
    const bool is_flushed = connection.try_flush();
    is_sending_ = !is_flushed;
    if (callbacks.accept_stream && connection.get_unsent_size() > kMaxUnsentSize) {
      connection.flush(now + kIdleTimeout);
    }

    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
    is_readable = connection.has_buffered_message() ||
                  transport.wait_ready(!is_flushed, status_time + kStatusInterval);
  }
}

void Link::take_output(std::string& output) {
  const LockGuard guard(mutex_);
  if (is_closed_) {
    throw Error(sql_state::kConnectionFailure, "the link was closed").mark_fatal();
  }
  is_sending_ = true;
  if (output.empty()) {
    output.swap(output_);
  } else {
    output += output_;
    output_.clear();
  }
}

// Only the first frame can need a read, so the bodies stay valid together.
void Link::handle_frame_group(protocol::Connection& connection, const Callbacks& callbacks,
                              TimePoint now) {
  absl::InlinedVector<protocol::Message, kMaxGroupSize> frames;
  for (auto frame = connection.try_read_message(); frame;
       frame = connection.take_buffered_message()) {
    input_time_.store(now, std::memory_order_relaxed);
    frames.push_back(*frame);
    if (frames.size() == kMaxGroupSize) {
      break;
    }
  }
  if (frames.size() > 1) {
    prefetch_streams(frames);
  }
  runtime::WakeupList wakeups;
  for (const protocol::Message& frame : frames) {
    handle_frame(frame, callbacks, wakeups);
  }
}

// Each stream was last used on another core, and these cache misses would not overlap otherwise.
void Link::prefetch_streams(std::span<const protocol::Message> frames) const {
  absl::InlinedVector<const LinkStream*, kMaxGroupSize> streams;
  const LockGuard guard(mutex_);
  for (const protocol::Message& frame : frames) {
    if (const auto entry = streams_.find(protocol::MessageReader(frame.body).read_varint());
        entry != streams_.end()) {
      prefetch_object(streams.emplace_back(entry->second));
    }
  }
  for (const LinkStream* stream : streams) {
    assume_held(stream->link_->mutex_);       // It is mutex_.
    std::ignore = stream->task_.use_count();  // The address of the count is not accessible.
    prefetch_bytes(stream->task_.get());
    prefetch_bytes(stream->input_.data());
  }
}

void Link::handle_frame(const protocol::Message& frame, const Callbacks& callbacks,
                        runtime::WakeupList& wakeups) {
  const auto type = static_cast<FrameType>(frame.type);
  protocol::MessageReader reader(frame.body);
  const uint64_t stream_id = reader.read_varint();
  if (type == FrameType::kStatus) {
    return callbacks.handle_status(reader.get_remaining());
  }
  UniqueLock guard(mutex_);
  if (type == FrameType::kOpen) {
    if (!callbacks.accept_stream || stream_id != ++last_stream_id_) {
      throw Error(sql_state::kProtocolViolation, "unexpected request to open stream {}", stream_id);
    }
    auto stream = std::make_shared<LinkStream>(shared_from_this(), stream_id);
    streams_[stream_id] = stream.get();
    guard.unlock();
    callbacks.accept_stream(std::move(stream));
  } else if (const auto entry = streams_.find(stream_id); entry != streams_.end()) {
    LinkStream& stream = *entry->second;
    assume_held(stream.link_->mutex_);  // It is mutex_.
    if (type != FrameType::kProbe) {
      stream.handle_frame_unlocked(type, reader, wakeups);
    } else if (const LinkStream::ProbeHandler handle_probe = stream.probe_handler_) {
      guard.unlock();
      const std::string reply = handle_probe();
      guard.lock();
      add_frame_unlocked(FrameType::kProbeReply, stream_id, reply, wakeups);
    }
  }
}

bool Link::has_unsent_output() const {
  const LockGuard guard(mutex_);
  return !output_.empty() || is_sending_;
}

bool Link::has_streams() const {
  const LockGuard guard(mutex_);
  return !streams_.empty();
}

void Link::add_frame_unlocked(FrameType type, uint64_t stream_id, std::string_view payload,
                              runtime::WakeupList& wakeups) {
  if (is_closed_) {
    return;
  }
  if (output_.empty()) {
    wakeups.add_task(task_);
  }
  protocol::MessageWriter writer(output_, static_cast<protocol::BackendType>(type));
  writer.write_varint(stream_id);
  writer.write_bytes(payload);
}

std::shared_ptr<LinkStream> Link::open_stream() {
  std::shared_ptr<LinkStream> stream;
  {
    runtime::WakeupList wakeups;
    const LockGuard guard(mutex_);
    stream = std::make_shared<LinkStream>(shared_from_this(), ++last_stream_id_);
    streams_[last_stream_id_] = stream.get();
    add_frame_unlocked(FrameType::kOpen, last_stream_id_, {}, wakeups);
  }
  stream->bind_to_current_task();
  return stream;
}

void Link::allow_shared_input(size_t size) {
  const LockGuard guard(mutex_);
  shared_input_.size = std::max(shared_input_.size, size);
}

void Link::set_shared_output_size(size_t size) {
  const LockGuard guard(mutex_);
  shared_output_.size = size;
}

void Link::request_status() {
  is_status_requested_ = true;
  task_->unpark();
}

void Link::wake_streams() {
  runtime::WakeupList wakeups;
  const LockGuard guard(mutex_);
  for (const auto& [stream_id, stream] : streams_) {
    assume_held(stream->link_->mutex_);  // It is mutex_.
    stream->wake_unlocked(wakeups);
  }
}

void Link::close() {
  {
    const LockGuard guard(mutex_);
    is_closed_ = true;
  }
  wake_streams();
  task_->unpark();
}

}  // namespace walshift::gateway
