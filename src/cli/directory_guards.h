#pragma once

#include "common/file.h"

namespace walshift::cli {

// Makes other walshift commands wait for a directory while this object lives. Not reentrant.
class DirectoryLock {
 public:
  explicit DirectoryLock(const Path& directory);
  ~DirectoryLock();
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

 private:
  const int descriptor_;
};

// Throws if this process runs as root and `directory` belongs to another user, who could not open
// the files that it creates there. `directory` need not exist.
void check_directory_owner(const Path& directory);

// The same for a node's data_directory, or for its parent if it does not exist.
void check_node_directory_owner(const Path& directory);

}  // namespace walshift::cli
