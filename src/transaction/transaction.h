#pragma once

#include "transaction/access/object_locker.h"
#include "transaction/access/reference_locker.h"
#include "transaction/access/row_locker.h"
#include "transaction/access/schema_writer.h"
#include "transaction/access/sequence_access.h"
#include "transaction/committer.h"

namespace walshift::transaction {

<<<<<<< HEAD
class Database;
class PrimaryState;
struct ExportedSnapshot;
struct IndexEntry;
struct LockOwner;
struct LockRequest;
struct RowLocation;
class Workspace;
class WriteSet;

enum class IsolationLevel { kReadCommitted, kRepeatableRead };

struct TransactionOptions {
  // The node's writable term. With 0, as on a standby, writes throw 25006 and reads take no locks.
  Term term = 0;
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  bool is_read_only = false;  // Writes throw 25006.
  // If not null, is true during each lock wait. Must outlive the transaction.
  std::atomic<bool>* is_waiting_for_lock = nullptr;
  // From the session's AdvisoryLocks, if it has any. One transaction at a time may use it.
  std::shared_ptr<LockOwner> lock_owner;
  // Needed to write a table that has an index with expressions. Must outlive the transaction.
  IndexEvaluator* index_evaluator = nullptr;
  // For work that no client asked for and that changes no row. Its single-record commits have the
  // xid 0, for which consumers get nothing.
  bool is_maintenance = false;
};

// The newest version of a row, locked by the transaction.
struct LockedRow {
  RowValues values;

  // Another transaction wrote this version after the statement's snapshot, so a condition that was
  // checked on a scanned row must be checked again. Only under READ COMMITTED.
  bool is_newer_than_snapshot = false;

  // The current statement wrote this version: UPDATE and DELETE skip it; an upsert raises 21000.
  bool is_written_by_statement = false;

  // For Transaction. The views and `new_lock` point into `write_set`.
  Lsn dependency_lsn = kInvalidLsn;  // The values are confirmed once this LSN is visible.
  std::string_view key;
  std::string_view encoded_row;
  LockRequest* new_lock = nullptr;
  std::shared_ptr<const WriteSet> write_set;
};

// What a statement reads: a snapshot, and the transaction's writes from before the statement.
struct StatementView {
  SnapshotPtr snapshot;
  size_t write_count = 0;
  // Reads must include the commits up to here. Writes by key see them through the lock table.
  Lsn dependency_lsn = kInvalidLsn;
};

using KeyUpdateRetention = std::shared_ptr<void>;

struct Savepoint {
  size_t write_count = 0;
  size_t key_lock_count = 0;
  size_t object_lock_count = 0;
  size_t catalog_change_count = 0;
};

// A transaction, which buffers its changes until commit, on disk if they are large. For one task at
// a time. After a method throws, only rollback_to_savepoint, wait_for_dependencies and rollback may
// follow.
||||||| f3cb858 (Restore the tree of 0.2.0)
class Database;
class PrimaryState;
struct ExportedSnapshot;
struct IndexEntry;
struct LockOwner;
struct LockRequest;
class Workspace;
class WriteSet;

enum class IsolationLevel { kReadCommitted, kRepeatableRead };

struct TransactionOptions {
  // The node's writable term. With 0, as on a standby, writes throw 25006 and reads take no locks.
  Term term = 0;
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  bool is_read_only = false;  // Writes throw 25006.
  // If not null, is true during each lock wait. Must outlive the transaction.
  std::atomic<bool>* is_waiting_for_lock = nullptr;
  // From the session's AdvisoryLocks, if it has any. One transaction at a time may use it.
  std::shared_ptr<LockOwner> lock_owner;
  // Needed to write a table that has an index with expressions. Must outlive the transaction.
  IndexEvaluator* index_evaluator = nullptr;
  // For work that no client asked for and that changes no row. Its single-record commits have the
  // xid 0, for which consumers get nothing.
  bool is_maintenance = false;
};

// The newest version of a row, locked by the transaction.
struct LockedRow {
  RowValues values;

  // Another transaction wrote this version after the statement's snapshot, so a condition that was
  // checked on a scanned row must be checked again. Only under READ COMMITTED.
  bool is_newer_than_snapshot = false;

  // The current statement wrote this version: UPDATE and DELETE skip it; an upsert raises 21000.
  bool is_written_by_statement = false;

  // For Transaction. The views and `new_lock` point into `write_set`.
  Lsn dependency_lsn = kInvalidLsn;  // The values are confirmed once this LSN is visible.
  std::string_view key;
  std::string_view encoded_row;
  LockRequest* new_lock = nullptr;
  std::shared_ptr<const WriteSet> write_set;
};

// What a statement reads: a snapshot, and the transaction's writes from before the statement.
struct StatementView {
  SnapshotPtr snapshot;
  size_t write_count = 0;
  // Reads must include the commits up to here. Writes by key see them through the lock table.
  Lsn dependency_lsn = kInvalidLsn;
};

struct Savepoint {
  size_t write_count = 0;
  size_t key_lock_count = 0;
  size_t object_lock_count = 0;
  size_t catalog_change_count = 0;
};

// A transaction, which buffers its changes until commit, on disk if they are large. For one task at
// a time. After a method throws, only rollback_to_savepoint, wait_for_dependencies and rollback may
// follow.
=======
// A transaction, which buffers its changes until commit, on disk if they are large. This class has
// its life cycle, and owns one part for each kind of access. For one task at a time. After a method
// of any part throws, only rollback_to_savepoint, Visibility::wait_for_dependencies and rollback
// may follow. Every lock wait can throw 40P01. Destruction rolls back.
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
//
// Each statement calls begin_statement, plans with get_catalog, locks each table that it reads or
// writes, and plans again if that changed get_catalog.
class Transaction {
 public:
  Transaction(Database& database, const TransactionOptions& options);
  Transaction(const Transaction&) = delete;
  ~Transaction();

  const TransactionOptions& get_options() const { return context_.get_options(); }
  Database& get_database() const { return context_.get_database(); }

  TransactionContext& get_context() { return context_; }
  Visibility& get_visibility() { return visibility_; }
  ObjectLocker& get_object_locker() { return object_locker_; }
  SequenceAccess& get_sequences() { return sequences_; }
  RowReader& get_reader() { return reader_; }
  RowLocker& get_row_locker() { return row_locker_; }
  ReferenceLocker& get_reference_locker() { return reference_locker_; }
  RowWriter& get_writer() { return writer_; }
  RowReserver& get_reserver() { return reserver_; }
  SchemaWriter& get_schema_writer() { return schema_writer_; }

  // These throw 25001 where PostgreSQL does: after the first query.
  void set_isolation_level(IsolationLevel isolation_level, bool is_serializable = false);
  void set_read_only(bool is_read_only);
  // Undoes set_read_only, also after a query.
  void restore_read_only(bool is_read_only) { context_.get_options().is_read_only = is_read_only; }

  // A statement that uses lock_scanned_row calls this before begin_statement, and keeps the result
  // until its end.
  [[nodiscard]] KeyUpdateRetention retain_key_updates(bool may_use_key_share = false);

  // Takes the statement's snapshot. Pass false for a statement that does not fix the snapshot of
  // REPEATABLE READ, such as LOCK TABLE.
  void begin_statement(bool is_query = true) { visibility_.begin_statement(is_query); }

  // Makes the next begin_statement keep the current snapshot. Only for a standby.
  void keep_snapshot() { keeps_snapshot_ = view_.snapshot != nullptr; }

  // Charges or spills the last rows of a statement, which otherwise waits for the next write.
  void end_large_statement();

  // Returns the snapshot's catalog with this transaction's changes. Usable before any statement.
  const catalog::CatalogPtr& get_catalog() { return visibility_.get_catalog(); }

  // Like get_catalog, but includes the commits after the snapshot.
<<<<<<< HEAD
  catalog::CatalogPtr get_newest_catalog();

  // Returns a name for Database::find_exported_snapshot, valid until this transaction ends.
  std::string export_snapshot();

  // Locks are held until the commit is visible. They refresh get_catalog, or under REPEATABLE READ
  // throw 40001 if a write would be based on an outdated definition. `object_id` is an Oid or any
  // other value that the callers agree on. Every lock wait can throw 40P01.
  void lock_table(Oid table_oid, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);
  void lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);

  // Reads of the statement's view. `key` is from make_row_key.
  bool read_row(const catalog::Table& table, std::string_view key, RowValues& values);
  std::unique_ptr<Scan> open_scan(const catalog::Table& table, const ScanRange& range = {});

  // These read the newest visible rows and all own writes, under a lock that excludes writers.
  // `index` is unique, and `values` is a whole row without nulls in its columns.
  std::unique_ptr<Scan> open_latest_scan(const catalog::Table& table, const ScanRange& range = {});
  bool has_latest_key(const catalog::Table& table, const catalog::Index& index,
                      const RowValues& values);

  // Locks the row that has the key of `values` in kKeyShare mode, or returns false if there is
  // none. Under REPEATABLE READ, the key must also be in the snapshot, and a concurrent removal
  // throws 40001.
  bool lock_referenced_key(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);

  // Locks and visits the newest rows in `range` for which `is_match` is true, at any isolation
  // level. The caller's kUpdate lock of the referenced row must prevent new matches. `visit` may
  // write the row, and can get it again if it still matches. Returns false as soon as `visit` does.
  // Under REPEATABLE READ, throws 40001 if a row ceases to match before it is locked.
  using RowVisitor = std::function<bool(const LockedRow&)>;
  bool lock_referencing_rows(const catalog::Table& table, const ScanRange& range,
                             const std::function<bool(const RowValues&)>& is_match,
                             RowLockMode mode, const RowVisitor& visit);

  // Returns nullopt, and keeps no lock, if the row does not exist or is skipped. Needs no earlier
  // read. Under REPEATABLE READ, throws 40001 if the snapshot's version is not the newest.
  std::optional<LockedRow> lock_row(const catalog::Table& table, std::string_view key,
                                    WaitPolicy policy = WaitPolicy::kWait,
                                    RowLockMode mode = RowLockMode::kNoKeyUpdate);

  // Like lock_row, for the row that had `key` at the start of the statement. Follows concurrent
  // updates of the primary key, and returns nullopt after a deletion, even if another row has the
  // key now.
  std::optional<LockedRow> lock_scanned_row(const catalog::Table& table, std::string_view key,
                                            WaitPolicy policy = WaitPolicy::kWait,
                                            RowLockMode mode = RowLockMode::kNoKeyUpdate);

  // Undoes lock_row for a row that was not written, because it fails the statement's condition.
  void unlock_row(const LockedRow& row);

  // Records that the statement's result tells the client something about the values of `row`.
  void reveal_row(const LockedRow& row);

  // If `row` is the unconfirmed version of another transaction, returns its newest confirmed one.
  std::optional<RowValues> read_confirmed_version(const catalog::Table& table,
                                                  const LockedRow& row);

  // For ON CONFLICT: finds the newest row that equals `values` in the unique `index`. If there is
  // none, that key stays locked, so that insert_row cannot conflict on `index`.
  bool has_conflicting_row(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);
  std::optional<LockedRow> lock_conflicting_row(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& values);

  // These maintain all indexes and throw 23505. The caller checks the other constraints. delete_row
  // needs a kUpdate lock. update_row needs kNoKeyUpdate, which it upgrades if a key changes.
  void insert_row(const catalog::Table& table, const RowValues& values);
  void update_row(const catalog::Table& table, const LockedRow& row, const RowValues& new_values);
  void delete_row(const catalog::Table& table, const LockedRow& row);

  // A locked row can be a version whose commit is not confirmed yet (early lock release). Call this
  // before anything derived from one leaves the transaction: RETURNING, FOR UPDATE, an error or a
  // side effect. It costs one comparison without such a version, and also works after rollback.
  void wait_for_dependencies();

  // Call this before reporting a row count. It waits only for the commits that created or deleted a
  // key that the transaction has looked up, and for those that reveal_row has recorded.
  void wait_for_revealed_commits();

  // Also allocates storage ids and sequence counter ids.
  Oid allocate_oid();

  // Updates get_catalog. The commit deletes the storage that the catalog no longer references.
  void change_catalog(std::span<const catalog::Change> changes);

  // Fills the new secondary `index` from `table`, locked in kShare mode or higher. Throws 23505.
  void build_index(const catalog::Table& table, const catalog::Index& index);

  // Locks some rows of `table`, from the key `first_key` on, and adds them to the invalid `index`.
  // Returns the key at which to continue, or nullopt after the last row. Throws 23505, unless
  // `skips_conflicts` omits the rows that the index rejects.
  std::optional<std::string> backfill_index(const catalog::Table& table,
                                            const catalog::Index& index,
                                            const std::string& first_key, bool skips_conflicts);

  // Returns whether the secondary `index` has exactly the entries of the snapshot's rows. The
  // transaction must not have written `table`.
  bool verify_index(const catalog::Table& table, const catalog::Index& index);

  // Copies each row, changed by `convert_row`, to `new_table`, whose storage ids are all new.
  // Consumers see no changes. Needs the kAccessExclusive lock. Throws 23505.
  void rewrite_table(const catalog::Table& old_table, const catalog::Table& new_table,
                     const std::function<void(RowValues&)>& convert_row);

  // Tells consumers of a TRUNCATE. The caller empties the tables, by assigning new storage ids.
  void log_truncation(const Truncation& truncation);

  // Returns the end LSN of a non-transactional message, which commits at once; for a transactional
  // one, the current end of the WAL. A lean WAL omits messages.
  Lsn emit_message(const LogicalMessage& message);

  // nextval (throws 2200H) and setval (throws 22003). A rollback does not undo them.
  int64_t advance_sequence(const catalog::Sequence& sequence);
  void set_sequence(const catalog::Sequence& sequence, int64_t value, bool is_called);
  // Returns the last value, or the first if none was used. The caller locks `sequence`.
  int64_t read_sequence_value(const catalog::Sequence& sequence);
  // Starts the new counter of `target` at the position of `source`, which the caller locks.
  void copy_sequence_position(const catalog::Sequence& source, const catalog::Sequence& target);

  // Assigns the xid on the first call.
  Xid get_xid();
||||||| f3cb858 (Restore the tree of 0.2.0)
  catalog::CatalogPtr get_newest_catalog();

  // Returns a name for Database::find_exported_snapshot, valid until this transaction ends.
  std::string export_snapshot();

  // Locks are held until the commit is visible. They refresh get_catalog, or under REPEATABLE READ
  // throw 40001 if a write would be based on an outdated definition. `object_id` is an Oid or any
  // other value that the callers agree on. Every lock wait can throw 40P01.
  void lock_table(Oid table_oid, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);
  void lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);

  // Reads of the statement's view. `key` is from make_row_key.
  bool read_row(const catalog::Table& table, std::string_view key, RowValues& values);
  std::unique_ptr<Scan> open_scan(const catalog::Table& table, const ScanRange& range = {});

  // These read the newest visible rows and all own writes, under a lock that excludes writers.
  // `index` is unique, and `values` is a whole row without nulls in its columns.
  std::unique_ptr<Scan> open_latest_scan(const catalog::Table& table, const ScanRange& range = {});
  bool has_latest_key(const catalog::Table& table, const catalog::Index& index,
                      const RowValues& values);

  // Locks the row that has the key of `values` in kKeyShare mode, or returns false if there is
  // none. Under REPEATABLE READ, the key must also be in the snapshot, and a concurrent removal
  // throws 40001.
  bool lock_referenced_key(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);

  // Locks and visits the newest rows in `range` for which `is_match` is true, at any isolation
  // level. The caller's kUpdate lock of the referenced row must prevent new matches. `visit` may
  // write the row, and can get it again if it still matches. Returns false as soon as `visit` does.
  using RowVisitor = std::function<bool(const LockedRow&)>;
  bool lock_referencing_rows(const catalog::Table& table, const ScanRange& range,
                             const std::function<bool(const RowValues&)>& is_match,
                             RowLockMode mode, const RowVisitor& visit);

  // Returns nullopt, and keeps no lock, if the row does not exist or is skipped. Needs no earlier
  // read. Under REPEATABLE READ, throws 40001 if the snapshot's version is not the newest.
  std::optional<LockedRow> lock_row(const catalog::Table& table, std::string_view key,
                                    WaitPolicy policy = WaitPolicy::kWait,
                                    RowLockMode mode = RowLockMode::kNoKeyUpdate);

  // Like lock_row, for a key that a scan returned. Follows concurrent updates of the primary key.
  std::optional<LockedRow> lock_scanned_row(const catalog::Table& table, std::string_view key,
                                            WaitPolicy policy = WaitPolicy::kWait,
                                            RowLockMode mode = RowLockMode::kNoKeyUpdate);

  // Undoes lock_row for a row that was not written, because it fails the statement's condition.
  void unlock_row(const LockedRow& row);

  // Records that the statement's result tells the client something about the values of `row`.
  void reveal_row(const LockedRow& row);

  // For ON CONFLICT: finds the newest row that equals `values` in the unique `index`. If there is
  // none, that key stays locked, so that insert_row cannot conflict on `index`.
  bool has_conflicting_row(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);
  std::optional<LockedRow> lock_conflicting_row(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& values);

  // These maintain all indexes and throw 23505. The caller checks the other constraints. delete_row
  // needs a kUpdate lock. update_row needs kNoKeyUpdate, which it upgrades if a key changes.
  void insert_row(const catalog::Table& table, const RowValues& values);
  void update_row(const catalog::Table& table, const LockedRow& row, const RowValues& new_values);
  void delete_row(const catalog::Table& table, const LockedRow& row);

  // A locked row can be a version whose commit is not confirmed yet (early lock release). Call this
  // before anything derived from one leaves the transaction: RETURNING, FOR UPDATE, an error or a
  // side effect. It costs one comparison without such a version, and also works after rollback.
  void wait_for_dependencies();

  // Call this before reporting a row count. It waits only for the commits that created or deleted a
  // key that the transaction has looked up, and for those that reveal_row has recorded.
  void wait_for_revealed_commits();

  // Also allocates storage ids and sequence counter ids.
  Oid allocate_oid();

  // Updates get_catalog. The commit deletes the storage that the catalog no longer references.
  void change_catalog(std::span<const catalog::Change> changes);

  // Fills the new secondary `index` from `table`, locked in kShare mode or higher. Throws 23505.
  void build_index(const catalog::Table& table, const catalog::Index& index);

  // Locks some rows of `table`, from the key `first_key` on, and adds them to the invalid `index`.
  // Returns the key at which to continue, or nullopt after the last row. Throws 23505.
  std::optional<std::string> backfill_index(const catalog::Table& table,
                                            const catalog::Index& index,
                                            const std::string& first_key);

  // Copies each row, changed by `convert_row`, to `new_table`, whose storage ids are all new.
  // Consumers see no changes. Needs the kAccessExclusive lock. Throws 23505.
  void rewrite_table(const catalog::Table& old_table, const catalog::Table& new_table,
                     const std::function<void(RowValues&)>& convert_row);

  // Tells consumers of a TRUNCATE. The caller empties the tables, by assigning new storage ids.
  void log_truncation(const Truncation& truncation);

  // Returns the end LSN of a non-transactional message, which commits at once; for a transactional
  // one, the current end of the WAL. A lean WAL omits messages.
  Lsn emit_message(const LogicalMessage& message);

  // nextval (throws 2200H) and setval (throws 22003). A rollback does not undo them.
  int64_t advance_sequence(const catalog::Sequence& sequence);
  void set_sequence(const catalog::Sequence& sequence, int64_t value, bool is_called);
  // Returns the last value, or the first if none was used. The caller locks `sequence`.
  int64_t read_sequence_value(const catalog::Sequence& sequence);

  // Assigns the xid on the first call.
  Xid get_xid();
=======
  catalog::CatalogPtr get_newest_catalog() { return visibility_.get_newest_catalog(); }
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

  // A savepoint stays valid after a rollback to it, and needs no release.
  Savepoint create_savepoint() const;
  void rollback_to_savepoint(const Savepoint& savepoint);

  // `tag` goes into the commit record, if there is one. Returns false for a transaction that
  // commits in chunks, which has no tag.
  bool try_set_session_tag(std::string_view tag) { return committer_.try_set_session_tag(tag); }

  // Returns when the changes are quorum-committed and visible: the record's end LSN, or kInvalidLsn
  // without changes. Ignores cancellation once the record is appended. Throws 40001 if the node's
  // term ended without the commit, or a fatal 08007 if a fatal interrupt left the outcome unknown.
  Lsn commit();

  // Commits, and continues as a new READ COMMITTED transaction.
  void commit_and_restart();

  // Does not wait. Has no effect after commit or rollback.
  void rollback();

 private:
<<<<<<< HEAD
  friend class AdvisoryLocks;

  // The newest version of a locked row key or unique key. Valid until the next spill.
  struct LockedKey {
    std::string_view key;
    std::optional<std::string_view> value;
    Lsn lsn = kInvalidLsn;  // Of the other transaction that wrote `value`.
    bool is_written_by_statement = false;
    LockRequest* new_lock = nullptr;
  };

  // transaction.cc
  PrimaryState& get_primary_state();
  Workspace& get_workspace();
  bool is_repeatable_read() const {
    return options_.isolation_level == IsolationLevel::kRepeatableRead;
  }
  void set_snapshot(SnapshotPtr snapshot);
  const Snapshot& use_snapshot();
  bool acquire_object_lock(uint64_t object_id, LockMode mode, WaitPolicy policy);
  TimePoint get_lock_deadline() const;
  const catalog::Sequence& lock_sequence(const catalog::Sequence& sequence,
                                         catalog::CatalogPtr& newest_catalog);
  void add_keyless_write(EntryType type, std::string_view value);
  void confirm_term();
  Lsn append_commit_record();
  void release_locks_early(Lsn end_lsn) noexcept;
  void wait_for_commit(Lsn end_lsn);

  // transaction_locks.cc
  std::optional<LockedKey> try_lock_key(std::string_view key, bool should_wait,
                                        RowLockMode mode = RowLockMode::kNoKeyUpdate,
                                        bool is_insert = false,
                                        const std::function<bool()>* is_obsolete = nullptr);
  std::optional<LockedKey> wait_for_row_lock(const RowLocation& location, RowLockMode mode);
  void upgrade_row_lock(std::string_view key);
  LockedKey lock_key(std::string_view key) { return *try_lock_key(key, true); }
  LockedKey lock_new_key(std::string_view key) {
    return *try_lock_key(key, true, RowLockMode::kNoKeyUpdate, /*is_insert=*/true);
  }
  void release_lock(LockRequest* lock);
  bool is_in_snapshot(std::string_view key);
  bool is_uncommitted_insert(std::string_view key);
  RowLocation get_start_location(std::string_view key) const;
  bool has_row_left_key(std::string_view key);
  bool conflicts_with_key_share(const RowLocation& location);
  void check_row_unchanged(const RowLocation& location, RowLockMode mode);
  void reveal_commit(Lsn commit_lsn);
  std::optional<LockedKey> lock_conflicting_key(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& values);
  LockedRow make_locked_row(const catalog::Table& table, const LockedKey& locked) const;

  // transaction_rows.cc
  LockedKey prepare_row_write(const LockedRow& row);
  LockedKey allocate_row_id_key(const catalog::Table& table);
  void add_row(const catalog::Table& table, const RowValues& values,
               const catalog::Table* old_table, const TableRow* old_row);
  static void check_key_size(std::string_view key,
                             std::initializer_list<std::string_view> stored_keys);
  bool add_index_entry(const IndexEntry& entry);
  bool add_new_index_key(const catalog::Table& table, const catalog::Index& index,
                         const IndexEntry& entry, std::string_view row_key);
  void remove_index_entry(const IndexEntry& entry);
  IndexEntry search_index_entry(const catalog::Table& table, const catalog::Index& index,
                                std::string_view row_key);

  // transaction_publications.cc. A write calls track_publications before it adds its entries.
  void track_publications();
  void track_publications(const catalog::Table& table, catalog::RowOperation operation);
  Lsn announce_and_append_commit();
  Lsn append_rich_record(wal::RecordType type, std::string_view prefix = {});

  // transaction_ddl.cc
  void check_table_unchanged(const catalog::Table& table);
  bool may_have_outdated_keys(const catalog::Table& table, const catalog::Index& index) const;
  void remove_outdated_entry(const catalog::Table& table, const catalog::Index& index,
                             std::string_view key, std::string_view written_row_key);
  void collect_missing_keys(const catalog::Table& table, const catalog::Index& index);
  std::optional<std::string> find_missing_entry_value(const catalog::Table& table,
                                                      const catalog::Index& index,
                                                      std::string_view key,
                                                      std::string_view ignored_row_key);

  Database& database_;
  TransactionOptions options_;
  Duration lock_timeout_{};
  Xid xid_ = 0;
  std::string session_tag_entry_;

  StatementView view_;
  bool has_run_query_ = false;
  bool is_snapshot_fixed_ = false;
  bool keeps_snapshot_ = false;
  std::vector<std::shared_ptr<const ExportedSnapshot>> exported_snapshots_;
  KeyUpdateRetention snapshot_retention_;  // Of both key update logs, under REPEATABLE READ.

  catalog::CatalogPtr committed_catalog_;
  std::vector<catalog::Change> catalog_changes_;
  catalog::CatalogPtr catalog_;  // committed_catalog_ with catalog_changes_, built on demand.

  // The committed publications at the first and at the last change of a row.
  struct {
    uint64_t first_id = 0;
    uint64_t last_id = 0;
    Lsn first_write_lsn = kInvalidLsn;
    catalog::CatalogPtr first_catalog;  // Null while committed_catalog_ has `first_id`.
    bool has_omitted_entry = false;     // The cluster version did not permit kLaterPublications.
  } publications_;

  // The end of the latest commit whose pending version this transaction has seen.
  Lsn dependency_lsn_ = kInvalidLsn;
  Lsn revealed_lsn_ = kInvalidLsn;  // What wait_for_revealed_commits waits for.

  // Both are created on first use.
  std::shared_ptr<PrimaryState> primary_state_;
  std::unique_ptr<Workspace> workspace_;
||||||| f3cb858 (Restore the tree of 0.2.0)
  friend class AdvisoryLocks;

  // The newest version of a locked row key or unique key. Valid until the next spill.
  struct LockedKey {
    std::string_view key;
    std::optional<std::string_view> value;
    Lsn lsn = kInvalidLsn;  // Of the other transaction that wrote `value`.
    bool is_written_by_statement = false;
    LockRequest* new_lock = nullptr;
  };

  // transaction.cc
  PrimaryState& get_primary_state();
  Workspace& get_workspace();
  bool is_repeatable_read() const {
    return options_.isolation_level == IsolationLevel::kRepeatableRead;
  }
  void set_snapshot(SnapshotPtr snapshot);
  const Snapshot& use_snapshot();
  bool acquire_object_lock(uint64_t object_id, LockMode mode, WaitPolicy policy);
  TimePoint get_lock_deadline() const;
  const catalog::Sequence& lock_sequence(const catalog::Sequence& sequence,
                                         catalog::CatalogPtr& newest_catalog);
  void add_keyless_write(EntryType type, std::string_view value);
  Lsn append_commit_record();
  void release_locks_early(Lsn end_lsn) noexcept;
  void wait_for_commit(Lsn end_lsn);

  // transaction_locks.cc
  std::optional<LockedKey> try_lock_key(std::string_view key, bool should_wait,
                                        RowLockMode mode = RowLockMode::kNoKeyUpdate,
                                        bool is_insert = false);
  void upgrade_row_lock(std::string_view key);
  LockedKey lock_key(std::string_view key) { return *try_lock_key(key, true); }
  LockedKey lock_new_key(std::string_view key) {
    return *try_lock_key(key, true, RowLockMode::kNoKeyUpdate, /*is_insert=*/true);
  }
  void release_lock(LockRequest* lock);
  bool is_in_snapshot(std::string_view key);
  bool is_uncommitted_insert(std::string_view key);
  std::optional<LockedKey> lock_conflicting_key(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& values);
  LockedRow make_locked_row(const catalog::Table& table, const LockedKey& locked) const;

  // transaction_rows.cc
  LockedKey prepare_row_write(const LockedRow& row);
  LockedKey allocate_row_id_key(const catalog::Table& table);
  void add_row(const catalog::Table& table, const RowValues& values, EntryType type);
  bool add_index_entry(const IndexEntry& entry);
  void remove_index_entry(const IndexEntry& entry);

  // transaction_publications.cc. A write calls track_publications before it adds its entries.
  void track_publications();
  void track_publications(const catalog::Table& table, catalog::RowOperation operation);
  Lsn announce_and_append_commit();
  Lsn append_rich_record(wal::RecordType type, std::string_view prefix = {});

  // transaction_ddl.cc
  void check_table_unchanged(const catalog::Table& table);

  Database& database_;
  TransactionOptions options_;
  Duration lock_timeout_{};
  Xid xid_ = 0;
  std::string session_tag_entry_;

  StatementView view_;
  bool has_run_query_ = false;
  bool is_snapshot_fixed_ = false;
  std::vector<std::shared_ptr<const ExportedSnapshot>> exported_snapshots_;

  catalog::CatalogPtr committed_catalog_;
  std::vector<catalog::Change> catalog_changes_;
  catalog::CatalogPtr catalog_;  // committed_catalog_ with catalog_changes_, built on demand.

  // The committed publications at the first and at the last change of a row.
  struct {
    uint64_t first_id = 0;
    uint64_t last_id = 0;
    catalog::CatalogPtr first_catalog;  // Null while committed_catalog_ has `first_id`.
    bool has_omitted_entry = false;     // The cluster version did not permit kLaterPublications.
  } publications_;

  // The end of the latest commit whose pending version this transaction has seen.
  Lsn dependency_lsn_ = kInvalidLsn;
  Lsn revealed_lsn_ = kInvalidLsn;  // What wait_for_revealed_commits waits for.

  // Both are created on first use.
  std::shared_ptr<PrimaryState> primary_state_;
  std::unique_ptr<Workspace> workspace_;
=======
  // Each part uses only earlier ones.
  TransactionContext context_;
  Visibility visibility_{context_};
  PublicationTracker publications_{context_, visibility_};
  ObjectLocker object_locker_{context_, visibility_};
  SequenceAccess sequences_{context_, visibility_};
  RowReader reader_{context_, visibility_};
  KeyLocker keys_{context_, visibility_};
  RowLocker row_locker_{context_, visibility_, reader_, keys_};
  ReferenceLocker reference_locker_{context_, visibility_, reader_, keys_};
  RowWriter writer_{context_, visibility_, publications_, keys_};
  RowReserver reserver_{context_, visibility_, publications_, keys_, writer_};
  SchemaWriter schema_writer_{context_, visibility_, publications_, reader_,
                              keys_,    writer_,     reserver_};
  Committer committer_{context_, visibility_, publications_};
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
};

}  // namespace walshift::transaction
