#pragma once

#include "common/clock.h"
#include "wal/batch.h"
#include "wal/term_history.h"

// The files of a WAL archive: SYSTEM_IDENTIFIER/HOUR/START-END-TERM.walz. A file has committed
// records and never changes. Files may overlap, so any number of nodes can write to one directory
// without a lock. The functions block on the disk, and a failed sync is an ordinary error.
namespace walshift::archive {

// What the name of a file states.
struct ArchiveFile {
  Path path;
  Lsn start_lsn = kInvalidLsn;
  wal::LogPosition end;
};

// Copies of one node directory continue with the same term, so equal positions do not prove equal
// logs. The checksums (wal::compute_record_checksum) tell such logs apart.
struct ArchiveHeader {
  uint64_t system_identifier = 0;
  Lsn start_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;
  uint64_t previous_record_checksum = 0;  // 0 if the writer did not have that record.
  uint64_t last_record_checksum = 0;
  wal::TermHistory history;  // Up to end_lsn, without memberships.
};

// Returns the cluster's subdirectory of `archive_directory`, unless that is the subdirectory.
Path get_cluster_directory(const Path& archive_directory, uint64_t system_identifier);

// Returns the files by ascending start_lsn. It may omit those written before `min_write_time`.
// `cluster_directory` need not exist.
std::vector<ArchiveFile> list_files(const Path& cluster_directory,
                                    std::optional<WallTime> min_write_time = std::nullopt);

// Makes the files in `hour_directory` durable, including the entries that lead to it.
void sync_hour_directory(const Path& hour_directory);

// Compresses `records`, and creates their file atomically and durably. The parent of
// `cluster_directory` must exist.
ArchiveFile write_file(const Path& cluster_directory, const ArchiveHeader& header,
                       std::string_view records);

// Both throw XX001 for a damaged or renamed file, and 55000 for one of another cluster.
ArchiveHeader read_header(const ArchiveFile& file, uint64_t system_identifier);
std::pair<ArchiveHeader, wal::Batch> read_contents(const ArchiveFile& file,
                                                   uint64_t system_identifier);

// Removes the files that end before `lsn`, except for the newest file, and returns their number.
size_t remove_files_before(const Path& cluster_directory, Lsn lsn);

}  // namespace walshift::archive
