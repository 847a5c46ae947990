#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/hosts_file.h"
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
  std::vector<Host> hosts;         // Empty for clusters on loopback.
  std::vector<std::string> zones;  // Of each node on loopback, or empty.
  std::string name;                // Empty for generated names.
};

struct NodeLayout {
  Path configuration_path;
  server::Configuration configuration;

  Path get_log_path() const { return Path(configuration_path).replace_extension("log"); }

  // Returns cluster_name or, in place of a generated one, the name of the cluster's directory.
  std::string get_short_cluster_name() const;

  // Returns whether `name` is cluster_name or the name of the cluster's directory.
  bool is_in_cluster(std::string_view name) const;

  // Returns "CLUSTER/NODE", with the short name.
  std::string get_qualified_name() const;

  // Returns whether `name` is "NODE" or "CLUSTER/NODE", with either name of the cluster.
  bool has_name(std::string_view name) const;

  std::string get_host() const;

  // Returns whether the node has run from its data_directory on this machine.
  bool has_data() const;

  // Returns the first of the cluster's ports.
  int read_base_port() const;

  // Returns a libpq keyword string for the superuser.
  std::string format_dsn() const;

  // The same with the contents of password_file, which an operator can change without pgpass.
  std::string format_dsn_with_password() const;
};

std::string generate_secret();

// Writes the file pgpass, for libpq.
void write_passfile(const Path& cluster_directory, const std::string& password);

// Creates a certificate directory for the members of `configuration`.
void generate_certificates(const Path& directory, const server::Configuration& configuration);

// Exists from the start of `backup restore` until it succeeds.
inline Path get_restore_directory(const Path& data_directory) {
  return data_directory / "restore.tmp";
}

// Creates the clusters after the last one that exists, each atomically, and returns their
// directories. Throws if `data_directory` evidently was not meant for a new cluster.
std::vector<Path> create_missing_clusters(const Path& data_directory,
                                          const ClusterOptions& options);

// Returns the directories of the clusters in `data_directory`, which need not exist. Their names
// are "clusterN"; a copy such as "cluster1.bak" is not a cluster.
std::vector<Path> list_cluster_directories(const Path& data_directory);

// Throws if `data_directory` has a cluster.
void check_no_clusters(const Path& data_directory);

// Throws if `data_directory` has no cluster.
void check_clusters_exist(const Path& data_directory);

// Throws if root would create files for `nodes` that their owner could not open.
void check_file_owners(const std::vector<NodeLayout>& nodes);

// Returns the nodes, ordered by cluster and name. Throws if there is none, or if two directories
// have the same cluster_name. Ignores a file that is not named for its node_name.
std::vector<NodeLayout> load_nodes(const Path& data_directory);

// Returns the nodes whose name or qualified name is `name`, or all if it is empty. Throws if there
// is none.
std::vector<NodeLayout> select_nodes(std::vector<NodeLayout> nodes, std::string_view name);

// Like select_nodes, but throws unless exactly one node matches.
NodeLayout select_one_node(const Path& data_directory, std::string_view node_name);

// Returns the nodes on `host`, or all if it is empty. Throws if there is none.
std::vector<NodeLayout> select_host_nodes(std::vector<NodeLayout> nodes, std::string_view host);

// Returns the nodes of the cluster `name`, which may be empty if there is only one.
std::vector<NodeLayout> select_one_cluster(std::vector<NodeLayout> nodes, std::string_view name);

// Returns those of `nodes` that are in the same cluster as one of `selected_nodes`.
std::vector<NodeLayout> select_cluster_members(std::vector<NodeLayout> nodes,
                                               const std::vector<NodeLayout>& selected_nodes);

// Creates or replaces the node's configuration file.
void save_node(NodeLayout node);

// Writes `settings` into the node's file. Returns false if it had them already.
bool update_settings(const NodeLayout& node, const std::map<std::string, std::string>& settings);

}  // namespace walshift::cli
