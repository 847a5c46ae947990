#pragma once

#include "disk/ledger.h"
#include "storage/sorted_block.h"
#include "transaction/context.h"
#include "transaction/record/load_record.h"

namespace walshift::transaction {

// Fills a storage through the WAL (record/load_record.h), at the rate that leaves other commits
// undisturbed. The end of the transaction erases the storage unless the catalog then has it.
// Requires cluster version 4. Not thread-safe.
class LoadWriter {
 public:
  // `context` must outlive the writer. `expected_size` estimates the bytes of all blocks. Throws
  // 53100 if their files would not fit.
  LoadWriter(TransactionContext& context, catalog::StorageId storage_id, uint64_t expected_size);

  // `key` must follow all earlier ones, including those of previous terms. Returns true if it has
  // appended a record, which never has this entry.
  bool add_entry(std::string_view key, std::string_view value);

  const std::string& get_last_key() const { return last_key_; }

  // Returns when new snapshots of this node have all entries.
  void complete_load();

 private:
  void append_block();
  void apply_step(LoadStep step);

  TransactionContext& context_;
  const catalog::StorageId storage_id_;
  storage::SortedBlockWriter block_;
  std::string last_key_;
  const uint64_t expected_size_;
  uint64_t record_count_ = 0;
  disk::Reservation file_reservation_;
};

}  // namespace walshift::transaction
