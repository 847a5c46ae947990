#pragma once

#include <functional>

#include "cli/cluster_layout.h"
#include "cli/directory_guards.h"
#include "cli/problem_timer.h"
#include "cli/sql_connection.h"

// The steps of the commands that take one node of a running cluster away or start one.
namespace walshift::cli {

using Nodes = std::vector<NodeLayout>;

inline constexpr Duration kQuorumTimeout = 10s;

struct Members {
  std::vector<server::MemberConfiguration> entries;
  std::optional<server::MemberConfiguration> learner;  // A new member that has not caught up.
  consensus::Membership membership;                    // For quorums.
};

// Omits a standby without an upstream, which is cut off from the primary.
Nodes select_by_role(const Nodes& cluster, std::initializer_list<std::string_view> roles);

bool is_primary(const NodeLayout& node);
NodeLayout wait_for_primary(const Nodes& cluster);
SqlConnection connect_to_primary(const Nodes& cluster);

// Returns whether the node answers queries. Throws if a problem blocks it, or the cluster has no
// primary.
bool has_caught_up(const Nodes& cluster, const NodeLayout& node, ProblemTimer& problem_timer);

// Returns when the node has caught up, and throws if it exits. Does not start a node that is
// running. Releases `lock` once the node runs.
void start_node(const Nodes& cluster, const NodeLayout& node, std::optional<DirectoryLock>& lock);

Members fetch_members(SqlConnection& primary);

// Returns a session on the primary that holds the advisory lock with which commands on all hosts
// take nodes away one at a time. The lock ends with the session, also at a change of primary.
SqlConnection acquire_maintenance_lock(const Nodes& cluster);

// Like acquire_maintenance_lock, and `node` is then not the primary. Calls `check_cluster`, under
// the lock, before a switchover and before it returns.
SqlConnection reserve_standby(const Nodes& cluster, const NodeLayout& node,
                              const std::function<void(SqlConnection& primary)>& check_cluster);

}  // namespace walshift::cli
