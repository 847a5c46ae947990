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

class GapCache;

// Copies a range out of RocksDB on the calling thread. Not thread-safe. `database`, `gaps` and the
// snapshot of `options`, which `gaps` requires, must outlive it.
class ChunkSource {
 public:
  // One chunk steps over at most about twice this many deleted or overwritten entries, if it is
  // also the max_skippable_internal_keys of `options`. Its reader can then check for interrupts.
  static constexpr uint64_t kMaxSkippedCount = uint64_t{1} << 17;

  ChunkSource(rocksdb::DB& database, rocksdb::ReadOptions options, KeyRange range,
              Direction direction, GapCache* gaps = nullptr);
  ChunkSource(const ChunkSource&) = delete;
  ChunkSource& operator=(const ChunkSource&) = delete;

  // Replaces `chunk` with the next entries, of which only the last may pass `max_size` bytes. They
  // are valid only if get_status() is OK afterwards, or has_reached_skip_limit() is true.
  void read_chunk(size_t max_entry_count, size_t max_size, Chunk& chunk);

  rocksdb::Status get_status() const { return iterator_->status(); }
  bool is_exhausted() const { return !iterator_->Valid() && get_status().ok(); }

  // If this returns true, a new source must continue with what exclude_passed_keys leaves.
  bool has_reached_skip_limit() const { return get_status().IsIncomplete(); }

  // Removes from `range` the keys up to the last of `chunk`, the latest, and the skipped ones.
  void exclude_passed_keys(const Chunk& chunk, KeyRange& range) const;

  // Passes the gaps that the reads so far have found to `gaps`. Those reads must have succeeded.
  void report_gaps();

 private:
  void seek_segment(KeyRange segment, uint64_t max_skipped_count);
  KeyRange take_segment();
  void find_live_key(const Chunk* chunk);
  std::string get_skip_boundary() const;

  rocksdb::DB& database_;
  const rocksdb::ReadOptions options_;
  const KeyRange range_;
  const bool is_forward_;
  GapCache* const gaps_;

  // The range is read in segments, which lie between the known gaps.
  KeyRange segment_;
  KeyRange unread_range_ = range_;  // What follows segment_.
  rocksdb::Slice lower_bound_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;

  uint64_t skipped_count_ = 0;  // RocksDB's count for this thread, at the last live key.
  std::vector<KeyRange> found_gaps_;
};

}  // namespace walshift::storage
