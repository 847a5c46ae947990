#include "cli/rolling_restart.h"

#include <algorithm>

#include "cli/cluster_commands.h"
#include "cli/cluster_status.h"
#include "cli/maintenance.h"
#include "cli/node_launcher.h"
#include "cli/node_process.h"
#include "cli/polling.h"
#include "cli/voter_status.h"
#include "consensus/quorum.h"

namespace walshift::cli {
namespace {

void restart_node(const Nodes& cluster, const NodeLayout& node,
                  std::optional<DirectoryLock>& lock) {
  if (!try_restart_service(node)) {
    stop_node_processes({node});
    return start_node(cluster, node, lock);
  }
  const std::optional<pid_t> pid = find_node_process(node);
  lock.reset();
  ProblemTimer problem_timer;
  wait_until(
      [&] {
        if (!pid || find_node_process(node) != pid) {
          throw Error(sql_state::kCannotConnectNow, "{} exited during startup",
                      node.get_qualified_name())
              .with_hint("See the unit's journal.");
        }
        return has_caught_up(cluster, node, problem_timer);
      },
      node.get_qualified_name() + " to catch up");
}

// A restarted node would refuse such a primary as its peer, and never catch up.
void check_primary_release(const Nodes& cluster) {
  const Json status = fetch_status(cluster);
  for (const NodeLayout& node : cluster) {
    const Json& entry = get_node_entry(status, node);
    // Release 0.1.0 reports no version.
    if (cluster.size() > 1 && entry["role"] == "primary" &&
        entry.value("supported_version", kFormatVersion1) < kOldestPeerVersion) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "{} runs a release that is too old for a rolling upgrade",
                  node.get_qualified_name())
          .with_hint("Upgrade to release 0.3.0 first, or stop all nodes and start them again.");
    }
  }
}

// Without `node`, the cluster must still be able to commit and to elect a primary. The quorums are
// those of the primary's members, because the local files can be stale.
void check_redundancy(const Nodes& cluster, const NodeLayout& node, SqlConnection& primary) {
  using consensus::Quorum;
  consensus::Membership membership = fetch_members(primary).membership;
  const auto are_others_quorum = [&](Quorum quorum, const auto& is_included) {
    return is_quorum(membership, quorum, [&](NodeId id) {
      const std::string& name = membership.find_member(id)->name;
      return name != node.configuration.node_name && is_included(name);
    });
  };
  const auto wait_for_quorum = [&](Quorum quorum, std::string_view description,
                                   bool (*is_ready)(const Json& entry)) {
    const auto has_quorum = [&] {
      membership = fetch_members(primary).membership;
      const Json nodes = fetch_status(cluster)["clusters"][0]["nodes"];
      return are_others_quorum(quorum, [&](const std::string& name) {
        const Json* entry = find_by_name(nodes, name);
        return entry != nullptr && is_ready(*entry);
      });
    };
    return wait_until(has_quorum, std::string(description), make_deadline(kQuorumTimeout));
  };
  const auto make_error = [&](Quorum quorum, std::string_view condition) {
    const std::vector<std::string_view> voters(
        std::ranges::count_if(membership.members, &consensus::Member::has_vote));
    return Error(sql_state::kObjectNotInPrerequisiteState,
                 "cannot restart {} without downtime: {} {}", node.get_qualified_name(),
                 spans_zones(membership) ? "too few other nodes or zones"
                                         : fmt::format("fewer than {} other nodes",
                                                       count_quorum_prefix(quorum, voters)),
                 condition);
  };
  const bool can_have_quorum =
      are_others_quorum(Quorum::kElection, [](auto&) { return true; }) ||
      !std::ranges::all_of(membership.members, &consensus::Member::has_vote);
  if (!can_have_quorum || !wait_for_quorum(Quorum::kElection, "the other nodes", is_replicating)) {
    throw make_error(Quorum::kElection, "are ready")
        .with_hint("Start the nodes that are down, or use walshift cluster down and up.");
  }
  const auto can_store_commits = [](const Json& entry) {
    return is_replicating(entry) && entry["lag_bytes"] <= kMaxHealthyLag &&
           !has_problem(entry, "disk_full") && !has_problem(entry, "replication_stalled");
  };
  if (!wait_for_quorum(Quorum::kCommit, "the other nodes to catch up", can_store_commits)) {
    throw make_error(Quorum::kCommit, "can store commits")
        .with_hint("See their lag and problems with walshift cluster status.");
  }
}

}  // namespace

void restart_cluster(const Path& data_directory, std::string_view node_name,
                     std::string_view host) {
  const Nodes all_nodes = load_nodes(data_directory);
  Nodes nodes = select_nodes(select_host_nodes(all_nodes, host), node_name);
  std::erase_if(nodes, [](const NodeLayout& node) { return !find_node_process(node); });
  if (nodes.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "no selected node runs on this machine")
        .with_hint("Start nodes with walshift cluster up.");
  }
  check_file_owners(nodes);
  // Primaries come last, so that each cluster needs one switchover.
  std::ranges::partition(nodes, std::not_fn(is_primary));
  for (const NodeLayout& node : nodes) {
    const Nodes cluster = select_cluster_members(all_nodes, {node});
    check_primary_release(cluster);
    const SqlConnection lock_holder = reserve_standby(
        cluster, node, [&](SqlConnection& primary) { check_redundancy(cluster, node, primary); });
    std::optional<DirectoryLock> lock(std::in_place, data_directory);
    if (!find_node_process(node)) {
      throw Error(sql_state::kObjectNotInPrerequisiteState, "{} has stopped meanwhile",
                  node.get_qualified_name());
    }
    // The file can be another host's copy, and can have changed since the command began.
    update_start_settings(all_nodes, select_one_node(data_directory, node.get_qualified_name()));
    restart_node(cluster, node, lock);
    fmt::print("{} has restarted.\n", node.get_qualified_name());
    std::fflush(stdout);
  }
}

}  // namespace walshift::cli
