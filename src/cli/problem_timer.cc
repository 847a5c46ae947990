#include "cli/problem_timer.h"

#include "cli/status_report.h"

namespace walshift::cli {
namespace {

// Returns a problem that keeps `node` from becoming ready, or an empty string.
std::string find_blocking_problem(const Json& status, const NodeLayout& node) {
  const Json& cluster = get_cluster_entry(status, node);
  for (const Json& entry : cluster["nodes"]) {
    if (entry["role"] == "down" && !entry["pid"].is_null()) {
      return "";  // A node that is still starting may end the problem.
    }
  }
  for (const Json& problem : cluster["problems"]) {
    if (problem["node"] == node.configuration.node_name ||
        (!problem["node"].is_null() && cluster["health"] == "unavailable")) {
      return format_problem(cluster, problem);
    }
  }
  return "";
}

}  // namespace

void ProblemTimer::check_node(const Json& status, const NodeLayout& node) {
  if (const std::string problem = find_blocking_problem(status, node); problem.empty()) {
    deadline_ = make_deadline(kProblemTimeout);
  } else if (get_monotonic_time() > deadline_) {
    throw Error(sql_state::kCannotConnectNow, "{} is running but cannot accept clients",
                node.get_qualified_name())
        .with_detail(problem);
  }
}

}  // namespace walshift::cli
