#pragma once

#include "server/relay/resumption.h"
#include "server/session/session.h"

namespace walshift::server {

// Throws unless the role of `options` may open this kind of session.
void authorize_connection(const catalog::Catalog& catalog, const SessionOptions& options);

// Runs the session of a client that is connected to this node. While another node is the primary
// instead of this one, it relays the session there.
void run_direct_session(const ServerContext& server, protocol::Connection& connection,
                        SessionOptions options);

// Both run a session of a relay until it ends or is handed back.
void run_relayed_session(const ServerContext& server, protocol::Connection& connection,
                         SessionOptions options);
void resume_relayed_session(const ServerContext& server, protocol::Connection& connection,
                            const SessionIdentity& identity, TimePoint deadline);

}  // namespace walshift::server
