#pragma once

#include <string>

#include "runtime/tls.h"

namespace walshift::server {

struct ServerContext;

// Reads the node's current state and returns it in Prometheus's text format. Blocks the thread on
// the file system, but never waits for replay or for a peer. `member_tls` may be null.
std::string format_metrics(const ServerContext& server, const runtime::TlsContext* member_tls);

}  // namespace walshift::server
