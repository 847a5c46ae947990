#pragma once

#include "decoding/output_queue.h"
#include "protocol/connection.h"

namespace walshift::server {

// Output to a connection that never waits for the client: what the socket does not accept goes to
// an OutputQueue. While is_backlogged, the connection's own buffer can end inside a message, and
// nothing else may write to it. `connection` and `directory` must outlive it. Not thread-safe.
class QueuedOutput {
 public:
  QueuedOutput(protocol::Connection& connection, transaction::SpillDirectory& directory)
      : connection_(connection), queue_(&directory) {}

  // Callers append to this buffer. The result is valid until the next flush.
  std::string& get_buffer() { return is_backlogged_ ? tail_ : connection_.get_output(); }

  // Appends `bytes`, and sends or queues the buffer whenever it reaches `buffer_size`.
  void write_bytes(std::string_view bytes, size_t buffer_size);

  // Sends what the socket accepts, and queues the rest. Returns true if nothing remains.
  bool try_flush();

  // Like Connection::flush.
  void flush();

  // True if the last flush left something unsent.
  bool is_backlogged() const { return is_backlogged_; }
  bool is_over_limit() const { return queue_.is_over_limit(); }
  size_t get_unsent_size() const {
    return connection_.get_unsent_size() + queue_.get_size() + tail_.size();
  }

 private:
  protocol::Connection& connection_;
  decoding::OutputQueue queue_;
  std::string tail_;  // Follows queue_.
  bool is_backlogged_ = false;
};

}  // namespace walshift::server
