#pragma once

#include "server/relay/resumption.h"
#include "server/session/session.h"

namespace walshift::server {

// Throws unless the role of `options` may open this kind of session.
void authorize_connection(const catalog::Catalog& catalog, const SessionOptions& options);

// Throws 28000 if the node requires TLS and the client's connection or its gateway's link lacks it.
void check_encryption(const ServerContext& server, bool is_encrypted, bool is_gateway);

// Returns a value that changes with the password of `role`, and that a relay may see.
// `password_index` is that of the login's verifier in `settings`, or 0 for any other role.
std::string compute_password_digest(const ServerContext& server, const SettingSnapshot& settings,
                                    const catalog::Role& role, size_t password_index);

// Runs the session of a client that is connected to this node. While another node is the primary
// instead of this one, it relays the session there.
void run_direct_session(const ServerContext& server, protocol::Connection& connection,
                        SessionOptions options);

// Both run a session of a relay until it ends or is handed back.
void run_relayed_session(const ServerContext& server, protocol::Connection& connection,
                         SessionOptions options);
void resume_relayed_session(const ServerContext& server, protocol::Connection& connection,
                            const SessionIdentity& identity, bool is_link_encrypted,
                            TimePoint deadline);

}  // namespace walshift::server
