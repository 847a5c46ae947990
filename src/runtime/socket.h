#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/event_loop.h"

namespace walshift::runtime {

struct Address {
  std::string host;
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6]:port". Throws 22023.
Address parse_address(std::string_view text);
std::string format_address(const Address& address);

bool is_ip_address(const std::string& host);

// Returns whether `host` is "localhost" or a loopback IP address. Resolves no names.
bool is_loopback_host(const std::string& host);

// A TCP connection with TCP_NODELAY and keepalives, for the coroutines of one EventLoop: at most
// one reader and one writer at a time. Destroy it before the loop. A failure or a missed deadline
// throws a fatal 08006.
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
  bool wait_readable(TimePoint deadline);

  // Waits until try_write can make progress.
  void wait_writable(TimePoint deadline, Interrupts interrupts);

  // If this throws, an unknown prefix of `bytes` has been sent.
  void write_all(std::string_view bytes, TimePoint deadline = kNoDeadline,
                 Interrupts interrupts = Interrupts::kFatalOnly);

  // Sends what the kernel accepts without waiting, and returns its size.
  size_t try_write(std::string_view bytes);

  // Returns whether the peer has closed or reset the connection, without consuming input.
  bool is_closed_by_peer() const;

  // Ends both directions, which wakes the reader and the writer. Any thread may call it.
  void shut_down();

  const Address& get_peer_address() const;

 private:
  friend class Listener;
  struct State;

  explicit Socket(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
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
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace walshift::runtime
