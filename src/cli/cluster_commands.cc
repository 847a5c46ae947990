#include "cli/cluster_commands.h"

#include <thread>

#include "cli/cluster_status.h"
#include "cli/node_process.h"
#include "replication/vote_file.h"
#include "server/http_server.h"

namespace walshift::cli {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kProgressInterval = 5s;

// For a node that does not answer. Recovery and reseeding take as long as the data requires.
constexpr Duration kAnswerTimeout = 60s;

// Returns whether the cluster has a primary, or enough running nodes to elect one.
bool can_have_primary(const Json& cluster) {
  const Json& nodes = cluster["nodes"];
  const size_t running_count = std::count_if(
      nodes.begin(), nodes.end(), [](const Json& node) { return !node["pid"].is_null(); });
  return running_count > nodes.size() / 2 ||
         std::any_of(nodes.begin(), nodes.end(),
                     [](const Json& node) { return node["role"] == "primary"; });
}

const Json& find_by_name(const Json& entries, const std::string& name) {
  return *std::find_if(entries.begin(), entries.end(),
                       [&](const Json& entry) { return entry["name"] == name; });
}

// Returns the first of `nodes` that is not ready and can become so, or nullptr.
const NodeLayout* find_pending_node(const Json& status, const std::vector<NodeLayout>& nodes,
                                    TimePoint answer_deadline) {
  for (const NodeLayout& node : nodes) {
    const Json& cluster = find_by_name(status["clusters"], node.configuration.cluster_name);
    const Json& role = find_by_name(cluster["nodes"], node.configuration.node_name)["role"];
    if (role == "down" && get_monotonic_time() > answer_deadline) {
      throw Error(sql_state::kCannotConnectNow, "{} is running but did not answer within {} s",
                  node.get_qualified_name(), kAnswerTimeout / 1s)
          .with_hint(fmt::format("See {}.", node.get_log_path().native()));
    }
    if (role == "down" || (role == "recovering" && can_have_primary(cluster))) {
      return &node;
    }
  }
  return nullptr;
}

void print_startup_summary(const Json& status) {
  print_status_table(status);
  for (const Json& cluster : status["clusters"]) {
    if (!can_have_primary(cluster)) {
      fmt::print("\n{} has no primary until a majority of its nodes is running.\n",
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

NodeLayout select_one_node(const Path& data_directory, std::string_view node_name) {
  const std::vector<NodeLayout> nodes = select_nodes(load_nodes(data_directory), node_name);
  if (nodes.size() > 1) {
    throw Error(sql_state::kAmbiguousParameter, "--to \"{}\" matches {} nodes", node_name,
                nodes.size())
        .with_hint(fmt::format("Name the cluster too, as in --to {}.",
                               nodes.front().get_qualified_name()));
  }
  return nodes.front();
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

}  // namespace

void start_cluster(const Path& data_directory, const ClusterOptions& options,
                   std::string_view node_name) {
  create_missing_clusters(data_directory, options);
  const std::vector<NodeLayout> all_nodes = load_nodes(data_directory);
  const std::vector<NodeLayout> nodes = select_nodes(all_nodes, node_name);

  std::map<pid_t, const NodeLayout*> children;
  for (const NodeLayout& node : nodes) {
    const bool has_new_settings = update_settings(node, options.settings);
    if (!find_node_process(node)) {
      children[start_node_process(node)] = &node;
    } else if (has_new_settings) {
      fmt::print("{} is running; its new settings apply when it next starts.\n",
                 node.get_qualified_name());
    }
  }

  const TimePoint answer_deadline = make_deadline(kAnswerTimeout);
  TimePoint progress_time = make_deadline(kProgressInterval);
  Json status = fetch_status(all_nodes);
  while (const NodeLayout* pending_node = find_pending_node(status, nodes, answer_deadline)) {
    for (const auto& [pid, node] : children) {
      check_node_process(*node, pid);
    }
    if (get_monotonic_time() > progress_time) {
      fmt::print(stderr, "Waiting for {} to catch up...\n", pending_node->get_qualified_name());
      progress_time = make_deadline(kProgressInterval);
    }
    std::this_thread::sleep_for(kPollInterval);
    status = fetch_status(all_nodes);
  }
  print_startup_summary(status);
}

void print_cluster_status(const Path& data_directory, bool as_json) {
  const Json status = fetch_status(load_nodes(data_directory));
  if (as_json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    print_status_table(status);
  }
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
  runtime::run_concurrently(1, [&](runtime::EventLoop& loop, size_t) {
    const server::HttpResponse response = server::send_http_request(
        loop, node.configuration.http_address,
        {"POST", "/promote", server::sign_promotion(node.configuration, status["term"])}, deadline);
    if (response.status_code != 200) {
      throw make_error(response.body);
    }
  });
  while (fetch_node_status(node)["role"] != "primary") {
    if (get_monotonic_time() > deadline) {
      throw make_error("it was elected but does not accept writes");
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  fmt::print("{} is the primary.\n", node.get_qualified_name());
}

void force_primary(const Path& data_directory, std::string_view node_name, bool accepts_data_loss) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const server::Configuration& configuration = node.configuration;
  std::vector<NodeLayout> members = load_nodes(data_directory);
  std::erase_if(members, [&](const NodeLayout& member) {
    return member.configuration.cluster_name != configuration.cluster_name;
  });
  const Json status = fetch_status(members);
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
  start_cluster(data_directory, {}, node.get_qualified_name());
  fmt::print("\n{} is forced. Start any missing members with empty data directories.\n",
             node.get_qualified_name());
}

void stop_cluster(const Path& data_directory, std::string_view node_name) {
  stop_node_processes(select_nodes(load_nodes(data_directory), node_name));
}

}  // namespace walshift::cli
