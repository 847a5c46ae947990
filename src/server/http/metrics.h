#pragma once

#include <string>

namespace walshift::server {

struct ServerContext;

// Reads the node's current state and returns it in Prometheus's text format. Blocks the thread on
// the file system, but never waits for replay or for a peer.
std::string format_metrics(const ServerContext& server);

}  // namespace walshift::server
