#include "cli/cluster_status.h"

#include "cli/node_process.h"
#include "runtime/certificate.h"

namespace walshift::cli {
namespace {

constexpr Duration kStatusTimeout = 1200ms;

// Returns what is known without the node's help.
Json describe_node(const NodeLayout& node) {
  const auto pid = find_node_process(node);
  return {{"name", node.configuration.node_name},
          {"role", "down"},
          {"upstream", nullptr},
          {"pid", pid ? Json(*pid) : Json()},
          {"dsn", node.format_dsn()},
          {"http_address", node.configuration.http_address},
          {"directory", node.configuration.data_directory.native()},
          {"effective_wal_level", nullptr},
          {"listen_address", node.configuration.listen_address},
          {"system_identifier", std::to_string(node.configuration.system_identifier)}};
}

std::string format_cell(const Json& node, const char* key) {
  const Json value = node.value(key, Json());
  if (value.is_null()) {
    return "-";
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::unique_ptr<runtime::TlsContext> make_tls_context(const NodeLayout& node) {
  if (node.configuration.certificate_directory.empty()) {
    return nullptr;
  }
  auto context = std::make_unique<runtime::TlsContext>();
  context->load_authorities(runtime::get_authority_path(node.configuration.certificate_directory));
  return context;
}

}  // namespace

server::HttpResponse send_node_request(const NodeLayout& node, const server::HttpRequest& request,
                                       TimePoint deadline) {
  server::HttpResponse response;
  runtime::run_concurrently(1, [&](runtime::EventLoop& loop, size_t) {
    response = server::send_http_request(loop, node.configuration.http_address,
                                         make_tls_context(node).get(), request, deadline);
  });
  return response;
}

Json fetch_status(const std::vector<NodeLayout>& nodes) {
  std::map<std::string, std::unique_ptr<runtime::TlsContext>> tls_contexts;
  for (const NodeLayout& node : nodes) {
    if (auto& context = tls_contexts[node.configuration.cluster_name]; context == nullptr) {
      context = make_tls_context(node);
    }
  }
  std::vector<std::string> bodies(nodes.size());
  const TimePoint deadline = make_deadline(kStatusTimeout);
  runtime::run_concurrently(nodes.size(), [&](runtime::EventLoop& loop, size_t index) {
    const server::Configuration& configuration = nodes[index].configuration;
    try {
      bodies[index] = server::send_http_request(loop, configuration.http_address,
                                                tls_contexts.at(configuration.cluster_name).get(),
                                                {"GET", "/status"}, deadline)
                          .body;
    } catch (const Error&) {
      // The node is reported as down.
    }
  });

  Json clusters = Json::array();
  for (size_t index = 0; index < nodes.size(); ++index) {
    Json node = describe_node(nodes[index]);
    // Another program may have taken the port.
    if (Json report = Json::parse(bodies[index], nullptr, /*allow_exceptions=*/false);
        report.is_object() && report["system_identifier"] == node["system_identifier"] &&
        report["name"] == node["name"]) {
      node.update(report);
    }
    const std::string& cluster_name = nodes[index].configuration.cluster_name;
    if (clusters.empty() || clusters.back()["name"] != cluster_name) {
      clusters.push_back({{"name", cluster_name}, {"nodes", Json::array()}});
    }
    clusters.back()["nodes"].push_back(std::move(node));
  }
  return {{"clusters", std::move(clusters)}};
}

void print_status_table(const Json& status) {
  constexpr std::string_view kRowFormat =
      "{:<11} {:<7} {:<11} {:<9} {:<10} {:<5} {:<14} {:<8} {}\n";
  fmt::print(kRowFormat, "CLUSTER", "NODE", "ROLE", "UPSTREAM", "WAL LEVEL", "TERM", "APPLIED LSN",
             "PID", "ADDRESS");
  for (const Json& cluster : status["clusters"]) {
    for (const Json& node : cluster["nodes"]) {
      fmt::print(kRowFormat, format_cell(cluster, "name"), format_cell(node, "name"),
                 format_cell(node, "role"), format_cell(node, "upstream"),
                 format_cell(node, "effective_wal_level"), format_cell(node, "term"),
                 format_cell(node, "applied_lsn"), format_cell(node, "pid"),
                 format_cell(node, "listen_address"));
    }
  }
}

}  // namespace walshift::cli
