#pragma once

#include "storage/sorted_block.h"
#include "transaction/record/commit_record.h"
#include "wal/reader.h"

namespace walshift::transaction {

// Reads the entries of a committed chunked transaction from the WAL, in constant memory. The caller
// retains the WAL from the transaction's begin record. Not thread-safe.
class ChunkReader {
 public:
  // `commit_record` has the type kCommit, and need not outlive the reader.
  ChunkReader(const wal::Wal& wal, const wal::Record& commit_record,
              wal::ReadLimiter* limiter = nullptr);
  ChunkReader(const ChunkReader&) = delete;

  bool is_rich() const { return header_.xid != 0; }

  // All zero for a lean transaction.
  const CommitHeader& get_header() const { return header_; }

  // Returns nullopt after the last entry. The entry is valid until the next call. Yields, but
  // throws no interrupt. A kInsertBlock becomes one kInsert per row, or nothing for an index.
  std::optional<Entry> read_entry();

  // True between two records. The entries of the commit record come before those of the chunks.
  bool is_at_record_end() const { return entries_.is_at_end() && block_.is_at_end(); }

  // Requires is_at_record_end.
  void release_memory() { records_.release_memory(); }

  // A position inside the chunk of the last entry, which increases with each entry.
  Lsn get_entry_lsn() const { return entry_lsn_; }

 private:
  const Lsn begin_lsn_;
  const Lsn limit_lsn_;
  const std::string commit_body_;
  CommitRecordReader entries_;
  const CommitHeader header_;
  wal::Reader records_;
  Lsn entry_lsn_ = kInvalidLsn;
  storage::SortedBlockReader block_;
  Oid block_table_oid_ = kInvalidOid;
};

}  // namespace walshift::transaction
