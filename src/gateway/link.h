#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>

#include "common/format_version.h"
#include "protocol/connection.h"
#include "runtime/wait.h"

namespace walshift::gateway {

class LinkStream;

// Carries many streams over one connection between a relay and a node. The frames of all streams
// that are ready share one system call and one TLS record. Thread-safe.
class Link : public std::enable_shared_from_this<Link> {
 public:
  // Each end sends a status at least this often, so that the other can detect silence.
  static constexpr Duration kStatusInterval = 250ms;
  static constexpr Duration kIdleTimeout = 10s;

  struct Callbacks {
    // Null at the end that opens the streams.
    std::function<void(std::shared_ptr<LinkStream>)> accept_stream;
    std::function<std::string()> make_status = [] { return std::string(); };
    std::function<void(std::string_view)> handle_status = [](std::string_view) {};
  };

  // The task that will call run must construct it.
  explicit Link(runtime::Address peer_address, FormatVersion version = kNewestFormatVersion)
      : peer_address_(std::move(peer_address)), version_(version) {}

  // The newest version that both ends have.
  FormatVersion get_version() const { return version_; }
  TimePoint get_input_time() const { return input_time_.load(std::memory_order_relaxed); }
  bool has_streams() const;
  bool has_unsent_output() const;

  // Exchanges frames until the connection fails, which it throws. All streams are then lost.
  [[noreturn]] void run(protocol::Connection& connection, const Callbacks& callbacks);

  // The stream belongs to the calling task.
  std::shared_ptr<LinkStream> open_stream();

  // The streams may exceed their windows by `size` bytes together. A node allows that much input
  // for the rest of the link's life, and reports a size in its status, which the relay then sets.
  void allow_shared_input(size_t size);
  void set_shared_output_size(size_t size);

  void request_status();
  void set_idle_timeout(Duration timeout) { idle_timeout_ = timeout; }
  void wake_streams();

  // Makes all streams lost. Nothing that they write afterward is sent.
  void close();

 private:
  friend class LinkStream;

  // A frame is framed like a PostgreSQL message. Its body starts with a varint stream id.
  enum class FrameType : char {
    kStatus = 's',
    kOpen = 'o',
    kData = 'd',
    kCredit = 'c',  // The varint size of the data that the receiver has consumed.
    kClose = 'x',
    kDeliveryRequest = 'w',  // A Transport::OutputState.
    kDelivery = 'a',
    kProbe = 'p',  // From version 3.
    kProbeReply = 'r',
  };

  struct SharedWindow {
    size_t size = 0;
    size_t used_size = 0;
  };

  void add_frame_unlocked(FrameType type, uint64_t stream_id, std::string_view payload,
                          runtime::WakeupList& wakeups) REQUIRES(mutex_);
  void handle_frame(const protocol::Message& frame, const Callbacks& callbacks,
                    runtime::WakeupList& wakeups);
  void handle_frame_group(protocol::Connection& connection, const Callbacks& callbacks,
                          TimePoint now);
  void prefetch_streams(std::span<const protocol::Message> frames) const;
  void take_output(std::string& output);

  const runtime::Address peer_address_;
  const FormatVersion version_;
  const std::shared_ptr<runtime::Task> task_ = runtime::Task::get_current().shared_from_this();
  std::atomic<Duration> idle_timeout_ = kIdleTimeout;
  std::atomic<TimePoint> input_time_ = get_monotonic_time();  // Of the last frame.
  std::atomic<bool> is_status_requested_ = true;

  mutable AdaptiveMutex mutex_;  // Also guards the members of the streams.
  bool is_closed_ GUARDED_BY(mutex_) = false;
  std::string output_ GUARDED_BY(mutex_);
  bool is_node_ GUARDED_BY(mutex_) = false;
  SharedWindow shared_output_ GUARDED_BY(mutex_);
  SharedWindow shared_input_ GUARDED_BY(mutex_);  // Only a node limits it.
  uint64_t last_stream_id_ GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<uint64_t, LinkStream*> streams_ GUARDED_BY(mutex_);
  std::atomic<bool> is_sending_ = false;  // The connection has output that take_output gave it.
};

}  // namespace walshift::gateway
