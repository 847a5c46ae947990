#pragma once

#include "cli/cluster_layout.h"

// `walshift cluster`. `node_name` is as for select_nodes, and `host` as for select_host_nodes.
namespace walshift::cli {

// Like update_settings, and gives a node without a memory_budget its share of the machine.
bool update_start_settings(const std::vector<NodeLayout>& all_nodes, const NodeLayout& node,
                           std::map<std::string, std::string> settings = {});

// Writes the configuration of clusters on `options.hosts`. Throws if `data_directory` has a
// cluster.
void initialize_fleet(const Path& data_directory, const ClusterOptions& options);

void start_cluster(const Path& data_directory, const ClusterOptions& options,
                   std::string_view node_name, std::string_view host = {});

// Sends `node`, which is in `term`, a signed POST to `target`, and returns when it accepts writes.
void request_leadership(const NodeLayout& node, const std::string& target, Term term);

// Both make `node` the primary, and the second one says so.
void promote_node(const NodeLayout& node);
void switch_primary(const NodeLayout& node);

// Throws if a node that `node_name` or `host` selects may still run. Without either, it stops the
// nodes that run from `data_directory`.
void stop_cluster(const Path& data_directory, std::string_view node_name, std::string_view host);

}  // namespace walshift::cli
