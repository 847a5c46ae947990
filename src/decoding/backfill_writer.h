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
  void write_request(const wal::Record& record, slot::Command command);
  void continue_transaction();
  bool is_inside_transaction() const { return table_ != nullptr; }

  void release_memory();

 private:
  void write_rows();
  void commit_transaction();

  StreamState& state_;
  OutputPlugin& plugin_;
  ChangeValues& values_;
  std::optional<BackfillRows> rows_;
  bool is_pass_complete_ = false;
  storage::CacheFillCounter fill_counter_ = 0;  // All chunks count as one scan.

  // Of the current chunk.
  slot::BackfillRequest chunk_;
  Lsn first_lsn_ = kInvalidLsn;
  const catalog::Table* table_ = nullptr;
  std::unique_ptr<storage::Iterator> iterator_;
  bool has_begun_ = false;
  types::Row row_;
};

}  // namespace walshift::decoding
