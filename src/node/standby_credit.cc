#include "node/standby_credit.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "consensus/quorum.h"
#include "disk/policy.h"

namespace walshift::node {
namespace {

// Returns null for the primary itself.
const replication::PeerStatus* find_peer(const replication::Status& status, NodeId id) {
  const auto peer = std::ranges::find(status.peers, id, &replication::PeerStatus::id);
  return peer == status.peers.end() ? nullptr : &*peer;
}

}  // namespace

Lsn compute_quorum_credit(const replication::Status& status) {
  if (!status.leadership.is_primary) {
    return kMaxLsn;
  }
  const Lsn credit_lsn =
      consensus::find_quorum_value(status.membership, consensus::Quorum::kCommit, [&](NodeId id) {
        const replication::PeerStatus* peer = find_peer(status, id);
        return peer == nullptr ? kMaxLsn : peer->is_reachable ? peer->disk.credit_lsn : kInvalidLsn;
      });
  return credit_lsn == kInvalidLsn ? kMaxLsn : credit_lsn;
}

void check_standby_space(const replication::Status& status, bool has_cluster_slot, Lsn end_lsn,
                         uint64_t logged_size, uint64_t expected_size) {
  // A slot may retain a smaller commit on any disk, and one full standby must not fail orders.
  const uint64_t size = std::max(logged_size, expected_size);
  if (size < disk::kMinRetainedSize / 2) {
    return;
  }
  const auto lacks_space = [&](const replication::PeerStatus& peer) {
    // The standby has yet to log and to stage this part.
    const uint64_t pending_size =
        std::min(logged_size, subtract_saturating(end_lsn, peer.flush_lsn));
    return peer.is_reachable && !status.membership.has_non_voter(peer.id) &&
           size + (2 * pending_size) >= peer.disk.usable_size;
  };
  const auto peer = std::ranges::find_if(status.peers, lacks_space);
  if (peer == status.peers.end() ||
      (!has_cluster_slot &&
       consensus::is_quorum(status.membership, consensus::Quorum::kCommit, [&](NodeId id) {
         const replication::PeerStatus* voter = find_peer(status, id);
         return voter == nullptr || (voter->is_reachable && !lacks_space(*voter));
       }))) {
    return;
  }
  throw Error(sql_state::kDiskFull,
              "not enough disk space on node {} for a large transaction: {} bytes are usable",
              peer->id, peer->disk.usable_size)
      .with_detail(has_cluster_slot ? "That node would invalidate replication slots to free space."
                                    : "The other nodes cannot commit the transaction without it.")
      .with_hint("Free disk space there, or divide the changes among several transactions.");
}

Lsn FollowerTracker::find_follower_lsn(const replication::Status& status, Lsn oldest_lsn,
                                       Lsn end_lsn, TimePoint now) {
  if (!status.leadership.is_primary) {
    progress_.clear();
    return kMaxLsn;
  }
  Lsn follower_lsn = kMaxLsn;
  for (const replication::PeerStatus& peer : status.peers) {
    Progress& progress = progress_[peer.id];
    if (peer.flush_lsn != progress.flush_lsn || peer.progress.replay_lsn != progress.replay_lsn ||
        peer.flush_lsn >= end_lsn) {
      progress = {peer.flush_lsn, peer.progress.replay_lsn, now};
    }
    // A non-voter never delays a commit.
    if (peer.is_reachable && peer.flush_lsn >= oldest_lsn &&
        now - progress.time < kProgressTimeout && !status.membership.has_non_voter(peer.id)) {
      follower_lsn = std::min(follower_lsn, peer.flush_lsn);
    }
  }
  return follower_lsn;
}

}  // namespace walshift::node
