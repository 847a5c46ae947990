#include <gtest/gtest.h>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// Nodes 1 and 2 share a zone. The parameters are the primary and the zone that fails.
class ZoneLossTest : public testing::TestWithParam<std::tuple<NodeId, const char*>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_commit(1s));
    cluster.run_for(1500ms);
    cluster.get_node(primary_id).consensus->request_leadership();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.find_primary() == primary_id; }, 1s));
    cluster.run_for(1s);
  }

  const NodeId primary_id = std::get<0>(GetParam());
  SimulatedCluster cluster{4, primary_id, "aabc"};
  const std::vector<NodeId> lost_ids = cluster.list_zone_members(std::get<1>(GetParam()));
};

INSTANTIATE_TEST_SUITE_P(PrimariesAndZones, ZoneLossTest,
                         testing::Combine(testing::Range<NodeId>(1, 5),
                                          testing::Values("a", "b", "c")));

TEST_P(ZoneLossTest, CommitsWithoutAnIsolatedZoneAndRebuildsIt) {
  cluster.isolate_nodes(lost_ids);
  EXPECT_TRUE(cluster.run_until_commit(2s));
  cluster.run_for(3s);
  for (const NodeId id : lost_ids) {
    cluster.power_off_node(id);
    cluster.replace_disk(id, {});
  }
  EXPECT_TRUE(cluster.run_until_commit(200ms));
  cluster.blocked_links.clear();
  for (const NodeId id : lost_ids) {
    cluster.start_node(id);
  }
  const auto is_voter = [&](NodeId id) { return cluster.get_node(id).consensus->is_voter(); };
  EXPECT_TRUE(cluster.run_until([&] { return std::ranges::all_of(lost_ids, is_voter); }, 5s));
}

class ZoneTest : public testing::Test {
 protected:
  void start_cluster(std::string_view zones) {
    cluster.emplace(zones.size(), 0, zones);
    ASSERT_TRUE(cluster->run_until_commit(1s));
    cluster->run_for(1500ms);
  }

  Consensus& get_consensus(NodeId id) { return *cluster->get_node(id).consensus; }

  std::optional<SimulatedCluster> cluster;
};

TEST_F(ZoneTest, PrimaryThatHasNotSyncedCountsForNoZone) {
  start_cluster("abbc");
  cluster->isolate_node(4);
  cluster->get_node(1).is_writing_large_record = true;
  cluster->run_for(100ms);
  EXPECT_FALSE(cluster->run_until_commit(1s));
  cluster->blocked_links.clear();
  EXPECT_TRUE(cluster->run_until_commit(1s));
}

TEST_F(ZoneTest, TwoSurvivorsResumeAfterALinkFailure) {
  start_cluster("aabc");
  cluster->power_off_node(1);
  cluster->power_off_node(2);
  ASSERT_TRUE(cluster->run_until_commit(1s));
  cluster->isolate_node(3);
  cluster->run_for(3s);
  cluster->blocked_links.clear();
  EXPECT_TRUE(cluster->run_until_commit(1s));
}

// Two of four voters would do without zones. With node 3's acknowledgment, node 1 could commit.
TEST_F(ZoneTest, EmptyDiskDoesNotLearnTheTermFromOneZone) {
  start_cluster("aabc");
  cluster->isolate_nodes({1, 2});
  ASSERT_TRUE(cluster->run_until_commit(2s));
  cluster->blocked_links.clear();
  cluster->isolate_node(4);
  cluster->power_off_node(3);
  cluster->replace_disk(3, {});
  cluster->start_node(3);
  EXPECT_FALSE(cluster->run_until([&] { return get_consensus(3).is_voter(); }, 5s));
  EXPECT_EQ(cluster->get_node(1).open_term, 1);
}

// Only node 4 and the lost disks have the commits of the last term, which node 3 has not heard of.
TEST_F(ZoneTest, OlderDisksOfOneZoneDoNotLearnTheTermFromEachOther) {
  start_cluster("aabc");
  get_consensus(3).request_leadership();
  ASSERT_TRUE(cluster->run_until([&] { return cluster->find_primary() == 3; }, 1s));
  cluster->run_for(1s);
  cluster->isolate_node(3);
  cluster->run_for(100ms);
  const std::array older_disks{cluster->get_node(1).disk, cluster->get_node(2).disk};
  ASSERT_TRUE(cluster->run_until([&] { return cluster->find_primary() != 3; }, 2s));
  ASSERT_TRUE(cluster->run_until_commit(200ms));
  cluster->blocked_links.clear();
  cluster->isolate_node(4);
  for (const NodeId id : {1, 2}) {
    cluster->power_off_node(id);
    cluster->replace_disk(id, older_disks[id - 1]);
    cluster->start_node(id);
  }
  EXPECT_FALSE(cluster->run_until([&] { return get_consensus(1).is_voter(); }, 5s));
  cluster->run_for(1s);
  cluster->blocked_links.clear();
  EXPECT_TRUE(cluster->run_until_commit(5s));
}

// The simulator configures node 4 to cascade from node 2.
TEST_F(ZoneTest, TwoVotersOutsideThePrimarysZoneStreamDirectly) {
  for (const auto& [zones, expected_id] :
       {std::pair("aabc", 1), {"abab", 1}, {"abac", 1}, {"abcb", 2}, {"abca", 1}, {"abcbc", 2}}) {
    start_cluster(zones);
    EXPECT_EQ(get_consensus(4).get_upstream_id(), expected_id) << zones;
  }
}

TEST_F(ZoneTest, OnlyReceiversOutsideThePrimarysZoneAreCounted) {
  start_cluster("aabc");
  EXPECT_EQ(get_consensus(1).count_required_receivers(), 1);
  EXPECT_FALSE(get_consensus(1).get_topology().is_counted_receiver(2));
  EXPECT_TRUE(get_consensus(1).get_topology().is_counted_receiver(3));
}

TEST_F(ZoneTest, ZonesTakeEffectWithTheLastVoterAndWithoutAPause) {
  start_cluster("----");
  for (const auto& [id, zone] : {std::pair(3, "b"), {1, "a"}, {2, "a"}, {4, "c"}}) {
    EXPECT_FALSE(spans_zones(cluster->get_committed_membership()));
    ASSERT_TRUE(cluster->change_zone(1, id, zone));
    for (int index = 0; index < 10; ++index) {
      ASSERT_TRUE(cluster->run_until_commit(150ms));
    }
    cluster->run_for(300ms);
  }
  cluster->isolate_nodes({1, 2});
  EXPECT_TRUE(cluster->run_until_commit(2s));
}

TEST_F(ZoneTest, RefusesAChangeAfterWhichCommitsNeedAnAbsentZone) {
  start_cluster("aaa-");
  cluster->crash_node(4);
  EXPECT_FALSE(cluster->change_zone(1, 4, "b"));
  EXPECT_TRUE(cluster->change_zone(1, 4, "a"));
}

TEST_F(ZoneTest, LearnerWithoutAZoneGetsNoVoteBesideZones) {
  start_cluster("---");
  ASSERT_TRUE(cluster->add_member(1));
  cluster->isolate_node(4);
  for (const auto& [id, zone] : {std::pair(1, "a"), {2, "b"}, {3, "c"}}) {
    cluster->run_for(400ms);
    ASSERT_TRUE(cluster->change_zone(1, id, zone));
  }
  cluster->blocked_links.clear();
  const auto has_vote = [&] { return cluster->get_committed_membership().has_voter(4); };
  EXPECT_FALSE(cluster->run_until(has_vote, 5s));
  ASSERT_TRUE(cluster->change_zone(1, 4, "a"));
  EXPECT_TRUE(cluster->run_until(has_vote, 1s));
}

TEST_F(ZoneTest, FirstPrimaryLogsTheZonesWhileAMemberIsAbsent) {
  cluster.emplace(4, 0, "aabc");
  ASSERT_TRUE(cluster->run_until([&] { return get_consensus(1).get_term() == 1; }, 1s));
  cluster->crash_node(2);
  ASSERT_TRUE(cluster->run_until_commit(1s));
  EXPECT_TRUE(spans_zones(cluster->get_node(1).get_logged_membership()));
}

TEST_F(ZoneTest, RefusesZonesBeforeClusterVersion4) {
  cluster.emplace(4, 0);
  cluster->crash_node(4);
  cluster->get_node(4).version = kFormatVersion3;
  cluster->start_node(4);
  ASSERT_TRUE(cluster->run_until_commit(5s));
  cluster->run_for(1s);
  ASSERT_TRUE(get_consensus(cluster->find_primary()).can_change_membership(cluster->get_time()));
  EXPECT_FALSE(cluster->change_zone(cluster->find_primary(), 1, "a"));
}

}  // namespace
}  // namespace walshift::consensus
