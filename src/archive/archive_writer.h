#pragma once

#include <set>

#include "archive/archive_file.h"
#include "wal/wal.h"

namespace walshift::archive {

// Continues an archive with a node's WAL. Its only durable state is the archive itself, so it
// works alike for a private directory and for one that other nodes write too. Each access to the
// archive can be interrupted, even if it hangs. Not thread-safe.
class ArchiveWriter {
 public:
  // `wal` must outlive the writer.
  ArchiveWriter(const Path& archive_directory, uint64_t system_identifier, wal::Wal& wal);

  // Lists the archive, and returns the LSN up to which it has the node's retained WAL. Throws 55000
  // if its directory is missing, or has WAL that this cluster cannot have written.
  Lsn find_end_lsn(Lsn commit_lsn, bool is_primary);

  // Writes one file with the next records before `commit_lsn`, which must exceed the result of
  // find_end_lsn. Returns the end of the file.
  Lsn append_file(Lsn commit_lsn);

  // Returns the start of the WAL that the next file will have, or kInvalidLsn if that is unknown.
  Lsn get_required_lsn() const { return idle_header_ ? idle_header_->start_lsn : end_lsn_; }

  // Returns whether the next file follows WAL that neither the archive nor the node has.
  bool is_after_gap() const { return is_after_gap_; }

 private:
  std::vector<ArchiveFile> list_archive(std::optional<WallTime> min_write_time);
  void check_history(const ArchiveFile& file) const;
  void adopt_file(const ArchiveFile& file, const std::set<Path>& hour_directories);
  void restart_search(const std::vector<ArchiveFile>& files, Lsn oldest_lsn);
  Lsn follow_files(Lsn commit_lsn, bool is_primary);

  const Path directory_;
  const uint64_t system_identifier_;
  wal::Wal& wal_;
  WallTime listing_time_ = 0;
  Lsn end_lsn_ = kInvalidLsn;
  std::optional<ArchiveFile> last_file_;  // Ends at end_lsn_.
  uint64_t last_record_checksum_ = 0;
  // That of last_file_ if the next file replaces it, so that an idle cluster adds few files.
  std::optional<ArchiveHeader> idle_header_;
  bool is_after_gap_ = false;
};

}  // namespace walshift::archive
