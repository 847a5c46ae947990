#pragma once

#include "gateway/link_stream.h"
#include "gateway/output_filter.h"
#include "gateway/router.h"

namespace walshift::gateway {

// What the relays of one process share.
struct RelayContext {
  Router& router;
  // How long a request waits for a primary before its session ends.
  Duration primary_timeout;
  // Inside a node: returns whether that node is the primary.
  std::function<bool()> is_local_primary = [] { return false; };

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

  std::atomic<uint64_t> session_count = 0;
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
  Relay(RelayContext& context, protocol::Connection& client, std::string token, ResumePoint point);
  ~Relay() { --context_.session_count; }

  // Returns false when the session has ended, or throws the error that ends it. Returns true if
  // the local node should resume the session; if that node cannot, call it again.
  bool run();

  // These are for the local node. The last passes the unexecuted input back to the connection.
  const std::string& get_token() const { return token_; }
  Resumption make_resumption() const;
  void return_input();

 private:
  uint64_t get_input_end() const { return input_start_ + input_.size(); }
  bool has_pending_input() const { return token_.empty() || get_input_end() > point_.input_offset; }
  bool is_between_transactions() const {
    return !has_pending_input() && point_.transaction_state == TransactionState::kIdle;
  }
  bool can_move() const;

  bool receive_output();
  void handle_message(protocol::BackendType type, std::string_view body);
  void advance_point(ResumePoint point);
  void detach();
  TimePoint leave_superseded_node();
  TimePoint attach();
  TimePoint renew_token();
  void send_input();
  void discard_input(uint64_t end_offset);
  void wait_and_read_client(TimePoint deadline);
  [[noreturn]] void end_session(Error error);

  RelayContext& context_;
  protocol::Connection& client_;
  OutputFilter filter_;

  std::string token_;  // Empty until the client has authenticated.
  TimePoint renewal_time_ = make_deadline(kTokenRenewalInterval);
  ResumePoint point_;  // Its `lsn` is invalid unless a node may have executed later input.

  std::string input_;  // The client's bytes from the offset input_start_ on.
  uint64_t input_start_ = 0;
  uint64_t sent_offset_ = 0;

  std::shared_ptr<Route> route_;
  std::shared_ptr<LinkStream> stream_;
  std::string first_request_;  // The unsent part of what precedes the input on stream_.
  bool is_resuming_ = false;
  TimePoint retry_time_;
  TimePoint primary_deadline_ = kNoDeadline;
};

}  // namespace walshift::gateway
