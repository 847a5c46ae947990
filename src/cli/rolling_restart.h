#pragma once

#include "cli/cluster_layout.h"

namespace walshift::cli {

// Restarts the selected nodes that run on this machine, with this program's binary.
void restart_cluster(const Path& data_directory, std::string_view node_name, std::string_view host);

}  // namespace walshift::cli
