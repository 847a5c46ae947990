#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "storage/batch.h"
#include "transaction/snapshot.h"

namespace walshift::transaction {

class StatisticsRegistry;

struct BlockSummary {
  catalog::StorageId storage_id = 0;
  storage::KeyRange range;  // The smallest with all keys.
  uint64_t entry_count = 0;
};

// Throws XX001 unless the sorted `block` has ascending keys of one table or index.
BlockSummary summarize_block(std::string_view block);

// Applies the kInsertBlock entries of chunked transactions (journal/bulk-inserts.md). Their keys go
// straight to their tables, mostly as ingested files, and need no drain. All values of a
// transaction have the LSN of its first, empty block, which snapshots hide until the commit, or
// until the keys of an aborted transaction are erased again. For one thread.
//
// As with LoadTracker, the store's applied LSN can pass blocks that are not yet in the store, so
// redo adds those of an open transaction again.
class BlockInserter {
 public:
  // The arguments must outlive it.
  BlockInserter(const storage::Store& store, storage::Batch& batch, StatisticsRegistry& statistics);

  // For an empty block, whose record ends at `lsn`. After a transaction's first, write the batch
  // and publish the hidden versions before the next record.
  void mark_boundary(Lsn begin_lsn, Lsn lsn);
  // Set `must_follow_batch` if the batch can have a mutation of a key of `block`.
  void add_block(Lsn begin_lsn, std::string_view block, const BlockSummary& summary,
                 bool must_follow_batch);
  void finish_chunk(Lsn begin_lsn);
  // For a record that precedes the store's applied LSN.
  void redo_chunk(Lsn begin_lsn, std::string_view entries);

  // Waits for the transaction's files.
  void commit_transaction(Lsn begin_lsn);
  void abort_transaction(Lsn begin_lsn);
  void abort_open_transactions();
  // Must precede that if the WAL may have lost committed records. The store can then have files of
  // blocks that replay has not seen, in any storage of `catalog`.
  void extend_open_transactions(const catalog::Catalog& catalog);

  bool has_blocks(Lsn begin_lsn, catalog::StorageId storage_id) const;
  std::vector<HiddenVersion> list_hidden_versions() const;

  bool has_aborted_keys() const;
  // Erases the next few hundred of them. The batch must be empty.
  void erase_aborted_slice(absl::FunctionRef<bool(catalog::StorageId)> is_storage_readable);

 private:
  struct Target {
    storage::KeyRange range;  // Has all inserted keys that are not erased yet.
    uint64_t entry_count = 0;
    std::string file_end_key;  // Above the keys of the ingester's open file. Not stored.
  };

  struct Transaction {
    HiddenVersion version;
    std::map<catalog::StorageId, Target> targets;
  };

  void ingest_block(Lsn begin_lsn, std::string_view block, const BlockSummary& summary);
  bool overlaps_aborted_keys(const BlockSummary& summary) const;
  void save_transaction(Lsn begin_lsn);
  void remove_transaction(Lsn begin_lsn);

  const storage::Store& store_;
  storage::Batch& batch_;
  StatisticsRegistry& statistics_;
  std::map<Lsn, Transaction> transactions_;  // By begin LSN.
};

// Returns the prefix of the FileIngester for the blocks of one transaction and storage.
std::string make_block_prefix(Lsn begin_lsn, catalog::StorageId storage_id);

}  // namespace walshift::transaction
