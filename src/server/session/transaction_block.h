#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/prefetch_list.h"
#include "server/session/session_memory.h"
#include "server/settings/settings.h"
#include "sql/deferred_checks.h"
#include "transaction/lock/advisory_locks.h"
#include "transaction/transaction.h"

namespace walshift::server {

class Session;

// What AND CHAIN passes to the next transaction.
struct TransactionModes {
  bool is_read_only = false;
  bool is_deferrable = false;
  std::string isolation_level;

  bool operator==(const TransactionModes&) const = default;
};

// The transaction state of a session: BEGIN, COMMIT, savepoints, and the implicit transaction
// around statements outside a block. Only the session's task uses it.
class TransactionBlock {
 public:
  enum class State { kIdle, kImplicit, kExplicit, kFailed };

  explicit TransactionBlock(Session& session);

  transaction::AdvisoryLocks& get_advisory_locks() { return advisory_locks_; }

  bool has_session_locks() const { return advisory_locks_.has_session_locks(); }

  State get_state() const { return state_; }
  bool is_explicit() const { return state_ == State::kExplicit || state_ == State::kFailed; }

  // The statements of one Query message form an implicit block, in which cursors and SET LOCAL
  // work. A pipeline becomes one after its first statement.
  void mark_multiple_statements();
  bool is_in_block() const { return is_explicit() || has_multiple_statements_; }

  // Starts a failed block in place of one that was open on another primary. Its COMMIT gets 40001,
  // and so does its next statement unless `is_reported`. `modes` is nullopt if they are unknown.
  void restore_lost_block(bool is_reported, std::optional<TransactionModes> modes);
  bool is_lost() const { return is_lost_; }
  bool has_unreported_loss() const { return has_unreported_loss_; }

  // Throws 25P02 or that 40001 in a failed block.
  void check_not_failed() const;

  // Starts an implicit transaction if there is none.
  transaction::Transaction& get_transaction() {
    return transaction_ ? *transaction_ : begin_implicit_transaction();
  }

  // `level` is a value of the setting transaction_isolation.
  void set_isolation_level(std::string_view level);
  void set_read_only(bool is_read_only);

  // In state kIdle, these describe the next transaction.
  std::string_view get_isolation_level() const;
  bool is_read_only() const;

  // Returns nullopt only for a lost block.
  std::optional<TransactionModes> find_chained_modes() const;

  // Passes the setting lock_timeout to the current transaction.
  void apply_lock_timeout();

  // Makes the current transaction explicit.
  void begin();

  // Both close the transaction's portals and do nothing in state kIdle. The state is kIdle
  // afterwards, also if commit throws.
  void commit();
  void rollback();

  // Handles an error: an explicit block becomes failed, and an implicit transaction rolls back.
  // Returns when the error may be sent to the client.
  void mark_failed(const Error& error);

  // The last two throw 3B001 for an unknown name.
  void create_savepoint(std::string name);
  void release_savepoint(std::string_view name);
  void rollback_to_savepoint(std::string_view name);
  void release_all_savepoints();
  // For an exception handler, whose savepoint has the empty name. No slot can be consumed under it.
  void rollback_to_last_savepoint();
  bool has_savepoints() const { return !savepoints_.empty(); }

  void list_hot_memory(PrefetchList& list);

  // Call it after a statement. Shows the snapshot that a REPEATABLE READ block keeps.
  void publish_held_snapshot();

  // The replication origin of the session's later writes. A rollback does not undo it.
  void set_origin(std::shared_ptr<const transaction::Origin> origin);
  bool has_origin() const { return origin_ != nullptr; }
  // Includes those of the current transaction.
  bool has_temporary_tables() const {
    return temporary_tables_ != nullptr ||
           (transaction_ && transaction_->get_options().temporary_tables != nullptr);
  }

 private:
  struct NamedSavepoint {
    std::string name;
    transaction::Savepoint savepoint;
    Settings::Overrides setting_overrides;
    uint64_t portal_count;
    bool is_read_only;
    sql::ConstraintModes constraint_modes;
    SessionMemory::Charge charge;
    size_t listen_command_count;
  };

  // The part of TransactionOptions that is cheap to copy.
  struct Options {
    Term term;
    transaction::IsolationLevel isolation_level;
    bool is_read_only;
    bool is_serializable;
  };

  Options get_options() const;
  transaction::Transaction& begin_implicit_transaction();
  size_t find_savepoint_index(std::string_view name) const;
  void release_savepoints_from(size_t index);
  void wait_for_error_dependencies(const Error& error);
  void run_deferred_checks();
  void end_transaction(bool is_committed);

  Session& session_;
  transaction::AdvisoryLocks advisory_locks_;
  const std::unique_ptr<transaction::IndexEvaluator> index_evaluator_;
  State state_ = State::kIdle;
  std::optional<transaction::Transaction> transaction_;
  bool has_multiple_statements_ = false;
  bool is_lost_ = false;
  bool has_unreported_loss_ = false;
  std::optional<TransactionModes> lost_modes_;
  std::vector<NamedSavepoint> savepoints_;
  std::shared_ptr<const transaction::Origin> origin_;
  std::shared_ptr<transaction::TemporaryTables> temporary_tables_;  // Of earlier transactions.
  std::shared_ptr<const void> published_snapshot_;
  TimePoint previous_commit_time_;
};

// `level` is a value of the setting transaction_isolation.
transaction::IsolationLevel parse_isolation_level(std::string_view level);

// Returns the 25P01 error for a `command` that needs a transaction block.
Error make_no_block_error(std::string_view command);

}  // namespace walshift::server
