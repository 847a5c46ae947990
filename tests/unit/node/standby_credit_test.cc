#include "node/standby_credit.h"

#include <gtest/gtest.h>

#include "common/error.h"

namespace walshift::node {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;

// Node 1 is the primary of four voters, whose standbys have flushed up to LSN 1000.
replication::Status make_status() {
  replication::Status status{.leadership = {.term = 1, .primary_id = 1, .is_primary = true}};
  for (NodeId id = 1; id <= 4; ++id) {
    status.membership.members.push_back({.id = id});
    if (id > 1) {
      status.peers.push_back({.id = id, .is_reachable = true, .flush_lsn = 1000});
    }
  }
  return status;
}

TEST(StandbyCreditTest, BestQuorumSetsTheCredit) {
  replication::Status status = make_status();
  status.peers[0].disk.credit_lsn = 2000;
  status.peers[1].disk.credit_lsn = 3000;
  EXPECT_EQ(compute_quorum_credit(status), kMaxLsn);  // The third has granted none.
  status.peers[2].is_reachable = false;
  EXPECT_EQ(compute_quorum_credit(status), 3000);
  status.peers[0].is_reachable = status.peers[1].is_reachable = false;
  EXPECT_EQ(compute_quorum_credit(status), kMaxLsn);
}

TEST(StandbyCreditTest, LargeCommitNeedsAQuorumOrWithASlotEveryVoter) {
  replication::Status status = make_status();
  status.peers[0].disk.usable_size = 0;
  EXPECT_NO_THROW(check_standby_space(status, false, 1000, 20 * kMiB, 0));
  EXPECT_NO_THROW(check_standby_space(status, true, 1000, 0, 10 * kMiB));
  EXPECT_THROW(check_standby_space(status, true, 1000, 0, 20 * kMiB), Error);
  status.peers[1].disk.usable_size = status.peers[2].disk.usable_size = 0;
  EXPECT_THROW(check_standby_space(status, false, 1000, 20 * kMiB, 0), Error);
}

TEST(StandbyCreditTest, FollowerIsReachableAdvancesAndHasItsWal) {
  replication::Status status = make_status();
  status.peers[0].flush_lsn = 100;
  status.peers[1].flush_lsn = 500;
  FollowerTracker tracker;
  const TimePoint start_time(1h);
  EXPECT_EQ(tracker.find_follower_lsn(status, 0, 1000, start_time), 100);
  EXPECT_EQ(tracker.find_follower_lsn(status, 200, 1000, start_time), 500);
  const TimePoint later_time = start_time + FollowerTracker::kProgressTimeout;
  ++status.peers[1].progress.replay_lsn;
  EXPECT_EQ(tracker.find_follower_lsn(status, 0, 1000, later_time), 500);
  status.peers[1].is_reachable = false;
  EXPECT_EQ(tracker.find_follower_lsn(status, 0, 1000, later_time), 1000);
}

}  // namespace
}  // namespace walshift::node
