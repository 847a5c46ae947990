#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "catalog/history.h"
#include "runtime/wait.h"
#include "transaction/snapshot.h"
#include "transaction/spill_directory.h"
#include "wal/wal.h"

namespace walshift::catalog {
struct TableStatistics;
}

namespace walshift::transaction {

class Applier;
class NotificationHub;
class PrimaryState;
class SpillCompactor;
class StatisticsRegistry;
class ValueReclaimer;

// Opens a store that can apply the row patches of commit records.
std::unique_ptr<storage::Store> open_store(storage::StoreOptions options);

// Other transactions of this node can import `snapshot` by `name` while this object lives.
struct ExportedSnapshot {
  std::string name;
  SnapshotPtr snapshot;
};

// The tables of one node: applies committed WAL to the store, and publishes snapshots of it.
// Thread-safe. `wal` and `store` must outlive it, and it must outlive its transactions.
class Database {
 public:
  // Each overlay costs every read and every applied mutation of its tables a lookup. Above this
  // count, applying a chunk also drains more keys than it stages.
  static constexpr size_t kMaxOverlayCount = 4;

  // apply_record publishes a batch of this size. A small record can drain wide rows of an overlay.
  static constexpr size_t kMaxBatchSize = size_t{1} << 20;

  // Loads the catalog history from `store`, which must come from open_store. All durable state is
  // in the store, so Store::flush is all that a checkpoint needs.
  Database(wal::Wal& wal, storage::Store& store, SpillOptions spill_options);
  ~Database();

  // Makes reads on the primary wait for all records that were committed when their statement began,
  // which a standby may already show. Call before the first transaction.
  void set_commit_watermark(const runtime::Watermark& watermark) { commit_watermark_ = &watermark; }

  // `wait_for_lease` returns whether the node is still the primary of its argument. Call before the
  // first transaction.
  void set_lease_waiter(std::function<bool(Term)> wait_for_lease) {
    wait_for_lease_ = std::move(wait_for_lease);
  }
  bool wait_for_lease(Term term) const { return wait_for_lease_(term); }

  // See StandbyLagSource. Call before the first transaction.
  void set_standby_lag_source(std::function<Duration()> source) {
    standby_lag_source_ = std::move(source);
  }

  wal::Wal& get_wal() const { return wal_; }
  const storage::Store& get_store() const { return store_; }

  // Returns null unless `term` is that of the last published record.
  std::shared_ptr<PrimaryState> find_primary_state(Term term) const;

  // For the applier thread. apply_record takes the committed records in log order, and skips those
  // that the store already has or that are not for it. publish makes them visible; `lsn` is the
  // end of the last one. A failure of either leaves the node unable to continue.
  void apply_record(const wal::Record& record);
  void publish_snapshot(Lsn lsn);

  // For the applier thread, when all records are published. Does about a millisecond of the work
  // that chunked commits leave behind, and returns when the next call is due, or kNoDeadline.
  TimePoint drain_overlays();
  // The same for the erasure of external values.
  TimePoint reclaim_values();
  ValueReclaimer& get_value_reclaimer();

  NotificationHub& get_notification_hub();

  // For the applier thread, before it publishes `lsn`; see ValueReclaimer::retain_storage.
  void retain_storage(catalog::StorageId storage_id, Lsn lsn);

  // Returns the newest format that a transaction may write.
  FormatVersion get_cluster_version() const { return wal_.get_cluster_version(); }

  SpillDirectory& get_spill_directory() { return spill_directory_; }
  SpillCompactor& get_spill_compactor() { return *spill_compactor_; }

  // For the primary of `term`; see PublicationEvents.
  void announce_slot_creation(Term term);
  Lsn find_outdated_write(Term term, Lsn minimum_lsn) const;

  // The end of the quorum-committed WAL.
  Lsn get_commit_lsn() const {
    return std::max(commit_watermark_->get_lsn(), applied_watermark_.get_lsn());
  }

  // A standby can apply a commit before the primary does. The first waits for the apply of all
  // committed WAL, and the second for that of its catalog changes.
  Lsn wait_for_committed_lsn() const;
  catalog::CatalogPtr wait_for_committed_catalog() const;

  // The last `lsn` given to publish. During redo, get_snapshot can be ahead of it.
  const runtime::Watermark& get_applied_watermark() const { return applied_watermark_; }
  SnapshotPtr get_snapshot() const;
  // Unlike get_snapshot, it writes no shared memory.
  bool is_newest_snapshot(const SnapshotPtr& snapshot) const {
    return snapshot.get() == snapshot_address_;
  }
  catalog::CatalogPtr get_catalog() const { return get_snapshot()->catalog; }

  // These describe the newest snapshot without taking it.
  uint64_t get_catalog_version() const { return catalog_version_; }
  uint64_t get_publications_id() const { return publications_id_; }
  Lsn get_chunked_commit_lsn() const { return chunked_commit_lsn_; }

  // Returns the approximate bytes that a table or index has on disk and in memtables.
  uint64_t estimate_storage_size(catalog::StorageId storage_id) const;

  // Returns the tables that had a row filter with ASCII rules when this process changed the
  // publications. Their open writers can still have that filter.
  std::set<Oid> list_formerly_filtered_tables() const;
  void add_formerly_filtered_tables(const catalog::Catalog& catalog);

  const StatisticsRegistry& get_statistics() const;
  // Logs `statistics` as the primary of `term`, outside any transaction, and returns when they are
  // applied. Requires cluster version 4. Throws 40001 if the term has ended.
  void publish_statistics(Term term, const catalog::TableStatistics& statistics);

  const catalog::History& get_catalog_history() const { return catalog_history_; }

  // Lets a later publish discard the catalogs that no WAL from `lsn` onward needs.
  void discard_catalog_history(Lsn lsn);

  std::shared_ptr<const ExportedSnapshot> export_snapshot(SnapshotPtr snapshot);

  // Throws 42704 if no snapshot is exported as `name`.
  SnapshotPtr find_exported_snapshot(const std::string& name) const;

  // Like Store::read_value without a snapshot, but includes the overlays and no hidden version.
  std::optional<Lsn> read_newest_value(std::string_view key, std::string& value) const;

 private:
  void replace_snapshot(Lsn lsn);
  void change_term(Term term);
  PrimaryState& get_state_as_applier() const { return *read_as_only_writer(primary_state_); }

  wal::Wal& wal_;
  storage::Store& store_;
  SpillDirectory spill_directory_;
  const std::unique_ptr<SpillCompactor> spill_compactor_;
  catalog::History catalog_history_;
  const std::unique_ptr<Applier> applier_;
  runtime::Watermark applied_watermark_{kInvalidLsn, std::make_unique<runtime::LsnHistory>()};
  const runtime::Watermark* commit_watermark_ = &applied_watermark_;
  std::function<bool(Term)> wait_for_lease_ = [](Term) { return true; };
  std::function<Duration()> standby_lag_source_ = [] { return Duration(); };
  std::atomic<uint64_t> catalog_version_ = 0;          // Of snapshot_.
  std::atomic<uint64_t> publications_id_ = 0;          // Of snapshot_.
  std::atomic<Lsn> chunked_commit_lsn_ = kInvalidLsn;  // Of the latest overlay so far.
  std::atomic<bool> has_overlays_ = false;             // Of snapshot_.
  std::atomic<uint64_t> hidden_lsn_mask_ = 0;  // Has a bit for each hidden version of snapshot_.
  std::atomic<uint64_t> hidden_change_count_ = 0;  // Rises before that mask changes.
  std::atomic<const Snapshot*> snapshot_address_{};

  alignas(kCacheLineSize) mutable AdaptiveMutex mutex_;
  std::set<Oid> formerly_filtered_table_oids_ GUARDED_BY(mutex_);
  SnapshotPtr snapshot_ GUARDED_BY(mutex_);
  std::shared_ptr<PrimaryState> primary_state_ GUARDED_BY(mutex_);
  std::map<std::string, std::weak_ptr<const ExportedSnapshot>> exported_snapshots_
      GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
