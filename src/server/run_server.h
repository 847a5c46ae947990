#pragma once

#include "common/file.h"

namespace walshift::server {

// Opens the node and serves clients until SIGTERM or SIGINT. SIGHUP reloads the settings. Call it
// from the main thread, before any other thread exists. Throws if the node cannot start.
// `creates_cluster` lets a configuration in a read-only directory start a new cluster.
// A thread calls `purge_memory` periodically.
void run_server(const Path& configuration_path, bool creates_cluster, void (*purge_memory)());

}  // namespace walshift::server
