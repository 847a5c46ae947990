#pragma once

#include <string>
#include <vector>

#include "cli/backup_manifest.h"
#include "cli/sql_connection.h"
#include "common/identifiers.h"

namespace walshift::cli {

struct BackupContents {
  Lsn end_lsn = kInvalidLsn;  // Of the backup's WAL.
  Manifest known_entries;     // Of the files that need not be read again for the manifest.
};

// Copies the node of `connection` into `directory`, without the files of `known_fingerprints`. It
// opens further connections to `dsn`.
BackupContents download_backup(SqlConnection& connection, const std::string& dsn,
                               const std::vector<uint64_t>& known_fingerprints,
                               const Path& directory);

// Opens a replication connection without a statement timeout.
SqlConnection connect_for_backup(const std::string& dsn);

}  // namespace walshift::cli
