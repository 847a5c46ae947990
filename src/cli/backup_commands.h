#pragma once

#include <vector>

#include "common/file.h"

// The `walshift backup` commands that create and remove backups. A backup is a seed
// (replication/reseed.h), a label and a manifest. The commands remove their output when they fail.
namespace walshift::cli {

// `output_directory` must be empty or missing. Unless `previous_directory` is empty, the files that
// the backup there has too become hard links instead of copies.
void create_backup(const std::string& dsn, const Path& output_directory,
                   const Path& previous_directory);

// A full backup of a stopped node, which needs no primary.
void create_offline_backup(const Path& node_directory, const Path& output_directory);

// Removes all but the `keep_count` newest backups of each cluster in `parent_directory`, and the
// archived WAL that precedes them.
void prune_backups(const Path& parent_directory, size_t keep_count,
                   const std::vector<Path>& archive_directories);

}  // namespace walshift::cli
