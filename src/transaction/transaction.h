#pragma once

#include "transaction/access/object_locker.h"
#include "transaction/access/reference_locker.h"
#include "transaction/access/row_locker.h"
#include "transaction/access/schema_writer.h"
#include "transaction/access/sequence_access.h"
#include "transaction/committer.h"

namespace walshift::transaction {

// A transaction, which buffers its changes until commit, on disk if they are large. This class has
// its life cycle, and owns one part for each kind of access. For one task at a time. After a method
// of any part throws, only rollback_to_savepoint, Visibility::wait_for_dependencies and rollback
// may follow. Every lock wait can throw 40P01. Destruction rolls back.
//
// Each statement calls begin_statement, plans with get_catalog, locks each table that it reads or
// writes, and plans again if that changed get_catalog.
class Transaction {
 public:
  Transaction(Database& database, TransactionOptions options);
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

  // A statement that uses RowLocker::lock_scanned_row calls this before begin_statement, and keeps
  // the result until its end.
  [[nodiscard]] KeyUpdateRetention retain_key_updates(bool may_use_key_share = false) {
    return visibility_.retain_key_updates(may_use_key_share);
  }

  // Takes the statement's snapshot. Pass false for a statement that does not fix the snapshot of
  // REPEATABLE READ, such as LOCK TABLE.
  void begin_statement(bool is_query = true) { visibility_.begin_statement(is_query); }

  // Makes the next begin_statement keep the current snapshot. Only for a standby.
  void keep_snapshot() { visibility_.keep_snapshot(); }

  // Charges or spills the last rows of a statement, which otherwise waits for the next write.
  void end_large_statement();

  // Returns the snapshot's catalog with this transaction's changes. Usable before any statement.
  const catalog::CatalogPtr& get_catalog() { return visibility_.get_catalog(); }

  // Like get_catalog, but includes the commits after the snapshot.
  catalog::CatalogPtr get_newest_catalog() { return visibility_.get_newest_catalog(); }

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
  // When the latest commit with changes had appended its record.
  TimePoint get_append_time() const { return committer_.get_append_time(); }

  // Commits, and continues as a new READ COMMITTED transaction.
  void commit_and_restart();

  // Does not wait. Has no effect after commit or rollback.
  void rollback();

 private:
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
  RowWriter writer_{context_, visibility_, publications_, reader_, keys_};
  RowReserver reserver_{context_, visibility_, publications_, keys_, writer_};
  SchemaWriter schema_writer_{context_, visibility_, publications_, reader_,
                              keys_,    writer_,     reserver_};
  Committer committer_{context_, visibility_, publications_};
};

}  // namespace walshift::transaction
