#pragma once

#include <cstdint>
#include <set>

namespace walshift::server {

class Session;

// The replication command WALSHIFT_BACKUP. Sends a seed (replication/reseed.h) that includes every
// commit acknowledged so far, one frame per CopyData message, and then the checksum of all frames.
// It omits the files with `known_fingerprints` (node/backup_label.h).
void send_backup(Session& session, const std::set<uint64_t>& known_fingerprints);

}  // namespace walshift::server
