#include "server/session/transaction_block.h"

#include <absl/cleanup/cleanup.h>

#include "common/activity_counters.h"
#include "node/node.h"
#include "server/session/channel_listener.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "sql/executor/foreign_keys.h"
#include "sql/executor/index_evaluator.h"
#include "transaction/database.h"
#include "transaction/write_state.h"

namespace walshift::server {
namespace {

using transaction::IsolationLevel;

void undo_slot_advances(Session& session, uint64_t remaining_write_count) {
  if (DeferredAdvances* advances = session.find_deferred_advances()) {
    advances->on_rollback(remaining_write_count);
  }
}

size_t count_listen_commands(Session& session) {
  const ChannelListener* listener = session.find_listener();
  return listener != nullptr ? listener->get_command_count() : 0;
}

}  // namespace

TransactionBlock::TransactionBlock(Session& session)
    : session_(session), index_evaluator_(sql::make_index_evaluator(session)) {}

void TransactionBlock::restore_lost_block(bool is_reported, std::optional<TransactionModes> modes) {
  begin();
  mark_failed(make_lost_transaction_error());
  is_lost_ = true;
  has_unreported_loss_ = !is_reported;
  lost_modes_ = std::move(modes);
}

std::optional<TransactionModes> TransactionBlock::find_chained_modes() const {
  if (is_lost_) {
    return lost_modes_;
  }
  // READ ONLY does not outlast the savepoint under which it was set.
  return TransactionModes{
      has_savepoints() ? savepoints_.front().is_read_only || get_options().term == 0
                       : is_read_only(),
      session_.get_statement_settings().is_deferrable, std::string(get_isolation_level())};
}

void TransactionBlock::check_not_failed() const {
  if (state_ == State::kFailed) {
    if (has_unreported_loss_) {
      throw make_lost_transaction_error();
    }
    throw Error(sql_state::kInFailedSqlTransaction,
                "current transaction is aborted, commands ignored until end of transaction block");
  }
}

TransactionBlock::Options TransactionBlock::get_options() const {
  if (transaction_) {
    const transaction::TransactionOptions& options = transaction_->get_options();
    return {options.term, options.isolation_level, options.is_read_only, options.is_serializable};
  }
  const StatementSettings& settings = session_.get_statement_settings();
  return {session_.get_status().primary_term, settings.default_isolation_level,
          settings.is_read_only_by_default, /*is_serializable=*/false};
}

void TransactionBlock::publish_held_snapshot() {
  if (state_ == State::kExplicit && !published_snapshot_ &&
      transaction_->get_context().is_repeatable_read()) {
    if (const transaction::Visibility& visibility = transaction_->get_visibility();
        visibility.has_run_query() && visibility.get_view().snapshot) {
      published_snapshot_ = publish_snapshot(session_.get_status(), visibility.get_view().snapshot);
    }
  }
}

void TransactionBlock::set_origin(std::shared_ptr<const transaction::Origin> origin) {
  get_transaction().get_context().get_options().origin = origin;
  origin_ = std::move(origin);
}

transaction::Transaction& TransactionBlock::begin_implicit_transaction() {
  SessionStatus& status = session_.get_status();
  advisory_locks_.get_owner()->process_id.store(status.process_id, std::memory_order_relaxed);
  const Options options = get_options();
  transaction_.emplace(
      session_.get_node().get_database(),
      transaction::TransactionOptions{.term = options.term,
                                      .isolation_level = options.isolation_level,
                                      .is_read_only = options.is_read_only,
                                      .is_waiting_for_lock = &status.is_waiting_for_lock,
                                      .previous_commit_time = &previous_commit_time_,
                                      .lock_owner = advisory_locks_.get_owner(),
                                      .index_evaluator = index_evaluator_.get(),
                                      .origin = origin_,
                                      .temporary_tables = temporary_tables_});
  state_ = State::kImplicit;
  apply_lock_timeout();
  status.transaction_start_time.store(session_.get_statement_start_time(),
                                      std::memory_order_relaxed);
  return *transaction_;
}

void TransactionBlock::list_hot_memory(PrefetchList& list) {
  list.add_object(advisory_locks_.get_owner().get());
  if (const auto* write_state =
          transaction_ ? transaction_->get_context().find_write_state() : nullptr) {
    write_state->list_hot_memory(list);
  }
}

void TransactionBlock::apply_lock_timeout() {
  if (transaction_) {
    transaction_->get_context().set_lock_timeout(session_.get_statement_settings().lock_timeout);
  }
}

void TransactionBlock::set_isolation_level(std::string_view level) {
  const bool is_serializable = level == "serializable";
  if (has_savepoints() && (is_serializable != get_options().is_serializable ||
                           parse_isolation_level(level) != get_options().isolation_level)) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
  }
  get_transaction().set_isolation_level(parse_isolation_level(level), is_serializable);
}

void TransactionBlock::set_read_only(bool is_read_only) {
  if (has_savepoints() && !is_read_only && this->is_read_only()) {
    throw Error(sql_state::kActiveSqlTransaction,
                "cannot set transaction read-write mode inside a read-only transaction");
  }
  if (!is_read_only && get_options().term == 0) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot set transaction read-write mode during recovery");
  }
  get_transaction().set_read_only(is_read_only);
}

std::string_view TransactionBlock::get_isolation_level() const {
  if (get_options().isolation_level == IsolationLevel::kReadCommitted) {
    return "read committed";
  }
  return get_options().is_serializable ? "serializable" : "repeatable read";
}

bool TransactionBlock::is_read_only() const {
  const Options options = get_options();
  return options.is_read_only || options.term == 0;
}

void TransactionBlock::mark_multiple_statements() {
  get_transaction();
  has_multiple_statements_ = true;
}

void TransactionBlock::begin() {
  get_transaction();
  state_ = State::kExplicit;
}

// An interrupt derives from no row, and no second one would end the wait.
void TransactionBlock::wait_for_error_dependencies(const Error& error) {
  if (error.get_state() != sql_state::kQueryCanceled &&
      error.get_message() != make_lost_transaction_error().get_message()) {
    transaction_->get_visibility().wait_for_dependencies();
  }
}

void TransactionBlock::run_deferred_checks() {
  try {
    sql::check_deferred_violations(session_, /*is_commit=*/true);
  } catch (const Error& error) {
    transaction_->rollback();
    wait_for_error_dependencies(error);
    throw;
  }
}

void TransactionBlock::commit() {
  if (state_ == State::kIdle) {
    return;
  }
  bool is_committed = false;
  const absl::Cleanup cleanup = [&] {
    if (session_.get_statements().has_holdable_portals()) [[unlikely]] {
      session_.get_statements().end_commit(is_committed);
    }
    end_transaction(is_committed);
  };
  session_.get_statements().prepare_commit();
  if (!session_.get_deferred_checks().is_empty()) {
    run_deferred_checks();
  }
  session_.get_request_memory().reserve_for_commit();
  const bool has_writes = transaction_->create_savepoint().write_count > 0;
  if (!has_writes && is_explicit()) {
    session_.wait_for_lease();  // Its locks have excluded no session of a later primary.
  }
  SessionRelay* relay = has_writes ? session_.get_relay() : nullptr;
  if (count_listen_commands(session_) > 0) [[unlikely]] {
    session_.get_listener().prepare_commit();
    if (relay != nullptr) {
      relay->announce_side_effect();  // A commit tag does not describe a change of the channels.
    }
  }
  if (relay != nullptr && !transaction_->try_set_session_tag(relay->make_commit_tag())) {
    relay->announce_side_effect();
  }
  session_.get_status().is_committing.store(true, std::memory_order_relaxed);
  session_.get_status().task->set_urgent(false);
  const TimePoint start_time = get_monotonic_time();
  if (const Lsn end_lsn = transaction_->commit(); end_lsn != kInvalidLsn) {
    session_.get_server().accounting.commits.record_commit(session_.get_node(), end_lsn, start_time,
                                                           transaction_->get_append_time());
    if (relay != nullptr) {
      relay->confirm_commit();
    }
    runtime::pause_at_injection_point("commit_before_response");
  }
  is_committed = true;
}

void TransactionBlock::rollback() {
  if (state_ != State::kIdle) {
    session_.get_statements().close_transaction_portals();
    end_transaction(false);
  }
}

void TransactionBlock::end_transaction(bool is_committed) {
  count_activity(is_committed ? Activity::kCommits : Activity::kRollbacks);
  if (!is_committed) {
    undo_slot_advances(session_, 0);
  } else if (DeferredAdvances* advances = session_.find_deferred_advances()) {
    advances->on_commit();
  }
  if (ChannelListener* listener = session_.find_listener()) [[unlikely]] {
    listener->end_transaction(is_committed);
  }
  transaction_->rollback();  // It can wait, and list_hot_memory then reads the transaction.
  if (has_temporary_tables()) [[unlikely]] {
    const bool is_first_table = temporary_tables_ == nullptr;
    temporary_tables_ = transaction_->get_options().temporary_tables;
    if (is_first_table && session_.get_relay() != nullptr) {
      session_.get_relay()->mark_irrevocable();
    }
  }
  transaction_.reset();
  published_snapshot_.reset();
  session_.get_status().task->set_urgent(false);
  session_.get_request_memory().end_transaction();
  savepoints_ = std::vector<NamedSavepoint>();
  session_.get_deferred_checks() = {};
  has_multiple_statements_ = false;
  is_lost_ = false;
  has_unreported_loss_ = false;
  state_ = State::kIdle;
  SessionStatus& status = session_.get_status();
  status.is_committing.store(false, std::memory_order_relaxed);
  status.transaction_start_time.store(0, std::memory_order_relaxed);
  session_.get_settings().end_transaction(is_committed);
  session_.apply_settings();
}

void TransactionBlock::mark_failed(const Error& error) {
  has_unreported_loss_ = false;
  if (state_ == State::kIdle || state_ == State::kFailed) {
    return;
  }
  const absl::Cleanup cleanup = [this] {
    if (state_ == State::kImplicit) {
      end_transaction(false);
    } else {
      state_ = State::kFailed;
    }
  };
  // As in PostgreSQL, the failed work releases its locks before the client sends ROLLBACK.
  if (savepoints_.empty()) {
    session_.get_statements().close_transaction_portals();
    undo_slot_advances(session_, 0);
    transaction_->rollback();
  } else {
    rollback_to_savepoint(savepoints_.back().name);
  }
  wait_for_error_dependencies(error);
}

void TransactionBlock::create_savepoint(std::string name) {
  // A growing vector has its old and its new elements at once.
  SessionMemory::Charge charge;
  session_.get_memory().grow_charge(charge,
                                    2 * sizeof(NamedSavepoint) + name.size() +
                                        session_.get_settings().get_overrides().get_memory_size(),
                                    "a savepoint");
  savepoints_.push_back({std::move(name), get_transaction().create_savepoint(),
                         session_.get_settings().get_overrides(),
                         session_.get_statements().get_added_portal_count(),
                         get_options().is_read_only, session_.get_deferred_checks().modes,
                         std::move(charge), count_listen_commands(session_)});
}

size_t TransactionBlock::find_savepoint_index(std::string_view name) const {
  for (size_t index = savepoints_.size(); index-- > 0;) {
    if (savepoints_[index].name == name) {
      return index;
    }
  }
  if (is_lost_) {
    throw make_lost_transaction_error();
  }
  throw Error(sql_state::kInvalidSavepointSpecification, "savepoint \"{}\" does not exist", name);
}

void TransactionBlock::release_savepoint(std::string_view name) {
  release_savepoints_from(find_savepoint_index(name));
}

void TransactionBlock::release_all_savepoints() {
  if (has_savepoints()) {
    release_savepoints_from(0);
  }
}

void TransactionBlock::release_savepoints_from(size_t index) {
  // Unlike other settings, READ ONLY does not outlast the savepoint under which it was set.
  transaction_->restore_read_only(savepoints_[index].is_read_only);
  savepoints_.resize(index);
}

void TransactionBlock::rollback_to_savepoint(std::string_view name) {
  savepoints_.resize(find_savepoint_index(name) + 1);
  session_.get_statements().close_portals_after(savepoints_.back().portal_count);
  undo_slot_advances(session_, savepoints_.back().savepoint.write_count);
  rollback_to_last_savepoint();
  state_ = State::kExplicit;
}

void TransactionBlock::rollback_to_last_savepoint() {
  const NamedSavepoint& target = savepoints_.back();
  transaction_->rollback_to_savepoint(target.savepoint);
  transaction_->restore_read_only(target.is_read_only);
  session_.get_deferred_checks().modes = target.constraint_modes;
  if (ChannelListener* listener = session_.find_listener()) {
    listener->truncate_commands(target.listen_command_count);
  }
  session_.get_settings().set_overrides(target.setting_overrides);
  session_.apply_settings();
}

IsolationLevel parse_isolation_level(std::string_view level) {
  return level.starts_with("read ") ? IsolationLevel::kReadCommitted
                                    : IsolationLevel::kRepeatableRead;
}

Error make_no_block_error(std::string_view command) {
  return Error(sql_state::kNoActiveSqlTransaction, "{} can only be used in transaction blocks",
               command);
}

}  // namespace walshift::server
