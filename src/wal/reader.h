#pragma once

#include <optional>

#include "wal/wal.h"

namespace walshift::wal {

// Bounds the memory of readers.
class ReadLimiter {
 public:
  virtual ~ReadLimiter() = default;

  virtual size_t get_batch_size() const = 0;

  // Called before a record that exceeds the batch size is read. May wait.
  virtual void reserve_record(size_t record_size) = 0;
};

// Reads committed records in order. The caller keeps them retained. Not thread-safe.
class Reader {
 public:
  // `start_lsn` is a record boundary. `limiter`, if any, must outlive the reader.
  Reader(const Wal& wal, Lsn start_lsn, ReadLimiter* limiter = nullptr)
      : wal_(wal), limiter_(limiter), lsn_(start_lsn) {}

  // Returns the next record, or nullopt at the record boundary `limit_lsn`. Its payload is valid
  // until the next call. Throws like Wal::read_batch.
  std::optional<Record> read_record(Lsn limit_lsn);

  // The start of the next record.
  Lsn get_lsn() const { return lsn_; }

  // Continues at the record boundary `lsn`. Invalidates the last record.
  void skip_to(Lsn lsn) {
    release_memory();
    lsn_ = lsn;
  }

  // Invalidates the last record, and frees those that were read ahead.
  void release_memory() { batch_ = {}; }

 private:
  Batch read_batch(Lsn limit_lsn) const;

  const Wal& wal_;
  ReadLimiter* limiter_;
  Lsn lsn_;
  Batch batch_;
  RecordIterator records_ = batch_.iterate_records();
};

}  // namespace walshift::wal
