#include <gtest/gtest.h>

#include "common/history_epoch.h"
#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

class DemotionTest : public testing::Test {
 protected:
  void start_cluster(std::string_view zones) {
    cluster.emplace(zones.size(), 0, zones);
    ASSERT_TRUE(cluster->run_until_commit(1s));
    cluster->run_for(1500ms);
  }

  // Returns the ids of the committed voters as digits, or "joint".
  std::string format_voters() const {
    const Membership& membership = cluster->get_committed_membership();
    std::string text;
    for (const Member& member : membership.members) {
      text += member.has_vote() ? std::to_string(member.id) : "";
    }
    return membership.is_joint() ? "joint" : text;
  }

  bool run_until_voters(std::string_view expected, Duration timeout) {
    return cluster->run_until([&] { return format_voters() == expected; }, timeout);
  }

  void power_off_nodes(std::initializer_list<NodeId> ids) {
    for (const NodeId id : ids) {
      cluster->power_off_node(id);
    }
  }

  std::optional<SimulatedCluster> cluster;
};

TEST_F(DemotionTest, PrimaryFailsOverWhileAnotherNodeHasBeenAbsent) {
  for (const char* zones : {"----", "aabc"}) {
    start_cluster(zones);
    power_off_nodes({4});
    EXPECT_FALSE(run_until_voters("joint", 9s));
    ASSERT_TRUE(run_until_voters("123", 1s));
    power_off_nodes({1});
    EXPECT_TRUE(cluster->run_until_commit(500ms)) << zones;
    cluster->start_node(1);
    cluster->start_node(4);
    EXPECT_TRUE(run_until_voters("1234", 3s)) << zones;
  }
}

TEST_F(DemotionTest, NodeThatAnswersButCannotVoteIsDemotedUntilItHasCaughtUp) {
  start_cluster("----");
  power_off_nodes({4});
  cluster->replace_disk(4, {});
  cluster->get_node(4).is_disk_stalled = true;
  cluster->start_node(4);
  ASSERT_TRUE(run_until_voters("123", 10s));
  EXPECT_FALSE(run_until_voters("joint", 3s));
  cluster->get_node(4).is_disk_stalled = false;
  EXPECT_TRUE(run_until_voters("1234", 1s));
}

TEST_F(DemotionTest, TwoSurvivorsResumeAfterALinkFailure) {
  for (const auto& [zones, expected] :
       {std::pair("----", "123"), {"abbc", "124"}, {"abca", "123"}}) {
    start_cluster(zones);
    power_off_nodes({3, 4});
    ASSERT_TRUE(run_until_voters(expected, 10s)) << zones << " " << format_voters();
    EXPECT_FALSE(run_until_voters("joint", 12s)) << "fewer than three voters";
    cluster->isolate_node(1);
    cluster->run_for(3s);
    cluster->blocked_links.clear();
    EXPECT_TRUE(cluster->run_until_commit(1s)) << zones;
  }
}

TEST_F(DemotionTest, ReturningNodeReplacesAnAbsentVoter) {
  start_cluster("----");
  power_off_nodes({3, 4});
  ASSERT_TRUE(run_until_voters("123", 10s));
  cluster->start_node(4);
  EXPECT_TRUE(run_until_voters("124", 3s));
}

TEST_F(DemotionTest, PrimaryWithHungSyncsTransfersOnceTheElectionNeedsNoAbsentVoter) {
  start_cluster("----");
  power_off_nodes({4});
  cluster->get_node(1).replays_early = cluster->get_node(1).is_disk_stalled = true;
  EXPECT_TRUE(cluster->run_until([&] { return cluster->find_primary() > 1; }, 11s));
}

TEST_F(DemotionTest, PauseOfAllNodesDemotesNone) {
  start_cluster("----");
  for (const bool is_paused : {true, false}) {
    for (const NodeId id : {1, 2, 3}) {
      cluster->get_node(id).is_paused = is_paused;
    }
    cluster->get_node(4).is_paused = true;
    EXPECT_FALSE(run_until_voters("joint", is_paused ? 20s : 2s));
  }
}

TEST_F(DemotionTest, DemotedVoterStillCountsForTheRuleOfTwoZones) {
  start_cluster("aabc");
  power_off_nodes({4});
  ASSERT_TRUE(run_until_voters("123", 10s));
  EXPECT_FALSE(cluster->remove_member(1, 3));
  EXPECT_FALSE(cluster->change_zone(1, 3, "a"));
  ASSERT_TRUE(cluster->remove_member(1, 4));
  cluster->run_for(100ms);
  EXPECT_TRUE(cluster->change_zone(1, 3, "a"));
}

TEST_F(DemotionTest, DemotedVoterGetsItsZoneBeforeTheLastVoter) {
  start_cluster("ab--");
  power_off_nodes({4});
  ASSERT_TRUE(run_until_voters("123", 10s));
  EXPECT_FALSE(cluster->change_zone(1, 3, "c"));
  ASSERT_TRUE(cluster->change_zone(1, 4, "a"));
  cluster->run_for(100ms);
  EXPECT_TRUE(cluster->change_zone(1, 3, "c"));
}

// Node 3's disk may be an older copy, and may have stored a commit with node 4 or node 5 alone.
TEST_F(DemotionTest, RebootedNodeWaitsForTheVotersOfEachDivergentRestoration) {
  start_cluster("-----");
  power_off_nodes({4, 5});
  ASSERT_TRUE(run_until_voters("123", 11s));
  cluster->run_for(1s);
  const Membership membership = cluster->get_committed_membership();
  power_off_nodes({1, 2, 3});
  cluster->start_node(3);
  Consensus& consensus = *cluster->get_node(3).consensus;
  const TimePoint now = cluster->get_time();
  const Term term = consensus.get_term();
  const VoteRequest request{term + 1, VoteKind::kTransfer, now, {term, kMaxLsn}};
  const auto answer_as_voter = [&](NodeId id, NodeId restored_id) {
    consensus.handle_message(
        id, ProbeReply{.term = term, .membership = membership.begin_promotion(restored_id)}, now);
    consensus.handle_message(id, VoteRequest{term + 1, VoteKind::kPreVote, now, {}}, now);
    consensus.handle_message(1, request, now);
  };
  answer_as_voter(1, 4);
  answer_as_voter(2, 5);
  answer_as_voter(4, 4);
  EXPECT_EQ(consensus.get_term(), term);
  answer_as_voter(5, 5);
  EXPECT_EQ(cluster->get_node(3).disk.state.voted_for, 1);
}

// Nodes 2 and 3 never return, and a restoration by the joint protocol would need one of them.
TEST_F(DemotionTest, ForcedPrimaryCommitsWithADemotedNode) {
  for (const char* zones : {"----", "aabc"}) {
    for (const NodeId forced_id : {1, 4}) {
      start_cluster(zones);
      power_off_nodes({4});
      ASSERT_TRUE(run_until_voters("123", 10s));
      cluster->get_node(4).disk = cluster->get_node(1).disk;
      power_off_nodes({1, 2, 3});
      cluster->replace_disk(forced_id == 1 ? 4 : 1, {});
      cluster->allows_history_loss = true;
      cluster->get_node(forced_id).disk.state = {
          .term = get_next_epoch_term(1), .is_recovering = false, .is_primary_forced = true};
      cluster->start_node(1);
      cluster->start_node(4);
      const auto has_committed = [&] {
        return cluster->get_node(forced_id).consensus->can_change_membership(cluster->get_time());
      };
      EXPECT_TRUE(cluster->run_until(has_committed, 3s)) << cluster->describe_nodes();
    }
  }
}

TEST_F(DemotionTest, NeedsClusterVersion4) {
  cluster.emplace(4, 0);
  cluster->crash_node(4);
  cluster->get_node(4).version = kFormatVersion3;
  cluster->start_node(4);
  ASSERT_TRUE(cluster->run_until_commit(5s));
  cluster->crash_node(4);
  EXPECT_FALSE(run_until_voters("joint", 15s));
}

}  // namespace
}  // namespace walshift::consensus
