#pragma once

#include "server/configuration.h"

namespace walshift::server {

// Opens the node and serves clients until SIGTERM or SIGINT. Call it from the main thread, before
// any other thread exists. Throws if the node cannot start.
void run_server(const Configuration& configuration);

}  // namespace walshift::server
