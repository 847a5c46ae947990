#pragma once

#include <optional>

#include "wal/wal.h"

namespace walshift::wal {

// Reads committed records in order. The caller keeps them retained. Not thread-safe.
class Reader {
 public:
  // `start_lsn` is a record boundary.
  Reader(const Wal& wal, Lsn start_lsn) : wal_(wal), lsn_(start_lsn) {}

  // Returns the next record, or nullopt at the record boundary `limit_lsn`. Its payload is valid
  // until the next call. Throws like Wal::read_batch.
  std::optional<Record> read_record(Lsn limit_lsn);

  // The start of the next record.
  Lsn get_lsn() const { return lsn_; }

 private:
  const Wal& wal_;
  Lsn lsn_;
  Batch batch_;
  RecordIterator records_ = batch_.iterate_records();
};

}  // namespace walshift::wal
