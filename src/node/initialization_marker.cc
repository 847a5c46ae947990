#include "node/initialization_marker.h"

#include "node/directory.h"
#include "replication/vote_file.h"

namespace walshift::node {

bool has_data(const Path& directory) {
  return exists(get_wal_directory(directory)) || exists(get_store_directory(directory));
}

void write_initialization_marker(const Path& marker_path) {
  if (!std::filesystem::exists(marker_path)) {
    write_file_atomically(marker_path, "");
    std::error_code error;  // Only a generated configuration has the file.
    resize_file(marker_path.parent_path() / kCreationTimeFileName, 0, error);
  }
}

void prevent_cluster_creation(const Path& directory) {
  // The first election needs every member to report term 0.
  if (replication::load_vote_file(directory).term == 0) {
    replication::save_vote_file(directory, {.term = 1, .is_recovering = true});
  }
}

void permit_cluster_creation(const Path& directory) {
  if (const auto vote = replication::load_vote_file(directory);
      vote.term == 1 && vote.is_recovering) {
    replication::save_vote_file(directory, {});
  }
}

}  // namespace walshift::node
