#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/adaptive_mutex.h"
#include "common/identifiers.h"
#include "common/mutex.h"
#include "replication/lag_meter.h"
#include "runtime/socket.h"

namespace walshift::protocol {
class Connection;
}

namespace walshift::transaction {
struct Snapshot;
}

namespace walshift::server {

enum class SessionState { kIdle, kActive, kIdleInTransaction, kIdleInFailedTransaction };

// The progress of a replication stream, for pg_stat_replication.
struct StreamStatus {
  std::atomic<bool> is_streaming = false;
  std::atomic<Lsn> sent_lsn = kInvalidLsn;
  std::atomic<Lsn> write_lsn = kInvalidLsn;
  std::atomic<Lsn> flush_lsn = kInvalidLsn;
  std::atomic<Lsn> replay_lsn = kInvalidLsn;

  // Guarded by SessionStatus::mutex.
  replication::LagMeter write_lag;
  replication::LagMeter flush_lag;
  replication::LagMeter replay_lag;
  WallTime reply_time = 0;
};

// For pg_stat_progress_copy. Only the session's task writes it.
struct CopyProgress {
  CopyProgress(Oid table_oid, bool is_from_client)
      : table_oid(table_oid), is_from_client(is_from_client) {}

  const Oid table_oid;  // kInvalidOid for a query.
  const bool is_from_client;
  std::atomic<int64_t> byte_count = 0;
  std::atomic<int64_t> row_count = 0;

  void add_bytes(size_t size) { add_to(byte_count, static_cast<int64_t>(size)); }
  void add_row() { add_to(row_count, 1); }

 private:
  static void add_to(std::atomic<int64_t>& counter, int64_t amount) {
    counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }
};

// The part of a session that other threads see.
struct SessionStatus {
  // Constant once the session is registered.
  int32_t process_id = 0;
  int32_t cancel_process_id = 0;  // The process_id on the node where the session began.
  std::string cancel_key;
  std::shared_ptr<runtime::Task> task;
  runtime::Transport* transport = nullptr;  // Other threads may only shut it down.
  const protocol::Connection* connection = nullptr;
  Oid user_oid = kInvalidOid;
  std::string user_name;
  std::string database_name;
  runtime::Address client_address;
  WallTime start_time = 0;
  bool is_replication = false;

  // The term in which the session has seen this node as the primary, or 0.
  std::atomic<Term> primary_term = 0;
  // From the first message of a transaction until its end. See DemotionPolicy.
  std::atomic<bool> is_admitted = false;
  std::atomic<bool> can_move = false;  // Session::can_move at the last ReadyForQuery.
  // From an acquisition until a ReadyForQuery outside a transaction and without session locks.
  std::atomic<bool> may_hold_advisory_locks = false;
  std::atomic<uint64_t> relay_session_id = 0;  // The ID in the tokens of a relayed session.
  mutable std::atomic<bool> is_terminated = false;
  std::atomic<bool> is_committing = false;
  std::atomic<bool> is_waiting_for_lock = false;
  std::atomic<SessionState> state = SessionState::kIdle;
  std::atomic<WallTime> transaction_start_time = 0;  // 0 outside a transaction.
  std::atomic<WallTime> statement_start_time = 0;
  std::atomic<WallTime> statement_end_time = 0;
  StreamStatus stream;

  mutable AdaptiveMutex mutex;
  std::string application_name GUARDED_BY(mutex);
  std::string query GUARDED_BY(mutex);
  bool is_cancellation_disabled GUARDED_BY(mutex) = false;
  std::weak_ptr<const transaction::Snapshot> held_snapshot GUARDED_BY(mutex);
  std::weak_ptr<const CopyProgress> copy_progress GUARDED_BY(mutex);
};

// The authenticated sessions of a node. Thread-safe.
class SessionRegistry {
 public:
  // Assigns process_id from the range of `node_id`, so that it is unique in the cluster. `status`
  // must live until remove_session. Throws 53300.
  void add_session(SessionStatus& status, NodeId node_id, size_t max_session_count);
  void remove_session(const SessionStatus& status);

  size_t get_session_count() const;

  // `visitor` runs under the registry's mutex, and must not wait. visit_session returns false if
  // there is no such session.
  using Visitor = std::function<void(const SessionStatus&)>;
  bool visit_session(int32_t process_id, const Visitor& visitor) const;
  void visit_sessions(const Visitor& visitor) const;

  // For the handler of a fatal signal. Returns the session of the current task, or null.
  const SessionStatus* find_crashed_session() const;

 private:
  mutable Mutex mutex_;
  std::map<int32_t, const SessionStatus*> sessions_ GUARDED_BY(mutex_);
  int32_t last_session_number_ GUARDED_BY(mutex_) = 0;
};

// For the handler of a fatal signal, whose own thread can hold `mutex`. Gives up after a short
// time.
bool try_lock_after_crash(Mutex& mutex) TRY_ACQUIRE(true, mutex);

// Shows `snapshot` in pg_stat_activity while the result exists, unless an earlier one still does.
std::shared_ptr<const void> publish_snapshot(SessionStatus& status,
                                             std::shared_ptr<const transaction::Snapshot> snapshot);

// Cancels the statement that the session is running, if any.
void cancel_statement(const SessionStatus& status);
void interrupt_statement(const SessionStatus& status, Error error);

// Disconnects the session with 57P01.
void terminate_session(const SessionStatus& status);
// For a session whose temporary slot the primary has dropped.
void terminate_slot_owner(const SessionStatus& status);

// Returns the error that ends the SQL sessions of a former primary that cannot move.
Error make_demotion_error();
Error make_promotion_error();

// Returns the 57014 of a cancel request.
Error make_cancellation_error();

// Returns the 40001 of a transaction that was open when the primary changed.
Error make_lost_transaction_error();

}  // namespace walshift::server
