#include "cli/slot_report.h"

#include <limits>

#include "cli/cluster_status.h"
#include "cli/status_report.h"

namespace walshift::cli {
namespace {

// Returns nullptr if no node answered.
const Json* find_newest_node(const Json& cluster) {
  const Json* newest_node = nullptr;
  for (const Json& node : cluster["nodes"]) {
    if (node.contains("slot_details") &&
        (newest_node == nullptr || get_applied_lsn(node) > get_applied_lsn(*newest_node))) {
      newest_node = &node;
    }
  }
  return newest_node;
}

// Cluster slots come from `newest_node`, and local slots from their own nodes.
void add_slots(const Json& cluster, const Json& newest_node, std::vector<Json>& slots) {
  for (const Json& node : cluster["nodes"]) {
    for (const Json& slot : node.value("slot_details", Json::array())) {
      if (const bool is_local = slot["scope"] == "local"; is_local || &node == &newest_node) {
        slots.push_back({{"cluster", cluster["name"]}, {"node", is_local ? node["name"] : Json()}});
        slots.back().update(slot);
      }
    }
  }
}

double get_severity(const Json& slot) {
  return slot["lag_seconds"].is_null() ? std::numeric_limits<double>::infinity()
                                       : slot["lag_seconds"].get<double>();
}

void print_slot_table(const std::vector<Json>& slots) {
  constexpr std::string_view kRowFormat = "{:<11} {:<6} {:<11} {:<13} {:<11} {}\n";
  fmt::print(kRowFormat, "CLUSTER", "NODE", "LAG SECONDS", "LAG BYTES", "STATE", "SLOT");
  for (const Json& slot : slots) {
    const Json& lag = slot["lag_seconds"];
    const std::string_view activity = slot["is_active"] == true ? "active" : "inactive";
    fmt::print(kRowFormat, format_cell(slot, "cluster"), format_cell(slot, "node"),
               lag.is_null() ? "-" : fmt::format("{:.1f}", lag.get<double>()),
               format_cell(slot, "lag_bytes"),
               slot["invalidation_reason"].is_null() ? activity : "invalidated",
               format_cell(slot, "name"));
  }
}

}  // namespace

void print_cluster_slots(const Path& data_directory, bool as_json) {
  const Json status = fetch_status(load_nodes(data_directory), "/slots");
  std::vector<Json> slots;
  std::vector<std::string> failures;
  for (const Json& cluster : status["clusters"]) {
    if (const Json* newest_node = find_newest_node(cluster)) {
      add_slots(cluster, *newest_node, slots);
    } else {
      failures.push_back(fmt::format("{} ({})", format_cell(cluster, "name"),
                                     format_cell(cluster["nodes"][0], "error")));
    }
  }
  std::ranges::sort(slots, std::greater(), get_severity);
  if (as_json) {
    fmt::print("{}\n", Json{{"slots", slots}}.dump(2));
  } else {
    print_slot_table(slots);
  }
  if (!failures.empty()) {
    throw Error(sql_state::kConnectionFailure, "no node reported the slots of {}",
                fmt::join(failures, ", "));
  }
}

}  // namespace walshift::cli
