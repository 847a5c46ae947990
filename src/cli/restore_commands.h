#pragma once

#include "archive/archive_reader.h"
#include "archive/recovery_target.h"
#include "cli/cluster_layout.h"

// The `walshift backup` commands that read a backup, and the archived WAL that follows it.
namespace walshift::cli {

struct RestoreSource {
  Path backup_directory;
  std::vector<Path> archive_directories;
  archive::RecoveryTarget target;
};

archive::LogEnd read_backup_end(const Path& backup_directory);

// Throws whatever a restore from `source` would, and writes nothing.
void verify_backup(const RestoreSource& source);

// Creates a stopped cluster. All nodes get the data, or with `options.hosts` the first.
// `data_directory` must have no cluster, and has none after a failure.
void restore_backup(const RestoreSource& source, const Path& data_directory,
                    const ClusterOptions& options);

// Gives the data to a stopped, empty member of the cluster that the backup is from.
void seed_node(const RestoreSource& source, const Path& data_directory, std::string_view node_name);

}  // namespace walshift::cli
