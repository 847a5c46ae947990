#pragma once

#include "common/error.h"
#include "common/file.h"

// Decides whether a node without data may start a new cluster (node/initialization_marker.h).
namespace walshift::server {

// Files of a cluster directory that `walshift cluster` has generated. Version 0.1.0 wrote only the
// first, and no initialization markers.
inline constexpr std::string_view kBasePortFileName = "base_port";
inline constexpr std::string_view kLayoutVersionFileName = "layout_version";

// Returns whether the cluster of the configuration file has, or may have, data somewhere.
bool is_cluster_initialized(const Path& configuration_path);

// Returns whether the configuration was written more than a day ago. It is then more likely the
// unmarked copy of one that has run than a new one.
bool has_creation_expired(const Path& configuration_path);

// Returns whether the cluster has written to `archive_directory`, which may be empty for none.
bool has_archived_wal(const Path& archive_directory, uint64_t system_identifier);

// Returns the error for a cluster that may not be created, and of which no node has data.
Error make_missing_data_error(const Path& data_directory);

}  // namespace walshift::server
