#include "server/subscription/stream_receiver.h"

#include "protocol/message.h"

namespace walshift::server {
namespace {

constexpr size_t kMaxBufferSize = 64 << 10;
constexpr size_t kMaxQueueSize = 2 << 20;

// PostgreSQL sends each message by itself. While the receiver does not read, TCP joins them into
// fewer segments, which cost the publisher far less CPU time (journal/subscriptions.md).
constexpr Duration kCoalescingDelay = 10ms;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kFeedbackInterval = 500ms;
constexpr Duration kReplyRequestDelay = 5s;
constexpr Duration kReceiveTimeout = 60s;  // Publisher limits wal_sender_timeout to this.

}  // namespace

StreamReceiver::StreamReceiver(Publisher& publisher, const PublicationGuard& publication_guard,
                               SubscriptionMonitor& monitor, Lsn confirmed_lsn)
    : publisher_(publisher),
      publication_guard_(publication_guard),
      monitor_(monitor),
      confirmed_lsn_(confirmed_lsn),
      received_lsn_(confirmed_lsn),
      worker_("apply-receiver", [this] {
        try {
          receive_messages();
        } catch (const Error&) {
          const LockGuard lock(mutex_);
          queue_ += buffer_;
          error_ = std::current_exception();
          queue_changed_.notify_all();
        }
      }) {}

void StreamReceiver::take_messages(std::string& messages, Duration timeout) {
  messages.clear();
  if (messages.capacity() > 4 * kMaxQueueSize) {
    messages.shrink_to_fit();
  }
  UniqueLock lock(mutex_);
  queue_changed_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return !queue_.empty() || error_; }, make_deadline(timeout));
  messages.swap(queue_);
  queue_changed_.notify_all();
}

void StreamReceiver::check_stream() {
  const LockGuard lock(mutex_);
  if (queue_.empty() && error_) {
    std::rethrow_exception(error_);
  }
}

void StreamReceiver::receive_messages() {
  while (true) {
    runtime::check_interrupts();
    read_available_messages();
    if (const size_t size = buffer_.size(); size > 0) {
      enqueue_messages();
      receipt_time_ = get_monotonic_time();
      if (size < kMaxBufferSize) {
        runtime::sleep_for(kCoalescingDelay);
      }
    } else if (get_monotonic_time() > receipt_time_ + kReceiveTimeout) {
      throw Error(sql_state::kConnectionFailure, "the publisher has sent no message for {} s",
                  kReceiveTimeout / 1s);
    } else {
      publisher_.wait_for_input(kPollInterval);
    }
    send_feedback_if_due();
  }
}

void StreamReceiver::read_available_messages() {
  WallTime send_time = 0;
  while (buffer_.size() < kMaxBufferSize) {
    const std::optional<std::string_view> message = publisher_.try_read_copy_data();
    for (const std::string& warning : publisher_.take_publication_warnings()) {
      publication_guard_.check_warning(warning, received_lsn_);
    }
    if (!publisher_.is_copying()) {
      throw Error(sql_state::kConnectionFailure, "the publisher has ended the stream");
    }
    if (!message) {
      break;
    }
    protocol::MessageReader reader(*message);
    const auto type = reader.read_fixed<char>();
    if (type == kChangeMessage) {
      reader.read_big_endian<Lsn>();
    }
    received_lsn_ = std::max(received_lsn_, reader.read_big_endian<Lsn>());
    send_time = reader.read_big_endian<WallTime>();
    if (type == kKeepaliveMessage && reader.read_fixed<bool>()) {
      next_feedback_time_ = {};
    }
    ByteWriter(buffer_).write_string(*message);
  }
  if (!buffer_.empty()) {
    monitor_.update_status([&](SubscriptionStatus& status) {
      status.received_lsn = received_lsn_;
      status.send_time = send_time;
      status.receipt_time = get_wall_time();
    });
  }
}

void StreamReceiver::enqueue_messages() {
  UniqueLock lock(mutex_);
  while (!queue_changed_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return queue_.size() < kMaxQueueSize; },
      make_deadline(kPollInterval))) {
    lock.unlock();
    send_feedback_if_due();
    lock.lock();
  }
  queue_ += buffer_;
  buffer_.clear();
  if (buffer_.capacity() > kMaxQueueSize) {
    buffer_.shrink_to_fit();
  }
  queue_changed_.notify_all();
}

void StreamReceiver::send_feedback_if_due() {
  const TimePoint now = get_monotonic_time();
  if (confirmed_lsn_ == reported_lsn_ && now < next_feedback_time_) {
    return;
  }
  reported_lsn_ = confirmed_lsn_;
  next_feedback_time_ = now + kFeedbackInterval;
  std::string message = "r";
  ByteWriter writer(message);
  // The written, flushed and applied positions.
  for (const Lsn lsn : {std::max(received_lsn_, reported_lsn_), reported_lsn_, reported_lsn_}) {
    writer.write_big_endian(lsn);
  }
  writer.write_big_endian(get_wall_time());
  writer.write_fixed(now > receipt_time_ + kReplyRequestDelay);
  publisher_.write_copy_data(message);
}

}  // namespace walshift::server
