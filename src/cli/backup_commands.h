#pragma once

#include "cli/cluster_layout.h"

// `walshift backup`. A backup is a seed (replication/reseed.h) and a manifest with the size and
// checksum of each file. The commands remove their output when they fail.
namespace walshift::cli {

// `output_directory` must be empty or missing.
void create_backup(const std::string& dsn, const Path& output_directory);

// The same for a stopped node, which needs no primary.
void create_offline_backup(const Path& node_directory, const Path& output_directory);

// Creates a stopped cluster whose first node has the data. `data_directory` must have no cluster.
void restore_backup(const Path& backup_directory, const Path& data_directory,
                    const ClusterOptions& options);

}  // namespace walshift::cli
