#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"
#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

TEST(MessageTest, ColdCachesAreReportedFromVersion4) {
  for (const FormatVersion version : {kFormatVersion3, kFormatVersion4}) {
    std::string bytes;
    encode_message(Acknowledgment{.has_full_disk = true, .has_cold_caches = true}, version, bytes);
    const auto report = std::get<Acknowledgment>(decode_message(bytes));
    EXPECT_TRUE(report.has_full_disk);
    EXPECT_EQ(report.has_cold_caches, version == kFormatVersion4);
  }
}

TEST(MessageTest, RejectsMalformedInput) {
  Heartbeat heartbeat{.term = 3, .durable_lsns = {1, 2}};
  heartbeat.history.add_term(3, 100);
  for (const FormatVersion version : {kOldestPeerVersion, kNewestFormatVersion}) {
    std::string bytes;
    encode_message(heartbeat, version, bytes);
    EXPECT_EQ(std::get<Heartbeat>(decode_message(bytes)).history, heartbeat.history);
    std::vector<std::string> inputs{bytes + "x", "\x7F"};
    for (size_t size = 0; size < bytes.size(); ++size) {
      inputs.push_back(bytes.substr(0, size));
    }
    for (const std::string& input : inputs) {
      EXPECT_EQ(capture_sql_state([&] { decode_message(input); }), sql_state::kProtocolViolation);
    }
  }
}

// The parameter is the seed.
class ScenarioTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_commit(300ms));
    cluster.run_for(1s + GetParam() * 7ms);
    ASSERT_EQ(cluster.find_primary(), 1);
  }

  Consensus& get_consensus(NodeId id) { return *cluster.get_node(id).consensus; }

  void replace_disk(NodeId id, SimulatedDisk disk) {
    cluster.crash_node(id);
    // Unlike SimulatedCluster::replace_disk, this exempts the node from no invariant.
    disk.truncate_records(disk.flushed_count);
    cluster.get_node(id).disk = std::move(disk);
    cluster.start_node(id);
  }

  // Returns whether the members that node `id` knows become `expected`.
  bool run_until_members(NodeId id, std::string_view expected, Duration timeout) {
    return cluster.run_until(
        [&] { return format_membership(get_consensus(id).get_membership()) == expected; }, timeout);
  }

  SimulatedCluster cluster{4, static_cast<uint64_t>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest, testing::Range(0, 30));

TEST_P(ScenarioTest, FailsOverWithin500MsOfACrash) {
  cluster.crash_node(1);
  EXPECT_TRUE(cluster.run_until_commit(500ms));
}

TEST_P(ScenarioTest, FailsOverWithin2SecondsOfSilence) {
  cluster.isolate_node(1);
  EXPECT_TRUE(cluster.run_until_commit(2s));
  cluster.run_for(2s);
  EXPECT_FALSE(get_consensus(1).is_primary());
}

TEST_P(ScenarioTest, TransfersLeadershipWithoutWaitingForTheLease) {
  get_consensus(4).request_leadership();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 4; }, 200ms));
}

TEST_P(ScenarioTest, ResumesWritesWhenTheSuccessorFailsDuringTransfer) {
  get_consensus(3).request_leadership();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == kNoNode; }, 200ms));
  cluster.isolate_node(3);
  EXPECT_TRUE(cluster.run_until_commit(1s));
}

TEST_P(ScenarioTest, WaitsForASlowSuccessor) {
  get_consensus(3).request_leadership();
  ASSERT_TRUE(cluster.run_until([&] { return get_consensus(3).get_term() == 2; }, 200ms));
  cluster.get_node(3).is_paused = true;
  cluster.run_for(600ms);
  // The voters' own syncs were slow too, so they wait longer still.
  for (const NodeId id : {1, 2, 4}) {
    get_consensus(id).handle_state_saved(150ms, cluster.get_time());
  }
  cluster.run_for(350ms);
  cluster.get_node(3).is_paused = false;
  ASSERT_TRUE(cluster.run_until_commit(200ms));
  EXPECT_EQ(cluster.find_primary(), 3);
  EXPECT_EQ(get_consensus(3).get_term(), 2);
}

TEST_P(ScenarioTest, RejoiningStandbyDoesNotDeposeThePrimary) {
  cluster.isolate_node(3);
  cluster.run_for(10s);
  cluster.blocked_links.clear();
  cluster.run_for(3s);
  EXPECT_EQ(get_consensus(3).get_term(), 1);
  EXPECT_EQ(get_consensus(3).get_primary_id(), 1);
}

TEST_P(ScenarioTest, EvenPartitionKeepsThePrimary) {
  cluster.isolate_node(2);
  cluster.isolate_node(3);
  cluster.blocked_links.erase({2, 3});
  cluster.blocked_links.erase({3, 2});
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.run_until_commit(200ms));
  EXPECT_EQ(get_consensus(2).get_term(), 1);
}

TEST_P(ScenarioTest, CascadingStandbyBypassesALaggingUpstream) {
  cluster.get_node(2).is_paused = true;
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(4).get_upstream_id() == 1; }, 1500ms));
  cluster.get_node(2).is_paused = false;
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(4).get_upstream_id() == 2; }, 1s));
}

TEST_P(ScenarioTest, PrimaryWithStalledDiskTransfersLeadership) {
  cluster.get_node(1).is_disk_stalled = true;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 2; }, 6s));
}

TEST_P(ScenarioTest, LongFlushIsNotAStall) {
  cluster.get_node(1).is_writing_large_record = true;
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() != 1; }, 20s));
}

TEST_P(ScenarioTest, PrimaryWithStalledReplayTransfersToAStandbyThatReplays) {
  for (const NodeId id : {1, 2, 4}) {
    cluster.get_node(id).is_replay_stalled = true;
    cluster.run_for(200ms);
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 3; }, 5s));
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() != 3; }, 6s));
}

TEST_P(ScenarioTest, ReelectedPrimaryWithStalledReplayTransfersAtOnce) {
  cluster.get_node(1).is_replay_stalled = true;
  cluster.run_for(6s);
  ASSERT_GT(cluster.find_primary(), 1);
  get_consensus(1).request_leadership();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 1; }, 1s));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_primary() > 1; }, 1s));
}

TEST_P(ScenarioTest, SlowReplayIsNotAStall) {
  cluster.get_node(1).is_replay_slow = true;
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() != 1; }, 8s));
}

TEST_P(ScenarioTest, NewPrimaryWithAReplayBacklogTransfersOnce) {
  cluster.get_node(2).is_replay_slow = true;
  get_consensus(2).request_leadership();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 2; }, 1s));
  cluster.crash_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 3; }, 2s));
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() != 3; }, 5s));
}

TEST_P(ScenarioTest, RecordThatDelaysEveryNodeIsNotAStall) {
  for (const NodeId id : {1, 2, 3, 4}) {
    cluster.get_node(id).is_replay_stalled = true;
    cluster.get_node(id).replay_progress = cluster.get_node(1).replay_progress;
  }
  const auto is_deposed = [&] { return cluster.find_primary() != 1; };
  EXPECT_FALSE(cluster.run_until(is_deposed, 8s));
  cluster.get_node(2).is_replay_stalled = false;
  EXPECT_FALSE(cluster.run_until(is_deposed, 4s));
}

TEST_P(ScenarioTest, EmptyDiskDoesNotHelpElectANodeThatLacksCommits) {
  cluster.isolate_node(3);
  cluster.isolate_node(4);
  ASSERT_TRUE(cluster.run_until_commit(1s));
  cluster.crash_node(1);
  replace_disk(2, {});
  cluster.blocked_links.clear();
  EXPECT_FALSE(cluster.run_until_commit(10s));
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(2).is_voter(); }, 2s));
}

TEST_P(ScenarioTest, StandbysDetectAnOlderDisk) {
  const SimulatedDisk older_disk = cluster.get_node(2).disk;
  cluster.run_for(1s);
  cluster.crash_node(1);
  replace_disk(2, older_disk);
  EXPECT_FALSE(cluster.run_until_commit(5s));
  EXPECT_TRUE(cluster.get_node(2).disk.state.is_recovering);
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(2).is_voter(); }, 2s));
}

TEST_P(ScenarioTest, NewestLogWinsWhenAllRestartAndOneDiskIsOlder) {
  SimulatedDisk older_disk = cluster.get_node(1).disk;
  cluster.isolate_node(2);
  cluster.isolate_node(4);
  cluster.run_for(500ms);
  for (const NodeId id : {2, 3, 4}) {
    cluster.crash_node(id);
  }
  cluster.blocked_links.clear();
  replace_disk(1, std::move(older_disk));
  for (const NodeId id : {2, 3, 4}) {
    cluster.start_node(id);
  }
  EXPECT_TRUE(cluster.run_until_commit(1s));
  EXPECT_EQ(cluster.find_primary(), 3);
}

TEST_P(ScenarioTest, ForcedPrimaryRestoresThreeEmptyDisks) {
  for (const NodeId id : {2, 3, 4}) {
    replace_disk(id, {});
  }
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.run_until_commit(5s));
  SimulatedDisk disk = cluster.get_node(1).disk;
  disk.state.is_primary_forced = true;
  cluster.isolate_node(1);
  replace_disk(1, disk);
  EXPECT_FALSE(cluster.run_until_commit(5s));
  cluster.blocked_links.clear();
  EXPECT_TRUE(cluster.run_until_commit(2s));
  cluster.run_for(1s);
  cluster.crash_node(1);
  EXPECT_TRUE(cluster.run_until_commit(1s));
}

TEST_P(ScenarioTest, NodeThatStoppedItsCandidacyStillVotes) {
  get_consensus(2).stop_candidacy();
  cluster.isolate_node(2);
  ASSERT_TRUE(cluster.run_until_commit(1s));
  cluster.crash_node(1);
  cluster.blocked_links.clear();
  EXPECT_TRUE(cluster.run_until_commit(1s));
  cluster.run_for(200ms);
  get_consensus(2).request_leadership();
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_primary() == 2; }, 2s));
}

TEST_P(ScenarioTest, NodeThatDeclinesLeadershipPassesOnItsLog) {
  cluster.isolate_node(2);
  cluster.isolate_node(4);
  ASSERT_TRUE(cluster.run_until_commit(1s));
  get_consensus(3).decline_leadership();
  cluster.crash_node(1);
  cluster.blocked_links.clear();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 2; }, 2s));
}

TEST_P(ScenarioTest, NewMemberVotesOnlyAfterItHasCaughtUp) {
  ASSERT_TRUE(cluster.add_member(1));
  cluster.get_node(5).is_disk_stalled = true;
  EXPECT_FALSE(run_until_members(1, "node1, node2, node3, node4, node5 (joining)", 5s));
  cluster.get_node(5).is_disk_stalled = false;
  ASSERT_TRUE(run_until_members(2, "node1, node2, node3, node4, node5", 2s));
  cluster.run_for(200ms);
  cluster.crash_node(1);
  cluster.crash_node(2);
  EXPECT_TRUE(cluster.run_until_commit(1s));
}

// Nodes 3, 4 and 5 are a majority of five, but nodes 1 and 2 can commit as two of four.
TEST_P(ScenarioTest, JointMembershipNeedsAnElectionQuorumOfTheOldVoters) {
  ASSERT_TRUE(cluster.add_member(1));
  ASSERT_TRUE(run_until_members(1, "node1, node2, node3, node4, node5 (joining)", 3s));
  cluster.run_for(90ms);
  cluster.crash_node(1);
  cluster.crash_node(2);
  EXPECT_FALSE(cluster.run_until_commit(5s));
  cluster.start_node(2);
  EXPECT_TRUE(run_until_members(3, "node1, node2, node3, node4, node5", 3s));
}

// Nodes 1 and 2 intersect every election quorum of the four new voters, but not that of nodes 3, 4
// and 5, which never get the record. With an empty disk's acknowledgment, node 1 could commit.
TEST_P(ScenarioTest, EmptyDiskAsksTheOldVotersOfAJointMembershipForTheTerm) {
  const auto partition_nodes = [&](const std::set<NodeId>& first_side) {
    cluster.blocked_links.clear();
    for (const NodeId id : first_side) {
      for (NodeId peer_id = 1; peer_id <= cluster.get_node_count(); ++peer_id) {
        if (!first_side.contains(peer_id)) {
          cluster.blocked_links.insert({{id, peer_id}, {peer_id, id}});
        }
      }
    }
  };
  ASSERT_TRUE(cluster.add_member(1));
  ASSERT_TRUE(run_until_members(1, "node1, node2, node3, node4, node5", 3s));
  cluster.run_for(500ms);
  partition_nodes({1, 2});
  ASSERT_TRUE(cluster.remove_member(1, 5));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() != 1; }, 2s));

  const NodeId empty_id = cluster.find_primary() == 3 ? 4 : 3;
  partition_nodes({1, 2, empty_id});
  replace_disk(empty_id, {});
  EXPECT_FALSE(cluster.run_until([&] { return get_consensus(empty_id).is_voter(); }, 5s));
  ASSERT_EQ(cluster.get_node(1).open_term, 1);

  cluster.blocked_links.clear();
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(empty_id).is_voter(); }, 5s));
  EXPECT_TRUE(cluster.run_until_commit(1s));
}

TEST_P(ScenarioTest, RemovedMemberStopsWithoutDisruption) {
  cluster.isolate_node(2);
  ASSERT_TRUE(cluster.remove_member(1, 2));
  ASSERT_TRUE(run_until_members(4, "node1, node3, node4", 1s));
  EXPECT_EQ(get_consensus(4).get_upstream_id(), 1);
  cluster.run_for(3s);
  cluster.blocked_links.clear();
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(2).is_removed(); }, 1s));
  EXPECT_TRUE(cluster.run_until_commit(200ms));
  EXPECT_EQ(get_consensus(1).get_term(), 1);
}

TEST_P(ScenarioTest, RefusesARemovalThatLeavesNoResponsiveMajority) {
  EXPECT_FALSE(cluster.remove_member(1, 1));
  cluster.crash_node(3);
  cluster.crash_node(4);
  EXPECT_FALSE(cluster.remove_member(1, 2));
  EXPECT_TRUE(cluster.remove_member(1, 3));
  EXPECT_TRUE(run_until_members(2, "node1, node2, node4", 1s));
}

}  // namespace
}  // namespace walshift::consensus
