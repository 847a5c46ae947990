#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "runtime/address.h"
#include "runtime/task.h"

namespace walshift::runtime {

// A reliable byte stream with at most one reader and one writer at a time. A failure or a missed
// deadline throws a fatal 08006.
class Transport {
 public:
  enum class OutputState : uint8_t { kTransmitted, kAcknowledged };

  virtual ~Transport() = default;

  // Waits for at least one byte. Returns 0 when the peer has closed the connection.
  virtual size_t read_some(std::span<char> buffer, TimePoint deadline = kNoDeadline,
                           Interrupts interrupts = Interrupts::kFatalOnly) = 0;

  // Like read_some, but returns nullopt instead of waiting.
  virtual std::optional<size_t> try_read(std::span<char> buffer) = 0;

  // Parks once: until input may be available, the task is unparked, or `deadline` passes. Returns
  // true in the first case. Does not check interrupts.
  bool wait_readable(TimePoint deadline) { return wait_ready(false, deadline); }

  // Like wait_readable. If `is_write_pending`, it also returns when try_write can make progress.
  virtual bool wait_ready(bool is_write_pending, TimePoint deadline) = 0;

  // Waits until try_write can make progress.
  virtual void wait_writable(TimePoint deadline, Interrupts interrupts) = 0;

  // Sends what fits without waiting, and returns its size.
  virtual size_t try_write(std::string_view bytes) = 0;

  // If this throws, an unknown prefix of `bytes` has been sent.
  void write_all(std::string_view bytes, TimePoint deadline = kNoDeadline,
                 Interrupts interrupts = Interrupts::kFatalOnly) {
    for (bytes.remove_prefix(try_write(bytes)); !bytes.empty();
         bytes.remove_prefix(try_write(bytes))) {
      wait_writable(deadline, interrupts);
    }
  }

  // Waits until all output has been transmitted to the peer's machine, or acknowledged by it.
  virtual void wait_for_output(OutputState state) = 0;

  // Fails the connection when the peer accepts no output for `timeout`. Zero disables it.
  virtual void set_output_timeout(Duration timeout) = 0;

  // Returns whether the peer has closed or reset the connection, without consuming input.
  virtual bool is_closed_by_peer() const = 0;

  // Returns whether no peer will read further output. Any thread may call it.
  virtual bool is_peer_lost() const { return is_closed_by_peer(); }

  // Returns whether only output can reveal a closed peer, because its FIN would wait behind unread
  // input. The send queue is then empty. Any thread may call it.
  virtual bool needs_peer_probe() const { return false; }

  // Ends both directions, which wakes the reader and the writer. Any thread may call it.
  virtual void shut_down() = 0;

  virtual const Address& get_peer_address() const = 0;
};

}  // namespace walshift::runtime
