#pragma once

#include "cli/cluster_layout.h"

// The `walshift cluster` commands that change the members of a running cluster. Each can be
// repeated after an interruption.
namespace walshift::cli {

struct NodeAddition {
  std::string cluster_name;  // May be empty if there is one cluster.
  std::string host;          // Empty for this machine, on which the node is also started.
  std::string upstream;      // Empty for the primary.
  consensus::MemberChange properties;
};

void add_node(const Path& data_directory, const NodeAddition& addition);
void alter_node(const Path& data_directory, std::string_view node_name,
                const consensus::MemberChange& change);
void remove_node(const Path& data_directory, std::string_view node_name);

// Removes every member of the cluster of `node` that does not answer.
void remove_absent_nodes(const Path& data_directory, const NodeLayout& node);

}  // namespace walshift::cli
