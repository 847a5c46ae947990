#pragma once

#include "cli/cluster_layout.h"

namespace walshift::cli {

// `walshift cluster slots`: every slot of every cluster, invalidated ones first, then by falling
// lag. Throws after printing if no node of some cluster answered.
void print_cluster_slots(const Path& data_directory, bool as_json);

}  // namespace walshift::cli
