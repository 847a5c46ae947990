#include "cli/cluster_commands.h"

#include <unistd.h>

#include <set>

#include "cli/directory_guards.h"
#include "cli/node_launcher.h"
#include "cli/node_process.h"
#include "cli/placement.h"
#include "cli/polling.h"
#include "cli/problem_timer.h"
#include "cli/status_report.h"
#include "cli/voter_status.h"
#include "common/memory_budget.h"
#include "server/cluster_creation.h"
#include "server/http/credentials.h"
#include "server/http/http_server.h"

namespace walshift::cli {
namespace {

// A switchover then continues with partly filled caches.
constexpr Duration kWarmingTimeout = 10min;

// For a node that does not answer. Recovery and reseeding take as long as the data requires.
constexpr Duration kAnswerTimeout = 60s;

// A demoted node that cannot keep up with the primary still serves clients.
constexpr Duration kRestorationTimeout = 10s;

// How long `up --host` waits for members that other hosts may be starting at the same time.
constexpr Duration kOtherHostsTimeout = 2s;

// Returns whether the cluster has a primary, or enough running nodes to elect one. The first
// election needs all of them, and so does one that waits for absent nodes.
bool can_have_primary(const Json& cluster) {
  const Json& nodes = cluster["nodes"];
  bool is_new = true;
  for (const Json& node : nodes) {
    if (node["role"] == "primary" && !has_problem(node, "no_quorum")) {
      return true;
    }
    is_new &= node.value("term", Term{0}) == 0;
  }
  const bool is_waiting = has_problem(cluster, "election_wait");
  const auto is_running = [](const Json& node) { return !node["pid"].is_null(); };
  return is_new || is_waiting ? std::ranges::all_of(nodes, is_running)
                              : can_elect(cluster, is_running);
}

// Returns the first of `nodes` that is not ready and can become so, or nullptr.
const NodeLayout* find_pending_node(const Json& status, const std::vector<NodeLayout>& nodes,
                                    TimePoint answer_deadline, TimePoint quorum_deadline) {
  for (const NodeLayout& node : nodes) {
    const Json& entry = get_node_entry(status, node);
    const Json& role = entry["role"];
    if (role == "down" && get_monotonic_time() > answer_deadline) {
      throw Error(sql_state::kCannotConnectNow, "{} is running but did not answer within {} s: {}",
                  node.get_qualified_name(), kAnswerTimeout / 1s, entry.value("error", ""))
          .with_hint(fmt::format("See {}.", node.get_log_path().native()));
    }
    if (role == "down" ||
        (role == "recovering" && (can_have_primary(get_cluster_entry(status, node)) ||
                                  get_monotonic_time() < quorum_deadline))) {
      return &node;
    }
  }
  return nullptr;
}

void print_startup_summary(const Json& status) {
  print_status_table(status);
  for (const Json& cluster : status["clusters"]) {
    if (!can_have_primary(cluster)) {
      fmt::print("{} has no primary until more of its nodes are running.\n",
                 cluster["name"].get<std::string>());
    }
  }
  for (const Json& node : status["clusters"][0]["nodes"]) {
    if (node["role"] == "primary") {
      fmt::print("\nConnect with: psql \"{}\"\n", node["dsn"].get<std::string>());
    }
  }
}

Json fetch_node_status(const NodeLayout& node) {
  return fetch_status({node})["clusters"][0]["nodes"][0];
}

bool are_on_same_machine(const NodeLayout& left, const NodeLayout& right) {
  return left.get_host() == right.get_host() || (runtime::is_loopback_host(left.get_host()) &&
                                                 runtime::is_loopback_host(right.get_host()));
}

void check_single_machine(const std::vector<NodeLayout>& nodes) {
  if (!std::ranges::all_of(nodes, std::bind_front(are_on_same_machine, nodes.front()))) {
    throw Error(sql_state::kAmbiguousParameter, "the nodes are on several hosts")
        .with_hint(fmt::format("Run the command on each host, as in --host {}.",
                               nodes.front().get_host()));
  }
}

// Returns the memory_budget with which the nodes on the machine of `local_node` use half of its
// memory together, and at most a quarter each.
std::string divide_memory(const std::vector<NodeLayout>& all_nodes, const NodeLayout& local_node) {
  constexpr uint64_t kMinBudgetMegabytes = 16;
  const uint64_t node_count =
      std::ranges::count_if(all_nodes, std::bind_front(are_on_same_machine, local_node));
  const uint64_t size = get_machine_memory_size() / std::max<uint64_t>(4, 2 * node_count);
  return fmt::format("{}MB", std::max(kMinBudgetMegabytes, size >> 20));
}

// Nodes without data would wait for each other, and fill the mount points of missing volumes.
void check_data_exists(const std::vector<NodeLayout>& nodes) {
  std::map<std::string, size_t> empty_counts;  // By cluster.
  for (const NodeLayout& node : nodes) {
    empty_counts[node.configuration.cluster_name] += node.has_data() ? 0 : 1;
  }
  for (const NodeLayout& node : nodes) {
    if (empty_counts[node.configuration.cluster_name] == node.configuration.members.size() &&
        (server::is_cluster_initialized(node.configuration_path) ||
         server::has_creation_expired(node.configuration_path))) {
      throw server::make_missing_data_error(node.configuration.data_directory);
    }
  }
}

void warn_of_ignored_zones(const std::vector<NodeLayout>& nodes, const ClusterOptions& options) {
  const auto is_different = [&](const NodeLayout& node) {
    return !std::ranges::equal(node.configuration.members, options.zones, {},
                               &server::MemberConfiguration::zone);
  };
  if (const auto node = std::ranges::find_if(nodes, is_different);
      !options.zones.empty() && node != nodes.end()) {
    fmt::print(
        stderr,
        "walshift: warning: --zones does not apply to {}, which exists; use walshift cluster "
        "alter-node\n",
        node->get_short_cluster_name());
  }
}

// Creates the missing clusters, and updates the settings of the selected nodes, which it returns.
std::vector<NodeLayout> prepare_nodes(const Path& data_directory, const ClusterOptions& options,
                                      std::string_view node_name, std::string_view host) {
  if (host.empty()) {
    for (const Path& directory : create_missing_clusters(data_directory, options)) {
      fmt::print("Created a new, empty cluster in \"{}\".\n", absolute(directory).native());
      if (const std::string defect = find_placement_defect(place_clusters(options).front());
          !options.zones.empty() && !defect.empty()) {
        fmt::print("It cannot survive the loss of a zone: {}.\n", defect);
      }
    }
    std::fflush(stdout);
  }
  check_clusters_exist(data_directory);
  const DirectoryLock lock(data_directory);
  const std::vector<NodeLayout> all_nodes = load_nodes(data_directory);
  std::vector<NodeLayout> nodes = select_nodes(select_host_nodes(all_nodes, host), node_name);
  warn_of_ignored_zones(nodes, options);
  check_single_machine(nodes);
  check_local_host(nodes.front());
  check_data_exists(nodes);
  check_file_owners(nodes);
  if (!host.empty() && !std::ranges::all_of(nodes, &NodeLayout::has_data)) {
    ::sync();  // The operator's copy of the configuration must survive a power loss too.
  }
  for (const NodeLayout& node : nodes) {
    if (update_start_settings(all_nodes, node, options.settings) && find_node_process(node)) {
      fmt::print("{} is running; its new settings apply when it next starts.\n",
                 node.get_qualified_name());
    }
  }
  return nodes;
}

// Throws unless `node`, which has no process in this data directory, runs nowhere else.
void check_stopped(const NodeLayout& node, bool has_answered) {
  check_local_host(node);
  // A node that has run from this directory is stopped, even if another program has its port.
  if (has_answered || (!node.has_data() && is_listening(node))) {
    throw make_other_directory_error(node);
  }
}

}  // namespace

bool update_start_settings(const std::vector<NodeLayout>& all_nodes, const NodeLayout& node,
                           std::map<std::string, std::string> settings) {
  if (!node.configuration.settings.contains("memory_budget")) {
    settings.emplace("memory_budget", divide_memory(all_nodes, node));
  }
  return update_settings(node, settings);
}

void initialize_fleet(const Path& data_directory, const ClusterOptions& options) {
  check_no_clusters(data_directory);
  if (create_missing_clusters(data_directory, options).empty()) {
    check_no_clusters(data_directory);  // A concurrent command has created them.
  }
  if (std::cmp_less(options.hosts.size(), options.node_count)) {
    fmt::print(stderr,
               "walshift: warning: --nodes {} exceeds the number of hosts ({}), so the loss of one "
               "host can stop a cluster or lose its data\n",
               options.node_count, options.hosts.size());
  }
  std::set<std::string> used_hosts;
  std::map<std::string, int> defect_counts;
  for (const std::vector<Host>& hosts : place_clusters(options)) {
    std::ranges::transform(hosts, std::inserter(used_hosts, used_hosts.end()), &Host::name);
    ++defect_counts[find_placement_defect(hosts)];
  }
  const auto is_used = [&](const Host& host) { return used_hosts.contains(host.name); };
  fmt::print(
      "Configured {} cluster(s) with {} node(s) on {}.\n"
      "Copy \"{}\" to each of them, with its file modes, and run there:\n"
      "  walshift cluster up --data-directory DIRECTORY --host HOST\n",
      options.cluster_count, options.cluster_count * options.node_count,
      std::ranges::is_partitioned(options.hosts, is_used)
          ? fmt::format("the first {} host(s)", used_hosts.size())
          : fmt::format("the hosts {}", fmt::join(used_hosts, ", ")),
      data_directory.native());
  defect_counts.erase("");
  for (const auto& [defect, count] : defect_counts) {
    fmt::print("{} cluster(s) cannot survive the loss of a zone: {}.\n", count, defect);
  }
}

void start_cluster(const Path& data_directory, const ClusterOptions& options,
                   std::string_view node_name, std::string_view host) {
  const std::vector<NodeLayout> nodes = prepare_nodes(data_directory, options, node_name, host);
  const std::vector<NodeLayout> members = select_cluster_members(load_nodes(data_directory), nodes);
  NodeLauncher launcher;
  launcher.start_stopped_nodes(nodes);

  const TimePoint answer_deadline = make_deadline(kAnswerTimeout);
  const TimePoint quorum_deadline = make_deadline(host.empty() ? 0s : kOtherHostsTimeout);
  ProblemTimer problem_timer;
  Json status;
  std::string description;
  const auto are_nodes_ready = [&] {
    status = fetch_status(members);
    const NodeLayout* pending_node =
        find_pending_node(status, nodes, answer_deadline, quorum_deadline);
    if (pending_node == nullptr) {
      return true;
    }
    launcher.start_stopped_nodes(nodes);
    problem_timer.check_node(status, *pending_node);
    description = pending_node->get_qualified_name() + " to catch up";
    return false;
  };
  wait_until(are_nodes_ready, description);
  const auto is_being_restored = [&](const NodeLayout& node) {
    const Json& entry = get_node_entry(status, node);
    return is_replicating(entry) && (is_demoted(entry) || entry.value("state", "") == "joining");
  };
  if (std::ranges::any_of(nodes, is_being_restored)) {
    wait_until(
        [&] {
          status = fetch_status(members);
          return std::ranges::none_of(nodes, is_being_restored);
        },
        "the demoted nodes to get their votes", make_deadline(kRestorationTimeout));
  }
  print_startup_summary(status);
}

void request_leadership(const NodeLayout& node, const std::string& target, Term term) {
  const auto make_error = [&](std::string_view cause) {
    return Error(sql_state::kObjectNotInPrerequisiteState, "cannot make {} the primary: {}",
                 node.get_qualified_name(), cause);
  };
  const TimePoint deadline = make_deadline(server::kHttpPromotionTimeout + 5s);
  const server::HttpResponse response = send_node_request(
      node, {"POST", target, server::sign_request(node.configuration, target, term)}, deadline);
  if (response.status_code != 200) {
    throw make_error(response.body);
  }
  if (!wait_until([&] { return fetch_node_status(node)["role"] == "primary"; },
                  node.get_qualified_name() + " to accept writes", deadline)) {
    throw make_error("it has not begun to accept writes");
  }
}

void promote_node(const NodeLayout& node) {
  Json status;
  wait_until([&] { return !(status = fetch_node_status(node)).value("is_warming", false); },
             node.get_qualified_name() + " to load the primary's working set",
             make_deadline(kWarmingTimeout));
  if (status["role"] == "down") {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot switch over to {}: the node is down", node.get_qualified_name())
        .with_detail(status["error"])
        .with_hint("Start it with walshift cluster up.");
  }
  request_leadership(node, "/promote", status["term"]);
}

void switch_primary(const NodeLayout& node) {
  promote_node(node);
  fmt::print("{} is the primary.\n", node.get_qualified_name());
}

void stop_cluster(const Path& data_directory, std::string_view node_name, std::string_view host) {
  const std::vector<NodeLayout> nodes =
      select_nodes(select_host_nodes(load_nodes(data_directory), host), node_name);
  const DirectoryLock lock(data_directory);
  std::vector<NodeLayout> other_nodes = nodes;
  std::erase_if(other_nodes,
                [](const NodeLayout& node) { return find_node_process(node).has_value(); });
  stop_node_processes(nodes);

  const Json status = fetch_status(other_nodes);
  const auto is_running = [&](const NodeLayout& node) {
    return get_node_entry(status, node)["role"] != "down";
  };
  const bool has_own_node =
      other_nodes.size() < nodes.size() ||
      std::ranges::any_of(
          nodes, [&](const NodeLayout& node) { return node.has_data() && !is_running(node); });
  if (!node_name.empty() || !host.empty() || !has_own_node) {
    for (const NodeLayout& node : other_nodes) {
      check_stopped(node, is_running(node));
    }
  } else if (const auto count = std::ranges::count_if(other_nodes, is_running); count > 0) {
    fmt::print("{} node(s) of other hosts are still running.\n", count);
  }
}

}  // namespace walshift::cli
