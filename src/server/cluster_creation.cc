#include "server/cluster_creation.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <chrono>
#include <ctime>

#include "archive/archive_file.h"
#include "node/initialization_marker.h"

namespace walshift::server {

bool is_cluster_initialized(const Path& configuration_path) {
  const Path directory = configuration_path.parent_path();
  return exists(node::get_initialization_marker_path(configuration_path)) ||
         (exists(directory / kBasePortFileName) && !exists(directory / kLayoutVersionFileName));
}

bool has_creation_expired(const Path& configuration_path) {
  constexpr std::chrono::seconds kCreationTimeout = std::chrono::days(1);
  // A generated cluster states its time, because a copy of a file has a new one.
  const Path time_path = configuration_path.parent_path() / node::kCreationTimeFileName;
  std::time_t creation_time = 0;
  if (struct stat status{}; exists(time_path)) {
    std::ignore = absl::SimpleAtoi(read_file(time_path), &creation_time);
  } else if (::stat(configuration_path.c_str(), &status) == 0) {
    creation_time = status.st_mtime;
  }
  return creation_time < std::time(nullptr) - kCreationTimeout.count();
}

bool has_archived_wal(const Path& archive_directory, uint64_t system_identifier) {
  std::error_code error;
  return !archive_directory.empty() &&
         exists(archive::get_cluster_directory(archive_directory, system_identifier), error);
}

Error make_missing_data_error(const Path& data_directory) {
  return Error(sql_state::kObjectNotInPrerequisiteState,
               "the cluster is not known to be new, but neither data_directory \"{}\" nor another "
               "member has data",
               data_directory.native())
      .with_hint(
          "Mount the volume, or restore a backup. For a new, empty cluster, see \"Missing data\" "
          "in docs/runbook.md.");
}

}  // namespace walshift::server
