#pragma once

#include "runtime/event_loop.h"
#include "runtime/wait.h"
#include "server/session/session_registry.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

// Decides what happens to the sessions when their node stops being the primary. Before a
// switchover, it holds new transactions until the open ones have ended. Afterward, it ends the
// sessions that cannot move. Thread-safe.
class DemotionPolicy {
 public:
  // Stop `loop` before destroying the policy.
  DemotionPolicy(node::Node& node, const SessionRegistry& sessions, runtime::EventLoop& loop)
      : node_(node), sessions_(sessions), loop_(loop) {}

  // Returns whether a switchover may close the log. Otherwise it works toward that, as long as it
  // is called repeatedly, and then calls Replicator::continue_transfer. Does not wait.
  bool prepare_switchover();

  // Does not wait.
  void handle_writable_term_change();

  // Waits until the session may begin a transaction, and sets its is_admitted.
  void admit_session(SessionStatus& status) {
    status.is_admitted = true;
    if (is_holding_) [[unlikely]] {
      wait_for_release(status);
    }
  }

 private:
  void wait_for_release(SessionStatus& status);
  bool must_end(const SessionStatus& status) const;
  void release_sessions();
  void drain_transactions(Term term);
  size_t wait_for_open_transactions(Duration max_duration);
  void end_demoted_sessions(Term demoted_term);
  void visit_demoted_sessions(Term demoted_term, const SessionRegistry::Visitor& visitor) const;

  node::Node& node_;
  const SessionRegistry& sessions_;
  runtime::EventLoop& loop_;
  std::atomic<Term> last_writable_term_ = 0;
  std::atomic<TimePoint> request_time_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<bool> is_holding_ = false;
  std::atomic<bool> is_drained_ = false;
  runtime::Watermark release_count_;
};

}  // namespace walshift::server
