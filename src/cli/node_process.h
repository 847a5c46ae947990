#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/cluster_layout.h"
#include "common/error.h"

namespace walshift::cli {

// Returns the process that has locked the node's directory. Unlike a pid file, a lock is never
// stale, so this cannot name an unrelated process.
std::optional<pid_t> find_node_process(const NodeLayout& node);

// Throws unless the node's host is an address of this machine.
void check_local_host(const NodeLayout& node);

// Returns whether some program accepts connections on the node's http_address.
bool is_listening(const NodeLayout& node);

// Returns the error for a node that runs, but not from its directory in this data directory.
Error make_other_directory_error(const NodeLayout& node);

// Starts `walshift serve` in a new session, with its output appended to the node's log.
pid_t start_node_process(const NodeLayout& node);

// Throws, with the end of the node's log, if the child process `pid` has exited.
void check_node_process(const NodeLayout& node, pid_t pid);

// Returns false unless the node is the main process of a systemd service. Otherwise stops it and
// waits until systemd has started it again.
bool try_restart_service(const NodeLayout& node);

// Sends SIGTERM, and SIGKILL to the nodes that outlast a timeout. Returns when all have exited.
void stop_node_processes(const std::vector<NodeLayout>& nodes);

}  // namespace walshift::cli
