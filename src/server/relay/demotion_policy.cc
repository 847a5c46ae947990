#include "server/relay/demotion_policy.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "node/node.h"
#include "protocol/connection.h"

namespace walshift::server {
namespace {

// A hold and the election that follows it must fit in the 200 ms that a write may stall.
constexpr Duration kHoldDuration = 80ms;
// The last attempt holds longer if transactions keep ending, because those that remain fail.
constexpr Duration kLastHoldDuration = 1s;
constexpr int kAttemptCount = 6;
constexpr Duration kAttemptInterval = 400ms;

// A switchover that has not asked or proceeded for this long has been abandoned.
constexpr Duration kSwitchoverTimeout = 600ms;

// How long a statement may continue after the node has stepped down. A partitioned node cannot
// learn the outcome of a commit, and its clients must move on to the new primary.
constexpr Duration kStatementTimeout = 5s;
// A node that has resigned already knows that its network or its host is at fault.
constexpr Duration kResignedStatementTimeout = 600ms;

// How long a session may then take to send its error. A wait for a hung disk cannot be interrupted.
constexpr Duration kDisconnectionTimeout = 1s;

bool is_running_statement(const SessionStatus& status) {
  return status.is_admitted && status.state == SessionState::kActive;
}

}  // namespace

// A replication connection stays on its node, where its advisory locks no longer exclude anyone.
bool DemotionPolicy::must_end(const SessionStatus& status) const {
  if (status.is_replication) {
    return status.may_hold_advisory_locks;
  }
  return !status.can_move;
}

bool DemotionPolicy::prepare_switchover() {
  const Term term = node_.get_writable_term();
  if (term == 0 || is_drained_) {
    return true;
  }
  request_time_ = get_monotonic_time();
  if (!is_draining_.exchange(true)) {
    loop_.spawn([this, term] { drain_transactions(term); });
  }
  return false;
}

void DemotionPolicy::drain_transactions(Term term) {
  const absl::Cleanup cleanup = [this] {
    release_sessions();
    is_draining_ = false;
  };
  for (int attempt = 1;; ++attempt) {
    is_holding_ = true;
    const TimePoint start_time = get_monotonic_time();
    const size_t open_count =
        wait_for_open_transactions(attempt < kAttemptCount ? kHoldDuration : kLastHoldDuration);
    log_info("held new transactions for a switchover: {} were still open after {} ms", open_count,
             (get_monotonic_time() - start_time) / 1ms);
    if (open_count == 0) {
      break;
    }
    if (attempt == kAttemptCount) {
      log_warning("the switchover proceeds although transactions are open; they will fail");
      break;
    }
    release_sessions();
    runtime::sleep_for(kAttemptInterval);
    if (node_.get_writable_term() != term ||
        get_monotonic_time() > request_time_.load() + kSwitchoverTimeout) {
      return;
    }
  }
  const uint64_t release_count = release_count_.get_lsn();
  if (node_.get_writable_term() == term) {
    is_drained_ = true;
    node_.get_replicator().continue_transfer();
    release_count_.wait_for(release_count + 1, make_deadline(kSwitchoverTimeout));
  }
}

// Returns how many remain after `max_duration`, or when none has ended for kHoldDuration.
size_t DemotionPolicy::wait_for_open_transactions(Duration max_duration) {
  const TimePoint deadline = make_deadline(max_duration);
  TimePoint progress_deadline = kNoDeadline;
  for (size_t min_count = SIZE_MAX;; runtime::sleep_for(500us)) {
    size_t count = 0;
    sessions_.visit_sessions([&count](const SessionStatus& status) {
      count += status.is_admitted && !status.is_replication ? 1 : 0;
    });
    if (count < min_count) {
      min_count = count;
      progress_deadline = make_deadline(kHoldDuration);
    }
    if (count == 0 || get_monotonic_time() >= std::min(deadline, progress_deadline)) {
      return count;
    }
  }
}

void DemotionPolicy::wait_for_release(SessionStatus& status) {
  while (true) {
    const uint64_t release_count = release_count_.get_lsn();
    if (!is_holding_) {
      return;
    }
    status.is_admitted = false;
    const runtime::WaitScope scope(runtime::WaitEvent::kAdmission);
    release_count_.wait_for(release_count + 1, kNoDeadline, runtime::Interrupts::kFatalOnly);
    status.is_admitted = true;
  }
}

void DemotionPolicy::release_sessions() {
  is_drained_ = false;
  is_holding_ = false;
  release_count_.advance_to(release_count_.get_lsn() + 1);
}

void DemotionPolicy::handle_writable_term_change() {
  const Term demoted_term = last_writable_term_.exchange(node_.get_writable_term());
  if (node_.get_writable_term() != 0) {
    // The primary's lock table lacks the locks that the node granted as a standby.
    sessions_.visit_sessions([](const SessionStatus& status) {
      if (status.primary_term == 0 && status.may_hold_advisory_locks) {
        status.task->interrupt(make_promotion_error());
      }
    });
  }
  if (demoted_term == 0 || demoted_term == node_.get_writable_term()) {
    return;
  }
  release_sessions();
  visit_demoted_sessions(demoted_term, [this](const SessionStatus& status) {
    if (must_end(status) && !status.is_committing) {
      status.task->interrupt(make_demotion_error());
    }
  });
  loop_.spawn([this, demoted_term] { end_demoted_sessions(demoted_term); });
}

void DemotionPolicy::end_demoted_sessions(Term demoted_term) {
  runtime::sleep_for(node_.get_replicator().get_status().has_resigned ? kResignedStatementTimeout
                                                                      : kStatementTimeout);
  const WallTime interrupt_time = get_wall_time();
  visit_demoted_sessions(demoted_term, [this](const SessionStatus& status) {
    if (status.is_committing || must_end(status)) {
      status.task->interrupt(make_demotion_error());
    } else if (!status.is_replication && is_running_statement(status)) {
      interrupt_statement(status, make_lost_transaction_error());
    }
  });
  for (const bool is_last_attempt : {false, true}) {
    runtime::sleep_for(kDisconnectionTimeout);
    visit_demoted_sessions(demoted_term, [&](const SessionStatus& status) {
      if (status.is_replication || !(status.is_committing || is_running_statement(status)) ||
          status.statement_start_time >= interrupt_time ||
          status.connection->is_waiting_for_peer()) {
        return;
      }
      // Only a fatal interrupt ends the wait of a slot operation. A relay reports the closed stream
      // itself, or moves its session.
      if (!is_last_attempt && status.relay_session_id == 0 &&
          status.task->get_wait_event() == runtime::WaitEvent::kOther) {
        status.task->interrupt(make_demotion_error());
      } else {
        status.transport->shut_down();
      }
    });
  }
}

void DemotionPolicy::visit_demoted_sessions(Term demoted_term,
                                            const SessionRegistry::Visitor& visitor) const {
  sessions_.visit_sessions([&](const SessionStatus& status) {
    if (const Term term = status.primary_term; term != 0 && term <= demoted_term) {
      visitor(status);
    }
  });
}

}  // namespace walshift::server
