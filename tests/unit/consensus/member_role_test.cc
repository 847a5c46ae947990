#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

class MemberRoleTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_commit(1s));
    cluster.run_for(6s);
  }

  void alter_member(NodeId id, const MemberChange& change) {
    ASSERT_TRUE(cluster.alter_member(cluster.find_primary(), id, change));
    cluster.run_for(400ms);
  }

  bool run_until_primary(NodeId id, Duration timeout) {
    return cluster.run_until([&] { return cluster.find_primary() == id; }, timeout);
  }

  SimulatedCluster cluster{5, 0};
};

TEST_F(MemberRoleTest, AbsentNonVotersBlockNoFailover) {
  EXPECT_FALSE(cluster.alter_member(1, 1, {.is_voting = false}));
  for (const NodeId id : {4, 5}) {
    alter_member(id, {.is_voting = false});
    cluster.power_off_node(id);
  }
  cluster.power_off_node(1);
  EXPECT_TRUE(cluster.run_until_commit(500ms));
}

TEST_F(MemberRoleTest, NonVoterWithTheNewestLogDoesNotLeadAndVotesOnlyOnRequest) {
  alter_member(5, {.is_voting = false, .priority = 9});
  cluster.isolate_nodes({1, 5});
  cluster.run_for(100ms);
  cluster.crash_node(1);
  cluster.blocked_links.clear();
  cluster.get_node(2).consensus->stop_candidacy();
  cluster.get_node(3).consensus->stop_candidacy();
  cluster.get_node(4).consensus->stop_candidacy();
  EXPECT_FALSE(run_until_primary(5, 5s));
  cluster.start_node(1);
  ASSERT_TRUE(run_until_primary(1, 2s));
  EXPECT_FALSE(run_until_primary(5, 10s));
  alter_member(5, {.is_voting = true});
  EXPECT_TRUE(run_until_primary(5, 2s));
}

TEST_F(MemberRoleTest, ForcedNonVoterCommitsAlone) {
  alter_member(5, {.is_voting = false});
  for (NodeId id = 1; id <= 5; ++id) {
    cluster.power_off_node(id);
  }
  cluster.allows_history_loss = true;
  DurableState& state = cluster.get_node(5).disk.state;
  state.is_primary_forced = true;
  state.term = get_next_epoch_term(state.term);
  cluster.start_node(5);
  ASSERT_TRUE(run_until_primary(5, 100ms));
  const size_t record_count = cluster.get_node(5).disk.record_terms.size();
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_node(5).committed_count > record_count; }, 1s));
}

TEST_F(MemberRoleTest, LowestPriorityStandsLastAndPassesOnTheOnlyNewestLog) {
  alter_member(2, {.priority = 0});
  cluster.run_for(1s);
  cluster.get_node(1).open_term = 0;  // The logs become equal.
  cluster.run_for(200ms);
  cluster.crash_node(1);
  ASSERT_TRUE(cluster.run_until_commit(1s));
  EXPECT_EQ(cluster.find_primary(), 3);

  cluster.get_node(2).consensus->request_leadership();
  ASSERT_TRUE(run_until_primary(2, 1s));
  EXPECT_TRUE(run_until_primary(4, 4s));
}

TEST_F(MemberRoleTest, LeadershipMovesToTheHighestPriorityAndReturnsOnlyAfterAMinute) {
  alter_member(3, {.priority = 5});
  alter_member(4, {.priority = 9});
  ASSERT_TRUE(run_until_primary(4, 2s));
  cluster.run_for(200ms);
  cluster.get_node(2).consensus->request_leadership();
  ASSERT_TRUE(run_until_primary(2, 1s));
  EXPECT_FALSE(run_until_primary(4, 58s));
  EXPECT_EQ(cluster.find_primary(), 3);
  EXPECT_TRUE(run_until_primary(4, 4s));
}

// A standby sends no WAL, so it cannot tell that the fault remains.
TEST_F(MemberRoleTest, EachClaimThatEndsInAResignationDoublesTheDelay) {
  alter_member(1, {.priority = 5});
  SimulatedCluster::Node& node = cluster.get_node(1);
  node.drops_sent_wal = true;
  for (const Duration delay : {60s, 120s}) {
    ASSERT_TRUE(cluster.run_until([&] { return node.open_term == 0; }, 3s));
    EXPECT_FALSE(run_until_primary(1, delay));
    ASSERT_TRUE(run_until_primary(1, 4s));
  }
}

TEST_F(MemberRoleTest, StandbyThatWouldPauseWritesClaimsNothing) {
  SimulatedCluster::Node& node = cluster.get_node(3);
  alter_member(3, {.priority = 5});
  for (bool* fault : {&node.has_full_disk, &node.is_cold, &node.is_replay_stalled}) {
    *fault = true;
    EXPECT_FALSE(run_until_primary(3, 5s));
    *fault = false;
  }
  EXPECT_TRUE(run_until_primary(3, 2s));
}

}  // namespace
}  // namespace walshift::consensus
