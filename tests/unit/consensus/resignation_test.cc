#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

constexpr CpuLoad kStarvedLoad{.is_starved = true, .delay_percent = 80, .used_millicores = 100};
constexpr std::array<std::string_view, 3> kLayouts = {"----", "aabc", "abc"};

// The parameter is the seed, which also selects the zones.
class ResignationTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_commit(300ms));
    cluster.run_for(2s + GetParam() * 17ms);
    ASSERT_EQ(cluster.find_primary(), 1);
  }

  Term get_term() { return cluster.get_node(2).consensus->get_term(); }

  // Runs until a successor of the current primary has committed.
  bool run_until_successor_commits(Duration timeout) {
    const TimePoint deadline = cluster.get_time() + timeout;
    const NodeId id = cluster.find_primary();
    const auto has_successor = [&] {
      return cluster.find_primary() != id && cluster.find_primary() != kNoNode;
    };
    return cluster.run_until(has_successor, timeout) &&
           cluster.run_until_commit(deadline - cluster.get_time());
  }

  bool keeps_primary(Duration duration) {
    const NodeId id = cluster.find_primary();
    return !cluster.run_until([&] { return cluster.find_primary() != id; }, duration);
  }

  void change_all_nodes(const std::function<void(SimulatedCluster::Node&)>& change) {
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      change(cluster.get_node(id));
    }
  }

  const std::string_view zones = kLayouts[GetParam() % kLayouts.size()];
  SimulatedCluster cluster{zones.size(), static_cast<uint64_t>(GetParam()), zones};
  SimulatedCluster::Node& first_node = cluster.get_node(1);
};

INSTANTIATE_TEST_SUITE_P(Seeds, ResignationTest, testing::Range(0, 6));

TEST_P(ResignationTest, PrimaryWhoseWalDoesNotArriveResignsOnce) {
  first_node.drops_sent_wal = true;
  ASSERT_TRUE(run_until_successor_commits(2s));
  EXPECT_TRUE(keeps_primary(10s));
}

// A black hole also stops a control connection at its first large frame, and every TLS handshake.
TEST_P(ResignationTest, OneResponsiveStandbyIsEnoughToResign) {
  first_node.drops_sent_wal = true;
  for (NodeId id = 2; id <= cluster.get_node_count(); ++id) {
    if (id != 3) {
      cluster.blocked_links.insert({{1, id}, {id, 1}});
    }
  }
  EXPECT_TRUE(run_until_successor_commits(2s));
}

TEST_P(ResignationTest, PrimaryThatCannotRenewItsLeaseResignsOnce) {
  first_node.link_delay = GetParam() < 3 ? 100ms : 200ms;
  ASSERT_TRUE(run_until_successor_commits(2800ms));
  EXPECT_TRUE(keeps_primary(10s));
}

TEST_P(ResignationTest, RoundTripWithinTheLeaseCausesNoResignation) {
  first_node.link_delay = 70ms;
  EXPECT_TRUE(keeps_primary(5s));
}

TEST_P(ResignationTest, EquallySlowLinksCauseNoResignation) {
  change_all_nodes([](SimulatedCluster::Node& node) { node.link_delay = 200ms; });
  EXPECT_TRUE(keeps_primary(5s));
}

TEST_P(ResignationTest, StalledDisksOfTheStandbysCauseNoResignation) {
  change_all_nodes([](SimulatedCluster::Node& node) { node.is_disk_stalled = node.id != 1; });
  EXPECT_TRUE(keeps_primary(5s));
}

TEST_P(ResignationTest, PausesOfAllStandbysCauseNoResignation) {
  for (int round = 0; round < 8; ++round) {
    change_all_nodes(
        [&](SimulatedCluster::Node& node) { node.is_paused = node.id != 1 && round % 2 == 0; });
    EXPECT_TRUE(keeps_primary(round % 2 == 0 ? 1s : 150ms));
  }
}

TEST_P(ResignationTest, PrimaryStaysUnlessTheStandbysCanElect) {
  first_node.drops_sent_wal = true;
  for (const NodeId id : {2, 4}) {
    cluster.blocked_links.insert({{3, id}, {id, 3}});
  }
  EXPECT_TRUE(keeps_primary(5s));
  cluster.blocked_links.clear();
  EXPECT_TRUE(run_until_successor_commits(2s));
}

TEST_P(ResignationTest, FaultOfEveryNodeMovesTheRoleToEachOncePerMinute) {
  const Term term = get_term();
  change_all_nodes([](SimulatedCluster::Node& node) { node.drops_sent_wal = true; });
  cluster.run_for(30s);
  EXPECT_LT(get_term(), term + cluster.get_node_count());
  change_all_nodes([](SimulatedCluster::Node& node) { node.drops_sent_wal = false; });
  EXPECT_TRUE(cluster.run_until_commit(2s));
}

TEST_P(ResignationTest, ResignedNodeIsElectedIfNoOtherCanBe) {
  first_node.drops_sent_wal = true;
  ASSERT_TRUE(cluster.run_until([&] { return first_node.open_term == 0; }, 2s));
  cluster.crash_node(3);
  first_node.drops_sent_wal = false;
  EXPECT_TRUE(cluster.run_until_commit(4s));
}

TEST_P(ResignationTest, StarvedPrimaryTransfersDespiteItsPauses) {
  first_node.cpu_load = kStarvedLoad;
  for (int round = 0; round < 3; ++round) {
    first_node.is_paused = true;
    cluster.run_for(900ms);
    first_node.is_paused = false;
    cluster.run_for(100ms);
  }
  EXPECT_GT(cluster.find_primary(), 1);
  EXPECT_TRUE(cluster.run_until_commit(100ms));
}

TEST_P(ResignationTest, EquallyStarvedNodesCauseNoTransfer) {
  change_all_nodes([](SimulatedCluster::Node& node) { node.cpu_load.delay_percent = 25; });
  first_node.cpu_load = kStarvedLoad;
  EXPECT_TRUE(keeps_primary(5s));
}

TEST_P(ResignationTest, OverloadUnderEqualQuotasCausesNoTransfer) {
  change_all_nodes([](SimulatedCluster::Node& node) { node.cpu_limit_millicores = 100; });
  first_node.cpu_load = kStarvedLoad;
  EXPECT_TRUE(keeps_primary(5s));
}

TEST_P(ResignationTest, StarvationThatFollowsTheRoleWaitsAMinute) {
  first_node.cpu_load = kStarvedLoad;
  ASSERT_TRUE(run_until_successor_commits(1s));
  std::swap(first_node.cpu_load, cluster.get_node(cluster.find_primary()).cpu_load);
  EXPECT_TRUE(keeps_primary(59s));
  EXPECT_TRUE(run_until_successor_commits(2s));
}

}  // namespace
}  // namespace walshift::consensus
