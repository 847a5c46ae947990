#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// The parameter is the standby that is cut off.
class ForwardingTest : public testing::TestWithParam<NodeId> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_commit(300ms));
    cluster.run_for(2s);
    ASSERT_EQ(cluster.find_primary(), 1);
  }

  bool run_until_standby_has_commit(Duration timeout) {
    const size_t count = cluster.get_node(cluster.find_primary()).committed_count + 10;
    return cluster.run_until([&] { return standby.committed_count >= count; }, timeout);
  }

  SimulatedCluster cluster{4, GetParam()};
  SimulatedCluster::Node& standby = cluster.get_node(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Standbys, ForwardingTest, testing::Values(2, 3, 4));

TEST_P(ForwardingTest, StandbyTakesWalFromAPeerUntilTheLinkReturns) {
  cluster.set_link_cut(1, standby.id, true);
  for (int round = 0; round < 5; ++round) {
    cluster.run_for(1s);
    EXPECT_TRUE(run_until_standby_has_commit(1500ms));
  }
  EXPECT_EQ(standby.consensus->get_primary_id(), 1);
  EXPECT_EQ(standby.consensus->get_term(), 1);
  EXPECT_NE(standby.consensus->get_forwarder_id(), kNoNode);
  cluster.set_link_cut(1, standby.id, false);
  cluster.run_for(200ms);
  EXPECT_EQ(standby.consensus->get_forwarder_id(), kNoNode);
}

TEST_P(ForwardingTest, StandbyReplacesAForwarderThatFails) {
  cluster.set_link_cut(1, standby.id, true);
  cluster.run_for(2s);
  ASSERT_NE(standby.consensus->get_forwarder_id(), kNoNode);
  cluster.crash_node(standby.consensus->get_forwarder_id());
  EXPECT_TRUE(run_until_standby_has_commit(2s));
}

TEST_P(ForwardingTest, ForwardedHeartbeatsDelayNoFailover) {
  cluster.set_link_cut(1, standby.id, true);
  cluster.run_for(2s);
  cluster.crash_node(1);
  EXPECT_TRUE(cluster.run_until_commit(500ms));
}

TEST_P(ForwardingTest, StandbyFollowsASuccessorThatItCannotReach) {
  const NodeId successor_id = standby.id == 3 ? 2 : 3;
  cluster.set_link_cut(successor_id, standby.id, true);
  cluster.get_node(successor_id).consensus->request_leadership();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == successor_id; }, 1s));
  EXPECT_TRUE(run_until_standby_has_commit(3s));
  EXPECT_EQ(cluster.find_primary(), successor_id);
}

// The simulator checks the safety properties at each step.
TEST_P(ForwardingTest, RandomCutsAndImpairmentsLoseNoCommit) {
  std::minstd_rand random(GetParam());
  int forwarding_count = 0;
  for (int step = 0; step < 150; ++step) {
    SimulatedCluster::Node& node = cluster.get_node(1 + random() % 4);
    node.is_paused = random() % 8 == 0;
    node.drops_sent_wal = random() % 4 == 0;
    node.link_delay = random() % 6 == 0 ? 200ms : 0ms;
    if (random() % 6 == 0) {
      cluster.crash_node(node.id);
      cluster.start_node(node.id);
    }
    cluster.set_link_cut(node.id, 1 + (node.id + random() % 3) % 4, random() % 3 == 0);
    cluster.run_for(1ms * static_cast<int>(random() % 2000));
    for (const NodeId id : {1, 2, 3, 4}) {
      const Consensus& consensus = *cluster.get_node(id).consensus;
      forwarding_count += consensus.get_forwarder_id() == kNoNode ? 0 : 1;
      ASSERT_FALSE(consensus.get_conflict()) << cluster.describe_nodes();
    }
  }
  EXPECT_GT(forwarding_count, 0);
  for (const NodeId id : {1, 2, 3, 4}) {
    SimulatedCluster::Node& node = cluster.get_node(id);
    node.is_paused = node.drops_sent_wal = false;
    node.link_delay = 0ms;
    for (NodeId peer_id = 1; peer_id < id; ++peer_id) {
      cluster.set_link_cut(id, peer_id, false);
    }
  }
  EXPECT_TRUE(cluster.run_until_commit(5s)) << cluster.describe_nodes();
}

}  // namespace
}  // namespace walshift::consensus
