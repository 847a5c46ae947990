#pragma once

#include "server/logical/command_parser.h"

namespace walshift::server {

class Session;

// Runs the CopyBoth phase of START_REPLICATION. Returns when the client has sent CopyDone and the
// server's CopyDone is in the output buffer.
void stream_changes(Session& session, const ReplicationCommand& command);

}  // namespace walshift::server
