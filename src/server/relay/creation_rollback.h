#pragma once

#include "node/creation_markers.h"
#include "protocol/handshake.h"

// Only a relay knows whether its client got the result of a slot creation. So the node gives it a
// signed request beforehand, with which any primary undoes that creation.
namespace walshift::server {

struct ServerContext;

protocol::RollbackRequest make_rollback_request(const ServerContext& server,
                                                const node::SlotCreationId& creation);

// Returns once the creation is undone. Throws 28000 unless a member has made `request`.
void handle_rollback_request(const ServerContext& server, const protocol::RollbackRequest& request);

}  // namespace walshift::server
