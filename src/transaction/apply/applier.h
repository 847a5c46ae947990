#pragma once

#include <atomic>
#include <vector>

#include "catalog/history.h"
#include "transaction/apply/chunk_stager.h"
#include "transaction/apply/load_tracker.h"
#include "transaction/apply/notification_hub.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/apply/xid_tracker.h"
#include "wal/record.h"

namespace walshift::transaction {

// Turns committed records into store batches and catalog versions: the one apply path of a
// primary, a standby and crash recovery. For one thread, except request_history_discard.
class Applier {
 public:
  // Loads `history` from `store`. Both must outlive the Applier.
  Applier(storage::Store& store, catalog::History& history);

  void apply_record(const wal::Record& record);
  // Precedes the term-start record of a new history epoch, unless the store has that. No record
  // may await write_batch.
  void prepare_history_loss();

  // Writes the records applied so far. Returns false if the store already had them.
  bool write_batch(Lsn lsn);
  size_t get_batch_size() const { return batch_.get_size(); }

  // Writes a part of the oldest overlay to its tables, or erases some keys of aborted blocks. No
  // record may await write_batch.
  void drain_overlay_slice();
  const std::vector<Overlay>& get_overlays() const { return stager_.get_overlays(); }
  std::vector<HiddenVersion> list_hidden_versions() const { return blocks_.list_hidden_versions(); }
  bool has_undrained_keys() const { return !get_overlays().empty() || blocks_.has_aborted_keys(); }

  // Like drain_overlay_slice, for ValueReclaimer::reclaim_slice, whose result it returns.
  bool reclaim_value_slice();

  // `version` is the cluster version at `lsn`.
  void request_history_discard(Lsn lsn, FormatVersion version) {
    discard_version_ = version;
    discard_lsn_ = lsn;
  }

  const StatisticsRegistry& get_statistics() const { return statistics_; }
  Lsn get_stored_lsn() const { return stored_lsn_; }
  const catalog::CatalogPtr& get_catalog() const { return catalog_; }
  ValueReclaimer& get_value_reclaimer() { return values_; }
  NotificationHub& get_notification_hub() { return notifications_; }

 private:
  void apply_entries(const wal::Record& record);
  void commit_catalog_changes(std::string_view encoded_changes, Lsn lsn);
  void apply_catalog_changes(std::span<const catalog::Change> changes, Lsn lsn);
  void discard_history(Lsn discard_lsn, Lsn batch_lsn);

  storage::Store& store_;
  catalog::History& history_;
  StatisticsRegistry statistics_{store_};
  Lsn stored_lsn_;
  catalog::CatalogPtr catalog_;
  storage::Batch batch_;
  ValueReclaimer values_;
  NotificationHub notifications_{stored_lsn_, {}};
  BlockInserter blocks_{store_, batch_, statistics_};
  ChunkStager stager_;
  LoadTracker loads_{store_, batch_, statistics_};
  XidTracker xids_{store_};
  std::vector<Lsn> catalog_change_lsns_;  // Of the stored SystemKey::kCatalogChanges, ascending.
  std::atomic<Lsn> discard_lsn_ = kInvalidLsn;
  std::atomic<FormatVersion> discard_version_ = kFormatVersion1;
};

}  // namespace walshift::transaction
