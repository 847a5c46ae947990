#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// Node 4 runs the previous release.
class ClusterVersionTest : public testing::Test {
 protected:
  void SetUp() override {
    restart_with_version(4, kOldestPeerVersion);
    ASSERT_TRUE(cluster.run_until_commit(5s));
  }

  void restart_with_version(NodeId id, FormatVersion version) {
    cluster.crash_node(id);
    cluster.get_node(id).version = version;
    cluster.start_node(id);
  }

  // Returns the version in the log of node 2 after five seconds.
  FormatVersion run_and_get_version() {
    cluster.run_for(5s);
    return cluster.get_node(2).consensus->get_cluster_version();
  }

  SimulatedCluster cluster{4, 0};
};

TEST(NewClusterTest, LogsTheNewestVersionRightAfterItsFirstTermStart) {
  SimulatedCluster cluster(4, 0);
  ASSERT_TRUE(cluster.run_until_commit(5s));
  EXPECT_EQ(cluster.get_node(1).disk.cluster_versions,
            (std::map<size_t, FormatVersion>{{1, kNewestFormatVersion}}));
}

TEST_F(ClusterVersionTest, RisesOnceEveryMemberSupportsIt) {
  EXPECT_EQ(run_and_get_version(), kOldestPeerVersion);
  restart_with_version(4, kNewestFormatVersion);
  EXPECT_EQ(run_and_get_version(), kNewestFormatVersion);
  cluster.crash_node(cluster.find_primary());
  ASSERT_TRUE(cluster.run_until_commit(5s));
  EXPECT_EQ(cluster.get_node(cluster.find_primary()).disk.cluster_versions.size(), 2);
}

TEST_F(ClusterVersionTest, WaitsForAnAbsentMemberThatMayHaveBeenDowngraded) {
  cluster.crash_node(3);
  restart_with_version(4, kNewestFormatVersion);
  EXPECT_EQ(run_and_get_version(), kOldestPeerVersion);
  cluster.start_node(3);
  EXPECT_EQ(run_and_get_version(), kNewestFormatVersion);
}

TEST_F(ClusterVersionTest, RisesWhenTheOlderMemberIsRemoved) {
  cluster.crash_node(4);
  EXPECT_EQ(run_and_get_version(), kOldestPeerVersion);
  ASSERT_TRUE(cluster.remove_member(cluster.find_primary(), 4));
  EXPECT_EQ(run_and_get_version(), kNewestFormatVersion);
}

}  // namespace
}  // namespace walshift::consensus
