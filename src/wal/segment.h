#pragma once

#include <functional>
#include <vector>

#include "common/file.h"
#include "wal/batch.h"

namespace walshift::wal {

// Bounds the duration of one sync, so that a slow disk can be told from a stalled one.
inline constexpr size_t kMaxUnsyncedSize = size_t{4} << 20;

// One WAL file, named after its first LSN: a header, whole records, a trailer, then zeros.
//
// The trailer states how far the log had been synced when it was written, and the next write
// replaces it. With it, recovery tells corruption of synced records from a torn write. An
// interrupted write can leave a row's bytes last in the file, so from cluster version 3 on the
// trailer's checksum includes its position and a random key that clients do not know.
//
// Reading is thread-safe; one thread at a time writes.
class Segment {
 public:
  // Both are kInvalidLsn if the segment has no valid trailer.
  struct Trailer {
    Lsn end_lsn = kInvalidLsn;  // Of the records that precede it.
    Lsn synced_lsn = kInvalidLsn;
  };

  static Path get_path(const Path& directory, Lsn start_lsn);

  // Returns whether the file is long enough for the records up to `end_lsn`.
  static bool can_reach(const Path& directory, Lsn start_lsn, Lsn end_lsn);

  // Returns the start LSNs of the segments in `directory`, ascending.
  static std::vector<Lsn> list_segments(const Path& directory);
  static void create(const Path& directory, Lsn start_lsn);
  static void remove(const Path& directory, Lsn start_lsn);

  Segment(const Path& directory, Lsn start_lsn, File::Mode mode);

  // Returns the valid records from `start_lsn`: at most `max_size` bytes, or one larger record.
  // The batch is empty if no valid record starts there, or if that exceeds `max_record_size`.
  Batch read_records(Lsn start_lsn, size_t max_size, size_t max_record_size = SIZE_MAX) const;

  // Calls `visit` for each record up to the first invalid one, and returns the end of the last.
  // `start_lsn` defaults to that of the segment.
  Lsn scan_records(const std::function<void(const Record&)>& visit,
                   Lsn start_lsn = kInvalidLsn) const;

  Trailer find_trailer() const;
  Lsn find_synced_lsn() const { return find_trailer().synced_lsn; }

  // Returns whether the invalid record at `lsn`, which precedes the trailer, overlaps a sector that
  // its write may not have reached. Otherwise it became corrupt after it was written.
  bool is_torn_at(Lsn lsn) const;

  // Writes `records` at `start_lsn`, and a trailer with `synced_lsn`. Syncs and calls
  // `on_progress` after each kMaxUnsyncedSize bytes.
  void write_records(
      Lsn start_lsn, std::string_view records, Lsn synced_lsn,
      const std::function<void()>& on_progress = [] {});
  // Creates the log's key unless it has one. From then on, only trailers with that key count.
  void enable_trailer_key();

  void sync() { file_.sync(); }
  void sync_and_evict() { file_.sync_and_evict(); }

  // Allocates disk blocks for the records after `end_lsn`. Returns false if the disk is full.
  bool try_reserve_space(Lsn end_lsn);

  // Durably removes all that follows `end_lsn`, and syncs what precedes it.
  void truncate(Lsn end_lsn);

  Lsn get_start_lsn() const { return start_lsn_; }

 private:
  uint64_t get_offset(Lsn lsn) const;
  std::string read_bytes(uint64_t offset, size_t max_size) const;

  Path directory_;
  File file_;
  Lsn start_lsn_;
  uint64_t file_size_;
  uint64_t allocated_size_ = 0;
  uint64_t trailer_key_;  // For writing. Zero if there is none.
  std::string write_buffer_;
};

}  // namespace walshift::wal
