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

inline constexpr uint64_t kMaxHealthyLag = uint64_t{16} << 20;

// The "error" of a node whose address answers with status 401.
inline constexpr std::string_view kWrongTokenError =
    "the node at this address has another monitoring_token";

// Returns the element of `entries` whose "name" is `name`, or nullptr.
const Json* find_by_name(const Json& entries, std::string_view name);

// Return the parts of a result of fetch_status that describe `node` and its cluster.
const Json& get_node_entry(const Json& status, const NodeLayout& node);
const Json& get_cluster_entry(const Json& status, const NodeLayout& node);

// Returns kInvalidLsn for a node that is down.
Lsn get_applied_lsn(const Json& node);

// `entry` describes a node or a cluster.
bool has_problem(const Json& entry, std::string_view code);

// Returns whether `node` is the primary, or a standby that follows one.
bool is_replicating(const Json& node);

// Sends `request` to the node's http_address, with TLS if the node has a certificate directory.
server::HttpResponse send_node_request(const NodeLayout& node, const server::HttpRequest& request,
                                       TimePoint deadline);

// Queries `nodes` in parallel and returns the document that `cluster status --json` prints. A node
// that does not answer in time has the role "down". The `target` /slots adds "slot_details".
Json fetch_status(const std::vector<NodeLayout>& nodes, const std::string& target = "/status");

}  // namespace walshift::cli
