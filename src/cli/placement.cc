#include "cli/placement.h"

#include <numeric>
#include <set>

#include "consensus/fault_tolerance.h"

namespace walshift::cli {
namespace {

constexpr int kMinCascadingNodeCount = 4;

// Assigns nodes to hosts round-robin. Whenever a cluster ends on the last host, the sequence
// shifts by one, so that the first primaries are spread evenly too.
Host choose_host(const ClusterOptions& options, int cluster_index, int node_index) {
  if (options.hosts.empty()) {
    return {"127.0.0.1", options.zones.empty() ? "" : options.zones[node_index]};
  }
  const int host_count = static_cast<int>(options.hosts.size());
  const int first_index = cluster_index * options.node_count;
  const int shift = first_index / std::lcm(options.node_count, host_count);
  return options.hosts[(first_index + shift + node_index) % host_count];
}

struct HostLoad {
  const Host* host;
  int node_count = 0;
  int primary_count = 0;
};

// Prefers a host and then a zone that the cluster has used least, and then a lightly loaded host.
// The nodes follow the order of the file, from the first primary on.
std::vector<Host> choose_zoned_hosts(int node_count, std::vector<HostLoad>& loads) {
  std::vector<const Host*> chosen_hosts;
  while (std::ssize(chosen_hosts) < node_count) {
    HostLoad& chosen = *std::ranges::min_element(loads, {}, [&](const HostLoad& load) {
      return std::tuple(std::ranges::count(chosen_hosts, load.host),
                        std::ranges::count(chosen_hosts, load.host->zone, &Host::zone),
                        chosen_hosts.empty() ? load.primary_count : 0, load.node_count);
    });
    ++chosen.node_count;
    chosen.primary_count += chosen_hosts.empty() ? 1 : 0;
    chosen_hosts.push_back(chosen.host);
  }
  const Host* primary = chosen_hosts.front();
  std::ranges::sort(chosen_hosts);
  std::ranges::rotate(chosen_hosts, std::ranges::find(chosen_hosts, primary));
  std::vector<Host> hosts(node_count);
  std::ranges::transform(chosen_hosts, hosts.begin(), [](const Host* host) { return *host; });
  return hosts;
}

}  // namespace

std::vector<std::vector<Host>> place_clusters(const ClusterOptions& options) {
  const bool has_zones = !options.hosts.empty() && !options.hosts.front().zone.empty();
  std::vector<HostLoad> loads;
  loads.reserve(options.hosts.size());
  for (const Host& host : options.hosts) {
    loads.push_back({&host});
  }
  std::vector<std::vector<Host>> clusters(options.cluster_count);
  for (int cluster_index = 0; cluster_index < options.cluster_count; ++cluster_index) {
    std::vector<Host>& cluster = clusters[cluster_index];
    if (has_zones) {
      cluster = choose_zoned_hosts(options.node_count, loads);
      continue;
    }
    for (int node_index = 0; node_index < options.node_count; ++node_index) {
      cluster.push_back(choose_host(options, cluster_index, node_index));
    }
  }
  return clusters;
}

// The last node that shares a zone cascades within it.
std::optional<std::pair<int, int>> choose_cascade(const std::vector<Host>& hosts) {
  const int node_count = static_cast<int>(hosts.size());
  if (node_count < kMinCascadingNodeCount) {
    return std::nullopt;
  }
  for (int index = node_count - 1; index > 0; --index) {
    for (int upstream_index = index - 1; upstream_index >= 0; --upstream_index) {
      if (hosts[upstream_index].zone == hosts[index].zone) {
        return std::pair(index, upstream_index);
      }
    }
  }
  return std::nullopt;
}

std::string find_placement_defect(const std::vector<Host>& hosts) {
  consensus::Membership membership;
  std::set<std::string> zones;
  for (const Host& host : hosts) {
    membership.members.push_back({.id = ++membership.highest_id, .zone = host.zone});
    zones.insert(host.zone);
  }
  if (zones.size() == 1) {
    return hosts.front().zone.empty() ? "the hosts have no zone=NAME"
                                      : fmt::format("all nodes are in zone {}", *zones.begin());
  }
  // Without a primary, each loss needs an election, as it does where the primary happens to be.
  const std::vector<std::string> critical_zones =
      assess_fault_tolerance(membership, kNoNode, [](NodeId) { return true; }).critical_zones;
  return critical_zones.empty()
             ? ""
             : fmt::format("writes can stop without zone {}", fmt::join(critical_zones, " or "));
}

}  // namespace walshift::cli
