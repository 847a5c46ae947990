#pragma once

#include <atomic>
#include <map>
#include <set>

#include "catalog/objects.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {

// The applier's state of external values: stores them, and erases those that nothing needs.
//
// A value belongs to one field of one row. The commit that replaces the field, or deletes the row
// or its storage, retires the value, so no later WAL refers to it. The value then waits in a queue
// until this node's slots have confirmed that commit. Snapshots do not delay the erasure, because
// the store keeps what they can read. The store has all of this state, and so has each seed and
// backup. See journal/external-values.md.
//
// For the applier thread, except where noted. Methods only add to `batch`.
class ValueReclaimer {
 public:
  ValueReclaimer(const storage::Store& store, storage::Batch& batch);

  // Call this for each entry of a record, and then finish_commit or finish_chunk. Each `lsn` is the
  // end of the record.
  void apply_entry(const Entry& entry, Lsn lsn);
  void finish_commit(Lsn lsn) {
    added_values_.clear();
    if (!retired_values_.entries.empty()) [[unlikely]] {
      queue_retired_values(lsn);
    }
  }
  void finish_chunk(Lsn begin_lsn, Lsn lsn);

  // An abort retires the values that the chunks have added.
  void end_chunked_transaction(Lsn begin_lsn, Lsn lsn, bool is_committed);
  void abort_open_transactions(Lsn lsn);

  // Declares that a slot delivers rows of the storage as of `lsn`, in a chunk of a backfill.
  void retain_storage(catalog::StorageId storage_id, Lsn lsn);
  bool is_storage_retained(catalog::StorageId storage_id) const {
    return backfill_lsns_.contains(storage_id);
  }

  // Erases the rows of a dropped storage. While a slot may need them, they are queued like values.
  void retire_storage(catalog::StorageId storage_id, Lsn lsn);

  // Returns false if reclaim_slice can have nothing to do before another record is applied.
  bool has_pending_work() const {
    return get_oldest_retired_lsn() != kMaxLsn || !compactable_ids_.empty();
  }

  // Erases the next few hundred released values, or starts the requested compactions. Returns false
  // if there was nothing to do. The batch must be empty, and `lsn` is the store's applied LSN.
  bool reclaim_slice(Lsn lsn);

  // The remaining methods are thread-safe.

  // Declares that no transaction that ends at or before `lsn` will be decoded, even after a crash.
  void release_values(Lsn lsn) { released_lsn_ = lsn; }

  // Once the released values are erased, compacts the storages that consist largely of erased ones.
  void request_compaction() { is_compaction_requested_ = true; }

  // The commit LSN at the front of the queue, or kMaxLsn, and the bytes of the queue's values.
  Lsn get_oldest_retired_lsn() const { return oldest_retired_lsn_; }
  uint64_t get_retired_size() const { return retired_size_; }

  // A transaction that ends at or before this LSN may refer to an erased value.
  Lsn get_reclaimed_lsn() const { return reclaimed_lsn_; }

 private:
  enum class ItemKind : uint8_t { kValues, kCommittedChunks, kAbortedChunks, kStorage, kRows };

  struct ValueList {
    void add_value(std::string_view key, uint64_t value_size);
    void clear() {
      entries.clear();
      size = 0;
    }

    std::string entries;  // The key and the size of each value.
    uint64_t size = 0;
  };

  // The bytes of a storage's values.
  struct Usage {
    uint64_t stored_size = 0;
    uint64_t erased_size = 0;  // Since the last compaction.
  };

  // The bytes of the values that the chunks of an open transaction have added and retired.
  struct OpenTransaction {
    uint64_t added_size = 0;
    uint64_t retired_size = 0;
  };

  void queue_retired_values(Lsn lsn);
  void queue_item(Lsn lsn, ItemKind kind, uint64_t id, uint64_t size,
                  std::string_view entries = {});
  void reclaim_queue(Lsn released_lsn, size_t max_count, Lsn lsn);
  bool reclaim_item(ItemKind kind, uint64_t id, std::string_view entries, Lsn lsn);
  bool reclaim_chunks(Lsn begin_lsn, bool is_committed, Lsn lsn);
  void erase_values(std::string_view entries, Lsn lsn);
  void erase_rows(catalog::StorageId storage_id, Lsn lsn);
  void save_usage(catalog::StorageId storage_id, Lsn lsn);
  void save_queue_state(Lsn lsn);

  const storage::Store& store_;
  storage::Batch& batch_;
  std::map<catalog::StorageId, Usage> usages_;
  std::set<catalog::StorageId> compactable_ids_;
  std::map<catalog::StorageId, Lsn> backfill_lsns_;   // Of the last retain_storage.
  std::map<Lsn, OpenTransaction> open_transactions_;  // By begin LSN. Only those with values.

  // Of the current record.
  ValueList added_values_;
  ValueList retired_values_;

  size_t added_count_ = 0;      // Since the last slice.
  ptrdiff_t slice_budget_ = 0;  // The number of keys that the current slice may still erase.
  std::string next_chunk_key_;  // Where reclaim_chunks continues, without skipping tombstones.

  std::atomic<Lsn> released_lsn_ = kInvalidLsn;
  std::atomic<bool> is_compaction_requested_ = false;
  std::atomic<Lsn> oldest_retired_lsn_ = kMaxLsn;
  std::atomic<uint64_t> retired_size_ = 0;
  std::atomic<Lsn> reclaimed_lsn_ = kInvalidLsn;
};

}  // namespace walshift::transaction
