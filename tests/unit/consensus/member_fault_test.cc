// One member that is slow, full or rolled back must not stop commits or cast a vote.

#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

void force_first_node(SimulatedCluster& cluster) {
  cluster.isolate_node(1);
  cluster.run_for(200ms);  // Node 1 flushes every commit.
  cluster.crash_node(1);
  cluster.get_node(1).disk.state = {
      .term = get_next_epoch_term(1), .is_recovering = false, .is_primary_forced = true};
  cluster.blocked_links.clear();
  cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
}

TEST(MemberFaultTest, RemovalMustNotDependOnAVoterThatCannotWrite) {
  using Node = SimulatedCluster::Node;
  for (bool Node::* fault : {&Node::is_disk_stalled, &Node::has_full_disk}) {
    SimulatedCluster cluster(3, 1);
    ASSERT_TRUE(cluster.run_until_commit(5s));
    cluster.get_node(3).*fault = true;
    cluster.run_for(2s);
    EXPECT_FALSE(cluster.remove_member(1, 2));
    EXPECT_TRUE(cluster.remove_member(1, 3));
    EXPECT_TRUE(cluster.run_until_commit(1s));
  }
}

TEST(MemberFaultTest, MemberWithAFullDiskSucceedsLast) {
  for (const bool is_transfer : {false, true}) {
    SimulatedCluster cluster(3, 1);
    ASSERT_TRUE(cluster.run_until_commit(5s));
    cluster.get_node(2).has_full_disk = true;
    cluster.run_for(1s);
    if (is_transfer) {
      cluster.get_node(1).consensus->decline_leadership();
    } else {
      cluster.get_node(1).open_term = 0;  // Lets both standbys get the same log.
      cluster.run_for(20ms);
      cluster.crash_node(1);
    }
    cluster.run_for(2s);
    EXPECT_EQ(cluster.find_primary(), 3) << is_transfer;
  }
}

TEST(MemberFaultTest, PausedStandbyDoesNotStopCommitsAfterARemoval) {
  for (const NodeId paused_id : {2, 4}) {
    SimulatedCluster cluster(4, 1);
    ASSERT_TRUE(cluster.run_until_commit(5s));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_node(4).consensus->get_upstream_id(), 2);
    ASSERT_TRUE(cluster.remove_member(1, 3));
    cluster.run_for(1s);
    cluster.get_node(paused_id).is_paused = true;
    EXPECT_TRUE(cluster.run_until_commit(200ms)) << paused_id;
  }
}

TEST(MemberFaultTest, PausedUpstreamDoesNotStopCommitsWhileANodeIsDown) {
  SimulatedCluster cluster(4, 1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  cluster.run_for(1s);
  cluster.crash_node(3);
  cluster.run_for(2s);
  cluster.get_node(2).is_paused = true;
  EXPECT_TRUE(cluster.run_until_commit(200ms));
}

TEST(MemberFaultTest, WinnerWithAFullDiskTransfersLeadership) {
  SimulatedCluster cluster(3, 1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  cluster.get_node(2).has_full_disk = true;
  cluster.run_for(2s);
  cluster.blocked_links.emplace(1, 3);  // Only node 2 has a log that can win.
  ASSERT_TRUE(cluster.run_until_commit(100ms));
  cluster.crash_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 2; }, 2s));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 3; }, 300ms));
}

TEST(MemberFaultTest, EquallyFullDisksDelayNeitherFailoverNorRemoval) {
  SimulatedCluster cluster(4, 1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  for (const NodeId id : {1, 2, 3, 4}) {
    cluster.get_node(id).has_full_disk = true;
  }
  cluster.run_for(2s);
  cluster.crash_node(1);
  EXPECT_TRUE(cluster.run_until_commit(450ms));
  cluster.run_for(1s);
  const NodeId primary_id = cluster.find_primary();
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() != primary_id; }, 5s));
  EXPECT_TRUE(cluster.remove_member(primary_id, 1));
}

TEST(MemberFaultTest, StandbyLearnsThatCommitsNeedIt) {
  for (const bool is_crash : {false, true}) {
    SimulatedCluster cluster(3, 1);
    ASSERT_TRUE(cluster.run_until_commit(5s));
    cluster.run_for(2s);
    cluster.get_node(3).is_disk_stalled = true;
    cluster.run_for(1s);
    const Consensus& consensus = *cluster.get_node(3).consensus;
    EXPECT_TRUE(consensus.can_peers_commit());
    if (is_crash) {
      cluster.crash_node(2);
    } else {
      cluster.get_node(2).is_paused = true;
    }
    cluster.run_for(is_crash ? 50ms : 250ms);
    EXPECT_FALSE(consensus.can_peers_commit()) << is_crash;
  }
}

TEST(MemberFaultTest, DelayOfAPacedStreamIsNoBacklog) {
  SimulatedCluster cluster(3, 1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  cluster.run_for(1s);
  Consensus& consensus = *cluster.get_node(3).consensus;
  const SimulatedDisk& disk = cluster.get_node(3).disk;
  // The heartbeat below declares all of these records committed.
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_node(1).committed_count >= disk.record_terms.size(); }, 1s));
  const Lsn end_lsn = disk.get_position(disk.record_terms.size()).lsn;
  Heartbeat heartbeat{.term = consensus.get_term(), .membership = consensus.get_membership()};
  heartbeat.history.add_term(heartbeat.term, SimulatedDisk::kFirstLsn);
  heartbeat.durable_lsns.resize(3);
  for (const uint64_t missing_size : {kMinBacklogSize - 1, kMinBacklogSize}) {
    heartbeat.end_lsn = heartbeat.commit_lsn = end_lsn + missing_size;
    consensus.handle_message(1, heartbeat, cluster.get_time());
    EXPECT_EQ(consensus.has_backlog(), missing_size == kMinBacklogSize);
  }
}

// As after its machine has resumed from a snapshot of its memory.
TEST(MemberFaultTest, RunningNodeWithLessThanAPeerRemembersRecovers) {
  SimulatedCluster cluster(3, 1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  cluster.run_for(2s);
  SimulatedCluster::Node& node = cluster.get_node(2);
  Consensus& consensus = *node.consensus;
  consensus.handle_message(1,
                           ProbeReply{.probe_sent_at = cluster.get_time(),
                                      .term = consensus.get_term(),
                                      .highest_durable_lsn = node.get_flush_position().lsn + 1,
                                      .membership = consensus.get_membership()},
                           cluster.get_time());
  EXPECT_FALSE(consensus.is_voter());
  EXPECT_FALSE(cluster.run_until([&] { return consensus.is_voter(); }, 1s));
  EXPECT_TRUE(cluster.run_until([&] { return consensus.is_voter(); }, 2s));
}

// Node 2 returns to a snapshot after it has committed with node 1, which then fails. Node 3 lacks
// those commits, but has heard of them.
TEST(MemberFaultTest, NodeFromAMemorySnapshotElectsNobodyInAnyEpoch) {
  for (const bool is_forced : {false, true}) {
    for (const Duration reconnection_delay : {0s, 2s}) {
      SCOPED_TRACE(fmt::format("is_forced {}, delay {}", is_forced, reconnection_delay / 1s));
      SimulatedCluster cluster(3, 1);
      ASSERT_TRUE(cluster.run_until_commit(5s));
      if (is_forced) {
        force_first_node(cluster);
      }
      cluster.run_for(2s);
      ASSERT_EQ(cluster.find_primary(), 1);
      SimulatedCluster::Node& node = cluster.get_node(2);
      Consensus& peer = *cluster.get_node(3).consensus;
      const Lsn lost_lsn = node.get_flush_position().lsn + 1'000'000;
      peer.handle_message(1,
                          Heartbeat{.term = peer.get_term(),
                                    .end_lsn = lost_lsn,
                                    .history = node.get_term_history(),
                                    .membership = peer.get_membership(),
                                    .durable_lsns = {lost_lsn, lost_lsn}},
                          cluster.get_time());
      cluster.crash_node(1);
      cluster.isolate_node(2);
      cluster.run_for(reconnection_delay);
      cluster.blocked_links.clear();
      node.consensus->handle_connection_change(3, true, cluster.get_time());
      EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() != kNoNode; }, 5s));
      EXPECT_TRUE(node.consensus->is_recovering());
    }
  }
}

TEST(MemberFaultTest, RunningNodeIgnoresAReportOfAnEarlierEpoch) {
  SimulatedCluster cluster(3, 1);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  force_first_node(cluster);
  cluster.run_for(2s);
  cluster.isolate_node(2);
  cluster.run_for(2s);
  Consensus& consensus = *cluster.get_node(2).consensus;
  consensus.handle_message(3,
                           ProbeReply{.term = 1,
                                      .highest_durable_lsn = kMaxLsn,
                                      .membership = consensus.get_membership(),
                                      .epoch_report = {1, kMaxLsn}},
                           cluster.get_time());
  EXPECT_TRUE(consensus.is_voter());
}

}  // namespace
}  // namespace walshift::consensus
