#pragma once

#include "server/logical/command_parser.h"

namespace walshift::server {

class Session;

// The replication command WALSHIFT_BACKUP. Sends a seed (replication/reseed.h) that includes every
// commit acknowledged so far, without the files of `known_fingerprints` (node/backup_label.h).
//
// With `is_parallel` or an `export_id`, the session is a connection of replication/parallel_seed.h,
// in COPY BOTH, and each CopyData message is a checked frame (replication/checked_frame.h).
// Otherwise it is a COPY OUT of one frame per message, and then the checksum of all frames.
void send_backup(Session& session, const ReplicationCommand& command);

}  // namespace walshift::server
