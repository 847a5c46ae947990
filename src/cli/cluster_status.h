#pragma once

#include <nlohmann/json.hpp>

#include "cli/cluster_layout.h"
#include "server/http.h"

namespace walshift::cli {

using Json = nlohmann::ordered_json;

// Sends `request` to the node's http_address, with TLS if the node has a certificate directory.
server::HttpResponse send_node_request(const NodeLayout& node, const server::HttpRequest& request,
                                       TimePoint deadline);

// Queries `nodes` in parallel and returns the document that `cluster status --json` prints. A node
// that does not answer in time has the role "down".
Json fetch_status(const std::vector<NodeLayout>& nodes);

void print_status_table(const Json& status);

}  // namespace walshift::cli
