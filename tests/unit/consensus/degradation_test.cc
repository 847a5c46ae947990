#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// The parameter is the seed.
class DegradationTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_commit(300ms));
    cluster.run_for(6s + GetParam() * 7ms);
    ASSERT_EQ(cluster.find_primary(), 1);
    for (const NodeId id : {1, 2, 3, 4}) {
      cluster.get_node(id).replays_early = true;
    }
  }

  bool run_until_primary(NodeId id, Duration timeout) {
    return cluster.run_until([&] { return cluster.find_primary() == id; }, timeout);
  }

  bool keeps_primary(NodeId id, Duration duration) {
    return !cluster.run_until([&] { return cluster.find_primary() != id; }, duration);
  }

  void set_sync_duration(std::initializer_list<NodeId> ids, Duration duration) {
    for (const NodeId id : ids) {
      cluster.get_node(id).sync_duration = duration;
    }
  }

  // No voter is demoted, so that an absent one stays part of the quorums.
  SimulatedCluster cluster{4, static_cast<uint64_t>(GetParam()), "", /*demotion_timeout=*/1h};
  SimulatedCluster::Node& first_node = cluster.get_node(1);
};

INSTANTIATE_TEST_SUITE_P(Seeds, DegradationTest, testing::Range(0, 10));

TEST_P(DegradationTest, SlowPrimaryTransfersOnceToAFastDisk) {
  set_sync_duration({1, 2, 4}, 300ms);
  // One fast disk is no commit quorum, so a transfer would not help.
  EXPECT_TRUE(keeps_primary(1, 20s));
  set_sync_duration({4}, 0s);
  EXPECT_TRUE(run_until_primary(3, 6s));
  EXPECT_TRUE(keeps_primary(3, 30s));
}

TEST_P(DegradationTest, EquallySlowDisksCauseNoTransfer) {
  for (const Duration duration : {30ms, 70ms, 150ms, 400ms, 2000ms}) {
    set_sync_duration({1, 2, 3, 4}, duration);
    EXPECT_TRUE(keeps_primary(1, 20s));
  }
}

TEST_P(DegradationTest, PrimaryWithLossyLinksTransfersOnce) {
  first_node.lossy_peer_ids = {2, 4};
  EXPECT_TRUE(keeps_primary(1, 5s));
  cluster.get_node(2).lossy_peer_ids = {4};
  cluster.get_node(3).lossy_peer_ids = {1};
  EXPECT_TRUE(run_until_primary(3, 2s));
  EXPECT_TRUE(keeps_primary(3, 5s));
}

TEST_P(DegradationTest, EquallyLossyLinksCauseNoTransfer) {
  for (const NodeId id : {1, 2, 3, 4}) {
    cluster.get_node(id).lossy_peer_ids = {1, 2, 3, 4};
  }
  EXPECT_TRUE(keeps_primary(1, 5s));
}

TEST_P(DegradationTest, FailoverEndsOnAWarmNode) {
  cluster.get_node(2).is_cold = cluster.get_node(4).is_cold = true;
  cluster.run_for(200ms);
  if (GetParam() % 2 == 0) {  // Only a cold node's log can win.
    cluster.blocked_links.emplace(1, 3);
    ASSERT_TRUE(cluster.run_until_commit(100ms));
  }
  cluster.crash_node(1);
  EXPECT_TRUE(run_until_primary(3, 800ms));
  EXPECT_TRUE(keeps_primary(3, 6s));
}

TEST_P(DegradationTest, ColdWinnerWaitsForNeitherAHeartbeatNorTransactions) {
  cluster.get_node(2).is_cold = cluster.get_node(4).is_cold = true;
  cluster.get_node(2).has_open_transactions = true;
  cluster.run_for(200ms);
  cluster.blocked_links = {{1, 3}, {1, 4}};
  ASSERT_TRUE(cluster.run_until_commit(100ms));
  cluster.crash_node(1);
  ASSERT_TRUE(run_until_primary(2, 800ms));
  EXPECT_TRUE(run_until_primary(3, 80ms));
}

TEST_P(DegradationTest, ColdWinnerPrefersNoNodeThatIsFullOrCannotReportItsCaches) {
  cluster.get_node(2).is_cold = cluster.get_node(4).is_cold = true;
  cluster.get_node(3).has_full_disk = GetParam() % 2 == 0;
  cluster.run_for(200ms);
  cluster.blocked_links = {{1, 3}, {1, 4}};
  ASSERT_TRUE(cluster.run_until_commit(100ms));
  cluster.crash_node(1);
  if (!cluster.get_node(3).has_full_disk) {
    cluster.get_node(2).consensus->set_peer_version(3, kFormatVersion3);
  }
  ASSERT_TRUE(run_until_primary(2, 800ms));
  EXPECT_TRUE(keeps_primary(2, 6s));
}

TEST_P(DegradationTest, RequestedTransferToAColdNodeStands) {
  cluster.get_node(2).is_cold = true;
  cluster.run_for(200ms);
  cluster.get_node(2).consensus->request_leadership();
  EXPECT_TRUE(run_until_primary(2, 300ms));
  EXPECT_TRUE(keeps_primary(2, 6s));
}

TEST_P(DegradationTest, DegradedPrimaryPrefersAWarmSuccessor) {
  cluster.get_node(2).is_cold = true;
  first_node.read_started_at = cluster.get_time();
  EXPECT_TRUE(run_until_primary(3, 2s));
}

TEST_P(DegradationTest, ShortStallsCauseNoTransfer) {
  for (int index = 0; index < 10; ++index) {
    first_node.is_disk_stalled = true;
    EXPECT_TRUE(keeps_primary(1, 2s));
    first_node.is_disk_stalled = false;
    first_node.read_started_at = cluster.get_time();
    EXPECT_TRUE(keeps_primary(1, 1s));
    first_node.read_started_at = kNoDeadline;
  }
}

TEST_P(DegradationTest, FormerPrimaryLearnsItsCommitsWithoutASync) {
  first_node.is_disk_stalled = true;
  const size_t save_count = first_node.save_count;
  ASSERT_TRUE(run_until_primary(kNoNode, 6s));
  const size_t record_count = first_node.disk.record_terms.size();
  EXPECT_TRUE(cluster.run_until([&] { return first_node.committed_count > record_count; }, 300ms));
  EXPECT_EQ(first_node.consensus->get_primary_id(), 2);
  EXPECT_EQ(first_node.save_count, save_count);
  first_node.is_disk_stalled = false;
  EXPECT_TRUE(cluster.run_until([&] { return first_node.disk.state.term == 2; }, 1500ms));
}

TEST_P(DegradationTest, RestartsWithWalOfAnUnsavedTerm) {
  first_node.read_started_at = cluster.get_time();
  ASSERT_TRUE(cluster.run_until([&] { return first_node.get_flush_position().term == 2; }, 2s));
  ASSERT_EQ(first_node.disk.state.term, 1);
  cluster.crash_node(1);
  cluster.start_node(1);
  EXPECT_EQ(first_node.consensus->get_term(), 2);
  EXPECT_FALSE(first_node.consensus->is_recovering());
}

TEST_P(DegradationTest, CrashBeforeTheSyncOfKnownCommitsKeepsTheVote) {
  first_node.is_disk_stalled = true;
  cluster.run_for(2s);
  ASSERT_GT(first_node.committed_count, first_node.disk.flushed_count);
  cluster.crash_node(1);
  cluster.crash_node(2);
  first_node.is_disk_stalled = false;
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until_commit(3s));
}

TEST_P(DegradationTest, PrimaryWithHungSyncsStaysIfTheElectionNeedsItsVote) {
  cluster.crash_node(4);
  first_node.is_disk_stalled = true;
  EXPECT_TRUE(keeps_primary(1, 15s));
  EXPECT_TRUE(cluster.run_until_commit(200ms));
  first_node.replays_early = false;  // Its unflushed WAL has reached the limit.
  EXPECT_FALSE(keeps_primary(1, 6s));
}

TEST_P(DegradationTest, HungReadTransfersToAStandbyThatReads) {
  first_node.read_started_at = cluster.get_node(2).read_started_at = cluster.get_time();
  EXPECT_TRUE(run_until_primary(3, 1600ms));
  EXPECT_TRUE(keeps_primary(3, 10s));
}

TEST_P(DegradationTest, HungReadsOnAllNodesCauseNoTransfer) {
  for (const NodeId id : {1, 2, 3, 4}) {
    cluster.get_node(id).read_started_at = cluster.get_time();
  }
  EXPECT_TRUE(keeps_primary(1, 40s));
}

TEST_P(DegradationTest, HungReadCausesNoTransferToSlowDisks) {
  set_sync_duration({1, 2, 3, 4}, 200ms);
  first_node.read_started_at = cluster.get_time();
  EXPECT_TRUE(keeps_primary(1, 20s));
}

TEST_P(DegradationTest, ReadsThatHangOnEachPrimaryNeverReturnLeadership) {
  for (const NodeId id : {1, 2, 3, 4}) {
    ASSERT_TRUE(run_until_primary(id, 8s));
    cluster.get_node(id).read_started_at = cluster.get_time();
  }
  EXPECT_TRUE(keeps_primary(4, 60s));
}

TEST_P(DegradationTest, PauseDuringAReadIsNotAStall) {
  first_node.read_started_at = cluster.get_time();
  for (int index = 0; index < 3; ++index) {
    first_node.is_paused = true;
    cluster.run_for(700ms);
    first_node.is_paused = false;
    EXPECT_TRUE(keeps_primary(1, 250ms));
  }
}

}  // namespace
}  // namespace walshift::consensus
