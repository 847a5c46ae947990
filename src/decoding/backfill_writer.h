#pragma once

#include "decoding/backfill_rows.h"
#include "decoding/change_values.h"

namespace walshift::decoding {

// Passes the transactions of a slot's backfill requests to a plugin. Not thread-safe. The
// constructor's arguments must outlive it.
class BackfillWriter {
 public:
  BackfillWriter(StreamState& state, OutputPlugin& plugin, ChangeValues& values)
      : state_(state), plugin_(plugin), values_(values) {}

  // `state.catalog` is that of `record`, whose payload is `command`. For a chunk, the caller then
  // calls continue_transaction, which does a bounded amount of work, until the transaction has
  // ended.
  void write_request(const wal::Record& record, const slot::Command& command);
  void continue_transaction();
  bool is_inside_transaction() const { return table_ != nullptr; }

  // For any record that the stream does not send.
  void skip_record(const wal::Record& record) {
    skip_backfill_record(state_.environment, record, rows_);
  }

  void release_memory();

 private:
  bool write_rows();
  void commit_transaction();

  StreamState& state_;
  OutputPlugin& plugin_;
  ChangeValues& values_;
  std::optional<BackfillRows> rows_;
  storage::CacheFillCounter fill_counter_ = 0;  // All chunks count as one scan.

  // Of the current chunk.
  BackfillTracker::Chunk chunk_;
  Lsn first_lsn_ = kInvalidLsn;
  const catalog::Table* table_ = nullptr;
  std::unique_ptr<storage::Iterator> iterator_;
  bool has_begun_ = false;
  types::Row row_;
};

}  // namespace walshift::decoding
