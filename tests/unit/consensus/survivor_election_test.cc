#include <gtest/gtest.h>

#include "common/history_epoch.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

class SurvivorElectionTest : public testing::Test {
 protected:
  void start_cluster(std::string_view zones) {
    cluster.emplace(zones.size(), 0, zones);
    cluster->allows_demoted_zones = true;
    ASSERT_TRUE(cluster->run_until_commit(1s));
    cluster->run_for(1500ms);
  }

  void power_off_nodes(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) {
      cluster->power_off_node(id);
    }
    ASSERT_FALSE(cluster->run_until_commit(4s));
  }

  Consensus& get_consensus(NodeId id) { return *cluster->get_node(id).consensus; }

  void start_election(NodeId id) { get_consensus(id).start_survivor_election(cluster->get_time()); }

  NodeId find_newest_node(const std::vector<NodeId>& ids) {
    return std::ranges::max(ids, {},
                            [&](NodeId id) { return cluster->get_node(id).get_insert_position(); });
  }

  bool run_until_voter_count(ptrdiff_t count) {
    return cluster->run_until(
        [&] {
          const Membership& membership = cluster->get_committed_membership();
          return !membership.is_joint() &&
                 std::ranges::count_if(membership.members, &Member::has_vote) == count;
        },
        5s);
  }

  std::optional<SimulatedCluster> cluster;
};

TEST_F(SurvivorElectionTest, OneOfTwoZonesContinuesAndRestoresTheOther) {
  start_cluster("aabb");
  power_off_nodes({1, 2});
  const NodeId id = find_newest_node({3, 4});
  start_election(id);
  EXPECT_TRUE(cluster->run_until_commit(1s));
  EXPECT_TRUE(run_until_voter_count(2));
  EXPECT_EQ(get_history_epoch(get_consensus(id).get_term()), 0);
  cluster->start_node(1);
  cluster->start_node(2);
  EXPECT_TRUE(run_until_voter_count(4));
}

TEST_F(SurvivorElectionTest, LostMembersCanBeRemovedOneByOne) {
  start_cluster("aabb");
  power_off_nodes({3, 4});
  start_election(1);
  for (const NodeId id : {3, 4}) {
    cluster->run_for(1s);
    EXPECT_TRUE(cluster->remove_member(1, id));
  }
}

TEST_F(SurvivorElectionTest, ReturnedVoterHelpsAfterTheLossOfTheOnlyOtherZone) {
  start_cluster("aabc");
  cluster->power_off_node(4);
  cluster->run_for(10s);
  ASSERT_TRUE(run_until_voter_count(3));
  power_off_nodes({3});
  cluster->start_node(4);
  start_election(1);
  EXPECT_TRUE(cluster->run_until_commit(1s));
  cluster->run_for(2s);
  EXPECT_TRUE(cluster->get_committed_membership().has_voter(4));
}

TEST_F(SurvivorElectionTest, RefusesVotersThatCanLackCommits) {
  start_cluster("aabc");
  power_off_nodes({3, 4});
  EXPECT_EQ(capture_sql_state([&] { start_election(1); }),
            sql_state::kObjectNotInPrerequisiteState);
}

TEST_F(SurvivorElectionTest, AcceptsRestartedVotersButNoRebootedOne) {
  for (const bool reboots : {false, true}) {
    start_cluster("aabb");
    power_off_nodes({3, 4});
    cluster->crash_node(1);
    reboots ? cluster->power_off_node(2) : cluster->crash_node(2);
    cluster->start_node(1);
    cluster->start_node(2);
    cluster->run_for(1s);
    start_election(1);
    EXPECT_EQ(cluster->run_until_commit(3s), !reboots);
  }
}

// For a lease's duration after its start, a node refuses every vote.
TEST_F(SurvivorElectionTest, WaitsForAVoterThatHasJustStarted) {
  for (const bool restarts_candidate : {false, true}) {
    start_cluster("aabb");
    power_off_nodes({3, 4});
    if (restarts_candidate) {
      cluster->crash_node(1);
      cluster->start_node(1);
    }
    cluster->crash_node(2);
    cluster->start_node(2);
    cluster->run_for(20ms);
    start_election(1);
    EXPECT_TRUE(cluster->run_until_commit(3s));
  }
}

// Node 3 and the other zone are an election quorum of the earlier membership.
TEST_F(SurvivorElectionTest, CommitsNothingUntilEverySurvivorHasTheMembership) {
  start_cluster("aaabbb");
  cluster->isolate_nodes({4, 5, 6});
  cluster->run_for(4s);
  start_election(1);
  ASSERT_TRUE(cluster->run_until([&] { return get_consensus(1).is_primary(); }, 1s));
  cluster->blocked_links.clear();
  cluster->isolate_nodes({1, 2});
  cluster->run_for(5s);
  EXPECT_GE(cluster->find_primary(), 3);
  cluster->blocked_links.clear();
  EXPECT_TRUE(cluster->run_until_commit(1s));
  EXPECT_TRUE(run_until_voter_count(6));
}

}  // namespace
}  // namespace walshift::consensus
