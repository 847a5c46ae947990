#include "server/cluster_creation.h"

#include "node/initialization_marker.h"

namespace walshift::server {

bool is_cluster_initialized(const Path& configuration_path) {
  const Path directory = configuration_path.parent_path();
  return exists(node::get_initialization_marker_path(configuration_path)) ||
         (exists(directory / kBasePortFileName) && !exists(directory / kLayoutVersionFileName));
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
