#include "consensus/quorum.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>

#include "consensus/fault_tolerance.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/consensus/quorum_model.h"

namespace walshift::consensus {
namespace {

using NodeSet = unsigned;  // Bit i is the node i + 1.

bool contains(NodeSet nodes, NodeId id) { return (nodes >> (id - 1) & 1) != 0; }

// `layout` has a letter for the zone of each voter, or '-' for none.
Membership make_layout(std::string_view layout) {
  Membership membership;
  for (const char zone : layout) {
    const NodeId id = ++membership.highest_id;
    membership.members.push_back({.id = id,
                                  .name = std::to_string(id),
                                  .peer_address = std::to_string(id),
                                  .zone = zone == '-' ? "" : std::string(1, zone)});
  }
  return membership;
}

// Returns every layout of up to `max_size` voters, apart from the names of its zones.
std::vector<std::string> list_layouts(size_t max_size) {
  std::vector<std::string> layouts{"-", "a"};
  for (size_t index = 0; layouts[index].size() < max_size; ++index) {
    const std::string prefix = layouts[index];
    layouts.push_back(prefix + '-');
    for (char zone = 'a'; zone <= std::max<int>('a', std::ranges::max(prefix) + 1); ++zone) {
      layouts.push_back(prefix + zone);
    }
  }
  return layouts;
}

std::vector<NodeSet> list_quorums(const Membership& membership, Quorum quorum) {
  std::vector<NodeSet> sets;
  for (NodeSet nodes = 0; nodes < 1U << membership.highest_id; ++nodes) {
    if (is_quorum(membership, quorum, std::bind_front(contains, nodes))) {
      sets.push_back(nodes);
    }
  }
  return sets;
}

// Returns whether every election under `first` meets every quorum under `second`.
bool do_elections_intersect(const Membership& first, const Membership& second) {
  const std::vector<NodeSet> elections = list_quorums(first, Quorum::kElection);
  for (const Quorum quorum : {Quorum::kCommit, Quorum::kElection, Quorum::kRecovery}) {
    for (const NodeSet nodes : list_quorums(second, quorum)) {
      if (std::ranges::any_of(elections, [&](NodeSet voters) { return (voters & nodes) == 0; })) {
        return false;
      }
    }
  }
  return !elections.empty();
}

bool are_compatible(const Membership& first, const Membership& second) {
  return do_elections_intersect(first, second) && do_elections_intersect(second, first);
}

TEST(QuorumTest, EveryElectionIntersectsEveryQuorumOfEveryLayout) {
  const std::vector<std::string> layouts = list_layouts(6);
  EXPECT_EQ(layouts.size(), 1154);
  for (const std::string& layout : layouts) {
    const Membership membership = make_layout(layout);
    EXPECT_TRUE(do_elections_intersect(membership, membership)) << layout;
    for (NodeSet nodes = 0; nodes < 1U << layout.size(); ++nodes) {
      const auto includes = std::bind_front(contains, nodes);
      EXPECT_EQ(is_quorum(membership, Quorum::kCommit, includes),
                model::can_commit(membership, VoterSet::kNew, includes));
      EXPECT_EQ(is_quorum(membership, Quorum::kElection, includes),
                model::can_elect(membership, includes));
    }
  }
}

TEST(QuorumTest, OneZoneNeedsOnlyCounts) {
  for (const char zone : {'-', 'a'}) {
    for (size_t count = 1; count <= 9; ++count) {
      const auto get_size = [&](Quorum quorum) {
        size_t size = count;
        for (const NodeSet nodes : list_quorums(make_layout(std::string(count, zone)), quorum)) {
          size = std::min<size_t>(size, std::popcount(nodes));
        }
        return size;
      };
      EXPECT_EQ(get_size(Quorum::kCommit), count == 2 ? 2 : (count + 1) / 2);
      EXPECT_EQ(get_size(Quorum::kElection), count / 2 + 1);
      EXPECT_EQ(get_size(Quorum::kRecovery), (count + 1) / 2);
      EXPECT_EQ(get_size(Quorum::kUnanimous), count);
    }
  }
}

TEST(QuorumTest, FourNodesInThreeZonesElectWithoutAnyZone) {
  EXPECT_EQ(list_quorums(make_layout("aabc"), Quorum::kElection),
            (std::vector<NodeSet>{0b0111, 0b1011, 0b1100, 0b1101, 0b1110, 0b1111}));
}

TEST(QuorumTest, EveryStepOfAChangeIntersectsTheNextButADirectChangeWouldNot) {
  size_t unsafe_direct_count = 0;
  for (const std::string& layout : list_layouts(5)) {
    const Membership before = make_layout(layout);
    for (NodeId id = 1; id <= layout.size(); ++id) {
      std::vector<Membership> joints{before.begin_change(id, {.zone = "a"}),
                                     before.begin_change(id, {.zone = "z"})};
      if (layout.size() > 1) {
        joints.push_back(before.begin_removal(id));  // The reverse is a promotion.
        joints.push_back(before.begin_demotion(id));
        joints.push_back(before.begin_change(id, {.zone = "z", .is_voting = false}));
      }
      for (const Membership& joint : joints) {
        const Membership after = joint.finish_change();
        EXPECT_TRUE(are_compatible(before, joint) && are_compatible(joint, after))
            << format_membership(joint);
        unsafe_direct_count += are_compatible(before, after) ? 0 : 1;
      }
    }
  }
  EXPECT_GT(unsafe_direct_count, 0);
  RecordProperty("unsafe_direct_count", std::to_string(unsafe_direct_count));
}

TEST(MembershipTest, ZonesHaveOneSpellingAndEveryNewMemberNeedsOne) {
  EXPECT_EQ(parse_zone("US-East-1a"), "us-east-1a");
  for (const std::string& text : {std::string(), std::string("a b"), std::string(64, 'a')}) {
    EXPECT_EQ(capture_sql_state([&] { parse_zone(text); }), sql_state::kInvalidName);
  }
  EXPECT_EQ(capture_sql_state([] { make_layout("a-").add_learner({3, "3", "3"}); }),
            sql_state::kInvalidParameterValue);
}

std::string describe_tolerance(std::string_view layout, NodeId primary_id, NodeId absent_id) {
  const FaultTolerance tolerance = assess_fault_tolerance(
      make_layout(layout), primary_id, [&](NodeId id) { return id != absent_id; });
  return fmt::format("{} [{}] [{}]", tolerance.survives_zone_loss,
                     fmt::join(tolerance.critical_nodes, ""),
                     fmt::join(tolerance.critical_zones, ""));
}

TEST(FaultToleranceTest, NamesTheSingleFailuresThatStopWrites) {
  EXPECT_EQ(describe_tolerance("aabc", 1, kNoNode), "true [] []");
  EXPECT_EQ(describe_tolerance("aabc", 1, 4), "false [13] [ab]");
  EXPECT_EQ(describe_tolerance("aabc", 3, 2), "false [3] [b]");
  EXPECT_EQ(describe_tolerance("aabb", 1, kNoNode), "false [] [ab]");
  EXPECT_EQ(describe_tolerance("aab-", 1, kNoNode), "false [] []");
  EXPECT_EQ(describe_tolerance("----", 1, 4), "false [1] []");
}

}  // namespace
}  // namespace walshift::consensus
