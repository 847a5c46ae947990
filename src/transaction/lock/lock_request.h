#pragma once

#include <absl/container/inlined_vector.h>

#include "common/identifiers.h"
#include "runtime/task.h"
#include "transaction/lock_mode.h"

namespace walshift::transaction {

struct LockEntry;
struct LockRequest;

// One session, as a node of the wait-for graph.
struct LockOwner {
  std::atomic<int32_t> process_id = 0;  // Set by the session. The others belong to LockTable.
  std::atomic<const LockRequest*> waiting_request = nullptr;
  std::shared_ptr<runtime::Task> waiting_task;
  const std::shared_ptr<runtime::Task> session_task =
      runtime::Task::get_current().shared_from_this();
  TimePoint wait_start_time;
  std::atomic<bool>* is_waiting = nullptr;
  // The start of the earliest wait of its transaction, or of one that it has blocked, directly or
  // not. The end of the transaction resets it.
  std::atomic<TimePoint> priority_time = kNoDeadline;

  // These belong to FastPathLocks.
  struct FastPathLock {
    Oid oid;
    LockRequest* request;
  };
  AdaptiveMutex fast_path_mutex;
  uint64_t fast_path_id GUARDED_BY(fast_path_mutex) = 0;  // Only the owner writes it.
  absl::InlinedVector<FastPathLock, 4> fast_path_locks GUARDED_BY(fast_path_mutex);
};

// The caller sets `owner` and `mode`, and keeps the address stable until it releases the lock.
struct LockRequest {
  LockOwner* owner = nullptr;
  LockMode mode = LockMode::kExclusive;
  // The owner waits for no other lock while it holds this one, and no client has asked for it. A
  // request that must not wait for other clients therefore outlasts it.
  bool is_internal = false;
  bool is_rechecked_after_write = false;  // release_lock_early acts on it like recheck_waiters.
  std::atomic<bool> is_granted = false;
  std::atomic<bool> needs_obsolescence_check = false;
  bool is_sampled_wait = false;       // Asks the holder for LockTable::set_reservable_columns.
  uint8_t blocked_by_owner_mask = 0;  // The modes that conflict with the owner's locks of the key.
  size_t write_count = 0;             // Of the owner's transaction, at the time of the request.
  uint32_t granted_index = 0;
  uint32_t own_conflict_count = 0;  // The owner's locks of the key that conflict with `mode`.
  uint64_t grant_number = 0;  // The grant count of the key when the request was queued or granted.
  TimePoint priority_time;    // While it is queued for a row, its sort key.
  LockEntry* entry = nullptr;
};

}  // namespace walshift::transaction
