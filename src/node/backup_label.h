#pragma once

#include <set>
#include <vector>

#include "common/clock.h"
#include "common/file.h"

// The file that distinguishes a backup from a seed. The functions block on the disk.
namespace walshift::node {

struct BackupLabel {
  WallTime time = 0;  // No commit in the backup's row store is later.
  // The files that the node did not send, because the client has them in an earlier backup.
  std::vector<Path> omitted_paths;
};

inline Path get_backup_label_path(const Path& directory) { return directory / "backup_label"; }

// Returns nullopt for a backup of release 0.1.0.
std::optional<BackupLabel> read_backup_label(const Path& directory);

// Returns a number that identifies an immutable file among those of all nodes and clusters, from a
// small part of it. Returns nullopt for any other file.
std::optional<uint64_t> compute_file_fingerprint(const Path& directory, const Path& relative_path);

// Removes the files with `known_fingerprints` from a copy of a node's files, and adds the label.
void label_backup(const Path& directory, const std::set<uint64_t>& known_fingerprints);

}  // namespace walshift::node
