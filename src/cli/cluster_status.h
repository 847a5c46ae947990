#pragma once

#include <nlohmann/json.hpp>

#include "cli/cluster_layout.h"

namespace walshift::cli {

using Json = nlohmann::ordered_json;

// Queries `nodes` in parallel and returns the document that `cluster status --json` prints. A node
// that does not answer in time has the role "down".
Json fetch_status(const std::vector<NodeLayout>& nodes);

void print_status_table(const Json& status);

}  // namespace walshift::cli
