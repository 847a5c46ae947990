#pragma once

#include <algorithm>
#include <span>

#include "transaction/context.h"
#include "transaction/savepoint.h"
#include "transaction/snapshot.h"

namespace walshift::transaction {

struct ExportedSnapshot;

// What a statement reads: a snapshot, and the transaction's writes from before the statement.
struct StatementView {
  SnapshotPtr snapshot;
  size_t write_count = 0;  // Includes reservations.
  // Reads must include the commits up to here. Writes by key see them through the lock table.
  Lsn dependency_lsn = kInvalidLsn;
  size_t temporary_write_count = 0;
};

using KeyUpdateRetention = std::shared_ptr<void>;

// What one transaction sees: its snapshot, its catalog, and the unconfirmed commits on which it
// depends.
class Visibility {
 public:
  explicit Visibility(TransactionContext& context)
      : context_(context), database_(context.get_database()) {}

  // See Transaction.
  [[nodiscard]] KeyUpdateRetention retain_key_updates(bool may_use_key_share);
  void begin_statement(bool is_query = true);
  void keep_snapshot() { keeps_snapshot_ = view_.snapshot != nullptr; }
  const catalog::CatalogPtr& get_catalog() {
    return view_.snapshot != nullptr && catalog_changes_.empty() &&
                   context_.find_temporary_tables() == nullptr
               ? committed_catalog_
               : load_catalog();
  }
  catalog::CatalogPtr get_newest_catalog();

  // Takes the newest catalog, while the statement goes on reading its snapshot. Returns false if
  // there is no newer one, or under REPEATABLE READ.
  bool try_refresh_catalog();

  // Waits for the view's dependency_lsn, and advances its snapshot that far. The first read does
  // this, so only a portal that reads later than it is opened needs to call it.
  const StatementView& prepare_read();

  // A portal saves its view when it is suspended, and restores it when it continues.
  const StatementView& get_view() const { return view_; }
  void restore_view(StatementView view) { view_ = std::move(view); }

  // While the view is frozen, begin_statement keeps it, unless a later catalog is in use. For the
  // statements of a STABLE function, which see what their caller sees.
  bool is_view_frozen() const { return is_view_frozen_; }
  void set_view_frozen(bool is_frozen) { is_view_frozen_ = is_frozen; }

  // Throws 25001 after the first query.
  void import_snapshot(SnapshotPtr snapshot);
  // Returns a name for Database::find_exported_snapshot, valid until the transaction ends.
  std::string export_snapshot();

  // A locked row can be a version whose commit is not confirmed yet (early lock release). Call this
  // before anything derived from one leaves the transaction: RETURNING, FOR UPDATE, an error or a
  // side effect. It costs one comparison without such a version, and also works after rollback.
  void wait_for_dependencies();

  // Call this before reporting a row count. It waits only for the commits that created or deleted a
  // key that the transaction has looked up, and for those that RowLocker::reveal_row has recorded.
  void wait_for_revealed_commits();

  // The other methods are for the parts of Transaction.
  Lsn get_dependency_lsn() const { return dependency_lsn_; }
  void add_dependency(Lsn lsn) { dependency_lsn_ = std::max(dependency_lsn_, lsn); }
  // `lsn` must include every commit that the transaction still relies on, or may reveal.
  void reduce_dependency(Lsn lsn) { dependency_lsn_ = std::min(dependency_lsn_, lsn); }
  void reveal_commit(Lsn lsn) { revealed_lsn_ = std::max(revealed_lsn_, lsn); }
  void clear_dependencies() { dependency_lsn_ = kInvalidLsn; }

  const Snapshot& use_snapshot();
  Lsn get_snapshot_lsn() const { return view_.snapshot->lsn; }
  void set_snapshot(SnapshotPtr snapshot);
  void release_snapshot() { view_.snapshot = nullptr; }
  bool has_run_query() const { return has_run_query_; }
  bool is_snapshot_fixed() const { return is_snapshot_fixed_; }
  // True if both key update logs reach back to the snapshot of REPEATABLE READ.
  bool has_snapshot_retention() const { return snapshot_retention_ != nullptr; }

  // The snapshot's catalog, or null before the first snapshot.
  const catalog::CatalogPtr& get_committed_catalog() const { return committed_catalog_; }
  bool is_catalog_outdated() const;
  void add_catalog_changes(std::span<const catalog::Change> changes);
  size_t get_catalog_change_count() const { return catalog_changes_.size(); }

  // Keeps the committed catalog for get_retained_catalog. A copy of the pointer would instead write
  // a reference count that all sessions share.
  void retain_catalog() { should_retain_catalog_ = true; }
  const catalog::Catalog& get_retained_catalog() const {
    return retained_catalog_ != nullptr ? *retained_catalog_ : *committed_catalog_;
  }

  void rollback_to_savepoint(const Savepoint& savepoint);
  void end_transaction();

 private:
  const catalog::CatalogPtr& load_catalog();
  void take_snapshot(bool is_query);
  catalog::CatalogPtr apply_own_changes(catalog::CatalogPtr catalog) const;
  bool may_lack_catalog_change();
  void check_writes_not_superseded(Lsn snapshot_lsn);

  TransactionContext& context_;
  Database& database_;

  StatementView view_;
  bool has_run_query_ = false;
  bool is_snapshot_fixed_ = false;
  bool keeps_snapshot_ = false;
  bool is_view_frozen_ = false;
  bool should_retain_catalog_ = false;
  std::vector<std::shared_ptr<const ExportedSnapshot>> exported_snapshots_;
  KeyUpdateRetention snapshot_retention_;

  catalog::CatalogPtr committed_catalog_;
  std::vector<catalog::Change> catalog_changes_;
  catalog::CatalogPtr catalog_;  // apply_own_changes(committed_catalog_), built on demand.
  catalog::CatalogPtr retained_catalog_;

  // The end of the latest commit whose pending version the transaction has seen.
  Lsn dependency_lsn_ = kInvalidLsn;
  Lsn revealed_lsn_ = kInvalidLsn;  // What wait_for_revealed_commits waits for.
};

}  // namespace walshift::transaction
