#pragma once

#include <array>
#include <nlohmann/json.hpp>

#include "cli/cluster_layout.h"
#include "server/http/http.h"

namespace walshift::cli {

using Json = nlohmann::ordered_json;

// The values of a cluster's "health", from the worst.
inline constexpr std::array<std::string_view, 3> kHealthNames = {"unavailable", "degraded",
                                                                 "healthy"};

// Sends `request` to the node's http_address, with TLS if the node has a certificate directory.
server::HttpResponse send_node_request(const NodeLayout& node, const server::HttpRequest& request,
                                       TimePoint deadline);

// Queries `nodes` in parallel and returns the document that `cluster status --json` prints. A node
// that does not answer in time has the role "down".
Json fetch_status(const std::vector<NodeLayout>& nodes);

}  // namespace walshift::cli
