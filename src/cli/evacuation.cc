#include "cli/evacuation.h"

#include <atomic>
#include <thread>

#include "cli/cluster_commands.h"
#include "cli/cluster_status.h"

namespace walshift::cli {
namespace {

// A new primary starts with a burst of reconnections, and clusters share their hosts.
constexpr size_t kConcurrentSwitchoverCount = 4;

int get_priority(const Json& entry) { return entry.value("priority", consensus::kDefaultPriority); }

// Returns a line of progress.
std::string evacuate_cluster(const std::vector<NodeLayout>& cluster, const std::string& zone) {
  const Json entries = fetch_status(cluster)["clusters"][0]["nodes"];
  auto primary = std::find_if(entries.begin(), entries.end(),
                              [](const Json& entry) { return entry["role"] == "primary"; });
  if (primary == entries.end()) {
    throw Error(sql_state::kCannotConnectNow, "it has no primary");
  }
  if ((*primary)["zone"] == zone) {
    const std::optional<NodeLayout> successor = choose_successor(cluster, zone);
    if (!successor) {
      throw Error(sql_state::kObjectNotInPrerequisiteState, "no voter of another zone is ready");
    }
    promote_node(*successor);
    primary = std::find_if(entries.begin(), entries.end(), [&](const Json& entry) {
      return entry["name"] == successor->configuration.node_name;
    });
  }
  std::string line = fmt::format("the primary is {}", (*primary)["name"].get<std::string>());
  for (const Json& entry : entries) {
    if (entry["zone"] == zone && entry["is_voter"] == true &&
        get_priority(entry) > get_priority(*primary)) {
      line +=
          fmt::format("; {} takes over within a minute, unless you stop it or lower its priority",
                      entry["name"].get<std::string>());
    }
  }
  return line;
}

}  // namespace

std::optional<NodeLayout> choose_successor(const std::vector<NodeLayout>& cluster,
                                           const std::string& excluded_zone) {
  const Json status = fetch_status(cluster);
  std::vector<NodeLayout> standbys = cluster;
  std::erase_if(standbys, [&](const NodeLayout& node) {
    const Json& entry = get_node_entry(status, node);
    return entry["role"] != "standby" || !is_replicating(entry) || entry["is_voter"] == false ||
           entry["zone"] == excluded_zone;
  });
  // A standby with a full disk refuses the promotion itself, unless the primary's is full too.
  const auto successor = std::ranges::min_element(standbys, {}, [&](const NodeLayout& standby) {
    const Json& entry = get_node_entry(status, standby);
    return std::tuple(has_problem(entry, "disk_full"), entry["lag_bytes"] > kMaxHealthyLag,
                      -get_priority(entry));
  });
  return successor == standbys.end() ? std::nullopt : std::optional(*successor);
}

void evacuate_zone(const Path& data_directory, const std::string& zone) {
  const std::vector<NodeLayout> nodes = load_nodes(data_directory);
  const Json status = fetch_status(nodes);
  std::vector<std::vector<NodeLayout>> clusters;
  for (const NodeLayout& node : nodes) {
    if (clusters.empty() ||
        clusters.back().front().configuration.cluster_name != node.configuration.cluster_name) {
      clusters.emplace_back();
    }
    clusters.back().push_back(node);
  }
  std::erase_if(clusters, [&](const std::vector<NodeLayout>& cluster) {
    return std::ranges::none_of(cluster, [&](const NodeLayout& node) {
      return get_node_entry(status, node)["zone"] == zone;
    });
  });
  if (clusters.empty()) {
    throw Error(sql_state::kUndefinedObject, "no node is in zone \"{}\"", zone)
        .with_hint("walshift cluster status lists the zones.");
  }
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> finished_count = 0;
  std::atomic<size_t> failure_count = 0;
  const auto evacuate_clusters = [&] {
    for (size_t index = next_index++; index < clusters.size(); index = next_index++) {
      std::string line;
      try {
        line = evacuate_cluster(clusters[index], zone);
      } catch (const Error& error) {
        ++failure_count;
        line = "failed: " + error.get_message();
      }
      fmt::print("[{}/{}] {}: {}.\n", ++finished_count, clusters.size(),
                 clusters[index].front().get_short_cluster_name(), line);
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> threads(kConcurrentSwitchoverCount);
  std::ranges::generate(threads, [&] { return std::jthread(evacuate_clusters); });
  threads.clear();
  if (failure_count > 0) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "{} of {} cluster(s) have no primary outside zone \"{}\"", failure_count.load(),
                clusters.size(), zone);
  }
}

}  // namespace walshift::cli
