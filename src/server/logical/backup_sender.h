#pragma once

namespace walshift::server {

class Session;

// The replication command WALSHIFT_BACKUP. Sends a seed (replication/reseed.h) that includes every
// commit acknowledged so far, one frame per CopyData message, and then the checksum of all frames.
void send_backup(Session& session);

}  // namespace walshift::server
