#pragma once

#include "replication/channel.h"
#include "wal/wal.h"

// Reseeding replaces a node's data with a seed: the files that a peer's Listener exports, and all
// committed WAL that the peer retains. The seed is downloaded beside the old data while the node
// runs, and installed when it next opens. The node's WAL must be in the subdirectory "wal".
namespace walshift::replication {

// Runs in a coroutine of the source.
void send_seed(Channel& channel, const Options& options, wal::Wal& wal,
               const runtime::Watermark& commit_watermark, Listener& listener);

// Runs in a coroutine of the recipient, and returns when the seed is durable. Reuses the unchanged
// parts of an interrupted download. `accept_seed` runs just before the seed becomes installable,
// and refuses it by throwing.
void receive_seed(Channel& channel, const Path& directory,
                  const std::function<void(Lsn end_lsn)>& accept_seed);

// Moves a complete seed, if there is one, into `directory`, and removes leftover exports. Call it
// with the directory locked, before anything in it is opened. Safe to repeat after a crash.
void install_seed(const Path& directory);

}  // namespace walshift::replication
