#include "cli/membership_commands.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "cli/cluster_commands.h"
#include "cli/cluster_status.h"
#include "cli/credential_commands.h"
#include "cli/directory_guards.h"
#include "cli/maintenance.h"
#include "cli/node_launcher.h"
#include "cli/node_process.h"
#include "cli/polling.h"
#include "cli/problem_timer.h"
#include "cli/sql_connection.h"
#include "cli/status_report.h"
#include "cli/voter_status.h"
#include "node/initialization_marker.h"
#include "runtime/address.h"

namespace walshift::cli {
namespace {

using server::MemberConfiguration;

// Calls `function` with `arguments`, and with the fields of `change` that are set as named ones.
void call_with_change(SqlConnection& primary, std::string_view function,
                      std::vector<std::string> arguments, const consensus::MemberChange& change) {
  std::vector<std::string> placeholders;
  while (placeholders.size() < arguments.size()) {
    placeholders.push_back(fmt::format("${}", placeholders.size() + 1));
  }
  const auto add_argument = [&](std::string_view name, const auto& value) {
    if (value) {
      arguments.push_back(fmt::format("{}", *value));
      placeholders.push_back(fmt::format("{} => ${}", name, arguments.size()));
    }
  };
  add_argument("zone", change.zone);
  add_argument("is_voting", change.is_voting);
  add_argument("priority", change.priority);
  primary.execute_query(
      fmt::format("SELECT {}({})", function, fmt::join(placeholders, ", ")).c_str(), arguments);
}

// A primary of an earlier release would report only an unknown function.
void check_version_4(SqlConnection& primary) {
  const int version = std::stoi(primary.execute_query("SELECT walshift_cluster_version()")[0][0]);
  if (std::cmp_less(version, kFormatVersion4)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "zones, priorities and non-voters need cluster version {}, but the cluster has "
                "version {}",
                kFormatVersion4, version)
        .with_hint("Upgrade every member with walshift cluster restart.");
  }
}

void wait_for_vote(const Nodes& cluster, const NodeLayout& node) {
  wait_until(
      [&] {
        SqlConnection primary = connect_to_primary(cluster);
        const consensus::Membership membership = fetch_members(primary).membership;
        return membership.get_member(node.configuration.node_name).has_vote();
      },
      node.get_qualified_name() + " to get its vote");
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
      sync_directory(node.configuration_path.parent_path());
    }
  }
}

// Returns the first peer port of the cluster's range that no member uses, or else none on `host`.
uint16_t choose_peer_port(const NodeLayout& node, const Members& members, const std::string& host) {
  const int first_port = node.read_base_port() + get_port_offset(PortKind::kPeer);
  for (const bool ignores_other_hosts : {false, true}) {
    for (int port = first_port; port < first_port + kMaxNodeCount; ++port) {
      if (std::ranges::none_of(members.entries, [&](const MemberConfiguration& member) {
            const runtime::Address address = runtime::parse_address(member.peer_address);
            return address.port == port && (address.host == host || !ignores_other_hosts);
          })) {
        return port;
      }
    }
  }
  throw Error(sql_state::kProgramLimitExceeded, "{} has ports for at most {} nodes on a host",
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

// Removes the member `name` from the cluster of `node`.
void remove_member(const Path& data_directory, SqlConnection& primary, const NodeLayout& node,
                   const std::string& name) {
  const DirectoryLock lock(data_directory);
  primary.execute_query(
      "SELECT walshift_remove_node(name) FROM pg_catalog.walshift_members WHERE name = $1", {name});
  save_members(select_cluster_members(load_nodes(data_directory), {node}), fetch_members(primary));
}

// A forced start can undo a removal, and an interrupted addition can leave no file. Returns false
// if `node_name` has a file, or no primary has such a member.
bool try_remove_member_without_file(const Path& data_directory, std::string_view node_name) {
  const Nodes nodes = load_nodes(data_directory);
  if (std::ranges::any_of(nodes,
                          [&](const NodeLayout& node) { return node.has_name(node_name); })) {
    return false;
  }
  for (const NodeLayout& node : select_by_role(nodes, {"primary"})) {
    const Nodes cluster = select_cluster_members(nodes, {node});
    SqlConnection primary = acquire_maintenance_lock(cluster);
    for (const MemberConfiguration& member : fetch_members(primary).entries) {
      const NodeLayout member_layout = make_node_layout(node, member);
      if (member_layout.has_name(node_name) &&
          (node_name != member.name || cluster.size() == nodes.size())) {
        check_file_owners(cluster);
        remove_member(data_directory, primary, node, member.name);
        fmt::print("{} is removed.\n", member_layout.get_qualified_name());
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void add_node(const Path& data_directory, const NodeAddition& addition) {
  check_clusters_exist(data_directory);
  std::optional<DirectoryLock> lock(std::in_place, data_directory);
  Nodes cluster = select_one_cluster(load_nodes(data_directory), addition.cluster_name);
  check_file_owners(cluster);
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
  const consensus::MemberChange& properties = addition.properties;
  const bool has_properties = properties.zone || properties.is_voting || properties.priority;
  const bool is_voting = properties.is_voting.value_or(true);
  if (has_properties) {
    check_version_4(primary);
  }
  const Members members = fetch_members(primary);
  // A started node gets its vote also if this command is interrupted. The marker keeps a repeated
  // command from adding a second one.
  const auto get_marker_path = [&](const MemberConfiguration& member) {
    return first_node.configuration_path.parent_path() / (member.name + ".adding");
  };
  std::optional<MemberConfiguration> unfinished_member = members.learner;
  const MemberConfiguration& last_member = members.entries.back();
  const bool lacks_file = members.membership.has_non_voter(last_member.id) && !is_voting &&
                          !exists(make_node_layout(first_node, last_member).configuration_path);
  if (!unfinished_member &&
      (lacks_file || (addition.host.empty() && exists(get_marker_path(last_member))))) {
    unfinished_member = last_member;
  }
  MemberConfiguration member = unfinished_member.value_or(MemberConfiguration{});
  if (!unfinished_member) {
    member.id = std::stoul(primary.execute_query("SELECT walshift_next_node_id()")[0][0]);
    member.name = choose_node_name(members.entries.back(), member.id);
    member.peer_address =
        runtime::format_address({host, choose_peer_port(first_node, members, host)});
    call_with_change(
        primary, "walshift_add_node",
        {std::to_string(member.id), member.name, member.peer_address, addition.upstream},
        addition.properties);
  } else if (runtime::parse_address(member.peer_address).host != host) {
    throw Error(sql_state::kObjectInUse, "{} at {} is still being added", member.name,
                member.peer_address)
        .with_hint("Start that node and let it catch up, or remove it.");
  } else if (has_properties || members.membership.has_non_voter(member.id)) {
    call_with_change(primary, "walshift_alter_node", {member.name},
                     {properties.zone, is_voting, properties.priority});
  }

  const NodeLayout node = make_node_layout(first_node, member);
  if (!std::filesystem::exists(node.configuration_path)) {
    cluster.push_back(node);
  }
  add_host_to_certificates(node);
  node::write_initialization_marker(node::get_initialization_marker_path(node.configuration_path));
  save_members(cluster, fetch_members(primary));
  if (!addition.host.empty()) {
    fmt::print(
        "{} is a {}.\n"
        "Copy \"{}\", without node directories, to every host, and run on {}:\n"
        "  walshift cluster up --data-directory DIRECTORY --host {}\n",
        node.get_qualified_name(),
        is_voting ? "learner, and gets its vote when it has caught up" : "non-voter",
        node.configuration_path.parent_path().native(), host, host);
    return;
  }
  write_file_atomically(get_marker_path(member), "");
  start_node(cluster, node, lock);
  if (is_voting) {
    wait_for_vote(cluster, node);
  }
  std::filesystem::remove(get_marker_path(member));
  fmt::print("{} is a {}.\n", node.get_qualified_name(), is_voting ? "voter" : "non-voter");
}

void alter_node(const Path& data_directory, std::string_view node_name,
                const consensus::MemberChange& change) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const Nodes cluster = select_cluster_members(load_nodes(data_directory), {node});
  check_file_owners(cluster);
  SqlConnection primary = change.is_voting == false
                              ? reserve_standby(cluster, node, check_version_4)
                              : connect_to_primary(cluster);
  check_version_4(primary);
  call_with_change(primary, "walshift_alter_node", {node.configuration.node_name}, change);
  if (change.zone) {
    const DirectoryLock lock(data_directory);
    save_members(select_cluster_members(load_nodes(data_directory), {node}),
                 fetch_members(primary));
  }
  if (change.is_voting == true && is_replicating(get_node_entry(fetch_status({node}), node))) {
    wait_for_vote(cluster, node);
  }
  fmt::print("{} is altered. The cluster {}.\n", node.get_qualified_name(),
             format_fault_tolerance(fetch_status(cluster)["clusters"][0]));
}

void remove_absent_nodes(const Path& data_directory, const NodeLayout& node) {
  const Nodes cluster = select_cluster_members(load_nodes(data_directory), {node});
  SqlConnection primary = connect_to_primary({node});
  const Json entries = fetch_status(cluster)["clusters"][0]["nodes"];
  for (const MemberConfiguration& member : fetch_members(primary).entries) {
    if (const Json* entry = find_by_name(entries, member.name);
        entry == nullptr || (*entry)["role"] == "down") {
      remove_member(data_directory, primary, node, member.name);
      fmt::print("{} is removed.\n", member.name);
    }
  }
}

void remove_node(const Path& data_directory, std::string_view node_name) {
  if (try_remove_member_without_file(data_directory, node_name)) {
    return;
  }
  const NodeLayout node = select_one_node(data_directory, node_name);
  const Nodes cluster = select_cluster_members(load_nodes(data_directory), {node});
  check_file_owners(cluster);
  // The primary itself refuses a removal that would leave no responsive majority.
  SqlConnection primary = reserve_standby(cluster, node, [](SqlConnection&) {});
  remove_member(data_directory, primary, node, node.configuration.node_name);
  fmt::print("{} is removed. Its directory \"{}\" can be deleted.\n", node.get_qualified_name(),
             node.configuration.data_directory.native());
  if (!get_member(node.configuration, node.configuration.node_name).zone.empty()) {
    fmt::print("The cluster {}.\n", format_fault_tolerance(fetch_status(cluster)["clusters"][0]));
  }
}

}  // namespace walshift::cli
