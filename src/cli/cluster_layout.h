#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/settings/configuration.h"

// The files under --data-directory. Each cluster has a directory with its credentials and, for
// each node, NAME.toml, NAME.log and the node directory NAME.
namespace walshift::cli {

// A cluster has 20 ports, and a node needs three: for clients, for peers and for HTTP.
inline constexpr int kPortsPerCluster = 20;
inline constexpr int kMaxNodeCount = kPortsPerCluster / 3;

enum class PortKind { kClient, kPeer, kHttp };

// Returns the distance from a cluster's base port to its first port of `kind`.
constexpr int get_port_offset(PortKind kind) { return static_cast<int>(kind) * kMaxNodeCount; }

struct ClusterOptions {
  int base_port = 5440;
  int node_count = 4;
  int cluster_count = 1;
  std::map<std::string, std::string> settings;
  std::vector<std::string> hosts;  // Empty for clusters on loopback.
};

struct NodeLayout {
  Path configuration_path;
  server::Configuration configuration;

  Path get_log_path() const { return Path(configuration_path).replace_extension("log"); }

  // Returns "CLUSTER/NODE".
  std::string get_qualified_name() const;

  std::string get_host() const;

  // Returns the first of the cluster's ports.
  int read_base_port() const;

  // Returns a libpq keyword string for the superuser.
  std::string format_dsn() const;
};

// Creates the clusters that do not exist, each atomically.
void create_missing_clusters(const Path& data_directory, const ClusterOptions& options);

// Returns the directories of the clusters in `data_directory`, which need not exist.
std::vector<Path> list_cluster_directories(const Path& data_directory);

// Throws if `data_directory` has a cluster.
void check_no_clusters(const Path& data_directory);

// Returns the nodes, ordered by cluster and name. Throws if there is none.
std::vector<NodeLayout> load_nodes(const Path& data_directory);

// Returns the nodes whose name or qualified name is `name`, or all if it is empty. Throws if there
// is none.
std::vector<NodeLayout> select_nodes(std::vector<NodeLayout> nodes, std::string_view name);

// Like select_nodes, but throws unless exactly one node matches.
NodeLayout select_one_node(const Path& data_directory, std::string_view node_name);

// Returns the nodes on `host`, or all if it is empty. Throws if there is none.
std::vector<NodeLayout> select_host_nodes(std::vector<NodeLayout> nodes, std::string_view host);

// Returns those of `nodes` that are in the same cluster as one of `selected_nodes`.
std::vector<NodeLayout> select_cluster_members(std::vector<NodeLayout> nodes,
                                               const std::vector<NodeLayout>& selected_nodes);

// Creates or replaces the node's configuration file.
void save_node(NodeLayout node);

// Writes `settings` into the node's file. Returns false if it had them already.
bool update_settings(const NodeLayout& node, const std::map<std::string, std::string>& settings);

}  // namespace walshift::cli
