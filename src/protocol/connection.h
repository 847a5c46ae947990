#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "common/prefetch_list.h"
#include "protocol/message.h"
#include "runtime/memory_pool.h"
#include "runtime/socket.h"
#include "runtime/tls.h"

namespace walshift::protocol {

// Limits of a message body before and after authentication.
inline constexpr size_t kMaxStartupMessageSize = 10'000;
inline constexpr size_t kMaxMessageSize = size_t{256} << 20;

// A connection of PostgreSQL messages, with an input and an output buffer. One task uses it.
// A lost connection throws a fatal 08006, broken framing a fatal 08P01, and a large message
// that has waited for memory in vain a fatal 53200. By default, only fatal interrupts end a wait.
class Connection {
 public:
  explicit Connection(std::shared_ptr<runtime::Transport> transport)
      : transport_(std::move(transport)) {}
  explicit Connection(runtime::Socket socket)
      : Connection(std::make_shared<runtime::Socket>(std::move(socket))) {}

  // Returns the next message, or nullopt at `deadline`. Does not flush. The body is valid until
  // the next read. An interrupt loses no input.
  std::optional<Message> read_message(
      TimePoint deadline = kNoDeadline,
      runtime::Interrupts interrupts = runtime::Interrupts::kFatalOnly);

  // Like read_message, but any interrupt ends a large message's wait for memory, which
  // `before_wait` precedes. Every other error is fatal.
  using WaitCallback = absl::FunctionRef<void()>;
  std::optional<Message> read_cancelable_message(TimePoint deadline, WaitCallback before_wait);

  // Consumes the message whose wait was interrupted. Its body is dropped, except for a leading zero
  // byte, as of an empty name. After nullopt at `deadline`, no message can be read.
  std::optional<Message> discard_message(TimePoint deadline);

  // Like read_message, but never waits.
  std::optional<Message> try_read_message() { return read_message(TimePoint::min()); }

  // Like try_read_message, but reads nothing from the transport, and leaves a large or malformed
  // message to the other methods.
  std::optional<Message> take_buffered_message() {
    const size_t buffered_size = input_end_ - input_start_;
    if (buffered_size <= kLengthSize || message_memory_) {
      return std::nullopt;
    }
    const size_t length = get_frame_length(1);
    return is_valid_length(length) && length < buffered_size ? make_message(take_frame(1 + length))
                                                             : std::nullopt;
  }

  // Waits for the first byte of the next message, and consumes nothing.
  FrontendType peek_message_type();

  bool has_buffered_input() const { return input_start_ != input_end_; }
  // Like has_buffered_input, after a read that does not wait.
  bool try_receive_input();
  bool has_buffered_message() const;

  // Consumes the input that is available without waiting. It is valid until the next read.
  std::string_view try_read_bytes();
  void prepend_input(std::string_view bytes);

  // The total size of the messages that have been read, without startup packets.
  uint64_t get_input_offset() const { return input_offset_; }
  void set_input_offset(uint64_t offset) { input_offset_ = offset; }

  // Like read_message, for the first packets of a connection, which have no type byte.
  std::optional<std::string_view> read_startup_packet(TimePoint deadline);

  // Sends the output buffer unencrypted, then runs the TLS handshake. A client gives the
  // `server_name` that the certificate must have, or an empty one to accept any.
  void start_tls(const runtime::TlsContext& context, TimePoint deadline,
                 const std::optional<std::string>& server_name = std::nullopt);
  bool is_encrypted() const { return tls_ != nullptr; }
  std::string compute_certificate_hash() const {
    return tls_ ? tls_->compute_certificate_hash() : std::string();
  }

  void set_max_message_size(size_t size) { max_message_size_ = size; }

  // The value of MemoryPool::Request::holds_locks for this client's requests.
  void set_holds_locks(bool holds_locks) { holds_locks_ = holds_locks; }
  bool holds_locks() const { return holds_locks_; }

  // Keeps the grant of the last message for what was made from it, such as parameters, at most
  // until the next large message.
  void keep_message_memory() {
    if (message_memory_) {
      kept_memory_ = message_memory_;
    }
  }
  bool has_kept_memory() const { return kept_memory_ != nullptr; }
  void release_kept_memory() { kept_memory_.reset(); }

  // Frees the buffers that have grown. Invalidates the last message.
  void shrink_buffers();

  // Adds the memory that a short request and its response use.
  void list_hot_memory(PrefetchList& list) const;

  // Callers append whole messages to this buffer.
  std::string& get_output() { return output_; }
  size_t get_unsent_size() const { return output_.size() + encrypted_output_.size() - sent_size_; }

  // Sends the output buffer. A missed `deadline` counts as a lost connection. After any failure
  // the socket is shut down, because a partial message may have been sent.
  void flush(TimePoint deadline = kNoDeadline);

  // Like flush, for output that holds memory of `pool`. Ends the connection if the client stops
  // reading while others wait for that memory.
  void flush_pooled_output(const runtime::MemoryPool& pool);

  // The number of calls of flush and try_flush that had output.
  uint64_t get_flush_count() const { return flush_count_; }

  // Those calls run `callback` first, which may change the output buffer. It may be null.
  void set_flush_callback(std::function<void()> callback) { flush_callback_ = std::move(callback); }

  // Runs `callback` once, before any further output is sent. It may wait, even in try_flush, and
  // must not throw. Its owner calls run_send_callbacks before it ends.
  void add_send_callback(std::function<void()> callback) {
    send_callbacks_.push_back(std::move(callback));
  }
  void run_send_callbacks();

  // Sends what the socket accepts without waiting. Returns true if nothing remains.
  bool try_flush();

  // Returns how many of `bytes` it has sent without a copy or a wait: none with TLS or while the
  // output buffer has any.
  size_t try_write_unbuffered(std::string_view bytes) {
    return tls_ == nullptr && !flush_callback_ && send_callbacks_.empty() && get_unsent_size() == 0
               ? transport_->try_write(bytes)
               : 0;
  }

  // If the transport needs a probe, sends a ParameterStatus without news ahead of the output
  // buffer, which a closed client answers with a reset. The flushed output must end with a whole
  // message. Never waits, and may be called during a wait of another method.
  void probe_client();

  // Like try_flush, for the last output of the connection.
  void end_output();

  // Bounds the output buffer while a long result is produced.
  void flush_if_full() {
    if (get_unsent_size() >= kFlushThreshold) {
      flush();
    }
  }

  // Whether the task is waiting for the peer to send or to receive. Any thread may call it.
  bool is_waiting_for_peer() const { return is_waiting_for_peer_.load(std::memory_order_relaxed); }

  // Input is decrypted as it arrives, so a wait for the socket's readiness also works with TLS.
  runtime::Transport& get_transport() { return *transport_; }
  std::shared_ptr<runtime::Transport> share_transport() { return transport_; }

 private:
  static constexpr size_t kFlushThreshold = 64 << 10;
  static constexpr size_t kLengthSize = sizeof(uint32_t);

  bool is_valid_length(size_t length) const {
    return length >= kLengthSize && length - kLengthSize <= max_message_size_;
  }
  std::string_view take_frame(size_t size) {
    return {input_.data() + std::exchange(input_start_, input_start_ + size), size};
  }
  std::optional<Message> make_message(std::optional<std::string_view> frame) {
    if (!frame) {
      return std::nullopt;
    }
    input_offset_ += frame->size();
    return Message{static_cast<FrontendType>(frame->front()), frame->substr(1 + kLengthSize)};
  }

  // `type_size` is 1 for a message and 0 for a startup packet. A frame includes its header.
  size_t get_frame_length(size_t type_size) const {
    return ByteReader({input_.data() + input_start_ + type_size, kLengthSize})
        .read_big_endian<uint32_t>();
  }
  size_t get_frame_size(size_t type_size) const;  // 0 if the header is incomplete.
  std::optional<std::string_view> read_frame(size_t type_size, TimePoint deadline,
                                             runtime::Interrupts interrupts,
                                             const WaitCallback* before_wait = nullptr);
  bool acquire_message_memory(size_t frame_size, TimePoint deadline,
                              runtime::Interrupts interrupts);
  [[nodiscard]] auto record_wait();
  void wait_for_input(TimePoint deadline);
  void shrink_input();
  std::span<char> reserve_input();
  void add_input(size_t size);
  void decrypt_input();
  std::string& prepare_output();  // Returns the buffer that `sent_size_` refers to.
  void begin_flush();
  void clear_output();

  const std::shared_ptr<runtime::Transport> transport_;
  size_t max_message_size_ = kMaxStartupMessageSize;
  std::string input_;  // The unread bytes are [input_start_, input_end_).
  runtime::MemoryPool::GrantPtr message_memory_;  // For the frame at the start of input_.
  TimePoint stall_deadline_;                      // For the next bytes of that frame.
  runtime::MemoryPool::GrantPtr kept_memory_;
  bool holds_locks_ = false;
  std::atomic<bool> is_waiting_for_peer_ = false;
  size_t input_start_ = 0;
  size_t input_end_ = 0;
  std::string output_;
  size_t sent_size_ = 0;
  uint64_t input_offset_ = 0;
  uint64_t flush_count_ = 0;
  std::function<void()> flush_callback_;
  std::vector<std::function<void()>> send_callbacks_;
  std::unique_ptr<runtime::TlsSession> tls_;
  std::string encrypted_output_;
};

}  // namespace walshift::protocol
