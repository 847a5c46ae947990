#pragma once

#include "cli/cluster_layout.h"

// Chooses the hosts, zones and upstreams of new clusters.
namespace walshift::cli {

// Returns the host of each node of each cluster. The first node is the first primary.
std::vector<std::vector<Host>> place_clusters(const ClusterOptions& options);

// Returns the index of the node that cascades and that of its upstream, if there is such a node.
std::optional<std::pair<int, int>> choose_cascade(const std::vector<Host>& hosts);

// Returns why a cluster on `hosts` cannot survive the loss of every zone, or an empty string.
std::string find_placement_defect(const std::vector<Host>& hosts);

}  // namespace walshift::cli
