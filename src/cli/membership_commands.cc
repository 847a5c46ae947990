#include "cli/membership_commands.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "cli/cluster_commands.h"
#include "cli/cluster_status.h"
#include "cli/node_process.h"
#include "cli/polling.h"
#include "cli/sql_connection.h"
#include "consensus/membership.h"
#include "runtime/address.h"

namespace walshift::cli {
namespace {

using Nodes = std::vector<NodeLayout>;
using server::MemberConfiguration;

constexpr Duration kQuorumTimeout = 10s;

Nodes select_by_role(const Nodes& cluster, std::initializer_list<std::string_view> roles) {
  const Json status = fetch_status(cluster)["clusters"][0]["nodes"];
  Nodes nodes;
  for (size_t index = 0; index < cluster.size(); ++index) {
    if (std::ranges::count(roles, status[index]["role"].get<std::string>()) > 0) {
      nodes.push_back(cluster[index]);
    }
  }
  return nodes;
}

bool is_primary(const NodeLayout& node) { return !select_by_role({node}, {"primary"}).empty(); }

SqlConnection connect_to_primary(const Nodes& cluster) {
  Nodes primaries;
  if (!wait_until([&] { return (primaries = select_by_role(cluster, {"primary"})).size() == 1; },
                  "a primary", make_deadline(kQuorumTimeout))) {
    throw Error(sql_state::kCannotConnectNow, "{} has no primary",
                cluster.front().configuration.cluster_name)
        .with_hint("Start its nodes with walshift cluster up.");
  }
  return SqlConnection(primaries.front().format_dsn());
}

void demote_if_primary(const Path& data_directory, const Nodes& cluster, const NodeLayout& node) {
  if (!is_primary(node)) {
    return;
  }
  const Nodes standbys = select_by_role(cluster, {"standby"});
  if (standbys.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "{} is the primary, and no standby can succeed it", node.get_qualified_name());
  }
  switch_primary(data_directory, standbys.front().get_qualified_name());
}

// Returns when the node answers queries. Does not start a node that is running.
void start_node(const NodeLayout& node) {
  const auto pid = find_node_process(node) ? std::nullopt : std::optional(start_node_process(node));
  wait_until(
      [&] {
        if (pid) {
          check_node_process(node, *pid);
        }
        return !select_by_role({node}, {"primary", "standby"}).empty();
      },
      node.get_qualified_name() + " to catch up");
}

struct Members {
  std::vector<MemberConfiguration> entries;
  std::optional<MemberConfiguration> learner;  // A member whose addition is unfinished.
};

Members fetch_members(SqlConnection& primary) {
  Members members;
  for (const auto& row : primary.execute_query(
           "SELECT id, name, peer_address, upstream, state FROM pg_catalog.walshift_members")) {
    members.entries.push_back({static_cast<NodeId>(std::stoul(row[0])), row[1], row[2], row[3]});
    if (row[4] == "learner" || row[4] == "joining") {
      members.learner = members.entries.back();
    }
  }
  return members;
}

// A node with an empty disk has only its configuration file to find the other members.
void save_members(Nodes cluster, const Members& members) {
  for (NodeLayout& node : cluster) {
    node.configuration.members = members.entries;
    if (std::ranges::count(members.entries, node.configuration.node_name,
                           &MemberConfiguration::name) > 0) {
      save_node(node);
    } else {
      stop_node_processes({node});
      std::filesystem::remove(node.configuration_path);
    }
  }
}

// Returns the first peer port of the cluster's range that no member uses.
uint16_t choose_peer_port(const NodeLayout& node, const Members& members) {
  const int first_port = node.read_base_port() + get_port_offset(PortKind::kPeer);
  for (int port = first_port; port < first_port + kMaxNodeCount; ++port) {
    if (std::ranges::none_of(members.entries, [&](const MemberConfiguration& member) {
          return runtime::parse_address(member.peer_address).port == port;
        })) {
      return port;
    }
  }
  throw Error(sql_state::kProgramLimitExceeded, "{} has ports for at most {} nodes",
              node.configuration.cluster_name, kMaxNodeCount)
      .with_hint("Remove a node first.");
}

// Numbers advance with the ids, so that a new node never gets the directory of a removed one.
std::string choose_node_name(const MemberConfiguration& last_member, NodeId id) {
  NodeId number = 0;
  const bool is_numbered =
      last_member.name.starts_with("node") && absl::SimpleAtoi(last_member.name.substr(4), &number);
  return fmt::format("node{}", is_numbered ? number + id - last_member.id : id);
}

NodeLayout make_node_layout(NodeLayout node, const MemberConfiguration& member) {
  const auto format_address = [&](PortKind kind) {
    runtime::Address address = runtime::parse_address(member.peer_address);
    address.port += get_port_offset(kind) - get_port_offset(PortKind::kPeer);
    return runtime::format_address(address);
  };
  node.configuration_path.replace_filename(member.name + ".toml");
  node.configuration.node_name = member.name;
  node.configuration.data_directory = node.configuration_path.parent_path() / member.name;
  node.configuration.listen_address = format_address(PortKind::kClient);
  node.configuration.http_address = format_address(PortKind::kHttp);
  return node;
}

Nodes select_one_cluster(Nodes nodes, std::string_view name) {
  std::erase_if(nodes, [&](const NodeLayout& node) {
    return !name.empty() && node.configuration.cluster_name != name;
  });
  if (nodes.empty()) {
    throw Error(sql_state::kUndefinedObject, "cluster \"{}\" does not exist", name);
  }
  if (nodes.front().configuration.cluster_name != nodes.back().configuration.cluster_name) {
    throw Error(sql_state::kAmbiguousParameter, "the data directory has several clusters")
        .with_hint("Name one with --cluster.");
  }
  return nodes;
}

// Without `node`, the cluster must still be able to commit and to elect a primary.
void check_redundancy(const Nodes& cluster, const NodeLayout& node) {
  const size_t required_count = consensus::get_election_quorum(cluster.size());
  const auto has_enough_nodes = [&] {
    Nodes others = select_by_role(cluster, {"primary", "standby"});
    std::erase_if(others, [&](const NodeLayout& other) {
      return other.configuration_path == node.configuration_path;
    });
    return others.size() >= required_count;
  };
  if (required_count >= cluster.size() ||
      !wait_until(has_enough_nodes, "the other nodes", make_deadline(kQuorumTimeout))) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot restart {} without downtime: fewer than {} other nodes are ready",
                node.get_qualified_name(), required_count)
        .with_hint("Start the nodes that are down, or use walshift cluster down and up.");
  }
}

}  // namespace

void add_node(const Path& data_directory, const NodeAddition& addition) {
  Nodes cluster = select_one_cluster(load_nodes(data_directory), addition.cluster_name);
  const NodeLayout first_node = cluster.front();
  const std::string host = addition.host.empty() ? first_node.get_host() : addition.host;
  if (addition.host.empty() && !std::ranges::all_of(cluster, [&](const NodeLayout& node) {
        return node.get_host() == host;
      })) {
    throw Error(sql_state::kAmbiguousParameter, "the nodes are on several hosts")
        .with_hint("Name the new node's machine with --host.");
  }
  if (runtime::is_loopback_host(host) != runtime::is_loopback_host(first_node.get_host())) {
    throw Error(sql_state::kInvalidParameterValue, "a node on {} cannot reach members on {}", host,
                first_node.get_host());
  }

  SqlConnection primary = connect_to_primary(cluster);
  const Members members = fetch_members(primary);
  MemberConfiguration member = members.learner.value_or(MemberConfiguration{});
  if (!members.learner) {
    member.id = std::stoul(primary.execute_query("SELECT walshift_next_node_id()")[0][0]);
    member.name = choose_node_name(members.entries.back(), member.id);
    member.peer_address = runtime::format_address({host, choose_peer_port(first_node, members)});
    primary.execute_query(
        "SELECT walshift_add_node($1, $2, $3, $4)",
        {std::to_string(member.id), member.name, member.peer_address, addition.upstream});
  } else if (runtime::parse_address(member.peer_address).host != host) {
    throw Error(sql_state::kObjectInUse, "{} at {} is still being added", member.name,
                member.peer_address)
        .with_hint("Start that node and let it catch up, or remove it.");
  }

  const NodeLayout node = make_node_layout(first_node, member);
  if (!std::filesystem::exists(node.configuration_path)) {
    cluster.push_back(node);
  }
  save_members(cluster, fetch_members(primary));
  if (!addition.host.empty()) {
    fmt::print(
        "{} is a learner, and gets its vote when it has caught up.\n"
        "Copy \"{}\", without node directories, to every host, and run on {}:\n"
        "  walshift cluster up --data-directory DIRECTORY --host {}\n",
        node.get_qualified_name(), node.configuration_path.parent_path().native(), host, host);
    return;
  }
  start_node(node);
  wait_until(
      [&] {
        primary = connect_to_primary(cluster);
        return !fetch_members(primary).learner;
      },
      node.get_qualified_name() + " to get its vote");
  fmt::print("{} is a voter.\n", node.get_qualified_name());
}

void remove_node(const Path& data_directory, std::string_view node_name) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const std::string& name = node.configuration.node_name;
  const Nodes cluster = select_cluster_members(load_nodes(data_directory), {node});
  demote_if_primary(data_directory, cluster, node);
  SqlConnection primary = connect_to_primary(cluster);
  primary.execute_query(
      "SELECT walshift_remove_node(name) FROM pg_catalog.walshift_members WHERE name = $1", {name});
  save_members(cluster, fetch_members(primary));
  fmt::print("{} is removed. Its directory \"{}\" can be deleted.\n", node.get_qualified_name(),
             node.configuration.data_directory.native());
}

void restart_cluster(const Path& data_directory, std::string_view node_name,
                     std::string_view host) {
  const Nodes all_nodes = load_nodes(data_directory);
  Nodes nodes = select_nodes(select_host_nodes(all_nodes, host), node_name);
  std::erase_if(nodes, [](const NodeLayout& node) { return !find_node_process(node); });
  if (nodes.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "no selected node runs on this machine")
        .with_hint("Start nodes with walshift cluster up.");
  }
  // Primaries come last, so that each cluster needs one switchover.
  std::ranges::partition(nodes, std::not_fn(is_primary));
  for (const NodeLayout& node : nodes) {
    const Nodes cluster = select_cluster_members(all_nodes, {node});
    check_redundancy(cluster, node);
    demote_if_primary(data_directory, cluster, node);
    stop_node_processes({node});
    start_node(node);
    fmt::print("{} has restarted.\n", node.get_qualified_name());
    std::fflush(stdout);
  }
}

}  // namespace walshift::cli
