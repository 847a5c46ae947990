#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "transaction/apply/block_inserter.h"
#include "transaction/apply/notification_hub.h"
#include "transaction/apply/value_reclaimer.h"
#include "transaction/overlay.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {

// The applier's state of chunked transactions. A mutation of storage that the transaction itself
// created goes straight to its key, which nobody reads before the commit. Any other is staged (see
// overlay.h). The store has this state too, so redo needs no chunk that the store already has.
// For one thread. All methods only add to `batch`.
class ChunkStager {
 public:
  ChunkStager(const storage::Store& store, storage::Batch& batch, ValueReclaimer& values,
              NotificationHub& notifications, BlockInserter& blocks);

  // `lsn` is the end of the record. `catalog` is the newest committed one.
  void add_chunk(Lsn begin_lsn, std::string_view entries, const catalog::Catalog& catalog, Lsn lsn);
  // Returns the transaction's encoded catalog changes. Write the batch before the next record.
  std::string commit_transaction(Lsn begin_lsn, Lsn lsn);
  void abort_transaction(Lsn begin_lsn, Lsn lsn);
  void abort_open_transactions(Lsn lsn);

  const std::vector<Overlay>& get_overlays() const { return overlays_; }

  // Must precede each mutation of `key` by a later commit.
  void drain_key(std::string_view key) {
    if (!overlays_.empty()) [[unlikely]] {
      drain_staged_key(key);
    }
  }

  // Drains the next few hundred keys of the oldest overlay, or else erases as many of aborted
  // blocks. The batch must be empty.
  void drain_slice(const catalog::Catalog& catalog);

  void on_batch_written() { drained_keys_.clear(); }

 private:
  struct OpenTransaction {
    std::vector<catalog::StorageId> staged_storage_ids;
    std::vector<catalog::StorageId> new_storage_ids;
    std::string catalog_changes;
  };

  bool has_staged_keys(const storage::KeyRange& range) const;
  bool is_storage_readable(const catalog::Catalog& catalog, catalog::StorageId storage_id) const;
  void drain_staged_key(std::string_view key);
  OpenTransaction take_open_transaction(Lsn begin_lsn, Lsn lsn);
  void save_overlay(const Overlay& overlay);

  const storage::Store& store_;
  storage::Batch& batch_;
  ValueReclaimer& values_;
  NotificationHub& notifications_;
  BlockInserter& blocks_;
  std::map<Lsn, OpenTransaction> open_transactions_;  // By begin LSN.
  std::vector<Overlay> overlays_;                     // In commit order.
  absl::flat_hash_set<std::string> drained_keys_;     // By drain_key, in the unwritten batch.
};

}  // namespace walshift::transaction
