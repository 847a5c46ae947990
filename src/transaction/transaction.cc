#include "transaction/transaction.h"

#include <absl/cleanup/cleanup.h>

<<<<<<< HEAD
#include <algorithm>

#include "transaction/database.h"
#include "transaction/primary_state.h"
#include "transaction/record/chunk_writer.h"
#include "transaction/spill_compactor.h"
||||||| f3cb858 (Restore the tree of 0.2.0)
#include <algorithm>

#include "transaction/database.h"
#include "transaction/primary_state.h"
#include "transaction/record/chunk_writer.h"
=======
#include "transaction/write_state.h"
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

namespace walshift::transaction {
<<<<<<< HEAD
namespace {

// PostgreSQL reserves the lower xids.
constexpr uint32_t kFirstNormalXid = 3;

[[noreturn]] void throw_concurrent_ddl() {
  throw Error(sql_state::kSerializationFailure,
              "could not serialize access due to concurrent schema change");
}

KeyUpdateRetention retain_updates(std::shared_ptr<PrimaryState> state, KeyUpdateLog& log) {
  return {&log, [state = std::move(state), lsn = log.add_reader()](KeyUpdateLog* retained_log) {
            retained_log->remove_reader(lsn);
          }};
}

KeyUpdateRetention retain_both_logs(const std::shared_ptr<PrimaryState>& state) {
  return std::make_shared<std::pair<KeyUpdateRetention, KeyUpdateRetention>>(
      retain_updates(state, state->get_key_update_log()),
      retain_updates(state, state->get_exclusive_update_log()));
}

}  // namespace
||||||| f3cb858 (Restore the tree of 0.2.0)
namespace {

// PostgreSQL reserves the lower xids.
constexpr uint32_t kFirstNormalXid = 3;

[[noreturn]] void throw_concurrent_ddl() {
  throw Error(sql_state::kSerializationFailure,
              "could not serialize access due to concurrent schema change");
}

}  // namespace
=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

Transaction::Transaction(Database& database, const TransactionOptions& options)
    : context_(database, options) {}

Transaction::~Transaction() = default;

void Transaction::set_isolation_level(IsolationLevel isolation_level, bool is_serializable) {
  TransactionOptions& options = context_.get_options();
  if (visibility_.has_run_query() &&
      (isolation_level != options.isolation_level || is_serializable != options.is_serializable)) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  options.isolation_level = isolation_level;
  options.is_serializable = is_serializable;
}

void Transaction::set_read_only(bool is_read_only) {
  if (visibility_.has_run_query() && context_.get_options().is_read_only && !is_read_only) {
    throw Error(sql_state::kActiveSqlTransaction,
                "transaction read-write mode must be set before any query");
  }
<<<<<<< HEAD
  options_.is_read_only = is_read_only;
}

void Transaction::import_snapshot(SnapshotPtr snapshot) {
  if (has_run_query_) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION SNAPSHOT must be called before any query");
  }
  if (!is_repeatable_read()) {
    throw Error(sql_state::kFeatureNotSupported,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or "
                "REPEATABLE READ");
  }
  snapshot_retention_ = nullptr;
  set_snapshot(std::move(snapshot));
  has_run_query_ = true;
  is_snapshot_fixed_ = true;
}

std::string Transaction::export_snapshot() {
  return exported_snapshots_.emplace_back(database_.export_snapshot(prepare_read().snapshot))->name;
}

void Transaction::set_snapshot(SnapshotPtr snapshot) {
  if (snapshot->catalog != committed_catalog_) {
    if (publications_.first_id != 0 && publications_.first_catalog == nullptr) {
      publications_.first_catalog = committed_catalog_;
    }
    committed_catalog_ = snapshot->catalog;
    catalog_ = nullptr;
  }
  view_.snapshot = std::move(snapshot);
}

KeyUpdateRetention Transaction::retain_key_updates(bool may_use_key_share) {
  if (options_.term == 0 || is_repeatable_read()) {
    return nullptr;
  }
  KeyUpdateLog& log = get_primary_state().get_key_update_log();
  return may_use_key_share ? retain_both_logs(primary_state_) : retain_updates(primary_state_, log);
}

void Transaction::begin_statement(bool is_query) {
  is_snapshot_fixed_ = is_repeatable_read() && has_run_query_;
  view_.dependency_lsn = dependency_lsn_;
  if (!std::exchange(keeps_snapshot_, false) && !is_snapshot_fixed_) {
    if (options_.term != 0) {
      view_.dependency_lsn = std::max(dependency_lsn_, database_.commit_watermark_->get_lsn());
      const auto state = is_repeatable_read() && !options_.is_read_only
                             ? database_.find_primary_state(options_.term)
                             : nullptr;
      snapshot_retention_ = state != nullptr ? retain_both_logs(state) : nullptr;
    }
    // Rows can wait for the first read, but names and privileges are resolved before it.
    const auto may_lack_catalog_change = [this] {
      if (view_.dependency_lsn <= database_.applied_watermark_.get_lsn()) {
        return false;
      }
      if (primary_state_ == nullptr) {
        primary_state_ = database_.find_primary_state(options_.term);
      }
      return primary_state_ != nullptr && primary_state_->may_have_unpublished_catalog();
    };
    if (may_lack_catalog_change()) {
      primary_state_->wait_until_visible(view_.dependency_lsn);
    } else if (is_query && is_repeatable_read()) {
      database_.applied_watermark_.wait_for(view_.dependency_lsn);
    }
    SnapshotPtr snapshot = database_.get_snapshot();
    if (workspace_ != nullptr && workspace_->get_write_set().get_write_count() > 0) {
      primary_state_->check_not_superseded(snapshot->lsn);
    }
    set_snapshot(std::move(snapshot));
  }
  has_run_query_ |= is_query;
  view_.write_count = workspace_ == nullptr ? 0 : workspace_->get_write_set().get_write_count();
}

const catalog::CatalogPtr& Transaction::get_catalog() {
  if (view_.snapshot == nullptr) {
    set_snapshot(database_.get_snapshot());
  }
  if (catalog_changes_.empty()) {
    return committed_catalog_;
  }
  if (catalog_ == nullptr) {
    catalog_ = committed_catalog_->apply_changes(catalog_changes_);
  }
  return catalog_;
}

catalog::CatalogPtr Transaction::get_newest_catalog() {
  const catalog::CatalogPtr& snapshot_catalog = get_catalog();
  if (committed_catalog_->get_version() == database_.catalog_version_) {
    return snapshot_catalog;
  }
  const catalog::CatalogPtr newest = database_.get_catalog();
  if (catalog_changes_.empty()) {
    return newest;
  }
  primary_state_->check_not_superseded();
  return newest->apply_changes(catalog_changes_);
}

// Until its first use, the snapshot of REPEATABLE READ can still advance past a lock wait. Later
// uses change nothing, so the workers of a parallel scan may read at the same time.
const Snapshot& Transaction::use_snapshot() {
  if (view_.snapshot == nullptr) {
    begin_statement();
  }
  if (!has_run_query_ || is_snapshot_fixed_ != is_repeatable_read()) {
    has_run_query_ = true;
    is_snapshot_fixed_ = is_repeatable_read();
  }
  return *view_.snapshot;
}

const StatementView& Transaction::prepare_read() {
  if (use_snapshot().lsn < view_.dependency_lsn && !is_snapshot_fixed_) {
    get_primary_state().wait_until_visible(view_.dependency_lsn);
    SnapshotPtr snapshot = database_.get_snapshot();
    if (snapshot->catalog != committed_catalog_) {
      primary_state_->check_not_superseded(snapshot->lsn);  // The plan relies on its table locks.
    }
    view_.snapshot = std::move(snapshot);
  } else if (dependency_lsn_ != kInvalidLsn && !is_snapshot_fixed_) {
    // The snapshot can have passed the dependency with the WAL of a later term.
    primary_state_->wait_until_visible(std::min(dependency_lsn_, view_.dependency_lsn));
  }
  if (view_.write_count > 0) {
    primary_state_->check_not_superseded(view_.snapshot->lsn);
  }
  return view_;
}

void Transaction::wait_for_dependencies() {
  if (dependency_lsn_ != kInvalidLsn) {
    primary_state_->wait_until_visible(dependency_lsn_);
  }
}

void Transaction::wait_for_revealed_commits() {
  if (revealed_lsn_ != kInvalidLsn) {
    primary_state_->wait_until_visible(revealed_lsn_);
  }
}

TimePoint Transaction::get_lock_deadline() const {
  return lock_timeout_ == Duration::zero() ? kNoDeadline : make_deadline(lock_timeout_);
}

// Returns true if the snapshot is fixed and its catalog is outdated.
bool Transaction::acquire_object_lock(uint64_t object_id, LockMode mode, WaitPolicy policy) {
  const catalog::Catalog& catalog = *get_catalog();
  if (options_.term == 0) {
    if (mode > LockMode::kRowExclusive) {
      check_writable("a command that needs a lock mode above ROW EXCLUSIVE");
    }
    return false;
  }
  const LockTable::Outcome outcome =
      get_workspace().lock_object(object_id, mode, policy, get_lock_deadline());
  if (outcome == LockTable::Outcome::kUnavailable) {
    const catalog::Table* table =
        object_id <= UINT32_MAX ? catalog.find_table(static_cast<Oid>(object_id)) : nullptr;
    throw Error(sql_state::kLockNotAvailable, "could not obtain lock on {}",
                table != nullptr ? fmt::format("relation \"{}\"", table->name)
                                 : fmt::format("object {}", object_id));
  }
  const bool is_catalog_outdated = committed_catalog_->get_version() != database_.catalog_version_;
  if (is_snapshot_fixed_) {
    return is_catalog_outdated;
  }
  if (outcome == LockTable::Outcome::kAcquiredAfterWait ||
      (outcome == LockTable::Outcome::kAcquired &&
       (is_catalog_outdated || mode > LockMode::kRowExclusive))) {
    SnapshotPtr snapshot = database_.get_snapshot();
    // A plain reader plans again, and then needs no lock, as on a standby.
    if (mode != LockMode::kAccessShare || workspace_->has_writes_or_explicit_locks()) {
      primary_state_->check_not_superseded(snapshot->lsn);
    }
    set_snapshot(std::move(snapshot));
  }
  return false;
}

void Transaction::lock_table(Oid table_oid, LockMode mode, WaitPolicy policy) {
  if (acquire_object_lock(table_oid, mode, policy) && mode != LockMode::kAccessShare &&
      database_.get_catalog()->find_table(table_oid) != committed_catalog_->find_table(table_oid)) {
    throw_concurrent_ddl();
  }
}

void Transaction::lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy) {
  if (acquire_object_lock(object_id, mode, policy)) {
    throw_concurrent_ddl();
  }
}

Oid Transaction::allocate_oid() {
  check_writable("a schema change");
  return static_cast<Oid>(get_primary_state().get_counters().allocate_value(get_oid_sequence()));
||||||| f3cb858 (Restore the tree of 0.2.0)
  options_.is_read_only = is_read_only;
}

void Transaction::import_snapshot(SnapshotPtr snapshot) {
  if (has_run_query_) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION SNAPSHOT must be called before any query");
  }
  if (!is_repeatable_read()) {
    throw Error(sql_state::kFeatureNotSupported,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or "
                "REPEATABLE READ");
  }
  set_snapshot(std::move(snapshot));
  has_run_query_ = true;
  is_snapshot_fixed_ = true;
}

std::string Transaction::export_snapshot() {
  return exported_snapshots_.emplace_back(database_.export_snapshot(prepare_read().snapshot))->name;
}

void Transaction::set_snapshot(SnapshotPtr snapshot) {
  if (snapshot->catalog != committed_catalog_) {
    if (publications_.first_id != 0 && publications_.first_catalog == nullptr) {
      publications_.first_catalog = committed_catalog_;
    }
    committed_catalog_ = snapshot->catalog;
    catalog_ = nullptr;
  }
  view_.snapshot = std::move(snapshot);
}

void Transaction::begin_statement(bool is_query) {
  is_snapshot_fixed_ = is_repeatable_read() && has_run_query_;
  view_.dependency_lsn = dependency_lsn_;
  if (!is_snapshot_fixed_) {
    if (options_.term != 0) {
      view_.dependency_lsn = std::max(dependency_lsn_, database_.commit_watermark_->get_lsn());
    }
    if (is_query && is_repeatable_read()) {
      database_.applied_watermark_.wait_for(view_.dependency_lsn);
    }
    set_snapshot(database_.get_snapshot());
  }
  has_run_query_ |= is_query;
  view_.write_count = workspace_ == nullptr ? 0 : workspace_->get_write_set().get_write_count();
}

const catalog::CatalogPtr& Transaction::get_catalog() {
  if (view_.snapshot == nullptr) {
    set_snapshot(database_.get_snapshot());
  }
  if (catalog_changes_.empty()) {
    return committed_catalog_;
  }
  if (catalog_ == nullptr) {
    catalog_ = committed_catalog_->apply_changes(catalog_changes_);
  }
  return catalog_;
}

catalog::CatalogPtr Transaction::get_newest_catalog() {
  const catalog::CatalogPtr& snapshot_catalog = get_catalog();
  if (committed_catalog_->get_version() == database_.catalog_version_) {
    return snapshot_catalog;
  }
  const catalog::CatalogPtr newest = database_.get_catalog();
  return catalog_changes_.empty() ? newest : newest->apply_changes(catalog_changes_);
}

// Until its first use, the snapshot of REPEATABLE READ can still advance past a lock wait. Later
// uses change nothing, so the workers of a parallel scan may read at the same time.
const Snapshot& Transaction::use_snapshot() {
  if (view_.snapshot == nullptr) {
    begin_statement();
  }
  if (!has_run_query_ || is_snapshot_fixed_ != is_repeatable_read()) {
    has_run_query_ = true;
    is_snapshot_fixed_ = is_repeatable_read();
  }
  return *view_.snapshot;
}

const StatementView& Transaction::prepare_read() {
  if (use_snapshot().lsn < view_.dependency_lsn && !is_snapshot_fixed_) {
    get_primary_state().wait_until_visible(view_.dependency_lsn);
    view_.snapshot = database_.get_snapshot();
  }
  return view_;
}

void Transaction::wait_for_dependencies() {
  if (dependency_lsn_ != kInvalidLsn) {
    primary_state_->wait_until_visible(dependency_lsn_);
  }
}

void Transaction::wait_for_revealed_commits() {
  if (revealed_lsn_ != kInvalidLsn) {
    primary_state_->wait_until_visible(revealed_lsn_);
  }
}

TimePoint Transaction::get_lock_deadline() const {
  return lock_timeout_ == Duration::zero() ? kNoDeadline : make_deadline(lock_timeout_);
}

// Returns true if the snapshot is fixed and its catalog is outdated.
bool Transaction::acquire_object_lock(uint64_t object_id, LockMode mode, WaitPolicy policy) {
  const catalog::Catalog& catalog = *get_catalog();
  if (options_.term == 0) {
    if (mode > LockMode::kRowExclusive) {
      check_writable("a command that needs a lock mode above ROW EXCLUSIVE");
    }
    return false;
  }
  const LockTable::Outcome outcome =
      get_workspace().lock_object(object_id, mode, policy, get_lock_deadline());
  if (outcome == LockTable::Outcome::kUnavailable) {
    const catalog::Table* table =
        object_id <= UINT32_MAX ? catalog.find_table(static_cast<Oid>(object_id)) : nullptr;
    throw Error(sql_state::kLockNotAvailable, "could not obtain lock on {}",
                table != nullptr ? fmt::format("relation \"{}\"", table->name)
                                 : fmt::format("object {}", object_id));
  }
  const bool is_catalog_outdated = committed_catalog_->get_version() != database_.catalog_version_;
  if (is_snapshot_fixed_) {
    return is_catalog_outdated;
  }
  if (outcome == LockTable::Outcome::kAcquiredAfterWait ||
      (outcome == LockTable::Outcome::kAcquired &&
       (is_catalog_outdated || mode > LockMode::kRowExclusive))) {
    set_snapshot(database_.get_snapshot());
  }
  return false;
}

void Transaction::lock_table(Oid table_oid, LockMode mode, WaitPolicy policy) {
  if (acquire_object_lock(table_oid, mode, policy) && mode != LockMode::kAccessShare &&
      database_.get_catalog()->find_table(table_oid) != committed_catalog_->find_table(table_oid)) {
    throw_concurrent_ddl();
  }
}

void Transaction::lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy) {
  if (acquire_object_lock(object_id, mode, policy)) {
    throw_concurrent_ddl();
  }
}

Oid Transaction::allocate_oid() {
  check_writable("a schema change");
  return static_cast<Oid>(get_primary_state().get_counters().allocate_value(get_oid_sequence()));
=======
  context_.get_options().is_read_only = is_read_only;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

void Transaction::end_large_statement() {
  if (WriteState* write_state = context_.find_write_state()) {
    std::string().swap(write_state->get_value_buffer());
    write_state->spill_if_due();
  }
}

<<<<<<< HEAD
void Transaction::add_keyless_write(EntryType type, std::string_view value) {
  Workspace& workspace = get_workspace();
  workspace.spill_if_due();
  workspace.get_write_set().add_write({.type = type, .value = workspace.copy_bytes(value)});
}

void Transaction::change_catalog(std::span<const catalog::Change> changes) {
  check_writable("a schema change");
  std::string encoded;
  ByteWriter writer(encoded);
  catalog::encode_changes(changes, database_.get_cluster_version(), writer);
  add_keyless_write(EntryType::kCatalogChange, encoded);
  catalog_ = get_catalog()->apply_changes(changes);
  catalog_changes_.insert(catalog_changes_.end(), changes.begin(), changes.end());
}

void Transaction::log_truncation(const Truncation& truncation) {
  check_writable("TRUNCATE TABLE");
  track_publications();
  add_keyless_write(EntryType::kTruncate, encode_truncation(truncation));
}

Lsn Transaction::emit_message(const LogicalMessage& message) {
  check_writable("pg_logical_emit_message()");
  if (message.is_transactional) {
    add_keyless_write(EntryType::kMessage, encode_message(message));
    // The message gets its LSN at commit. This is the lowest possible one, after each earlier
    // commit.
    return database_.wal_.get_insert_watermark().get_lsn() + 1;
  }
  if (database_.wal_.get_log_logical_info()) {
    std::string payload;
    encode_header({0, get_wall_time()}, payload);
    encode_entry({.type = EntryType::kMessage, .value = encode_message(message)}, payload);
    const Lsn end_lsn =
        *get_primary_state().append_record(wal::RecordType::kRichTransaction, payload);
    primary_state_->wait_until_visible(end_lsn);
    return end_lsn;
  }
  confirm_term();
  return database_.wal_.get_insert_watermark().get_lsn();
}

// A sequence is not read from a snapshot, so this returns its newest definition and leaves the
// view unchanged. The result lives as long as `sequence` and `newest_catalog`.
const catalog::Sequence& Transaction::lock_sequence(const catalog::Sequence& sequence,
                                                    catalog::CatalogPtr& newest_catalog) {
  get_workspace().lock_object(sequence.oid, LockMode::kRowExclusive, WaitPolicy::kWait,
                              get_lock_deadline());
  const catalog::Catalog& own_catalog = *get_catalog();
  if (committed_catalog_->get_version() == database_.catalog_version_ ||
      own_catalog.find_sequence(sequence.oid) != committed_catalog_->find_sequence(sequence.oid)) {
    return sequence;
  }
  newest_catalog = database_.get_catalog();
  const catalog::Sequence* newest = newest_catalog->find_sequence(sequence.oid);
  if (newest == nullptr) {
    throw Error(sql_state::kUndefinedTable, "relation \"{}\" does not exist", sequence.name);
  }
  return *newest;
}

int64_t Transaction::advance_sequence(const catalog::Sequence& sequence) {
  check_writable("nextval()");
  catalog::CatalogPtr newest_catalog;
  return get_primary_state().get_counters().allocate_value(lock_sequence(sequence, newest_catalog));
}

void Transaction::set_sequence(const catalog::Sequence& definition, int64_t value, bool is_called) {
  check_writable("setval()");
  catalog::CatalogPtr newest_catalog;
  const catalog::Sequence& sequence = lock_sequence(definition, newest_catalog);
  if (value < sequence.minimum_value || value > sequence.maximum_value) {
    throw Error(sql_state::kNumericValueOutOfRange,
                "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                sequence.name, sequence.minimum_value, sequence.maximum_value);
  }
  get_primary_state().get_counters().set_position(sequence, {value, is_called});
}

int64_t Transaction::read_sequence_value(const catalog::Sequence& sequence) {
  // A new primary continues after the reserved range, which can end beyond a bound.
  return std::clamp(get_primary_state().get_counters().get_position(sequence).value,
                    sequence.minimum_value, sequence.maximum_value);
}

void Transaction::copy_sequence_position(const catalog::Sequence& source,
                                         const catalog::Sequence& target) {
  Counters& counters = get_primary_state().get_counters();
  counters.set_position(target, counters.get_position(source));
}

Xid Transaction::get_xid() {
  if (options_.term == 0) {
    throw Error(sql_state::kReadOnlySqlTransaction,
                "cannot assign transaction IDs during recovery");
  }
  while (static_cast<uint32_t>(xid_) < kFirstNormalXid) {
    xid_ = get_primary_state().get_counters().allocate_value(get_xid_sequence());
  }
  return xid_;
}

||||||| f3cb858 (Restore the tree of 0.2.0)
void Transaction::add_keyless_write(EntryType type, std::string_view value) {
  Workspace& workspace = get_workspace();
  workspace.spill_if_due();
  workspace.get_write_set().add_write({.type = type, .value = workspace.copy_bytes(value)});
}

void Transaction::change_catalog(std::span<const catalog::Change> changes) {
  check_writable("a schema change");
  std::string encoded;
  ByteWriter writer(encoded);
  catalog::encode_changes(changes, database_.get_cluster_version(), writer);
  add_keyless_write(EntryType::kCatalogChange, encoded);
  catalog_ = get_catalog()->apply_changes(changes);
  catalog_changes_.insert(catalog_changes_.end(), changes.begin(), changes.end());
}

void Transaction::log_truncation(const Truncation& truncation) {
  check_writable("TRUNCATE TABLE");
  track_publications();
  add_keyless_write(EntryType::kTruncate, encode_truncation(truncation));
}

Lsn Transaction::emit_message(const LogicalMessage& message) {
  check_writable("pg_logical_emit_message()");
  if (message.is_transactional) {
    add_keyless_write(EntryType::kMessage, encode_message(message));
    // The message gets its LSN at commit. This is the lowest possible one, after each earlier
    // commit.
    return database_.wal_.get_insert_watermark().get_lsn() + 1;
  }
  if (database_.wal_.get_log_logical_info()) {
    std::string payload;
    encode_header({0, get_wall_time()}, payload);
    encode_entry({.type = EntryType::kMessage, .value = encode_message(message)}, payload);
    const Lsn end_lsn =
        *get_primary_state().append_record(wal::RecordType::kRichTransaction, payload);
    primary_state_->wait_until_visible(end_lsn);
    return end_lsn;
  }
  return database_.wal_.get_insert_watermark().get_lsn();
}

// A sequence is not read from a snapshot, so this returns its newest definition and leaves the
// view unchanged. The result lives as long as `sequence` and `newest_catalog`.
const catalog::Sequence& Transaction::lock_sequence(const catalog::Sequence& sequence,
                                                    catalog::CatalogPtr& newest_catalog) {
  get_workspace().lock_object(sequence.oid, LockMode::kRowExclusive, WaitPolicy::kWait,
                              get_lock_deadline());
  const catalog::Catalog& own_catalog = *get_catalog();
  if (committed_catalog_->get_version() == database_.catalog_version_ ||
      own_catalog.find_sequence(sequence.oid) != committed_catalog_->find_sequence(sequence.oid)) {
    return sequence;
  }
  newest_catalog = database_.get_catalog();
  const catalog::Sequence* newest = newest_catalog->find_sequence(sequence.oid);
  if (newest == nullptr) {
    throw Error(sql_state::kUndefinedTable, "relation \"{}\" does not exist", sequence.name);
  }
  return *newest;
}

int64_t Transaction::advance_sequence(const catalog::Sequence& sequence) {
  check_writable("nextval()");
  catalog::CatalogPtr newest_catalog;
  return get_primary_state().get_counters().allocate_value(lock_sequence(sequence, newest_catalog));
}

void Transaction::set_sequence(const catalog::Sequence& definition, int64_t value, bool is_called) {
  check_writable("setval()");
  catalog::CatalogPtr newest_catalog;
  const catalog::Sequence& sequence = lock_sequence(definition, newest_catalog);
  if (value < sequence.minimum_value || value > sequence.maximum_value) {
    throw Error(sql_state::kNumericValueOutOfRange,
                "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                sequence.name, sequence.minimum_value, sequence.maximum_value);
  }
  get_primary_state().get_counters().set_position(sequence, {value, is_called});
}

int64_t Transaction::read_sequence_value(const catalog::Sequence& sequence) {
  // A new primary continues after the reserved range, which can end beyond a bound.
  return std::clamp(get_primary_state().get_counters().get_position(sequence).value,
                    sequence.minimum_value, sequence.maximum_value);
}

Xid Transaction::get_xid() {
  if (options_.term == 0) {
    throw Error(sql_state::kReadOnlySqlTransaction,
                "cannot assign transaction IDs during recovery");
  }
  while (static_cast<uint32_t>(xid_) < kFirstNormalXid) {
    xid_ = get_primary_state().get_counters().allocate_value(get_xid_sequence());
  }
  return xid_;
}

=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
Savepoint Transaction::create_savepoint() const {
  const WriteState* write_state = context_.find_write_state();
  Savepoint savepoint = write_state != nullptr ? write_state->create_savepoint() : Savepoint();
  savepoint.catalog_change_count = visibility_.get_catalog_change_count();
  return savepoint;
}

void Transaction::rollback_to_savepoint(const Savepoint& savepoint) {
  if (WriteState* write_state = context_.find_write_state()) {
    write_state->rollback_to_savepoint(savepoint);
    publications_.invalidate_last_entry();
    visibility_.rollback_to_savepoint(savepoint);
  }
<<<<<<< HEAD
  workspace_->rollback_to_savepoint(savepoint);
  if (publications_.last_id != publications_.first_id) {
    publications_.last_id = 0;  // Their entry may be gone.
  }
  view_.write_count = std::min(view_.write_count, savepoint.write_count);
  if (catalog_changes_.size() > savepoint.catalog_change_count) {
    catalog_changes_.resize(savepoint.catalog_change_count);
    catalog_ = nullptr;
  }
}

// For a success without a record, whose append would check the term. A later primary can have a
// slot that needs the record, and can have granted this transaction's locks to others.
void Transaction::confirm_term() {
  if (!database_.wait_for_lease_(options_.term)) {
    throw_term_ended(options_.term);
  }
}

// Returns kInvalidLsn if there is nothing to log.
Lsn Transaction::append_commit_record() {
  if (workspace_ == nullptr || workspace_->get_write_set().get_write_count() == 0) {
    return kInvalidLsn;
  }
  if (const std::shared_ptr<Spill>& spill = workspace_->get_spill()) {
    workspace_->spill_memory();
    return append_chunked_transaction(*primary_state_, *spill, [this](std::string_view prefix) {
      return append_rich_record(wal::RecordType::kCommit, prefix);
    });
  }
  if (!database_.wal_.get_log_logical_info()) {
    std::string payload = session_tag_entry_;
    workspace_->get_write_set().encode_lean_entries(payload);
    if (payload.size() == session_tag_entry_.size()) {
      return kInvalidLsn;
    }
    runtime::pause_at_injection_point("commit_after_lean_encoding");
    if (const auto end_lsn =
            primary_state_->append_record(wal::RecordType::kLeanTransaction, payload)) {
      return *end_lsn;
    }
  }
  return append_rich_record(wal::RecordType::kRichTransaction);
}

void Transaction::wait_for_commit(Lsn end_lsn) {
  try {
    primary_state_->wait_until_visible(end_lsn, runtime::Interrupts::kFatalOnly);
  } catch (const Error& error) {
    if (!error.is_fatal()) {
      throw;
    }
    primary_state_->retain_workspace(end_lsn, std::move(workspace_), options_.lock_owner.get());
    throw Error(sql_state::kTransactionResolutionUnknown,
                "the outcome of the commit that ends at LSN {} is unknown", format_lsn(end_lsn))
        .with_detail(error.get_message())
        .mark_fatal();
  }
}

// noexcept: after the append, a rollback would let other writers overwrite this commit.
void Transaction::release_locks_early(Lsn end_lsn) noexcept {
  if (const auto& spill = workspace_->get_spill()) {
    primary_state_->get_key_update_log().add_spill(spill, end_lsn);
    primary_state_->get_exclusive_update_log().add_spill(spill, end_lsn);
  }
  for (const KeyUpdate& update : workspace_->get_write_set().list_key_updates()) {
    primary_state_->get_key_update_log().add_update(update, end_lsn);
    primary_state_->get_lock_table().recheck_waiters(update.old_key);
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
  workspace_->release_written_keys(end_lsn);
}

bool Transaction::try_set_session_tag(std::string_view tag) {
  if (get_workspace().get_spill() != nullptr) {
    return false;
  }
  encode_entry({.type = EntryType::kSessionTag, .value = tag}, session_tag_entry_);
  return true;
||||||| f3cb858 (Restore the tree of 0.2.0)
  workspace_->rollback_to_savepoint(savepoint);
  if (publications_.last_id != publications_.first_id) {
    publications_.last_id = 0;  // Their entry may be gone.
  }
  view_.write_count = std::min(view_.write_count, savepoint.write_count);
  if (catalog_changes_.size() > savepoint.catalog_change_count) {
    catalog_changes_.resize(savepoint.catalog_change_count);
    catalog_ = nullptr;
  }
}

// Returns kInvalidLsn if there is nothing to log.
Lsn Transaction::append_commit_record() {
  if (workspace_ == nullptr || workspace_->get_write_set().get_write_count() == 0) {
    return kInvalidLsn;
  }
  if (const std::shared_ptr<Spill>& spill = workspace_->get_spill()) {
    workspace_->spill_memory();
    return append_chunked_transaction(*primary_state_, *spill, [this](std::string_view prefix) {
      return append_rich_record(wal::RecordType::kCommit, prefix);
    });
  }
  if (!database_.wal_.get_log_logical_info()) {
    std::string payload = session_tag_entry_;
    workspace_->get_write_set().encode_lean_entries(payload);
    if (payload.size() == session_tag_entry_.size()) {
      return kInvalidLsn;
    }
    runtime::pause_at_injection_point("commit_after_lean_encoding");
    if (const auto end_lsn =
            primary_state_->append_record(wal::RecordType::kLeanTransaction, payload)) {
      return *end_lsn;
    }
  }
  return append_rich_record(wal::RecordType::kRichTransaction);
}

void Transaction::wait_for_commit(Lsn end_lsn) {
  try {
    primary_state_->wait_until_visible(end_lsn, runtime::Interrupts::kFatalOnly);
  } catch (const Error& error) {
    if (!error.is_fatal()) {
      throw;
    }
    primary_state_->retain_workspace(end_lsn, std::move(workspace_));
    throw Error(sql_state::kTransactionResolutionUnknown,
                "the outcome of the commit that ends at LSN {} is unknown", format_lsn(end_lsn))
        .with_detail(error.get_message())
        .mark_fatal();
  }
}

// noexcept: after the append, a rollback would let other writers overwrite this commit.
void Transaction::release_locks_early(Lsn end_lsn) noexcept {
  if (const auto& spill = workspace_->get_spill();
      spill != nullptr && spill->may_have_key_updates()) {
    primary_state_->get_key_update_log().add_spill(spill, end_lsn);
  }
  for (const KeyUpdate& update : workspace_->get_write_set().list_key_updates()) {
    primary_state_->get_key_update_log().add_update(update, end_lsn);
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
  workspace_->release_written_keys(end_lsn);
}

bool Transaction::try_set_session_tag(std::string_view tag) {
  if (get_workspace().get_spill() != nullptr) {
    return false;
  }
  encode_entry({.type = EntryType::kSessionTag, .value = tag}, session_tag_entry_);
  return true;
=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

Lsn Transaction::commit() {
  const absl::Cleanup release_resources = [this] { rollback(); };
<<<<<<< HEAD
  view_.snapshot = nullptr;
  Lsn end_lsn = kInvalidLsn;
  if (catalog_changes_.empty()) {
    end_lsn = announce_and_append_commit();
  } else {
    get_primary_state().begin_catalog_append();
    const absl::Cleanup end_append = [&] { primary_state_->end_catalog_append(end_lsn); };
    end_lsn = announce_and_append_commit();
  }
  if (end_lsn == kInvalidLsn) {
    if (workspace_ != nullptr && workspace_->has_writes_or_explicit_locks()) {
      confirm_term();
    }
    workspace_ = nullptr;
    wait_for_dependencies();
  } else {
    release_locks_early(end_lsn);
    dependency_lsn_ = kInvalidLsn;  // They precede this record in the log.
    wait_for_commit(end_lsn);
    if (workspace_->get_spill() != nullptr) {
      rollback();  // Releases the locks first.
      database_.spill_compactor_->add_commit(primary_state_, end_lsn);
    }
  }
  return end_lsn;
||||||| f3cb858 (Restore the tree of 0.2.0)
  view_.snapshot = nullptr;
  const Lsn end_lsn = announce_and_append_commit();
  if (end_lsn == kInvalidLsn) {
    workspace_ = nullptr;
    wait_for_dependencies();
  } else {
    release_locks_early(end_lsn);
    dependency_lsn_ = kInvalidLsn;  // They precede this record in the log.
    wait_for_commit(end_lsn);
  }
  return end_lsn;
=======
  reserver_.write_reserved_rows(RowLockMode::kApply);
  return committer_.commit_writes();
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

void Transaction::commit_and_restart() {
  commit();
  context_.get_options().isolation_level = IsolationLevel::kReadCommitted;
}

void Transaction::rollback() {
<<<<<<< HEAD
  workspace_ = nullptr;
  view_ = {};
  exported_snapshots_.clear();
  snapshot_retention_ = nullptr;
  catalog_changes_.clear();
  publications_ = {};
||||||| f3cb858 (Restore the tree of 0.2.0)
  workspace_ = nullptr;
  view_ = {};
  exported_snapshots_.clear();
  catalog_changes_.clear();
  publications_ = {};
=======
  context_.take_write_state().reset();
  context_.end_xid();
  visibility_.end_transaction();
  publications_.reset();
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

}  // namespace walshift::transaction
