#pragma once

#include <map>
#include <vector>

#include "common/file.h"

// The file that completes a backup, with the size and checksum of each other file.
namespace walshift::cli {

struct ManifestEntry {
  uint64_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const ManifestEntry&) const = default;
};

using Manifest = std::map<Path, ManifestEntry>;  // By relative path.

inline Path get_manifest_path(const Path& directory) { return directory / "backup_manifest"; }

ManifestEntry compute_manifest_entry(const Path& path);

// Reads the files in `directory`, except for those of `known_entries`.
void write_manifest(const Path& directory, const Manifest& known_entries);

// Throws 58P01 if `directory` is not a complete backup.
Manifest read_manifest(const Path& directory);

// These throw XX001 for a missing or damaged file. The first does not read the row store. The copy
// is durable. `store_directories` get only the row store, from the same read.
void verify_backup_metadata(const Path& backup_directory);
void verify_backup_files(const Path& backup_directory);
void copy_backup_files(const Path& backup_directory, const Path& output_directory,
                       const std::vector<Path>& store_directories);

// Copies the files under `directory` durably into each of `output_directories`.
void copy_directory(const Path& directory, const std::vector<Path>& output_directories);

// Ignores errors, because it runs while another one is being reported.
void remove_contents(const Path& directory);

}  // namespace walshift::cli
