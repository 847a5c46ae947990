#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <string_view>
#include <vector>

#include "catalog/objects.h"
#include "common/clock.h"
#include "common/identifiers.h"

namespace walshift::transaction {

class Database;
class IndexEvaluator;
struct LockOwner;
class PrimaryState;
class TemporaryTables;
class WriteState;

enum class IsolationLevel { kReadCommitted, kRepeatableRead };

struct Origin;

struct TransactionOptions {
  // The node's writable term. With 0, as on a standby, writes throw 25006 and reads take no locks.
  Term term = 0;
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  bool is_read_only = false;  // Writes throw 25006.
  // If not null, is true during each lock wait. Must outlive the transaction.
  std::atomic<bool>* is_waiting_for_lock = nullptr;
  // If not null, the session's state for BulkPacer. Must outlive the transaction.
  TimePoint* previous_commit_time = nullptr;
  // From the session's AdvisoryLocks, if it has any. One transaction at a time may use it.
  std::shared_ptr<LockOwner> lock_owner;
  // Needed to write a table that has an index with expressions. Must outlive the transaction.
  IndexEvaluator* index_evaluator = nullptr;
  // For work that no client asked for and that changes no row. Its single-record commits have the
  // xid 0, for which consumers get nothing.
  bool is_maintenance = false;
  // While no writer is SERIALIZABLE, PostgreSQL too runs such a reader exactly as REPEATABLE READ.
  bool is_serializable = false;          // Writes throw 0A000.
  std::shared_ptr<const Origin> origin;  // If set, the replication origin of the next writes.
  // The session's, or null while it has none. One transaction at a time may use and replace it.
  std::shared_ptr<TemporaryTables> temporary_tables;
};

// The options of one transaction, and the resources that its parts create on first use.
class TransactionContext {
 public:
  TransactionContext(Database& database, TransactionOptions options);
  ~TransactionContext();

  Database& get_database() const { return database_; }
  TransactionOptions& get_options() { return options_; }
  const TransactionOptions& get_options() const { return options_; }
  bool is_repeatable_read() const {
    return options_.isolation_level == IsolationLevel::kRepeatableRead;
  }

  // Throws 25006, naming `command`, on a standby or in a read-only transaction.
  void check_writable(std::string_view command) const;

  // Throws 40001 unless the node is still the primary of the transaction's term. For a success
  // without a record, whose append would check that: a later primary can have a slot that needs the
  // record, and can have granted this transaction's locks to others.
  void confirm_term() const;

  // A lock wait longer than `timeout` throws 55P03. Zero disables the limit.
  void set_lock_timeout(Duration timeout) { lock_timeout_ = timeout; }
  TimePoint get_lock_deadline() const {
    return lock_timeout_ == Duration::zero() ? kNoDeadline : make_deadline(lock_timeout_);
  }

  // Returns null if the term ended before the transaction first used it.
  const std::shared_ptr<PrimaryState>& find_primary_state();

  // These throw 40001 if the term ended before the transaction first used it.
  const std::shared_ptr<PrimaryState>& share_primary_state() {
    return primary_state_ != nullptr ? primary_state_ : load_primary_state();
  }
  PrimaryState& get_primary_state() { return *share_primary_state(); }
  WriteState& get_write_state() {
    return write_state_ != nullptr ? *write_state_ : create_write_state();
  }

  // Returns null if the transaction has no lock and no write.
  WriteState* find_write_state() const { return write_state_.get(); }
  std::unique_ptr<WriteState> take_write_state();

  TemporaryTables* find_temporary_tables() const { return options_.temporary_tables.get(); }
  size_t get_temporary_write_count() const {
    return options_.temporary_tables == nullptr ? 0 : count_temporary_writes();
  }

  // Assigns the xid on the first call.
  Xid get_xid();
  bool has_xid() const { return xid_ != 0; }
  // Call it once a commit record has the xid. Otherwise end_xid, which does not wait, logs its end
  // and returns the end of that record, or kInvalidLsn. See apply/xid_tracker.h.
  void reset_xid() { xid_ = 0; }
  Lsn end_xid();

  // The xid from which age(xid) counts: the transaction's own at the first call, or else the next
  // one. Assigns none, and works on a standby.
  Xid get_reference_xid();

  // Records that a LoadWriter fills `storage_id`. discard_loads, which does not wait, must follow
  // the transaction's commit record, and erases those that the catalog then lacks.
  void add_loaded_storage(catalog::StorageId storage_id) { loaded_ids_.push_back(storage_id); }
  bool is_storage_loaded(catalog::StorageId storage_id) const {
    return std::ranges::count(loaded_ids_, storage_id) > 0;
  }
  void discard_loads();

 private:
  const std::shared_ptr<PrimaryState>& load_primary_state();
  WriteState& create_write_state();
  size_t count_temporary_writes() const;

  Database& database_;
  TransactionOptions options_;
  Duration lock_timeout_{};
  Xid xid_ = 0;
  Xid reference_xid_ = 0;
  std::shared_ptr<PrimaryState> primary_state_;
  std::unique_ptr<WriteState> write_state_;
  std::vector<catalog::StorageId> loaded_ids_;
};

}  // namespace walshift::transaction
