#pragma once

#include "consensus/consensus.h"
#include "replication/reseed.h"

namespace walshift::replication {

// Serves the kSeed channels of peers. Use it only in coroutines of the replication loop.
class SeedServer {
 public:
  // The arguments must outlive the SeedServer.
  SeedServer(const Options& options, wal::Wal& wal, const runtime::Watermark& commit_watermark,
             Listener& listener, const consensus::Consensus& consensus)
      : options_(options),
        wal_(wal),
        commit_watermark_(commit_watermark),
        listener_(listener),
        consensus_(consensus) {}

  void serve_seed(Channel& channel);

 private:
  void check_caught_up() const;

  const Options& options_;
  wal::Wal& wal_;
  const runtime::Watermark& commit_watermark_;
  Listener& listener_;
  const consensus::Consensus& consensus_;
  PrimarySeedState seed_state_;
  struct {
    NodeId node_id = kNoNode;
    int seed_count = 0;  // That are being sent to that node.
    TimePoint expiry;
  } discard_permit_;
};

}  // namespace walshift::replication
