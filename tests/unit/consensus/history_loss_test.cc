// Older disks, forced elections, and peers with another history.

#include <gtest/gtest.h>

#include "common/history_epoch.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// The parameter is the seed.
class HistoryLossTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    cluster.run_for(1s + GetParam() * 7ms);
    ASSERT_EQ(cluster.find_primary(), 1);
  }

  Consensus& get_consensus(NodeId id) { return *cluster.get_node(id).consensus; }

  void stop_nodes(bool loses_power) {
    for (const NodeId id : {1, 2, 3, 4}) {
      loses_power ? cluster.power_off_node(id) : cluster.crash_node(id);
    }
  }

  void start_nodes(std::initializer_list<NodeId> ids) {
    cluster.blocked_links.clear();
    for (const NodeId id : ids) {
      cluster.start_node(id);
    }
  }

  // Afterwards node 1 is down, and no other disk has its latest commits.
  void restart_with_older_disk() {
    const SimulatedDisk older_disk = cluster.get_node(2).disk;
    cluster.isolate_node(3);
    cluster.isolate_node(4);
    cluster.run_for(500ms);
    stop_nodes(is_power_loss);
    cluster.replace_disk(2, older_disk);
    start_nodes({2, 3, 4});
  }

  bool run_until_primary(Duration timeout) {
    return cluster.run_until([&] { return cluster.find_primary() != kNoNode; }, timeout);
  }

  Heartbeat make_heartbeat() {
    return {.term = 1,
            .history = cluster.get_node(1).get_term_history(),
            .membership = cluster.get_committed_membership()};
  }

  void deliver_message(NodeId sender_id, NodeId recipient_id, const Message& message) {
    get_consensus(recipient_id).handle_message(sender_id, message, cluster.get_time());
  }

  void expect_undisturbed_cluster() {
    EXPECT_TRUE(cluster.run_until_commit(300ms));
    for (const NodeId id : {1, 2, 3, 4}) {
      EXPECT_EQ(get_consensus(id).get_term(), 1);
      EXPECT_EQ(get_consensus(id).get_primary_id(), 1);
      EXPECT_TRUE(get_consensus(id).is_voter());
    }
  }

  SimulatedCluster cluster{4, static_cast<uint64_t>(GetParam())};
  const bool is_power_loss = GetParam() % 2 == 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, HistoryLossTest, testing::Range(0, 10));

TEST_P(HistoryLossTest, OlderDiskWaitsForTheAbsentNode) {
  restart_with_older_disk();
  EXPECT_FALSE(run_until_primary(10s));
  const DiskWait wait = get_consensus(2).find_disk_wait().value();
  EXPECT_EQ(wait.absent_names, std::vector<std::string>{"node1"});
  EXPECT_EQ(wait.recovery_cause.empty(), is_power_loss);
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until_commit(3s));
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(2).is_voter(); }, 2s));
}

TEST_P(HistoryLossTest, CrashOfAllProcessesNeedsOnlyAnElectionQuorum) {
  stop_nodes(/*loses_power=*/false);
  start_nodes({2, 3, 4});
  EXPECT_TRUE(cluster.run_until_commit(2s));
}

TEST_P(HistoryLossTest, PowerLossOfAllNodesCostsNoTimeIfAllReturn) {
  stop_nodes(/*loses_power=*/true);
  start_nodes({1, 2, 3, 4});
  EXPECT_TRUE(cluster.run_until_commit(700ms));
}

TEST_P(HistoryLossTest, RebootedNodeVotesOnceItHasCaughtUp) {
  cluster.crash_node(3);
  cluster.power_off_node(2);
  cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until([&] { return get_consensus(2).is_voter(); }, 2s));
  cluster.start_node(3);
  cluster.run_for(200ms);
  cluster.crash_node(1);
  EXPECT_TRUE(cluster.run_until_commit(1s));
}

TEST_P(HistoryLossTest, AbsentNodeKeepsItsCommitsAfterAForcedElection) {
  restart_with_older_disk();
  cluster.run_for(1s);
  cluster.allows_history_loss = true;
  const NodeId newest_id = std::ranges::max(
      {2, 3, 4}, {}, [&](NodeId id) { return cluster.get_node(id).get_flush_position(); });
  get_consensus(newest_id).force_election(cluster.get_time());
  for (const NodeId id : {2, 3, 4}) {
    EXPECT_TRUE(
        cluster.run_until([&] { return get_consensus(id).get_catch_up_lsn() != kInvalidLsn; }, 1s));
  }
  const Term term = get_consensus(2).get_term();
  EXPECT_EQ(get_history_epoch(term), 1);

  const std::vector<Term> expected_terms = cluster.get_node(1).disk.record_terms;
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster.start_node(1);
    cluster.run_for(3s);
    EXPECT_TRUE(get_consensus(1).get_conflict());
    EXPECT_EQ(get_consensus(1).get_catch_up_lsn(), kInvalidLsn);
    EXPECT_EQ(cluster.get_node(1).disk.record_terms, expected_terms);
    cluster.power_off_node(1);
  }
  cluster.replace_disk(1, {});
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(1).is_voter(); }, 3s));
  EXPECT_EQ(get_consensus(1).get_term(), term);
}

TEST_P(HistoryLossTest, RefusesToForceAnElectionBesideAPrimaryOrInAMinority) {
  const auto force_election = [&](NodeId id) {
    return capture_sql_state([&] { get_consensus(id).force_election(cluster.get_time()); });
  };
  EXPECT_EQ(force_election(1), sql_state::kObjectNotInPrerequisiteState);
  EXPECT_EQ(force_election(3), sql_state::kObjectNotInPrerequisiteState);
  cluster.crash_node(1);
  cluster.crash_node(2);
  cluster.run_for(3s);
  EXPECT_EQ(force_election(3), sql_state::kObjectNotInPrerequisiteState);
}

TEST_P(HistoryLossTest, MajorityReplacesAForcedPrimaryThatLacksItsCommits) {
  cluster.crash_node(4);
  cluster.run_for(500ms);
  cluster.get_node(4).disk.state = {
      .term = get_next_epoch_term(1), .is_recovering = false, .is_primary_forced = true};
  cluster.allows_history_loss = true;
  cluster.start_node(4);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == 4; }, 1s));
  cluster.run_for(4s);
  cluster.allows_history_loss = false;
  EXPECT_NE(cluster.find_primary(), 4);
  for (const NodeId id : {1, 2, 3, 4}) {
    EXPECT_FALSE(get_consensus(id).get_conflict());
    EXPECT_NE(get_consensus(id).get_catch_up_lsn(), kInvalidLsn);
  }
}

TEST_P(HistoryLossTest, RestoredDiskLeadsOnlyOnce) {
  cluster.isolate_node(1);
  cluster.run_for(200ms);  // Node 1 flushes every commit.
  stop_nodes(/*loses_power=*/true);
  SimulatedDisk restored_disk = cluster.get_node(1).disk;
  restored_disk.state.is_primary_forced = true;
  for (const NodeId id : {1, 2, 3, 4}) {
    cluster.replace_disk(id, id == 1 ? restored_disk : SimulatedDisk());
  }
  start_nodes({1, 2, 3, 4});
  cluster.run_for(3s);
  ASSERT_EQ(cluster.find_primary(), 1);
  stop_nodes(is_power_loss);
  cluster.replace_disk(1, restored_disk);
  cluster.start_node(1);
  EXPECT_FALSE(run_until_primary(5s));
  start_nodes({2, 3, 4});
  EXPECT_TRUE(cluster.run_until_commit(3s));
  EXPECT_TRUE(cluster.run_until([&] { return get_consensus(1).is_voter(); }, 3s));
}

TEST_P(HistoryLossTest, RejectsInvalidMessages) {
  std::vector<Heartbeat> heartbeats(5, make_heartbeat());
  heartbeats[0].term = 2;
  heartbeats[1].history = {};
  heartbeats[2].membership.members.clear();
  heartbeats[3].membership.members[1].id = 1;
  heartbeats[4].commit_lsn = kMaxLsn;
  std::vector<Message> messages(heartbeats.begin(), heartbeats.end());
  messages.emplace_back(ProbeReply{.term = 2, .membership = {.version = 9}});
  messages.emplace_back(Acknowledgment{.term = UINT64_MAX});
  for (const Message& message : messages) {
    EXPECT_EQ(capture_sql_state([&] { deliver_message(1, 2, message); }),
              sql_state::kProtocolViolation);
  }
  expect_undisturbed_cluster();
}

TEST_P(HistoryLossTest, IgnoresAPeerWithAnotherHistoryOfTheSameTerm) {
  for (const NodeId recipient_id : {1, 2}) {
    deliver_message(4, recipient_id, make_heartbeat());
    deliver_message(4, recipient_id, Resignation{1, recipient_id});
    deliver_message(4, recipient_id, Removal{});
    deliver_message(4, recipient_id,
                    ProbeReply{.term = 1,
                               .highest_durable_lsn = kMaxLsn,
                               .membership = cluster.get_committed_membership()});
  }
  deliver_message(
      4, 1, Acknowledgment{1, kNoDeadline, cluster.get_node(1).get_flush_position(), 1, true});
  expect_undisturbed_cluster();
}

}  // namespace
}  // namespace walshift::consensus
