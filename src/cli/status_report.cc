#include "cli/status_report.h"

#include <unistd.h>

#include <thread>

#include "cli/voter_status.h"

namespace walshift::cli {
namespace {

constexpr Duration kRefreshInterval = 2s;
constexpr size_t kMaxPrintedSlotCount = 3;

// Returns why the node is down, its first problem, an unfinished upgrade, or the slots that keep
// rich mode on.
std::string format_detail(const Json& node) {
  if (node.contains("error")) {
    return (is_demoted(node) ? "demoted; " : "") + node["error"].get<std::string>();
  }
  if (!node["problems"].empty()) {
    return "problem: " + format_cell(node["problems"][0], "code");
  }
  if (is_demoted(node)) {
    return "demoted until it has caught up";
  }
  if (node["role"] != "recovering" &&
      node.value("cluster_version", 0) < node.value("supported_version", 0)) {
    return fmt::format("cluster version {} until all nodes support {}",
                       format_cell(node, "cluster_version"),
                       format_cell(node, "supported_version"));
  }
  auto names = node.value("slots", std::vector<std::string>());
  names.resize(std::min(names.size(), kMaxPrintedSlotCount));
  if (const size_t count = node.value("slot_count", size_t{0}); count > names.size()) {
    names.push_back(fmt::format("and {} more", count - names.size()));
  }
  return names.empty() ? (is_non_voter(node) ? "non-voter" : "-")
                       : fmt::format("slots: {}", fmt::join(names, ", "));
}

// Returns 0 if no node has a zone.
size_t get_zone_column_width(const Json& status) {
  size_t width = 0;
  for (const Json& cluster : status["clusters"]) {
    for (const Json& node : cluster["nodes"]) {
      if (!node["zone"].is_null()) {
        width = std::max({width, format_cell(node, "zone").size(), std::strlen("ZONE")});
      }
    }
  }
  return width;
}

void sort_by_health(Json& status) {
  Json sorted_clusters = Json::array();
  for (const std::string_view health : kHealthNames) {
    for (const Json& cluster : status["clusters"]) {
      if (cluster["health"] == health) {
        sorted_clusters.push_back(cluster);
      }
    }
  }
  status["clusters"] = std::move(sorted_clusters);
}

void print_health_summary(const Json& clusters) {
  std::vector<std::string> counts;
  for (const std::string_view health : kHealthNames) {
    const auto has_health = [&](const Json& cluster) { return cluster["health"] == health; };
    counts.push_back(
        fmt::format("{} {}", std::count_if(clusters.begin(), clusters.end(), has_health), health));
  }
  fmt::print("Clusters: {}\n", fmt::join(counts, ", "));
}

// Prints one line for all clusters that have the same tolerance.
void print_fault_tolerance(const Json& clusters) {
  std::map<std::string, std::vector<std::string>> names;
  for (const Json& cluster : clusters) {
    if (cluster["health"] != "unavailable") {
      names[format_fault_tolerance(cluster)].push_back(cluster["name"]);
    }
  }
  for (const auto& [text, cluster_names] : names) {
    fmt::print("Tolerance of {}: {}.\n", fmt::join(cluster_names, ", "), text);
  }
}

}  // namespace

std::string format_cell(const Json& entry, const char* key) {
  const Json value = entry.value(key, Json());
  if (value.is_null()) {
    return "-";
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_problem(const Json& cluster, const Json& problem) {
  return fmt::format("{}{} has the problem {}: {}", format_cell(cluster, "name"),
                     problem["node"].is_null() ? "" : "/" + format_cell(problem, "node"),
                     format_cell(problem, "code"), format_cell(problem, "message"));
}

std::string format_fault_tolerance(const Json& cluster) {
  auto failures = cluster["critical_nodes"].get<std::vector<std::string>>();
  for (const Json& zone : cluster["critical_zones"]) {
    failures.push_back("zone " + zone.get<std::string>());
  }
  std::string text = cluster["survives_zone_loss"] == true ? "survives the loss of any zone"
                                                           : "does not survive the loss of a zone";
  if (std::ranges::any_of(cluster["nodes"], [](const Json& node) {
        return node["zone"].is_null() && !is_non_voter(node);
      })) {
    text += ", because not every node has a zone";
  }
  if (!failures.empty()) {
    text += fmt::format("; writes would stop without {}", fmt::join(failures, ", or "));
  }
  return text;
}

void print_status_table(const Json& status) {
  constexpr std::string_view kRowFormat =
      "{:<11} {:<11} {:<6} {:<10} {:<8} {:<9} {:<5} {:<10} {:<21} {}{}\n";
  const size_t zone_width = get_zone_column_width(status);
  const auto format_zone = [&](std::string_view zone) {
    return zone_width == 0 ? "" : fmt::format("{:<{}} ", zone, zone_width);
  };
  fmt::print(kRowFormat, "CLUSTER", "HEALTH", "NODE", "ROLE", "UPSTREAM", "WAL LEVEL", "TERM",
             "LAG BYTES", "ADDRESS", format_zone("ZONE"), "DETAIL");
  for (const Json& cluster : status["clusters"]) {
    for (const Json& node : cluster["nodes"]) {
      fmt::print(kRowFormat, format_cell(cluster, "name"), format_cell(cluster, "health"),
                 format_cell(node, "name"), format_cell(node, "role"),
                 format_cell(node, "upstream"), format_cell(node, "effective_wal_level"),
                 format_cell(node, "term"), format_cell(node, "lag_bytes"),
                 format_cell(node, "listen_address"), format_zone(format_cell(node, "zone")),
                 format_detail(node));
    }
  }
  for (const Json& cluster : status["clusters"]) {
    for (const Json& problem : cluster["problems"]) {
      fmt::print("{}\n", format_problem(cluster, problem));
    }
  }
}

bool print_cluster_status(const Path& data_directory, bool as_json, bool repeats) {
  TimePoint refresh_time;
  Json status;
  do {
    std::this_thread::sleep_until(refresh_time);
    refresh_time = make_deadline(kRefreshInterval);
    status = fetch_status(load_nodes(data_directory));
    sort_by_health(status);
    if (as_json) {
      fmt::print("{}\n", status.dump(repeats ? -1 : 2, ' ', /*ensure_ascii=*/false,
                                     Json::error_handler_t::replace));
    } else {
      if (repeats && isatty(STDOUT_FILENO) == 1) {
        fmt::print("\x1B[H\x1B[J");  // Clears the screen.
      }
      print_health_summary(status["clusters"]);
      print_status_table(status);
      print_fault_tolerance(status["clusters"]);
    }
    std::fflush(stdout);
  } while (repeats);
  return status["clusters"][0]["health"] == "healthy";
}

}  // namespace walshift::cli
