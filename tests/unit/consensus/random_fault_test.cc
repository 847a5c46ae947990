#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// The parameter is the number of members.
class RandomFaultTest : public testing::TestWithParam<NodeId> {
 protected:
  static bool are_all_disks_current(SimulatedCluster& cluster) {
    for (NodeId id = 1; id <= GetParam(); ++id) {
      if (cluster.get_node(id).disk.state.is_recovering) {
        return false;
      }
    }
    return true;
  }

  static void heal_faults(SimulatedCluster& cluster) {
    cluster.blocked_links.clear();
    cluster.loss_percent = 0;
    cluster.max_delay_ms = 1;
    for (NodeId id = 1; id <= GetParam(); ++id) {
      SimulatedCluster::Node& node = cluster.get_node(id);
      node.is_paused = node.is_disk_stalled = false;
      if (!node.consensus) {
        cluster.start_node(id);
      }
    }
  }

  static void inject_fault(SimulatedCluster& cluster, std::mt19937& random) {
    const auto pick_node = [&] { return static_cast<NodeId>(1 + random() % GetParam()); };
    const NodeId primary_id = cluster.find_primary();
    const NodeId id = primary_id != kNoNode && random() % 3 == 0 ? primary_id : pick_node();
    SimulatedCluster::Node& node = cluster.get_node(id);
    switch (random() % 13) {
      case 0:
        return cluster.crash_node(id);
      case 1:
        cluster.crash_node(id);
        return cluster.start_node(id);
      case 2:
        // With two members, or a second lost disk, no election quorum may remain.
        if (GetParam() > 2 && are_all_disks_current(cluster)) {
          cluster.crash_node(id);
          node.disk = {};
          cluster.start_node(id);
        }
        return;
      case 3:
        node.is_paused = !node.is_paused;
        return;
      case 4:
        node.is_disk_stalled = !node.is_disk_stalled;
        return;
      case 5:
        cluster.blocked_links.clear();
        return cluster.isolate_node(id);
      case 6:
        cluster.blocked_links.insert({{id, pick_node()}, {pick_node(), pick_node()}});
        return;
      case 7:
        cluster.loss_percent = random() % 30;
        cluster.max_delay_ms = 1U << (random() % 11);
        return;
      case 8:
        cluster.isolate_node(id);
        return cluster.reset_connections(id);
      case 9:
        if (node.consensus) {
          node.consensus->request_leadership();
        }
        return;
      default:
        return heal_faults(cluster);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(MemberCounts, RandomFaultTest, testing::Range<NodeId>(1, 7));

TEST_P(RandomFaultTest, KeepsCommitsAndRecovers) {
  const char* seed_count_text = std::getenv("WALSHIFT_SEED_COUNT");
  const int seed_count = seed_count_text ? std::stoi(seed_count_text) : 30;
  for (int seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937 random(seed);
    SimulatedCluster cluster(GetParam(), seed);
    for (int fault_index = 0; fault_index < 60; ++fault_index) {
      // Half of the intervals end at a change of primary, to aim faults at elections.
      const bool stops_at_change = random() % 2 == 0;
      const NodeId primary_id = cluster.find_primary();
      std::ignore =
          cluster.run_until([&] { return stops_at_change && cluster.find_primary() != primary_id; },
                            1ms * (8 << (random() % 10)));
      inject_fault(cluster, random);
    }
    heal_faults(cluster);
    EXPECT_TRUE(cluster.run_until([&] { return are_all_disks_current(cluster); }, 10s));
    EXPECT_TRUE(cluster.run_until_commit(5s));
  }
}

}  // namespace
}  // namespace walshift::consensus
