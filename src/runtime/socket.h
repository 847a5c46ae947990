#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "runtime/address.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_info.h"
#include "runtime/transport.h"

namespace walshift::runtime {

class PolledDescriptor;

// A TCP connection with TCP_NODELAY and keepalives, or an accepted Unix-domain one, whose peer
// address is localhost:0. For the coroutines of one EventLoop.
class Socket final : public Transport {
 public:
  // Call it from a coroutine of `loop`.
  static Socket connect(EventLoop& loop, const Address& address, TimePoint deadline);

  Socket(Socket&&) noexcept;
  Socket& operator=(Socket&&) noexcept;
  ~Socket() override;

  size_t read_some(std::span<char> buffer, TimePoint deadline = kNoDeadline,
                   Interrupts interrupts = Interrupts::kFatalOnly) override;
  std::optional<size_t> try_read(std::span<char> buffer) override;
  bool wait_ready(bool is_write_pending, TimePoint deadline) override;
  void wait_writable(TimePoint deadline, Interrupts interrupts) override;
  size_t try_write(std::string_view bytes) override;
  // A fatal interrupt ends the wait once a delayed acknowledgment would have arrived.
  void wait_for_output(OutputState state) override;
  void set_output_timeout(Duration timeout) override;
  bool is_closed_by_peer() const override;
  bool is_peer_lost() const override;
  bool needs_peer_probe() const override;
  void shut_down() override;
  const Address& get_peer_address() const override { return peer_address_; }
  SegmentCounts get_segment_counts() const;

 private:
  friend class Listener;

  Socket(EventLoop& loop, int descriptor, Address peer_address);

  bool is_unix_domain() const { return peer_address_.port == 0; }

  std::unique_ptr<PolledDescriptor> descriptor_;
  Address peer_address_;
};

// A listening socket. Any thread may construct it; a coroutine of `loop` accepts.
class Listener {
 public:
  enum class Sharing {
    kNone,
    kAllow,  // A later listener of the same user may join the address.
    kJoin,   // Also joins earlier listeners that allow it. Each gets a share of the connections.
  };

  // Throws 55006 if `address` is in use.
  Listener(EventLoop& loop, const Address& address, Sharing sharing = Sharing::kNone);
  // For a Unix-domain socket that every user can connect to. It replaces a socket at `path` that
  // has no listener, or with kJoin any, and is not removed at the end.
  Listener(EventLoop& loop, const std::string& path, Sharing sharing);
  ~Listener();

  // Waits for a connection, which will belong to `target_loop`.
  Socket accept(EventLoop& target_loop);

  // Closing the listener resets such connections.
  bool has_queued_connection() const;

  uint16_t get_port() const;

 private:
  std::unique_ptr<PolledDescriptor> descriptor_;
};

}  // namespace walshift::runtime
