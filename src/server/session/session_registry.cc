#include "server/session/session_registry.h"

#include <sched.h>

#include <algorithm>
#include <limits>

#include "common/descriptor_budget.h"

namespace walshift::server {

constexpr int32_t kProcessIdsPerNode = 1'000'000;
constexpr NodeId kProcessIdRangeCount =
    std::numeric_limits<int32_t>::max() / kProcessIdsPerNode - 1;

void SessionRegistry::add_session(SessionStatus& status, NodeId node_id, size_t max_session_count) {
  const LockGuard lock(mutex_);
  if (sessions_.size() >= std::min(max_session_count, get_max_session_count())) {
    throw Error(sql_state::kTooManyConnections, "sorry, too many clients already")
        .with_detail(
            fmt::format("max_connections is {}, and the limit on open files allows {} sessions.",
                        max_session_count, get_max_session_count()));
  }
  const auto range_index = static_cast<int32_t>((node_id - 1) % kProcessIdRangeCount + 1);
  do {
    last_session_number_ = (last_session_number_ + 1) % kProcessIdsPerNode;
    status.process_id = range_index * kProcessIdsPerNode + last_session_number_;
  } while (sessions_.contains(status.process_id));
  if (status.cancel_process_id == 0) {
    status.cancel_process_id = status.process_id;
  }
  sessions_[status.process_id] = &status;
}

void SessionRegistry::remove_session(const SessionStatus& status) {
  const LockGuard lock(mutex_);
  sessions_.erase(status.process_id);
}

size_t SessionRegistry::get_session_count() const {
  const LockGuard lock(mutex_);
  return sessions_.size();
}

bool SessionRegistry::visit_session(int32_t process_id, const Visitor& visitor) const {
  const LockGuard lock(mutex_);
  const auto entry = sessions_.find(process_id);
  if (entry == sessions_.end()) {
    return false;
  }
  visitor(*entry->second);
  return true;
}

void SessionRegistry::visit_sessions(const Visitor& visitor) const {
  const LockGuard lock(mutex_);
  for (const auto& [process_id, status] : sessions_) {
    visitor(*status);
  }
}

const SessionStatus* SessionRegistry::find_crashed_session() const {
  if (try_lock_after_crash(mutex_)) {
    const UniqueLock lock(mutex_, std::adopt_lock);
    const runtime::Task* task = &runtime::Task::get_current();
    for (const auto& [process_id, status] : sessions_) {
      if (status->task.get() == task) {
        return status;
      }
    }
  }
  return nullptr;
}

bool try_lock_after_crash(Mutex& mutex) {
  for (const TimePoint deadline = make_deadline(100ms); get_monotonic_time() < deadline;
       sched_yield()) {
    if (mutex.try_lock()) {
      return true;
    }
  }
  return false;
}

std::shared_ptr<const void> publish_snapshot(
    SessionStatus& status, std::shared_ptr<const transaction::Snapshot> snapshot) {
  // Other sessions share the snapshot, so the result needs a reference count of its own.
  const auto owner = std::make_shared<decltype(snapshot)>(std::move(snapshot));
  std::shared_ptr<const transaction::Snapshot> published(owner, owner->get());
  const LockGuard lock(status.mutex);
  if (status.held_snapshot.expired()) {
    status.held_snapshot = published;
  }
  return published;
}

void cancel_statement(const SessionStatus& status) {
  interrupt_statement(status, make_cancellation_error());
}

void interrupt_statement(const SessionStatus& status, Error error) {
  const LockGuard lock(status.mutex);
  if (!status.is_cancellation_disabled) {
    status.task->interrupt(std::move(error));
  }
}

void terminate_session(const SessionStatus& status) {
  status.is_terminated = true;
  status.task->interrupt(
      Error(sql_state::kAdminShutdown, "terminating connection due to administrator command")
          .mark_fatal());
}

void terminate_slot_owner(const SessionStatus& status) {
  status.task->interrupt(
      Error(sql_state::kAdminShutdown,
            "terminating connection because its temporary replication slot was dropped")
          .with_detail("The primary had lost contact with this node.")
          .mark_fatal());
}

Error make_cancellation_error() {
  return Error(sql_state::kQueryCanceled, "canceling statement due to user request");
}

Error make_lost_transaction_error() {
  return Error(sql_state::kSerializationFailure,
               "the transaction was rolled back because the session lost its primary")
      .with_hint("Retry the transaction. The connection remains usable.");
}

Error make_promotion_error() {
  return Error(sql_state::kAdminShutdown,
               "terminating connection because the promotion of this node ends its advisory locks")
      .mark_fatal();
}

Error make_demotion_error() {
  return Error(sql_state::kAdminShutdown,
               "terminating connection because this node is no longer the primary")
      .with_hint("Reconnect with target_session_attrs=read-write to reach the new primary.")
      .mark_fatal();
}

}  // namespace walshift::server
