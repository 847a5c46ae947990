#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "runtime/address.h"
#include "runtime/event_loop.h"

namespace walshift::runtime {

class PolledDescriptor;

// A TCP connection with TCP_NODELAY and keepalives, for the coroutines of one EventLoop: at most
// one reader and one writer at a time. A failure or a missed deadline throws a fatal 08006.
class Socket {
 public:
  // Call it from a coroutine of `loop`.
  static Socket connect(EventLoop& loop, const Address& address, TimePoint deadline);

  Socket(Socket&&) noexcept;
  Socket& operator=(Socket&&) noexcept;
  ~Socket();

  // Waits for at least one byte. Returns 0 when the peer has closed the connection.
  size_t read_some(std::span<char> buffer, TimePoint deadline = kNoDeadline,
                   Interrupts interrupts = Interrupts::kFatalOnly);

  // Like read_some, but returns nullopt instead of waiting.
  std::optional<size_t> try_read(std::span<char> buffer);

  // Parks once: until input may be available, the task is unparked, or `deadline` passes. Returns
  // true in the first case. Does not check interrupts.
  bool wait_readable(TimePoint deadline) { return wait_ready(false, deadline); }

  // Like wait_readable. If `is_write_pending`, it also returns when try_write can make progress.
  bool wait_ready(bool is_write_pending, TimePoint deadline);

  // Waits until try_write can make progress.
  void wait_writable(TimePoint deadline, Interrupts interrupts);

  // If this throws, an unknown prefix of `bytes` has been sent.
  void write_all(std::string_view bytes, TimePoint deadline = kNoDeadline,
                 Interrupts interrupts = Interrupts::kFatalOnly);

  // Sends what the kernel accepts without waiting, and returns its size.
  size_t try_write(std::string_view bytes);

  enum class OutputState { kTransmitted, kAcknowledged };

  // Waits until the kernel has transmitted all output, or the peer's kernel has acknowledged it.
  // A fatal interrupt ends the wait once a delayed acknowledgment would have arrived.
  void wait_for_output(OutputState state);

  // Fails the connection when the peer accepts no output for `timeout`. Zero disables it.
  void set_output_timeout(Duration timeout);

  // Returns whether the peer has closed or reset the connection, without consuming input.
  bool is_closed_by_peer() const;

  // Ends both directions, which wakes the reader and the writer. Any thread may call it.
  void shut_down();

  const Address& get_peer_address() const { return peer_address_; }

 private:
  friend class Listener;

  Socket(EventLoop& loop, int descriptor, Address peer_address);

  std::unique_ptr<PolledDescriptor> descriptor_;
  Address peer_address_;
};

// A listening TCP socket. Any thread may construct it; a coroutine of `loop` accepts.
class Listener {
 public:
  // Throws 55006 if `address` is in use.
  Listener(EventLoop& loop, const Address& address);
  ~Listener();

  // Waits for a connection, which will belong to `target_loop`.
  Socket accept(EventLoop& target_loop);

  uint16_t get_port() const;

 private:
  std::unique_ptr<PolledDescriptor> descriptor_;
};

}  // namespace walshift::runtime
