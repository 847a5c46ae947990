#pragma once

namespace walshift::server {

struct ServerContext;

// Whenever this node is the primary and the cluster version allows it, analyzes the tables that
// have changed much. Ends only by throwing a fatal interrupt.
[[noreturn]] void run_statistics_task(const ServerContext& server);

}  // namespace walshift::server
