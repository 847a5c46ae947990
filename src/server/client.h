#pragma once

#include "runtime/socket.h"

namespace walshift::server {

struct ServerContext;

// Serves one connection from its first packet to its end, on the current coroutine.
void serve_client(const ServerContext& server, runtime::Socket socket);

}  // namespace walshift::server
