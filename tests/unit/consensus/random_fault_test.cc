#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

// The parameter is the initial number of members.
class RandomFaultTest : public testing::TestWithParam<NodeId> {
 protected:
  static bool are_all_disks_current(SimulatedCluster& cluster) {
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      if (cluster.get_node(id).disk.state.is_recovering &&
          cluster.get_committed_membership().find_member(id) != nullptr) {
        return false;
      }
    }
    return true;
  }

  static void heal_faults(SimulatedCluster& cluster) {
    cluster.blocked_links.clear();
    cluster.loss_percent = 0;
    cluster.max_delay_ms = 1;
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      SimulatedCluster::Node& node = cluster.get_node(id);
      node.is_paused = node.is_disk_stalled = false;
      if (!node.consensus) {
        cluster.start_node(id);
      }
      cluster.restore_connections(id);
    }
  }

  static NodeId pick_member(const SimulatedCluster& cluster, std::mt19937& random) {
    const std::vector<Member>& members = cluster.get_committed_membership().members;
    return members[random() % members.size()].id;
  }

  // Asks every node, because a deposed primary can believe that it still leads.
  static void change_membership(SimulatedCluster& cluster, std::mt19937& random) {
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      const Membership membership = cluster.get_node(id).get_logged_membership();
      const auto voter_count =
          std::ranges::count(membership.members, VotingState::kVoter, &Member::state);
      // Fewer than three voters could not recover from a lost disk.
      if (random() % 2 == 0 && (GetParam() <= 2 || voter_count > 3)) {
        cluster.remove_member(id, pick_member(cluster, random));
      } else if (membership.members.size() < GetParam() + 2) {
        cluster.add_member(id);
      }
    }
  }

  static void run_seeds(bool changes_membership);

  static void inject_fault(SimulatedCluster& cluster, std::mt19937& random) {
    const auto pick_node = [&] { return pick_member(cluster, random); };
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

TEST_P(RandomFaultTest, KeepsCommitsAndRecovers) { run_seeds(false); }

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversDuringMembershipChanges) { run_seeds(true); }

void RandomFaultTest::run_seeds(bool changes_membership) {
  const char* seed_count_text = std::getenv("WALSHIFT_SEED_COUNT");
  const int seed_count = seed_count_text ? std::stoi(seed_count_text) : 30;
  size_t record_count = 0;
  for (int seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937 random(seed);
    SimulatedCluster cluster(GetParam(), seed);
    for (int fault_index = 0; fault_index < 60; ++fault_index) {
      // Half of the intervals end at a change of primary or membership, to aim faults at them.
      const bool stops_at_change = random() % 2 == 0;
      if (changes_membership && random() % 2 == 0) {
        std::ignore = cluster.run_until_commit(1s);
        change_membership(cluster, random);
      }
      const auto get_state = [&] {
        return std::pair(cluster.find_primary(), cluster.get_membership_record_count());
      };
      const auto state = get_state();
      std::ignore = cluster.run_until([&] { return stops_at_change && get_state() != state; },
                                      1ms * (8 << (random() % 10)));
      cluster.run_for(1ms * static_cast<int>(changes_membership ? random() % 20 : 0));
      inject_fault(cluster, random);
    }
    heal_faults(cluster);
    EXPECT_TRUE(cluster.run_until([&] { return are_all_disks_current(cluster); }, 10s));
    EXPECT_TRUE(cluster.run_until_commit(5s));
    const auto are_all_voters = [&] {
      return std::ranges::all_of(
          cluster.get_committed_membership().members,
          [](const Member& member) { return member.state == VotingState::kVoter; });
    };
    EXPECT_TRUE(cluster.run_until(are_all_voters, 10s))
        << format_membership(cluster.get_committed_membership());
    record_count += cluster.get_membership_record_count();
  }
  RecordProperty("membership_record_count", std::to_string(record_count));
}

}  // namespace
}  // namespace walshift::consensus
