#include "cli/cluster_commands.h"

#include <unistd.h>

#include "cli/node_process.h"
#include "cli/polling.h"
#include "cli/status_report.h"
#include "common/memory_budget.h"
#include "consensus/membership.h"
#include "replication/vote_file.h"
#include "server/http/credentials.h"
#include "server/http/http_server.h"

namespace walshift::cli {
namespace {

// For a node that does not answer. Recovery and reseeding take as long as the data requires.
constexpr Duration kAnswerTimeout = 60s;

// How long `up --host` waits for members that other hosts may be starting at the same time.
constexpr Duration kOtherHostsTimeout = 2s;

// Returns whether the cluster has a primary, or enough running nodes to elect one. The first
// election needs all of them.
bool can_have_primary(const Json& cluster) {
  const Json& nodes = cluster["nodes"];
  size_t running_count = 0;
  bool is_new = true;
  for (const Json& node : nodes) {
    if (node["role"] == "primary") {
      return true;
    }
    running_count += node["pid"].is_null() ? 0 : 1;
    is_new &= node.value("term", Term{0}) == 0;
  }
  return is_new ? running_count == nodes.size()
                : running_count >= consensus::get_election_quorum(nodes.size());
}

const Json& find_by_name(const Json& entries, const std::string& name) {
  return *std::find_if(entries.begin(), entries.end(),
                       [&](const Json& entry) { return entry["name"] == name; });
}

// Returns the first of `nodes` that is not ready and can become so, or nullptr.
const NodeLayout* find_pending_node(const Json& status, const std::vector<NodeLayout>& nodes,
                                    TimePoint answer_deadline, TimePoint quorum_deadline) {
  for (const NodeLayout& node : nodes) {
    const Json& cluster = find_by_name(status["clusters"], node.configuration.cluster_name);
    const Json& role = find_by_name(cluster["nodes"], node.configuration.node_name)["role"];
    if (role == "down" && get_monotonic_time() > answer_deadline) {
      throw Error(sql_state::kCannotConnectNow, "{} is running but did not answer within {} s",
                  node.get_qualified_name(), kAnswerTimeout / 1s)
          .with_hint(fmt::format("See {}.", node.get_log_path().native()));
    }
    if (role == "down" || (role == "recovering" &&
                           (can_have_primary(cluster) || get_monotonic_time() < quorum_deadline))) {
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

wal::LogPosition get_flush_position(const Json& node) {
  return {node["flush_term"], parse_lsn(node["flush_lsn"].get<std::string>()).value()};
}

// Throws unless the cluster has no primary and `target` has the newest log of the running nodes.
void check_forced_primary(const Json& nodes, const Json& target) {
  const auto make_error = [&](const Json& node, std::string_view cause) {
    return Error(sql_state::kObjectNotInPrerequisiteState,
                 "cannot force {} to be the primary: {} {}", target["name"].get<std::string>(),
                 node["name"].get<std::string>(), cause);
  };
  if (target["role"] == "down") {
    throw make_error(target, "is down").with_hint("Start every node that still has its data.");
  }
  if (get_flush_position(target).term == 0) {
    throw make_error(target, "has no data");
  }
  for (const Json& node : nodes) {
    if (node["role"] == "primary") {
      throw make_error(node, "is the primary").with_hint("Use walshift cluster switchover.");
    }
    if (node["role"] != "down" && get_flush_position(node) > get_flush_position(target)) {
      throw make_error(node, "has newer WAL").with_hint("Force that node instead.");
    }
  }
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

// Updates the settings of `nodes` and starts those that are down. Returns the new processes.
std::map<pid_t, const NodeLayout*> start_stopped_nodes(const std::vector<NodeLayout>& nodes,
                                                       const ClusterOptions& options,
                                                       const std::string& memory_budget) {
  std::map<pid_t, const NodeLayout*> children;
  for (const NodeLayout& node : nodes) {
    std::map<std::string, std::string> settings = options.settings;
    if (!node.configuration.settings.contains("memory_budget")) {
      settings.emplace("memory_budget", memory_budget);
    }
    const bool has_new_settings = update_settings(node, settings);
    if (!find_node_process(node)) {
      children[start_node_process(node)] = &node;
    } else if (has_new_settings) {
      fmt::print("{} is running; its new settings apply when it next starts.\n",
                 node.get_qualified_name());
    }
  }
  return children;
}

}  // namespace

void initialize_fleet(const Path& data_directory, const ClusterOptions& options) {
  check_no_clusters(data_directory);
  create_missing_clusters(data_directory, options);
  if (std::cmp_less(options.hosts.size(), options.node_count)) {
    fmt::print(stderr,
               "walshift: warning: --nodes {} exceeds the number of hosts ({}), so the loss of one "
               "host can stop a cluster or lose its data\n",
               options.node_count, options.hosts.size());
  }
  const size_t node_count = static_cast<size_t>(options.cluster_count) * options.node_count;
  fmt::print(
      "Configured {} cluster(s) with {} node(s) on the first {} host(s).\n"
      "Copy \"{}\" to each of them, with its file modes, and run there:\n"
      "  walshift cluster up --data-directory DIRECTORY --host HOST\n",
      options.cluster_count, node_count, std::min(node_count, options.hosts.size()),
      data_directory.native());
}

void start_cluster(const Path& data_directory, const ClusterOptions& options,
                   std::string_view node_name, std::string_view host) {
  if (host.empty()) {
    create_missing_clusters(data_directory, options);
  }
  std::vector<NodeLayout> all_nodes = load_nodes(data_directory);
  const std::vector<NodeLayout> nodes = select_nodes(select_host_nodes(all_nodes, host), node_name);
  check_single_machine(nodes);
  const auto is_new = [](const NodeLayout& node) {
    return !std::filesystem::exists(node.configuration.data_directory);
  };
  if (!host.empty() && std::ranges::any_of(nodes, is_new)) {
    ::sync();  // The operator's copy of the configuration must survive a power loss too.
  }
  const std::string memory_budget = divide_memory(all_nodes, nodes.front());
  all_nodes = select_cluster_members(std::move(all_nodes), nodes);

  const auto children = start_stopped_nodes(nodes, options, memory_budget);

  const TimePoint answer_deadline = make_deadline(kAnswerTimeout);
  const TimePoint quorum_deadline = make_deadline(host.empty() ? 0s : kOtherHostsTimeout);
  Json status;
  std::string description;
  const auto are_nodes_ready = [&] {
    status = fetch_status(all_nodes);
    const NodeLayout* pending_node =
        find_pending_node(status, nodes, answer_deadline, quorum_deadline);
    if (pending_node == nullptr) {
      return true;
    }
    for (const auto& [pid, node] : children) {
      check_node_process(*node, pid);
    }
    description = pending_node->get_qualified_name() + " to catch up";
    return false;
  };
  wait_until(are_nodes_ready, description);
  print_startup_summary(status);
}

void switch_primary(const Path& data_directory, std::string_view node_name) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const auto make_error = [&](std::string_view cause) {
    return Error(sql_state::kObjectNotInPrerequisiteState, "cannot switch over to {}: {}",
                 node.get_qualified_name(), cause);
  };
  const Json status = fetch_node_status(node);
  if (status["role"] == "down") {
    throw make_error("the node is down").with_hint("Start it with walshift cluster up.");
  }

  const TimePoint deadline = make_deadline(server::kHttpPromotionTimeout + 5s);
  const server::HttpResponse response = send_node_request(
      node,
      {"POST", "/promote", server::sign_request(node.configuration, "/promote", status["term"])},
      deadline);
  if (response.status_code != 200) {
    throw make_error(response.body);
  }
  if (!wait_until([&] { return fetch_node_status(node)["role"] == "primary"; },
                  node.get_qualified_name() + " to accept writes", deadline)) {
    throw make_error("it was elected but does not accept writes");
  }
  fmt::print("{} is the primary.\n", node.get_qualified_name());
}

void force_primary(const Path& data_directory, std::string_view node_name, bool accepts_data_loss) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const server::Configuration& configuration = node.configuration;
  const Json status = fetch_status(select_cluster_members(load_nodes(data_directory), {node}));
  const Json& nodes = status["clusters"][0]["nodes"];
  const Json& target = find_by_name(nodes, configuration.node_name);
  print_status_table(status);
  check_forced_primary(nodes, target);
  fmt::print(
      "\nThe WAL of {} ends at {}. Every commit and slot change after that position will be lost,\n"
      "even if it was acknowledged or delivered to a consumer. Nodes that are down must never "
      "start\n"
      "again with their old data.\n",
      configuration.node_name, format_lsn(get_flush_position(target).lsn));
  std::fflush(stdout);
  if (!accepts_data_loss) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "nothing was changed")
        .with_hint("Repeat the command with --accept-data-loss.");
  }
  Term highest_term = 0;
  for (const Json& member : nodes) {
    highest_term = std::max(highest_term, member.value("term", Term{0}));
  }
  stop_node_processes({node});
  replication::force_primary_at_next_start(
      configuration.data_directory, server::get_member(configuration, configuration.node_name).id,
      highest_term);
  start_cluster(data_directory, {}, node.get_qualified_name(), node.get_host());
  fmt::print("\n{} is forced. Start any missing members with empty data directories.\n",
             node.get_qualified_name());
}

void stop_cluster(const Path& data_directory, std::string_view node_name, std::string_view host) {
  stop_node_processes(select_nodes(select_host_nodes(load_nodes(data_directory), host), node_name));
}

}  // namespace walshift::cli
