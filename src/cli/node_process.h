#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/cluster_layout.h"

namespace walshift::cli {

// Returns the process that has locked the node's directory. Unlike a pid file, a lock is never
// stale, so this cannot name an unrelated process.
std::optional<pid_t> find_node_process(const NodeLayout& node);

// Starts `walshift serve` in a new session, with its output appended to the node's log.
pid_t start_node_process(const NodeLayout& node);

// Throws, with the end of the node's log, if the child process `pid` has exited.
void check_node_process(const NodeLayout& node, pid_t pid);

// Sends SIGTERM, and SIGKILL to the nodes that outlast a timeout. Returns when all have exited.
void stop_node_processes(const std::vector<NodeLayout>& nodes);

}  // namespace walshift::cli
