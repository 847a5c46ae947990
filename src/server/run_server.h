#pragma once

#include "common/file.h"

namespace walshift::server {

// Opens the node and serves clients until SIGTERM or SIGINT. SIGHUP reloads the settings. Call it
// from the main thread, before any other thread exists. Throws if the node cannot start.
void run_server(const Path& configuration_path);

}  // namespace walshift::server
