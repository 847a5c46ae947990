#pragma once

#include <deque>

#include "transaction/block_run.h"
#include "transaction/bulk/entry_sorter.h"
#include "transaction/transaction.h"

namespace walshift::transaction {

// Inserts the rows of one statement as sorted blocks (journal/bulk-inserts.md). Workers encode
// batches of rows. The keys of a storage that ascend are checked and locked batch by batch. Any
// others are sorted first, and are checked, locked and readable only after finish_load.
//
// For the transaction's task, except that each Batch is filled by any one thread.
class RowLoader {
 public:
  class Batch;

  // Returns false if the rows of `table` need RowWriter::insert_row.
  static bool can_load_table(Transaction& transaction, const catalog::Table& table);

  // The transaction has spilled. At most `batch_count` batches are filled at a time. Before an
  // error for a row, `position` is set to the one that the row was added with. The arguments must
  // outlive the loader.
  RowLoader(Transaction& transaction, const catalog::Table& table, size_t batch_count,
            uint64_t& position);
  ~RowLoader();

  // Empties the batch `batch_index`, for up to `row_count` rows that follow all earlier ones.
  Batch& start_batch(size_t batch_index, size_t row_count);

  // Takes the finished batches in the order of their start. Both throw 23505, and can wait for
  // locks.
  void add_batch(const Batch& batch);
  void finish_load();

  // Must precede the insertion of a row that `batch` has not accepted.
  void prepare_rejected_row(const Batch& batch, size_t row_index);

 private:
  // The table or one index.
  struct Target {
    const catalog::Index* index = nullptr;  // Null for the table.
    catalog::StorageId storage_id = 0;
    bool is_unique = false;
    bool has_deferred_entries = false;  // Among the added batches.
    std::optional<EntrySorter> sorter;  // Created under sorter_mutex_. Has an input per batch.
  };
  using RowFinder =
      absl::FunctionRef<std::string_view(size_t entry_index, std::string_view row_key)>;

  void merge_entries(Target& target);
  void add_run(const Target& target, const BlockRun& run, std::span<const uint64_t> positions,
               bool is_sparse, RowFinder find_row);
  bool try_add_blocks(const Target& target, const BlockRun& run, bool is_sparse);
  bool has_stored_key(const Snapshot& snapshot, const BlockRun& run) const;
  [[noreturn]] void throw_duplicate(const Target& target, std::string_view key,
                                    std::string_view value, size_t entry_index, RowFinder find_row);
  size_t choose_block_size();

  Transaction& transaction_;
  TransactionContext& context_ = transaction_.get_context();
  const catalog::Table& table_;
  SpillDirectory& directory_;
  uint64_t& position_;
  std::deque<Target> targets_;
  std::vector<std::unique_ptr<Batch>> batches_;
  Mutex sorter_mutex_;
};

class RowLoader::Batch {
 public:
  Batch(RowLoader& loader, size_t index);

  // Returns false, and has no effect, for a row that needs RowWriter::insert_row. No row may follow
  // that one. The same holds if it throws.
  bool try_add_row(const RowValues& values, uint64_t position);

  // Returns the bytes of the rows and their keys.
  size_t get_size() const { return bytes_.size(); }
  size_t get_row_count() const { return row_count_; }
  void discard_rows() { row_count_ = 0; }

  // Must follow the last row. Blocks the thread.
  void finish_batch();

 private:
  friend class RowLoader;

  struct Entry {
    uint32_t row_index;
    uint32_t offset;  // In bytes_, of the key and then the value.
    uint32_t key_size;
    uint32_t value_size;
  };

  // What the batch has for one target.
  struct Part {
    std::unique_ptr<IndexEvaluator> evaluator;
    std::vector<Entry> entries;  // Those from row_count_ on are invalid.
    bool is_ascending = true;
    BlockRun run;  // Empty if the entries are in the sorter.
  };

  std::string_view get_key(const Entry& entry) const {
    return {bytes_.data() + entry.offset, entry.key_size};
  }
  std::string_view get_value(const Entry& entry) const {
    return {bytes_.data() + entry.offset + entry.key_size, entry.value_size};
  }
  bool try_add_entry(Part& part, size_t offset, size_t key_size, bool must_ascend);
  void add_to_sorter(size_t target_index) const;

  RowLoader& loader_;
  const size_t index_;
  std::vector<Part> parts_;
  std::string bytes_;
  std::vector<uint64_t> positions_;  // By row.
  std::vector<int64_t> row_ids_;     // By row, without a primary key.
  size_t row_count_ = 0;
  size_t block_size_ = 0;
  bool keeps_row_order_ = false;
};

}  // namespace walshift::transaction
