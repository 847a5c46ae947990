#pragma once

#include "archive/archive_file.h"

namespace walshift::archive {

// The end of a cluster's log, such as that of a backup.
struct LogEnd {
  uint64_t system_identifier = 0;
  wal::LogPosition position;
  uint64_t last_record_checksum = 0;  // 0 if it is unknown.
};

// Reads the archived WAL that continues a log. Where a forced primary has replaced WAL, it follows
// the newest history that includes the log. Blocks on the disk. Not thread-safe.
class ArchiveReader {
 public:
  // Uses the union of `archive_directories`. Throws 55000 if they are of another cluster or
  // history.
  ArchiveReader(std::vector<Path> archive_directories, LogEnd start);

  // Returns the next records, or nullopt at the end of the archive. Throws 58P01 at a gap, XX001 if
  // every file with the records is damaged, and 55000 for a file of another cluster or history.
  std::optional<wal::Batch> read_batch();

 private:
  void load_files();
  void select_history();
  wal::Batch read_file_suffix(const ArchiveFile& file);
  std::optional<wal::Batch> read_next_file();

  const std::vector<Path> archive_directories_;
  LogEnd end_;                      // Of the records so far.
  std::vector<ArchiveFile> files_;  // The unread ones, by descending start_lsn.
};

}  // namespace walshift::archive
