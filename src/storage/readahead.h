#pragma once

#include <list>

#include "storage/chunk_source.h"
#include "storage/key_distance.h"

namespace walshift::storage {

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

  void start_segments(KeyDistance segment_width);
  void start_job(Segment& segment);
  void read_segment(Segment& segment) const;

  rocksdb::DB& database_;
  const SnapshotPtr snapshot_;
  const Direction direction_;
  KeyRange unassigned_range_;  // What follows the last segment.
  Chunk spare_chunk_;          // Keeps its memory for the next job.
  // In scan order, each with a started job. It is the last member, so that the jobs end first.
  std::list<Segment> segments_;
};

}  // namespace walshift::storage
