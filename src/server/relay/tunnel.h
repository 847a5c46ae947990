#pragma once

#include "protocol/handshake.h"
#include "runtime/handshake_queue.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

// Passes the bytes of a link between `relay` and this standby's primary, until either end closes.
// The link's TLS and logins are between those two. Throws 55000 if the request names any other
// address. Call it from a coroutine of `loop`.
void serve_tunnel(node::Node& node, runtime::EventLoop& loop, protocol::Connection& relay,
                  const protocol::TunnelRequest& request,
                  runtime::HandshakeQueue::Entry& handshake);

}  // namespace walshift::server
