#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "decoding/decoder.h"
#include "runtime/wait.h"
#include "transaction/record/commit_record.h"
#include "wal/batch.h"

namespace walshift::decoding {

// The memory of all batches of a node.
struct SharedBatchMemory {
  const size_t max_size;
  std::atomic<size_t> size = 0;
};

// Consecutive WAL records that the streams of a node read together. It is parsed once, and keeps
// what the first stream derives from it for the others: decoded rows, messages, and the output of
// whole ranges (journal/shared-decoding.md). Streams that miss the same row or message at the same
// time each compute it. Thread-safe.
class SharedBatch {
 public:
  enum class RecordKind : uint8_t {
    kIgnored,     // No stream has output for it, or a state that depends on it.
    kRowChanges,  // A transaction with only row changes, under get_catalog().
    kOther,
  };

  struct Record {
    wal::Record contents;
    RecordKind kind = RecordKind::kOther;
    bool has_origin = false;
    transaction::CommitHeader header;
    uint32_t first_change_index = 0;
    uint32_t change_count = 0;
  };

  struct Rows {
    types::Row old_row;
    types::Row new_row;
  };

  struct Change {
    const catalog::Table* table;
    Lsn lsn;
    uint64_t key_hash;  // From slot::hash_row_key.
    transaction::Entry entry;
    std::string_view erased_key;  // The old key of a key update.
  };

  // The framed messages of the records from some index up to `end_index`.
  struct Output {
    size_t end_index = 0;
    size_t last_message_index = 0;  // The record of the last message, unless `bytes` is empty.
    WallTime send_time = 0;         // In the frames.
    OutputDependencies dependencies;
    std::string bytes;
  };

  struct TransactionTotals {
    size_t count = 0;
    size_t payload_size = 0;
  };

  // Copies the applied `records`, up to the first one that changes the catalog.
  SharedBatch(const wal::Batch& records, const catalog::History& history,
              std::shared_ptr<SharedBatchMemory> memory);
  SharedBatch(const SharedBatch&) = delete;
  SharedBatch& operator=(const SharedBatch&) = delete;
  ~SharedBatch();

  Lsn get_start_lsn() const { return records_.front().contents.start_lsn; }
  Lsn get_end_lsn() const { return records_.back().contents.end_lsn; }
  const catalog::CatalogPtr& get_catalog() const { return catalog_; }
  size_t get_memory_size() const { return memory_size_; }

  std::span<const Record> get_records() const { return records_; }
  size_t find_record_index(Lsn start_lsn) const;
  std::span<const Change> get_changes(const Record& record) const {
    return std::span(changes_).subspan(record.first_change_index, record.change_count);
  }
  // Of the rich transactions among the records from `index` up to `end_index`.
  TransactionTotals count_transactions(size_t index, size_t end_index) const;

  // Each find method returns null until the add method has stored a result, which that does not do
  // if memory is short. `format_id` and `variant` identify all that determines the bytes.
  const Rows* find_rows(const Change& change) const { return get_results(change).rows; }
  const Rows* add_rows(const Change& change, Rows& rows) const;
  const std::string* find_message(const Change& change, uint64_t format_id,
                                  std::string_view variant) const;
  void add_message(const Change& change, uint64_t format_id, std::string_view variant,
                   std::string_view bytes) const;

  // If this returns null, the caller must call add_output soon, with an `end_index` of `index` if
  // it has nothing to share. Later callers can wait briefly for that.
  std::shared_ptr<const Output> claim_output(uint64_t format_id, size_t index) const;
  void add_output(uint64_t format_id, size_t index, Output output) const;

 private:
  struct Message {
    uint64_t format_id;
    std::string variant;
    std::string bytes;
    const Message* next = nullptr;
  };

  // Owns what it points to.
  struct ChangeResults {
    std::atomic<const Rows*> rows = nullptr;
    std::atomic<const Message*> messages = nullptr;
  };

  struct OutputEntry {
    std::shared_ptr<const Output> output;
    bool is_claimed = true;
  };

  RecordKind parse_transaction(Record& record);
  ChangeResults& get_results(const Change& change) const {
    return results_[&change - changes_.data()];
  }
  bool try_reserve_memory(size_t size) const;

  const std::string bytes_;
  const catalog::CatalogPtr catalog_;
  const std::shared_ptr<SharedBatchMemory> memory_;
  std::vector<Record> records_;
  std::vector<TransactionTotals> totals_;  // Before each record, and after the last.
  std::vector<Change> changes_;
  mutable std::vector<ChangeResults> results_;  // Of each change.
  mutable std::atomic<size_t> memory_size_ = 0;

  mutable Mutex mutex_;
  mutable absl::flat_hash_map<std::pair<uint64_t, size_t>, OutputEntry> outputs_ GUARDED_BY(mutex_);
  mutable runtime::WaitQueue output_added_ GUARDED_BY(mutex_);
};

}  // namespace walshift::decoding
