#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "transaction/lock/lock_request.h"
#include "transaction/lock/pending_version.h"
#include "transaction/lock/row_wait_statistics.h"

namespace walshift::transaction {

class Escrow;
class FastPathLocks;
class LockShard;

// A held or awaited lock, for monitoring.
struct LockStatus {
  std::string key;
  Oid object_oid = kInvalidOid;
  LockMode mode = LockMode::kExclusive;
  bool is_row_lock = false;
  int32_t process_id = 0;
  std::optional<TimePoint> wait_start_time;  // nullopt if the lock is granted.
};

// Locks on keys, with deadlock detection, and the pending version of each key whose lock was
// released early. Requests for a row are served by LockOwner::priority_time, and others in order
// (journal/lock-scheduling.md). A row lock which conflicts with no holder passes the waiters, as in
// PostgreSQL. Thread-safe.
class LockTable {
 public:
  enum class Outcome { kAcquired, kAcquiredAfterWait, kAlreadyHeld, kUnavailable };

  // A wait searches for a deadlock each time `deadlock_timeout` passes.
  explicit LockTable(Duration deadlock_timeout = 1s);
  ~LockTable();

  struct AcquireOptions {
    bool should_wait = true;
    TimePoint deadline = kNoDeadline;
    // Set for a row lock. Receives the bytes of the pending version.
    std::string* value_buffer = nullptr;
    // If set, is true while the request is queued.
    std::atomic<bool>* is_waiting = nullptr;
    Oid object_oid = kInvalidOid;  // For monitoring: the locked object, or the table of the row.
    bool is_intermittent = false;  // See WaitPolicy::kWaitIntermittently.
    std::span<const LockMode> spilled_modes;  // The owner's spilled locks on the key.
    // If set, is called once the request is queued, and after each recheck_waiters. If it returns
    // true, the wait ends with kUnavailable. It may throw.
    const std::function<bool()>* is_obsolete = nullptr;
  };

  struct AcquireResult {
    Outcome outcome;
    PendingVersion pending_version;  // Only with a value_buffer, into which it points.
  };

  // `request` needs a release only if the lock is acquired. Throws 40P01 for a deadlock, 55P03 at
  // the deadline, or the task's interrupt.
  AcquireResult acquire_lock(std::string_view key, LockRequest& request,
                             const AcquireOptions& options);

  // Passes the lock on, with `version`, whose bytes must stay valid until release_lock.
  void release_lock_early(LockRequest& request, const PendingVersion& version);

  // See AcquireOptions::is_obsolete.
  void recheck_waiters(std::string_view key);

  // After release_lock_early, the version must be visible in the store by now.
  void release_lock(LockRequest& request);

  FastPathLocks& get_fast_path() { return *fast_path_; }

  // Returns kInvalidLsn if `key` has no pending version.
  Lsn get_pending_lsn(std::string_view key);

  // Returns false if `key` has a holder, a waiter or a pending version. Otherwise returns the
  // result of `function`, during which nobody acquires `key`. `function` must not wait.
  bool call_if_unused(std::string_view key, const std::function<bool()>& function);

  // Returns the keys from `begin` up to `end` that have a holder, a waiter or a pending version.
  // Visits all keys.
  std::vector<std::string> list_used_keys(std::string_view begin, std::string_view end);

  // Omits the rows that nobody awaits or reserves. Each shard is consistent by itself.
  std::vector<LockStatus> list_locks();
  // Returns the sessions that hold, or are earlier in the queue for, a lock that conflicts with the
  // one for which `process_id` waits.
  std::vector<int32_t> list_blocking_processes(int32_t process_id);
  // True if a session waits for a lock that `process_id` holds.
  bool is_blocking(int32_t process_id);
  // Returns the finished waits by AcquireOptions::object_oid, and forgets those of the objects that
  // `should_keep` rejects.
  std::map<Oid, LockWaitTotals> collect_wait_totals(const std::function<bool(Oid)>& should_keep);
  // Returns the rows that have waiters, and those with the most wait time.
  std::vector<AwaitedRow> list_awaited_rows();
  // Sets AwaitedRow::reservable_column_indexes for the row of the granted `request`.
  static void set_reservable_columns(const LockRequest& request,
                                     std::vector<size_t> column_indexes);

  static bool are_modes_conflicting(LockMode left, LockMode right);
  // Returns true if whatever conflicts with `weaker` also conflicts with `mode`.
  static bool includes_mode(LockMode mode, LockMode weaker);
  // `request` is a granted row lock in the mode kReserve.
  static Escrow& get_escrow(const LockRequest& request);
  static std::string_view get_key(const LockRequest& request);
  // For a request that is about to be released.
  static void prefetch_entry(const LockRequest& request);

 private:
  LockShard& get_shard(uint64_t hash);
  std::optional<AcquireResult> try_acquire_lock(std::string_view key, LockRequest& request,
                                                const AcquireOptions& options);
  bool wait_for_grant(LockRequest& request, const AcquireOptions& options);
  void wait_intermittently(LockRequest& request, TimePoint deadline);
  void resolve_deadlock(LockRequest& request);

  const Duration deadlock_timeout_;
  std::vector<LockShard> shards_;
  const std::unique_ptr<FastPathLocks> fast_path_;
};

}  // namespace walshift::transaction
