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

}  // namespace
}  // namespace walshift::consensus
