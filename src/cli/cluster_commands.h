#pragma once

#include "cli/cluster_layout.h"

// `walshift cluster`. `node_name` is as for select_nodes, and `host` as for select_host_nodes.
namespace walshift::cli {

// Writes the configuration of clusters on `options.hosts`. Throws if `data_directory` has a
// cluster.
void initialize_fleet(const Path& data_directory, const ClusterOptions& options);

void start_cluster(const Path& data_directory, const ClusterOptions& options,
                   std::string_view node_name, std::string_view host = {});
void switch_primary(const Path& data_directory, std::string_view node_name);

// Recovers from the permanent loss of an election quorum. Prints what may be lost, and changes
// nothing unless `accepts_data_loss`.
void force_primary(const Path& data_directory, std::string_view node_name, bool accepts_data_loss);

void stop_cluster(const Path& data_directory, std::string_view node_name, std::string_view host);

}  // namespace walshift::cli
