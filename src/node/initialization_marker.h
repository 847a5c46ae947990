#pragma once

#include "common/file.h"

// A new cluster and one whose directories are all missing, as on unmounted volumes, look the same
// to its nodes. A marker file beside each node's configuration tells them apart.
namespace walshift::node {

// Beside generated configuration files: when they were written, in seconds since 1970. The file is
// emptied with the first marker, so that a loss of the markers does not permit a new cluster.
inline constexpr std::string_view kCreationTimeFileName = "created_at";

inline Path get_initialization_marker_path(Path configuration_path) {
  return configuration_path.replace_extension("initialized");
}

// Returns whether a node has created its WAL or its row store in `directory`.
bool has_data(const Path& directory);

// Records durably that the cluster has data. Does nothing if `marker_path` exists.
void write_initialization_marker(const Path& marker_path);

// Makes a node without data wait for a primary, instead of taking part in a first election. The
// caller has locked `directory`.
void prevent_cluster_creation(const Path& directory);

// Undoes that for a node whose WAL is empty, which is then like a new one.
void permit_cluster_creation(const Path& directory);

}  // namespace walshift::node
