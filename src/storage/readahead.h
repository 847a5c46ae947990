#pragma once

#include <list>

#include "common/clock.h"
#include "storage/chunk_source.h"

namespace walshift::storage {

// A distance between keys, which are read as big-endian fractions.
struct KeyDistance {
  // Returns `factor`, which is at most 128, times the distance from `first_key` up to `last_key`.
  static KeyDistance measure_keys(std::string_view first_key, std::string_view last_key,
                                  double factor);

  // Returns a key above `key`, or nullopt if the distance is zero or the sum overflows.
  std::optional<std::string> add_to_key(std::string key) const;

  uint64_t value = 0;
  size_t key_size = 0;  // The unit of `value` is the last byte of a key of this size.
};

// Reads a long range ahead of its caller, in adjacent segments that run in parallel on the I/O
// pool. The distance between the keys of one chunk predicts where the next segments end. A wrong
// prediction only costs parallelism, and a backward scan has none (journal/parallel-readahead.md).
// Not thread-safe. `database` must outlive it.
class Readahead {
 public:
  Readahead(rocksdb::DB& database, SnapshotPtr snapshot, KeyRange range, Direction direction);
  Readahead(const Readahead&) = delete;
  Readahead& operator=(const Readahead&) = delete;
  ~Readahead();  // Waits for the running segments.

  bool is_exhausted() const { return segments_.empty(); }

  // Replaces `chunk` with the next one, which may be empty. Requires !is_exhausted().
  void read_chunk(Chunk& chunk);

 private:
  struct Segment;

  void sample_write_rate();
  void start_segments(KeyDistance segment_width);
  void start_job(Segment& segment);
  void read_segment(Segment& segment) const;

  rocksdb::DB& database_;
  const SnapshotPtr snapshot_;
  const Direction direction_;
  TimePoint sample_time_ = get_monotonic_time();
  uint64_t sample_sequence_ = database_.GetLatestSequenceNumber();
  bool is_write_rate_high_ = sample_sequence_ > snapshot_->GetSequenceNumber();
  KeyRange unassigned_range_;  // What follows the last segment.
  Chunk spare_chunk_;          // Keeps its memory for the next job.
  // In scan order, each with a started job. It is the last member, so that the jobs end first.
  std::list<Segment> segments_;
};

}  // namespace walshift::storage
