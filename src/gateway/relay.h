#pragma once

#include "gateway/link_stream.h"
#include "gateway/output_filter.h"
#include "gateway/retained_data.h"
#include "gateway/router.h"

namespace walshift::gateway {

class Relay;

// What the relays of one process share.
struct RelayContext {
  Router& router;
  // How long a request waits for a primary before its session ends.
  Duration primary_timeout;
  // Inside a node: returns whether that node is the primary.
  std::function<bool()> is_local_primary = [] { return false; };
  // Inside a node: keeps what sessions retain within the memory budget.
  ByteStore store_bytes;
  // Inside a node: throws the error that ends a session if that node has a local slot of this name.
  std::function<void(std::string_view)> check_slot_name = [](std::string_view) {};
  // Inside a node: throws the error that ends a session if that node is unfit to relay it.
  std::function<void()> check_fitness = [] {};

  // While this is set, the next session that is between transactions clears it and ends.
  std::atomic<bool> should_close_session = false;

  // Call it between transactions. Throws a fatal 57P01 if the session is to end.
  void check_closure() {
    if (should_close_session.load(std::memory_order_relaxed) &&
        should_close_session.exchange(false)) [[unlikely]] {
      throw Error(sql_state::kAdminShutdown, "terminating connection because the node is stopping")
          .mark_fatal();
    }
  }

  // From now on, every session ends when it is between transactions.
  void begin_drain();
  std::atomic<bool> is_draining = false;

  // Passes `request` to the nodes, and to its session's relay for a later resumption.
  void cancel_request(const protocol::CancelRequest& request);

  Mutex mutex;
  // By the process ID of their cancel requests.
  std::multimap<int32_t, Relay*> relays GUARDED_BY(mutex);

  std::atomic<uint64_t> move_count = 0;
  std::atomic<uint64_t> failed_move_count = 0;
};

// Passes one client's bytes to and from the current primary. It keeps the session's last resume
// point and the input after it, with which another primary continues the session. It never parses
// that input. Only the client's task uses it.
class Relay {
 public:
  // For a client that has sent `request` and is yet to authenticate.
  Relay(RelayContext& context, protocol::Connection& client,
        const protocol::StartupRequest& request);
  // For a session that a node has handed over.
  Relay(RelayContext& context, protocol::Connection& client, std::string token, ResumePoint point,
        protocol::CancelRequest cancel_request);
  ~Relay();

  // Returns false when the session has ended, or throws the error that ends it. Returns true if
  // the local node should resume the session; if that node cannot, call it again.
  bool run();

  // These are for the local node. The last passes the unexecuted input back to the connection.
  RetainedState& get_state() { return state_; }
  const std::string& get_token() const { return token_; }
  Resumption make_resumption() const;
  void return_input();

  // Throws `error` as a fatal one, or 08007 if a node may have executed the pending input.
  [[noreturn]] void throw_final_error(Error error);

 private:
  friend struct RelayContext;

  Relay(RelayContext& context, protocol::Connection& client, ResumePoint point);

  uint64_t get_input_end() const { return input_.get_end_offset(); }
  bool has_pending_input() const { return token_.empty() || get_input_end() > point_.input_offset; }
  bool is_between_transactions() const {
    return !has_pending_input() && point_.transaction_state == TransactionState::kIdle;
  }
  bool can_move() const;
  Duration compute_idle_move_delay() const;

  void register_cancel_request(protocol::CancelRequest request);
  void unregister_cancel_request();
  void take_cancel_request();
  bool relay_bytes();
  bool receive_output();
  void handle_message(protocol::BackendType type, std::string_view body);
  void advance_point(ResumePoint point);
  void detach();
  TimePoint leave_superseded_node();
  TimePoint attach();
  TimePoint probe_session();
  void send_probe();
  void receive_progress();
  void send_input();
  void undo_slot_creations();
  void wait_and_read_client(TimePoint deadline);
  [[noreturn]] void end_session(Error error);

  RelayContext& context_;
  protocol::Connection& client_;
  OutputFilter filter_;

  std::string token_;  // Empty until the client has authenticated.
  TimePoint renewal_time_ = make_deadline(kTokenRenewalInterval);
  ResumePoint point_;  // Its `lsn` is invalid unless a node may have executed later input.
  RetainedState state_{context_.store_bytes};  // Replaces that of point_.

  RetainedInput input_{context_.store_bytes, point_.input_offset};
  uint64_t sent_offset_ = 0;

  std::shared_ptr<Route> route_;
  std::shared_ptr<LinkStream> stream_;
  std::string first_request_;  // The unsent part of what precedes the input on stream_.
  runtime::MemoryPool::GrantPtr first_request_memory_;
  bool is_resuming_ = false;
  TimePoint retry_time_;
  TimePoint idle_move_time_;  // Without pending input, the session stays detached until then.
  TimePoint primary_deadline_ = kNoDeadline;

  TimePoint probe_time_;  // Of the last probe, or the start of the pending request.
  bool is_probing_ = false;
  uint64_t unrecoverable_offset_ = 0;  // See SessionProgress.
  TimePoint superseded_output_time_;   // When a superseded node last had output for the client.

  // These describe the request that follows point_.
  bool is_canceled_ = false;
  bool has_sent_cancellation_ = false;  // With the last resumption.
  std::set<Term> lost_terms_;           // Of the primaries whose links failed while they ran it.
  bool has_exhausted_memory_ = false;   // One of those primaries had reported that.
  Term route_term_ = 0;

  // RelayContext uses these from other tasks.
  const std::shared_ptr<runtime::Task> task_ = runtime::Task::get_current().shared_from_this();
  protocol::CancelRequest cancel_request_;
  std::atomic<bool> has_cancel_request_ = false;
};

}  // namespace walshift::gateway
