#include "protocol/connection.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>

#include "common/cache_line.h"
#include "protocol/backend_messages.h"

namespace walshift::protocol {
namespace {

constexpr size_t kPipelineInputSize = 8 << 10;
constexpr size_t kMinInputGrowth = 1 << 10;

// A buffer that a large message has grown beyond this size is freed once it is empty.
constexpr size_t kMaxRetainedBufferSize = 256 << 10;
constexpr size_t kMaxIdleBufferSize = 16 << 10;
constexpr size_t kMaxInputGrowth = 64 << 10;

// How long a client may pause inside a large message while others wait for its memory.
constexpr Duration kStallTimeout = 10s;

// A parameter is copied to a value, a row and a WAL record.
runtime::MemoryPool message_pool("a client message", /*copy_count=*/4);

void check_not_closed(size_t received_size) {
  if (received_size == 0) {
    throw Error(sql_state::kConnectionFailure, "the peer closed the connection").mark_fatal();
  }
}

// For a client that has stalled with memory of `pool`.
void check_no_waiters(const runtime::MemoryPool& pool, std::string_view holder) {
  if (pool.has_waiters()) {
    throw Error(sql_state::kConnectionFailure,
                "terminating connection because its {} holds memory that other sessions need",
                holder)
        .mark_fatal();
  }
}

}  // namespace

// Sets is_waiting_for_peer until the result is destroyed.
auto Connection::record_wait() {
  is_waiting_for_peer_.store(true, std::memory_order_relaxed);
  return absl::Cleanup([this] { is_waiting_for_peer_.store(false, std::memory_order_relaxed); });
}

std::optional<Message> Connection::read_message(TimePoint deadline,
                                                runtime::Interrupts interrupts) {
  return make_message(read_frame(1, deadline, interrupts));
}

std::optional<Message> Connection::read_cancelable_message(TimePoint deadline,
                                                           WaitCallback before_wait) {
  return make_message(read_frame(1, deadline, runtime::Interrupts::kFatalOnly, &before_wait));
}

std::optional<Message> Connection::discard_message(TimePoint deadline) {
  const FrontendType type = peek_message_type();
  const size_t frame_size = get_frame_size(1);
  const size_t body_size = frame_size - 1 - kLengthSize;
  input_offset_ += frame_size;
  input_start_ += frame_size - body_size;
  size_t remaining_size = body_size;
  bool has_empty_name = false;
  const auto wait = record_wait();
  while (remaining_size > input_end_ - input_start_) {
    if (remaining_size == body_size && has_buffered_input()) {
      has_empty_name = input_[input_start_] == '\0';
    }
    remaining_size -= input_end_ - std::exchange(input_start_, input_end_);
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
    if (const std::optional<size_t> size = transport_->try_read(reserve_input())) {
      add_input(*size);
    } else if (get_monotonic_time() >= deadline) {
      return std::nullopt;
    } else {
      runtime::Task::get_current().check_interrupts(runtime::Interrupts::kFatalOnly);
      wait_for_input(deadline);
    }
  }
  input_start_ += remaining_size;
  return Message{type, has_empty_name ? std::string_view("\0", 1) : std::string_view()};
}

FrontendType Connection::peek_message_type() {
  while (!has_buffered_input()) {
    if (message_memory_) [[unlikely]] {
      shrink_input();
    }
    add_input(transport_->read_some(reserve_input()));
  }
  return static_cast<FrontendType>(input_[input_start_]);
}

bool Connection::has_buffered_message() const {
  const size_t frame_size = get_frame_size(1);
  return frame_size != 0 && frame_size <= input_end_ - input_start_;
}

bool Connection::try_receive_input() {
  if (!has_buffered_input()) {
    if (const std::optional<size_t> size = transport_->try_read(reserve_input())) {
      add_input(*size);
    }
  }
  return has_buffered_input();
}

std::string_view Connection::try_read_bytes() {
  try_receive_input();
  const size_t start = std::exchange(input_start_, input_end_);
  return {input_.data() + start, input_end_ - start};
}

void Connection::prepend_input(std::string_view bytes) {
  input_.insert(input_start_, bytes);
  input_end_ += bytes.size();
}

std::optional<std::string_view> Connection::read_startup_packet(TimePoint deadline) {
  const std::optional<std::string_view> frame =
      read_frame(0, deadline, runtime::Interrupts::kFatalOnly);
  if (!frame) {
    return std::nullopt;
  }
  return frame->substr(kLengthSize);
}

size_t Connection::get_frame_size(size_t type_size) const {
  const size_t buffered_size = input_end_ - input_start_;
  if (buffered_size < type_size + kLengthSize) {
    return 0;
  }
  const size_t length = get_frame_length(type_size);
  if (!is_valid_length(length)) [[unlikely]] {
    throw Error(sql_state::kProtocolViolation, "invalid message length {}: the limit is {} bytes",
                length, max_message_size_)
        .mark_fatal();
  }
  return type_size + length;
}

std::optional<std::string_view> Connection::read_frame(size_t type_size, TimePoint deadline,
                                                       runtime::Interrupts interrupts,
                                                       const WaitCallback* before_wait) {
  if (message_memory_ && input_start_ != 0) [[unlikely]] {
    shrink_input();
  }
  const auto wait = record_wait();
  while (true) {
    const size_t frame_size = get_frame_size(type_size);
    if (frame_size != 0 && frame_size <= input_end_ - input_start_) {
      return take_frame(frame_size);
    }
    if (frame_size > runtime::MemoryPool::kMaxExemptSize && !message_memory_) {
      if (before_wait != nullptr) {
        (*before_wait)();
      }
      if (!acquire_message_memory(
              frame_size, deadline,
              before_wait != nullptr ? runtime::Interrupts::kAll : interrupts)) {
        return std::nullopt;
      }
    }
    if (deadline == kNoDeadline && !message_memory_) {
      add_input(transport_->read_some(reserve_input(), kNoDeadline, interrupts));
    } else if (const std::optional<size_t> size = transport_->try_read(reserve_input())) {
      add_input(*size);
      stall_deadline_ = message_memory_ ? make_deadline(kStallTimeout) : kNoDeadline;
    } else if (get_monotonic_time() >= deadline) {
      return std::nullopt;
    } else {
      runtime::Task::get_current().check_interrupts(interrupts);
      wait_for_input(deadline);
    }
  }
}

bool Connection::acquire_message_memory(size_t frame_size, TimePoint deadline,
                                        runtime::Interrupts interrupts) {
  shrink_input();
  release_kept_memory();
  try {
    message_memory_ = message_pool.acquire_memory({frame_size, holds_locks_, deadline, interrupts});
  } catch (Error& error) {
    // The message stays unread, and after an interrupt the next call reads it.
    throw error.get_state() == sql_state::kOutOfMemory ? std::move(error).mark_fatal()
                                                       : std::move(error);
  }
  if (message_memory_) {
    // Only the pages that receive input become resident.
    input_.reserve(frame_size + 2 * kMaxInputGrowth);
    stall_deadline_ = make_deadline(kStallTimeout);
  }
  return message_memory_ != nullptr;
}

void Connection::wait_for_input(TimePoint deadline) {
  if (message_memory_ && get_monotonic_time() >= stall_deadline_) {
    check_no_waiters(message_pool, "incomplete message");
    stall_deadline_ = make_deadline(kStallTimeout / 10);
  }
  transport_->wait_readable(message_memory_ ? std::min(deadline, stall_deadline_) : deadline);
}

void Connection::shrink_input() {
  input_end_ -= input_start_;
  std::string(input_, std::exchange(input_start_, 0), input_end_).swap(input_);
  message_memory_.reset();
}

void Connection::shrink_buffers() {
  if (input_.capacity() > kMaxIdleBufferSize) [[unlikely]] {
    shrink_input();
  }
  if (output_.capacity() + encrypted_output_.capacity() > 2 * kMaxIdleBufferSize) [[unlikely]] {
    output_.shrink_to_fit();
    encrypted_output_.shrink_to_fit();
  }
}

void Connection::list_hot_memory(PrefetchList& list) const {
  list.add_object(this);
  list.add_range(transport_.get(), 3 * kCacheLineSize);
  list.add_range(input_.data(), 2 * kCacheLineSize);
  list.add_range(output_.data(), kCacheLineSize);
  if (tls_ != nullptr) {
    list.add_range(tls_.get());
    list.add_range(encrypted_output_.data(), kCacheLineSize);
  }
}

std::span<char> Connection::reserve_input() {
  // Most sessions never fill kMinInputGrowth, and a new page costs a moving session microseconds.
  const bool should_grow =
      input_end_ == input_.size() && (input_start_ == 0 || input_.size() < kPipelineInputSize);
  if (input_start_ != 0) {
    input_end_ -= input_start_;
    if (input_end_ != 0) {
      std::memmove(input_.data(), input_.data() + input_start_, input_end_);
    }
    input_start_ = 0;
  }
  if (should_grow) {
    input_.resize(input_.size() + std::clamp(input_.size(), kMinInputGrowth, kMaxInputGrowth));
  }
  return std::span(input_).subspan(input_end_);
}

void Connection::add_input(size_t size) {
  check_not_closed(size);
  if (tls_ == nullptr) {
    input_end_ += size;
  } else {
    tls_->add_ciphertext({input_.data() + input_end_, size});
    decrypt_input();
  }
}

void Connection::decrypt_input() {
  while (const size_t size = tls_->decrypt_input(reserve_input())) {
    input_end_ += size;
  }
}

void Connection::start_tls(const runtime::TlsContext& context, TimePoint deadline,
                           const std::optional<std::string>& server_name) {
  flush(deadline);
  // These bytes could have been injected, and would be read as if they had been encrypted.
  if (input_start_ != input_end_) {
    throw Error(sql_state::kProtocolViolation, "received unencrypted data after SSL request")
        .mark_fatal();
  }
  tls_ =
      context.create_session(server_name ? runtime::TlsRole::kClient : runtime::TlsRole::kServer);
  if (server_name && !server_name->empty()) {
    tls_->require_peer_name(*server_name);
  }
  while (!tls_->continue_handshake()) {
    prepare_output();
    flush(deadline);
    const std::span<char> buffer = reserve_input();
    const size_t size = transport_->read_some(buffer, deadline);
    check_not_closed(size);
    tls_->add_ciphertext({buffer.data(), size});
  }
  prepare_output();
  flush(deadline);
  decrypt_input();
}

std::string& Connection::prepare_output() {
  if (tls_ == nullptr) {
    return output_;
  }
  tls_->encrypt_output(output_, encrypted_output_);
  output_.clear();
  return encrypted_output_;
}

void Connection::probe_client() {
  if (is_waiting_for_peer() || sent_size_ != 0 || !encrypted_output_.empty() ||
      !transport_->needs_peer_probe()) {
    return;
  }
  std::string message;
  write_parameter_status(message, "server_encoding", "UTF8");
  if (tls_ != nullptr) {
    tls_->encrypt_output(std::exchange(message, {}), message);
  }
  // The send queue is empty, so only a kernel without memory takes less than the message.
  if (transport_->try_write(message) != message.size()) {
    transport_->shut_down();
  }
}

void Connection::end_output() {
  if (tls_ != nullptr) {
    prepare_output();
    tls_->end_output();
  }
  try_flush();
}

void Connection::run_send_callbacks() {
  for (const std::function<void()>& callback : std::exchange(send_callbacks_, {})) {
    callback();
  }
}

void Connection::begin_flush() {
  ++flush_count_;
  if (!send_callbacks_.empty()) [[unlikely]] {
    run_send_callbacks();
  }
  if (flush_callback_) {
    flush_callback_();
  }
}

void Connection::flush(TimePoint deadline) {
  if (get_unsent_size() == 0) {
    return;
  }
  begin_flush();
  const auto wait = record_wait();
  try {
    transport_->write_all(std::string_view(prepare_output()).substr(sent_size_), deadline);
  } catch (const Error&) {
    transport_->shut_down();
    clear_output();
    throw;
  }
  clear_output();
}

void Connection::flush_pooled_output(const runtime::MemoryPool& pool) {
  while (!try_flush()) {
    const TimePoint deadline = make_deadline(kStallTimeout);
    const auto wait = record_wait();
    try {
      transport_->wait_writable(deadline, runtime::Interrupts::kFatalOnly);
    } catch (const Error&) {
      if (get_monotonic_time() < deadline) {
        throw;
      }
      check_no_waiters(pool, "unread result");
    }
  }
}

bool Connection::try_flush() {
  std::string& output = prepare_output();
  if (get_unsent_size() != 0) {
    begin_flush();
    sent_size_ += transport_->try_write(std::string_view(output).substr(sent_size_));
  }
  if (get_unsent_size() == 0) {
    clear_output();
    return true;
  }
  // A caller that appends as fast as the client reads never empties the buffer.
  if (sent_size_ >= get_unsent_size()) {
    output.erase(0, sent_size_);
    sent_size_ = 0;
  }
  return false;
}

void Connection::clear_output() {
  sent_size_ = 0;
  for (std::string* buffer : {&output_, &encrypted_output_}) {
    buffer->clear();
    if (buffer->capacity() > kMaxRetainedBufferSize) {
      buffer->shrink_to_fit();
    }
  }
}

}  // namespace walshift::protocol
