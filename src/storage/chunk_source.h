#pragma once

#include <rocksdb/db.h>

#include "storage/store.h"

namespace walshift::storage {

// Consecutive entries of a scan.
struct Chunk {
  // Both require an entry.
  std::string_view get_first_key() const;
  std::string_view get_last_key() const;

  std::string entries;  // Each is a key and a stored value, as by ByteWriter::write_string.
  size_t last_entry_offset = 0;
};

// Removes from `range` the keys that a scan in `direction` has passed when it is at `last_key`.
void exclude_read_keys(KeyRange& range, std::string_view last_key, Direction direction);

// Copies a range out of RocksDB on the calling thread. Not thread-safe. `database` and the snapshot
// of `options` must outlive it.
class ChunkSource {
 public:
  ChunkSource(rocksdb::DB& database, rocksdb::ReadOptions options, KeyRange range,
              Direction direction);
  ChunkSource(const ChunkSource&) = delete;
  ChunkSource& operator=(const ChunkSource&) = delete;

  // Replaces `chunk` with the next entries, of which only the last may pass `max_size` bytes. They
  // are valid only if get_status() is OK afterwards.
  void read_chunk(size_t max_entry_count, size_t max_size, Chunk& chunk);

  rocksdb::Status get_status() const { return iterator_->status(); }
  bool is_exhausted() const { return !iterator_->Valid(); }

 private:
  const KeyRange range_;
  const rocksdb::Slice lower_bound_ = range_.begin;
  const rocksdb::Slice upper_bound_ = range_.end;
  const bool is_forward_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

}  // namespace walshift::storage
