#pragma once

#include "runtime/handshake_queue.h"
#include "server/relay/relay_service.h"

namespace walshift::server {

struct ServerContext;

// Serves one connection until it ends. `link` is set if `transport` is a stream of a relay's link.
// If the connection becomes a link itself, `accept_stream` receives its streams.
void serve_client(const ServerContext& server, runtime::EventLoop& loop,
                  std::shared_ptr<runtime::Transport> transport, LinkState* link,
                  runtime::HandshakeQueue& handshakes,
                  const RelayService::StreamAcceptor& accept_stream);

}  // namespace walshift::server
