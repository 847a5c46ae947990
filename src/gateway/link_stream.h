#pragma once

#include "gateway/link.h"

namespace walshift::gateway {

// One client's bytes on a Link. Each stream has its own window, so a client that does not read
// blocks no other. One task uses it, and is unparked for every event of the stream.
class LinkStream final : public runtime::Transport {
 public:
  static constexpr size_t kWindowSize = size_t{128} << 10;
  // From version 4, streams can exceed that window, by at most kSharedWindowSize together. That
  // bounds how long bulk data delays the link's other sessions (journal/link-window.md).
  static constexpr size_t kMaxWindowSize = size_t{1} << 20;
  static constexpr size_t kSharedWindowSize = size_t{2} << 20;
  static constexpr size_t kMaxFrameDataSize = size_t{32} << 10;

  enum class State {
    kOpen,
    kClosed,  // One end has ended the session.
    kLost,    // The link has failed.
  };

  struct Events {
    State state;
    // The peer is in wait_for_output for all input so far. Answer with confirm_delivery.
    std::optional<OutputState> delivery_request;
  };

  // Only Link constructs streams.
  LinkStream(std::shared_ptr<Link> link, uint64_t id) : link_(std::move(link)), id_(id) {}
  ~LinkStream() override;

  void bind_to_current_task();
  FormatVersion get_version() const { return link_->get_version(); }

  // Appends all input that has arrived to `input`, and returns the events that follow it.
  Events take_input(std::string& input);
  void confirm_delivery();
  bool is_writable() const;
  // Returns by how much the unacknowledged output exceeds kWindowSize.
  size_t get_shared_size() const;

  // The peer's link answers a probe with the result of the peer's `handler`, which it calls in its
  // own task, possibly after the stream's end. A probe discards a reply that was not taken.
  using ProbeHandler = std::function<std::string()>;
  void set_probe_handler(ProbeHandler handler);
  void send_probe();
  std::string take_probe_reply();  // Empty if there is none.

  size_t read_some(std::span<char> buffer, TimePoint deadline,
                   runtime::Interrupts interrupts) override;
  std::optional<size_t> try_read(std::span<char> buffer) override;
  bool wait_ready(bool is_write_pending, TimePoint deadline) override;
  void wait_writable(TimePoint deadline, runtime::Interrupts interrupts) override;
  // Returns 0 for a stream that is not open. wait_writable then throws.
  size_t try_write(std::string_view bytes) override;
  // Refers to the client behind the relay.
  void wait_for_output(OutputState state) override;
  void set_output_timeout(Duration timeout) override { output_timeout_ = timeout; }
  bool is_closed_by_peer() const override;
  void shut_down() override;
  const runtime::Address& get_peer_address() const override { return link_->peer_address_; }

 private:
  friend class Link;

  bool is_open_unlocked() const REQUIRES(link_->mutex_) {
    return !is_closed_ && !link_->is_closed_;
  }
  void handle_frame_unlocked(Link::FrameType type, protocol::MessageReader& reader,
                             runtime::WakeupList& wakeups) REQUIRES(link_->mutex_);
  size_t get_shared_size_unlocked() const REQUIRES(link_->mutex_) {
    return std::max(unacknowledged_size_, kWindowSize) - kWindowSize;
  }
  size_t get_writable_size_unlocked() const REQUIRES(link_->mutex_);
  void set_unacknowledged_size_unlocked(size_t size) REQUIRES(link_->mutex_);
  void update_shared_input_unlocked() REQUIRES(link_->mutex_);
  void close_unlocked() REQUIRES(link_->mutex_);
  void consume_input_unlocked(size_t size, runtime::WakeupList& wakeups) REQUIRES(link_->mutex_);
  void wake_unlocked(runtime::WakeupList& wakeups) REQUIRES(link_->mutex_);
  void send_frame(Link::FrameType type, std::string_view payload);
  // `condition` runs under the link's mutex.
  void wait_for_peer(const std::function<bool()>& condition, TimePoint deadline,
                     runtime::Interrupts interrupts);

  const std::shared_ptr<Link> link_;
  const uint64_t id_;
  Duration output_timeout_{};
  // False if a read would find nothing, so that it need not lock the mutex that all streams share.
  // Written under that mutex.
  std::atomic<bool> has_events_ = true;

  std::shared_ptr<runtime::Task> task_ GUARDED_BY(link_->mutex_);
  std::string input_ GUARDED_BY(link_->mutex_);
  // The input for which the peer has not got its credit back.
  size_t consumed_size_ GUARDED_BY(link_->mutex_) = 0;
  size_t shared_input_size_ GUARDED_BY(link_->mutex_) = 0;    // Its part of Link::shared_input_.
  size_t unacknowledged_size_ GUARDED_BY(link_->mutex_) = 0;  // The output that awaits its credit.
  std::optional<OutputState> delivery_request_ GUARDED_BY(link_->mutex_);
  bool is_delivered_ GUARDED_BY(link_->mutex_) = false;
  bool is_closed_ GUARDED_BY(link_->mutex_) = false;
  ProbeHandler probe_handler_ GUARDED_BY(link_->mutex_);
  std::string probe_reply_ GUARDED_BY(link_->mutex_);
};

}  // namespace walshift::gateway
