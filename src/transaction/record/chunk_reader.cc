#include "transaction/record/chunk_reader.h"

namespace walshift::transaction {

ChunkReader::ChunkReader(const wal::Wal& wal, const wal::Record& commit_record,
                         wal::ReadLimiter* limiter)
    : begin_lsn_(wal::split_chunked_payload(commit_record.payload).begin_lsn),
      limit_lsn_(commit_record.start_lsn),
      commit_body_(wal::split_chunked_payload(commit_record.payload).body),
      entries_(commit_body_, !commit_body_.empty()),
      header_(entries_.get_header()),
      records_(wal, begin_lsn_, limiter) {}

std::optional<Entry> ChunkReader::read_entry() {
  while (true) {
    if (block_.read_entry()) {
      ++entry_lsn_;
      return Entry{EntryType::kInsert, block_table_oid_, block_.get_key(), block_.get_value()};
    }
    if (std::optional<Entry> entry = entries_.read_entry()) {
      if (entry->type != EntryType::kInsertBlock) {
        ++entry_lsn_;
        return entry;
      }
      block_table_oid_ = entry->table_oid;
      block_ = storage::SortedBlockReader(block_table_oid_ != kInvalidOid ? entry->value : "");
      continue;
    }
    runtime::yield_if_due(runtime::Interrupts::kNone);
    const std::optional<wal::Record> record = records_.read_record(limit_lsn_);
    if (!record) {
      return std::nullopt;
    }
    if (record->type != wal::RecordType::kChunk) {
      continue;
    }
    if (const auto [begin_lsn, body] = wal::split_chunked_payload(record->payload);
        begin_lsn == begin_lsn_) {
      entries_ = CommitRecordReader(body, false);
      entry_lsn_ = record->start_lsn;
    }
  }
}

}  // namespace walshift::transaction
