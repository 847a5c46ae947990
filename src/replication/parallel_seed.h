#pragma once

#include "replication/reseed.h"

// Between members of version 4, a seed's files travel on several kSeedFiles channels, each with its
// own thread on both sides. The kSeed channel carries the manifest before them, and the WAL after.
namespace walshift::replication {

// These return make_seed_transport's result for an older peer. The arguments must outlive it.
// `permits_discard` lets the recipient delete its row store for the seed, if the source is intact.
SeedTransport make_source_transport(Channel& channel, bool permits_discard);

struct SeedRecipient {
  // Opens a kSeedFiles channel to the source. Thread-safe.
  std::function<Channel()> connect;
  // Runs before the first file, and throws unless `size` more bytes fit on the disk.
  std::function<void(uint64_t size, bool is_discard_permitted)> prepare_space;
};
SeedTransport make_recipient_transport(Channel& channel, const SeedRecipient& recipient,
                                       const Listener& listener);

// Serves a kSeedFiles channel. Runs in a coroutine.
void send_seed_files(Channel& channel, const Options& options, Listener& listener);

}  // namespace walshift::replication
