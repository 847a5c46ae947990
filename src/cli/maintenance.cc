#include "cli/maintenance.h"

#include <algorithm>
#include <thread>

#include "cli/cluster_commands.h"
#include "cli/cluster_status.h"
#include "cli/evacuation.h"
#include "cli/node_launcher.h"
#include "cli/polling.h"
#include "cli/status_report.h"
#include "cli/voter_status.h"

namespace walshift::cli {
namespace {

constexpr int64_t kMaintenanceLockKey = 0x77616C7368696674;  // "walshift" in ASCII.

// Lets the command that has switched over take the lock first. Otherwise the new primary's host
// could switch back.
constexpr Duration kLockRetryDelay = 1s;

void replace_primary(const Nodes& cluster, const NodeLayout& node) {
  const std::optional<NodeLayout> successor = choose_successor(cluster);
  if (!successor) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "{} is the primary, and no standby can succeed it", node.get_qualified_name());
  }
  switch_primary(*successor);
}

}  // namespace

Nodes select_by_role(const Nodes& cluster, std::initializer_list<std::string_view> roles) {
  const Json status = fetch_status(cluster);
  Nodes nodes;
  for (const NodeLayout& node : cluster) {
    const Json& entry = get_node_entry(status, node);
    if (std::ranges::count(roles, entry["role"].get<std::string>()) > 0 &&
        (entry["role"] != "standby" || !entry["upstream"].is_null())) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool is_primary(const NodeLayout& node) { return !select_by_role({node}, {"primary"}).empty(); }

NodeLayout wait_for_primary(const Nodes& cluster) {
  Nodes primaries;
  if (wait_until([&] { return (primaries = select_by_role(cluster, {"primary"})).size() == 1; },
                 "a primary", make_deadline(kQuorumTimeout))) {
    return primaries.front();
  }
  const Json entry = fetch_status(cluster)["clusters"][0];
  throw Error(sql_state::kCannotConnectNow, "{} has {}", cluster.front().configuration.cluster_name,
              primaries.empty() ? "no primary" : "several primaries")
      .with_hint(entry["problems"].empty() ? "Start its nodes with walshift cluster up."
                                           : format_problem(entry, entry["problems"][0]));
}

SqlConnection connect_to_primary(const Nodes& cluster) {
  return SqlConnection(wait_for_primary(cluster).format_dsn_with_password());
}

bool has_caught_up(const Nodes& cluster, const NodeLayout& node, ProblemTimer& problem_timer) {
  if (!select_by_role({node}, {"primary", "standby"}).empty()) {
    return true;
  }
  wait_for_primary(cluster);
  problem_timer.check_node(fetch_status({node}), node);
  return false;
}

void start_node(const Nodes& cluster, const NodeLayout& node, std::optional<DirectoryLock>& lock) {
  NodeLauncher launcher;
  launcher.launch_nodes({node}, *lock);
  lock.reset();
  ProblemTimer problem_timer;
  wait_until(
      [&] {
        launcher.start_stopped_nodes({node});
        return has_caught_up(cluster, node, problem_timer);
      },
      node.get_qualified_name() + " to catch up");
}

Members fetch_members(SqlConnection& primary) {
  Members members;
  for (auto& row : primary.execute_query("SELECT * FROM pg_catalog.walshift_members")) {
    row.resize(6);  // Before version 4 there is no zone.
    const auto id = static_cast<NodeId>(std::stoul(row[0]));
    members.entries.push_back({id, row[1], row[2], row[3], row[5]});
    members.membership.members.push_back(make_counted_member(id, row[1], row[4], row[5]));
    if (row[4] == "learner") {
      members.learner = members.entries.back();
    }
  }
  return members;
}

SqlConnection acquire_maintenance_lock(const Nodes& cluster) {
  while (true) {
    const NodeLayout primary = wait_for_primary(cluster);
    try {
      SqlConnection connection(primary.format_dsn_with_password());
      wait_until(
          [&] {
            return connection.execute_query("SELECT pg_catalog.pg_try_advisory_lock($1::bigint)",
                                            {std::to_string(kMaintenanceLockKey)})[0][0] == "t";
          },
          "a restart or removal of another node of " + primary.configuration.cluster_name);
      if (is_primary(primary)) {
        return connection;
      }
    } catch (const Error&) {
      if (is_primary(primary)) {
        throw;
      }
    }
    std::this_thread::sleep_for(kLockRetryDelay);
  }
}

SqlConnection reserve_standby(const Nodes& cluster, const NodeLayout& node,
                              const std::function<void(SqlConnection& primary)>& check_cluster) {
  while (true) {
    SqlConnection primary = acquire_maintenance_lock(cluster);
    check_cluster(primary);
    if (!is_primary(node)) {
      primary.execute_query("SELECT 1");  // Throws if a failover has ended the lock meanwhile.
      return primary;
    }
    replace_primary(cluster, node);
  }
}

}  // namespace walshift::cli
