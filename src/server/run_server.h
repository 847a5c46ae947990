#pragma once

#include <csignal>

#include "common/file.h"

namespace walshift::server {

// Stops a node with an exit status for which its supervisor starts it again.
inline constexpr int kRestartSignal = SIGUSR2;

// Opens the node and serves clients until SIGTERM, SIGINT or kRestartSignal, which it returns.
// SIGHUP reloads the settings. Call it from the main thread, before any other thread exists. Throws
// if the node cannot start. `creates_cluster` lets a configuration in a read-only directory start a
// new cluster. A thread calls `purge_memory` periodically.
int run_server(const Path& configuration_path, bool creates_cluster, void (*purge_memory)());

}  // namespace walshift::server
