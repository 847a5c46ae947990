#include "cli/cluster_status.h"

#include <future>

#include "cli/node_process.h"
#include "cli/voter_status.h"
#include "runtime/certificate.h"
#include "server/http/credentials.h"

namespace walshift::cli {
namespace {

constexpr Duration kStatusTimeout = 1200ms;

// Returns what is known without the node's help.
Json describe_node(const NodeLayout& node) {
  const auto pid = find_node_process(node);
  const auto& members = node.configuration.members;
  const auto member =
      std::ranges::find(members, node.configuration.node_name, &server::MemberConfiguration::name);
  return {{"name", node.configuration.node_name},
          {"role", "down"},
          {"upstream", nullptr},
          {"zone", member == members.end() || member->zone.empty() ? Json() : Json(member->zone)},
          {"pid", pid ? Json(*pid) : Json()},
          {"dsn", node.format_dsn()},
          {"http_address", node.configuration.http_address},
          {"directory", node.configuration.data_directory.native()},
          {"effective_wal_level", nullptr},
          {"lag_bytes", nullptr},
          {"problems", Json::array()},
          {"listen_address", node.configuration.listen_address},
          {"system_identifier", std::to_string(node.configuration.system_identifier)}};
}

std::unique_ptr<runtime::TlsContext> make_tls_context(const NodeLayout& node) {
  if (node.configuration.certificate_directory.empty()) {
    return nullptr;
  }
  auto context = std::make_unique<runtime::TlsContext>();
  context->load_authorities(runtime::get_authority_path(node.configuration.certificate_directory));
  return context;
}

// Returns the node's response to GET `target`, or an object with only the key "error".
Json fetch_report(runtime::EventLoop& loop, const server::Configuration& configuration,
                  const runtime::TlsContext* tls, const std::string& target) {
  try {
    const server::HttpRequest request{"GET", target,
                                      server::make_monitoring_authorization(configuration)};
    const server::HttpResponse response = server::send_http_request(
        loop, configuration.http_address, tls, request, make_deadline(kStatusTimeout));
    if (response.status_code == 401) {
      return {{"error", kWrongTokenError}};
    }
    if (response.status_code == 404 && target != "/status") {
      return {{"error", fmt::format("the node's version has no endpoint {}", target)}};
    }
    if (Json report = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
        report.is_object() && report["name"] == configuration.node_name &&
        report["system_identifier"] == std::to_string(configuration.system_identifier)) {
      return report;
    }
    return {{"error", fmt::format("another program listens on {}", configuration.http_address)}};
  } catch (const Error& error) {
    return {{"error", error.get_message()}};
  }
}

// Runs on one thread.
std::vector<Json> fetch_node_entries(std::span<const NodeLayout> nodes, const std::string& target) {
  std::map<std::string, std::unique_ptr<runtime::TlsContext>> tls_contexts;
  std::vector<Json> entries(nodes.size());
  runtime::run_concurrently(nodes.size(), [&](runtime::EventLoop& loop, size_t index) {
    const NodeLayout& node = nodes[index];
    auto& tls = tls_contexts[node.configuration.cluster_name];
    if (tls == nullptr) {
      tls = make_tls_context(node);
    }
    entries[index] = describe_node(node);
    entries[index].update(fetch_report(loop, node.configuration, tls.get(), target));
  });
  return entries;
}

// Returns the names of the members that `nodes` report and do not include.
std::vector<std::string> list_unknown_members(const Json& nodes) {
  std::vector<std::string> names;
  for (const Json& member : get_newest_members(nodes)) {
    if (find_by_name(nodes, member["name"].get<std::string>()) == nullptr) {
      names.push_back(member["name"]);
    }
  }
  return names;
}

// Returns the names of the members that answer this command and have no connection to `node`.
std::vector<std::string> list_disconnected_members(const Json& nodes, const Json& node) {
  std::vector<std::string> names;
  for (const Json& member : node.value("members", Json::array())) {
    const Json* entry = find_by_name(nodes, member["name"].get<std::string>());
    if (!member["is_reachable"] && entry != nullptr && (*entry)["role"] != "down") {
      names.push_back(member["name"]);
    }
  }
  return names;
}

// Returns the problems that no single node can see, and then those of the nodes.
Json list_problems(const Json& cluster, const std::vector<std::string>& primary_names) {
  const Json& nodes = cluster["nodes"];
  Json problems = Json::array();
  const auto add_problem = [&](const Json& node_name, const Json& code, const Json& message) {
    problems.push_back({{"node", node_name}, {"code", code}, {"message", message}});
  };
  if (primary_names.size() > 1) {
    add_problem(nullptr, "several_primaries",
                fmt::format("{} are primaries at once; stop the nodes of all but one of them",
                            fmt::join(primary_names, " and ")));
  }
  if (const auto names = list_unknown_members(nodes); !names.empty()) {
    add_problem(nullptr, "stale_configuration",
                fmt::format("this copy of the cluster's directory has no configuration for member "
                            "{}; copy the files from the machine that added it, or remove it",
                            fmt::join(names, ", ")));
  }
  if (const auto zone = find_only_running_zone(cluster); zone && primary_names.empty()) {
    add_problem(
        nullptr, "one_zone",
        fmt::format("all running voters are in zone {}, and a commit needs two zones; start "
                    "a voter of another zone, or see \"Lose a zone\" in the runbook",
                    *zone));
  }
  for (const Json& node : nodes) {
    for (const Json& problem : node["problems"]) {
      add_problem(node["name"], problem["code"], problem["message"]);
    }
    if (const auto names = list_disconnected_members(nodes, node);
        !names.empty() && node["primary"].is_null() && node["problems"].empty()) {
      add_problem(node["name"], "disconnected",
                  fmt::format("it has no primary, and no connection to the running {}; check the "
                              "network, peer_secret and the certificates",
                              fmt::join(names, ", ")));
    }
  }
  return problems;
}

void add_health_and_lag(Json& cluster) {
  add_fault_tolerance(cluster);
  std::vector<std::string> primary_names;
  bool is_complete = true;
  Lsn highest_lsn = kInvalidLsn;
  for (const Json& node : cluster["nodes"]) {
    highest_lsn = std::max(highest_lsn, get_applied_lsn(node));
    if (node["role"] == "primary") {
      primary_names.push_back(node["name"]);
    }
    is_complete &= is_replicating(node) && !is_demoted(node);
  }
  for (Json& node : cluster["nodes"]) {
    if (node["role"] != "down") {
      node["lag_bytes"] = highest_lsn - get_applied_lsn(node);
      is_complete &= node["lag_bytes"] <= kMaxHealthyLag;
    }
  }
  cluster["problems"] = list_problems(cluster, primary_names);
  const auto& [unavailable, degraded, healthy] = kHealthNames;
  const std::string_view health_with_primary =
      is_complete && cluster["problems"].empty() ? healthy : degraded;
  cluster["health"] = primary_names.empty() ? unavailable : health_with_primary;
}

}  // namespace

const Json* find_by_name(const Json& entries, std::string_view name) {
  const auto entry = std::find_if(entries.begin(), entries.end(),
                                  [&](const Json& candidate) { return candidate["name"] == name; });
  return entry == entries.end() ? nullptr : &*entry;
}

const Json& get_cluster_entry(const Json& status, const NodeLayout& node) {
  const Json& clusters = status["clusters"];
  return *std::find_if(clusters.begin(), clusters.end(), [&](const Json& cluster) {
    return cluster["cluster_name"] == node.configuration.cluster_name;
  });
}

const Json& get_node_entry(const Json& status, const NodeLayout& node) {
  return *find_by_name(get_cluster_entry(status, node)["nodes"], node.configuration.node_name);
}

Lsn get_applied_lsn(const Json& node) {
  return parse_lsn(node.value("applied_lsn", "0/0")).value();
}

bool has_problem(const Json& entry, std::string_view code) {
  return std::ranges::any_of(entry["problems"],
                             [&](const Json& problem) { return problem["code"] == code; });
}

bool is_replicating(const Json& node) {
  return node["role"] == "primary" || (node["role"] == "standby" && !node["upstream"].is_null());
}

server::HttpResponse send_node_request(const NodeLayout& node, const server::HttpRequest& request,
                                       TimePoint deadline) {
  server::HttpResponse response;
  runtime::run_concurrently(1, [&](runtime::EventLoop& loop, size_t) {
    response = server::send_http_request(loop, node.configuration.http_address,
                                         make_tls_context(node).get(), request, deadline);
  });
  return response;
}

Json fetch_status(const std::vector<NodeLayout>& nodes, const std::string& target) {
  // The TLS handshakes of a large fleet need several cores.
  constexpr size_t kNodesPerThread = 128;
  std::vector<std::future<std::vector<Json>>> batches;
  for (size_t index = 0; index < nodes.size(); index += kNodesPerThread) {
    batches.push_back(std::async(
        std::launch::async, fetch_node_entries,
        std::span(nodes).subspan(index, std::min(kNodesPerThread, nodes.size() - index)), target));
  }
  Json clusters = Json::array();
  auto node = nodes.begin();
  for (auto& batch : batches) {
    for (Json& entry : batch.get()) {
      const std::string& cluster_name = node->configuration.cluster_name;
      if (clusters.empty() || clusters.back()["cluster_name"] != cluster_name) {
        clusters.push_back({{"name", node->get_short_cluster_name()},
                            {"cluster_name", cluster_name},
                            {"health", nullptr},
                            {"nodes", Json::array()}});
      }
      clusters.back()["nodes"].push_back(std::move(entry));
      ++node;
    }
  }
  std::for_each(clusters.begin(), clusters.end(), add_health_and_lag);
  return {{"clusters", std::move(clusters)}};
}

}  // namespace walshift::cli
