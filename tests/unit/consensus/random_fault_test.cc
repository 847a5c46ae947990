#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/unit/consensus/quorum_model.h"
#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::consensus {
namespace {

struct FaultMix {
  bool changes_membership = false;
  bool has_disk_faults = false;
  bool forces_elections = false;
  bool degrades_primary = false;
  bool has_zones = false;
  bool demotes_early = false;
  bool changes_roles = false;
  bool elects_survivors = false;
};

// The parameters are the initial number of members and the seed.
class RandomFaultTest : public testing::TestWithParam<std::tuple<NodeId, int>> {
 protected:
  static bool has_lost_disk(SimulatedCluster& cluster, NodeId id) {
    return cluster.get_node(id).disk.state.is_recovering || cluster.get_node(id).has_replaced_disk;
  }

  static bool are_all_disks_current(SimulatedCluster& cluster) {
    return std::ranges::none_of(
        cluster.get_committed_membership().members,
        [&](const Member& member) { return has_lost_disk(cluster, member.id); });
  }

  // With zones, the voters that keep their disks can be many and still no election quorum.
  static bool can_recover(SimulatedCluster& cluster, const Membership& membership,
                          const std::vector<NodeId>& lost_ids = {}) {
    return std::ranges::all_of(membership.members, &std::string::empty, &Member::zone) ||
           model::can_elect(membership, [&](NodeId id) {
             return std::ranges::count(lost_ids, id) == 0 && !has_lost_disk(cluster, id);
           });
  }

  static bool can_replace_disks(SimulatedCluster& cluster, const std::vector<NodeId>& ids) {
    const Membership& committed = cluster.get_committed_membership();
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      if (const Membership membership = cluster.get_node(id).get_logged_membership();
          membership.version > committed.version && !can_recover(cluster, membership, ids)) {
        return false;
      }
    }
    return get_initial_count() > 2 && are_all_disks_current(cluster) &&
           can_recover(cluster, committed, ids);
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

  static std::string pick_zone(std::mt19937& random) { return {"abc"[random() % 3]}; }

  // Half of the layouts are as even as three zones allow, and some lack one zone at first.
  static std::string pick_layout(std::mt19937& random) {
    std::string zones = std::string("abcabc").substr(0, get_initial_count());
    std::ranges::shuffle(zones, random);
    if (random() % 2 == 0) {
      std::ranges::generate(zones, [&] { return pick_zone(random).front(); });
    }
    if (random() % 8 == 0) {
      zones.back() = '-';
    }
    return zones;
  }

  // Asks every node, because a deposed primary can believe that it still leads.
  static void change_membership(SimulatedCluster& cluster, std::mt19937& random, bool has_zones) {
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      const Membership membership = cluster.get_node(id).get_logged_membership();
      const auto voter_count =
          std::ranges::count(membership.members, VotingState::kVoter, &Member::state);
      if (has_zones && random() % 2 == 0) {
        const NodeId moved_id = membership.members[random() % membership.members.size()].id;
        if (const std::string zone = pick_zone(random);
            can_recover(cluster, membership.begin_change(moved_id, {.zone = zone}))) {
          cluster.change_zone(id, moved_id, zone);
        }
        continue;
      }
      // Fewer than three voters could not recover from a lost disk.
      if (random() % 2 == 0 && (get_initial_count() <= 2 || voter_count > 3)) {
        if (const NodeId removed_id = pick_member(cluster, random);
            membership.find_member(removed_id) != nullptr &&
            can_recover(cluster, membership.begin_removal(removed_id))) {
          cluster.remove_member(id, removed_id);
        }
      } else if (membership.members.size() < get_initial_count() + 2) {
        cluster.add_member(id, has_zones ? pick_zone(random) : "");
      }
    }
  }

  // Changes a vote or a priority, and keeps at least three voters.
  static void change_role(SimulatedCluster& cluster, std::mt19937& random) {
    for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
      const Membership membership = cluster.get_node(id).get_logged_membership();
      const Member& member = membership.members[random() % membership.members.size()];
      MemberChange change{.priority = random() % 3};
      if (member.is_non_voter() ||
          std::ranges::count_if(membership.members, &Member::has_vote) > 3) {
        change.is_voting = member.is_non_voter();
      }
      if (change.is_voting != false ||
          can_recover(cluster, membership.begin_change(member.id, change))) {
        cluster.alter_member(id, member.id, change);
      }
    }
  }

  static void run_faults(FaultMix mix);
  static NodeId get_initial_count() { return std::get<0>(GetParam()); }

  // `copies` has an earlier state of some nodes' disks.
  static void inject_disk_fault(SimulatedCluster& cluster, std::mt19937& random,
                                std::map<NodeId, SimulatedDisk>& copies) {
    const NodeId id = pick_member(cluster, random);
    // The worst case: commits that need this disk, and whose primary then stays down.
    const NodeId primary_id = random() % 2 == 0 ? cluster.find_primary() : kNoNode;
    if (primary_id != kNoNode) {
      const std::vector<Member> members = cluster.get_committed_membership().members;
      size_t lagging_count = members.size() - count_commit_voters(members.size());
      for (const Member& member : members) {
        if (member.id != id && member.id != primary_id && lagging_count > 0) {
          cluster.isolate_node(member.id);
          --lagging_count;
        }
      }
      cluster.run_for(100ms);
    }
    SimulatedDisk disk = cluster.get_node(id).disk;
    const unsigned kind = random() % 6;
    if (kind == 0 || !copies.contains(id)) {
      copies[id] = disk;
      return;
    }
    if (kind == 1) {
      // A write fails, but some of its records have reached the disk.
      cluster.get_node(id).disk.flushed_count +=
          random() % (disk.record_terms.size() - disk.flushed_count + 1);
    }
    // Peers that restart too forget what the node has reported.
    const bool restarts_all = random() % 2 == 0;
    for (NodeId other_id = 1; other_id <= cluster.get_node_count(); ++other_id) {
      if (other_id == id || restarts_all) {
        random() % 2 == 0 ? cluster.power_off_node(other_id) : cluster.crash_node(other_id);
      }
    }
    if (kind >= 2 && can_replace_disks(cluster, {id})) {
      // Recovery cuts a corrupt WAL, and knows that it has.
      disk.truncate_records(random() % (disk.flushed_count + 1));
      disk.state.is_recovering = true;
      cluster.replace_disk(id, kind == 2 ? disk : copies[id]);
    }
    const NodeId absent_id = primary_id != kNoNode ? primary_id : pick_member(cluster, random);
    for (NodeId other_id = 1; other_id <= cluster.get_node_count(); ++other_id) {
      if (other_id != absent_id && !cluster.get_node(other_id).consensus) {
        cluster.start_node(other_id);
      }
    }
    if (random() % 2 == 0) {
      cluster.blocked_links.clear();
    }
  }

  // Half of the faults hit the primary's zone. `copies` is as for inject_disk_fault.
  static void inject_zone_fault(SimulatedCluster& cluster, std::mt19937& random,
                                std::map<NodeId, SimulatedDisk>& copies) {
    const Membership membership = cluster.get_committed_membership();
    const Member* primary = membership.find_member(cluster.find_primary());
    const std::vector<NodeId> ids = cluster.list_zone_members(
        primary != nullptr && random() % 2 == 0 ? primary->zone : pick_zone(random));
    cluster.blocked_links.clear();
    cluster.isolate_nodes(ids);
    const unsigned kind = random() % 6;
    if (kind <= 1) {  // Half of these lose only what the zone sends.
      std::erase_if(cluster.blocked_links, [&](const auto& link) {
        return kind == 1 && std::ranges::count(ids, link.first) == 0;
      });
      return;
    }
    cluster.run_for(1ms * (8 << (random() % 9)));
    const bool replaces_disks = kind >= 4 && spans_zones(cluster.get_committed_membership()) &&
                                can_replace_disks(cluster, ids);
    for (const NodeId id : ids) {
      cluster.power_off_node(id);
      if (replaces_disks) {
        cluster.replace_disk(id, kind == 4 ? SimulatedDisk() : copies[id]);
      } else {
        copies[id] = cluster.get_node(id).disk;
      }
    }
    cluster.blocked_links.clear();
    if (kind != 2) {
      std::ranges::for_each(ids, std::bind_front(&SimulatedCluster::start_node, &cluster));
    }
  }

  // Returns soon after the transfer, while the former primary has not saved the new term.
  static void degrade_primary(SimulatedCluster& cluster, std::mt19937& random) {
    heal_faults(cluster);
    const NodeId id = cluster.run_until_commit(3s) ? cluster.find_primary() : kNoNode;
    if (id == kNoNode) {
      return;
    }
    SimulatedCluster::Node& node = cluster.get_node(id);
    const unsigned kind = random() % 4;
    node.replays_early = true;
    node.is_disk_stalled = kind == 0;
    node.sync_duration = kind == 1 ? 300ms : 0ms;
    node.read_started_at = kind >= 2 ? cluster.get_time() : kNoDeadline;
    std::ignore = cluster.run_until([&] { return cluster.find_primary() != id; }, 6s);
    node.sync_duration = 0s;
    node.read_started_at = kNoDeadline;
    cluster.run_for(1ms * (1 << (random() % 9)));
    if (random() % 2 == 0) {
      random() % 2 == 0 ? cluster.power_off_node(id) : cluster.crash_node(id);
      cluster.start_node(id);
    }
  }

  static void try_force_election(SimulatedCluster& cluster, NodeId id) {
    try {
      if (std::optional<Consensus>& consensus = cluster.get_node(id).consensus) {
        consensus->force_election(cluster.get_time());
      }
    } catch (const Error& error) {
      EXPECT_EQ(error.get_state(), sql_state::kObjectNotInPrerequisiteState);
    }
  }

  // Always at node 1, because the operator must not confirm two sides. The others keep running.
  static void try_survivor_election(SimulatedCluster& cluster, std::mt19937& random) {
    const Member* member = cluster.get_committed_membership().find_member(1);
    if (member == nullptr || !cluster.get_node(1).consensus) {
      return;
    }
    const std::vector<NodeId> ids = cluster.list_zone_members(member->zone);
    cluster.blocked_links.clear();
    cluster.isolate_nodes(ids);
    cluster.run_for(3s);
    try {
      cluster.get_node(1).consensus->start_survivor_election(cluster.get_time());
    } catch (const Error& error) {
      EXPECT_EQ(error.get_state(), sql_state::kObjectNotInPrerequisiteState);
    }
    cluster.run_for(1ms * (1 << (random() % 10)));
  }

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
        if (can_replace_disks(cluster, {id})) {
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

int get_seed_count() {
  const char* text = std::getenv("WALSHIFT_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 30;
}

INSTANTIATE_TEST_SUITE_P(MemberCountsAndSeeds, RandomFaultTest,
                         testing::Combine(testing::Range<NodeId>(1, 7),
                                          testing::Range(0, get_seed_count())));

TEST_P(RandomFaultTest, KeepsCommitsAndRecovers) { run_faults({}); }

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversDuringMembershipChanges) {
  run_faults({.changes_membership = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversAfterDiskFaults) {
  run_faults({.has_disk_faults = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversAfterDiskFaultsDuringMembershipChanges) {
  run_faults({.changes_membership = true, .has_disk_faults = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversWhileDegradedPrimariesResign) {
  run_faults({.changes_membership = true, .has_disk_faults = true, .degrades_primary = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversAfterZoneFaults) {
  run_faults({.has_disk_faults = true, .has_zones = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversAfterZoneFaultsDuringMembershipChanges) {
  run_faults({.changes_membership = true, .has_disk_faults = true, .has_zones = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversDuringDemotions) {
  run_faults({.changes_membership = std::get<1>(GetParam()) % 2 == 0,
              .has_disk_faults = true,
              .has_zones = std::get<1>(GetParam()) % 4 >= 2,
              .demotes_early = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversDuringChangesOfVotesAndPriorities) {
  run_faults({.changes_membership = true,
              .has_disk_faults = true,
              .has_zones = std::get<1>(GetParam()) % 2 == 0,
              .changes_roles = true});
}

TEST_P(RandomFaultTest, KeepsCommitsAndRecoversAfterSurvivorElections) {
  run_faults({.changes_membership = std::get<1>(GetParam()) % 2 == 0,
              .has_disk_faults = true,
              .has_zones = true,
              .elects_survivors = true});
}

TEST_P(RandomFaultTest, ForcedElectionsEraseNoKnownCommit) {
  run_faults({.has_disk_faults = true, .forces_elections = true});
}

void RandomFaultTest::run_faults(FaultMix mix) {
  const int seed = std::get<1>(GetParam());
  std::mt19937 random(seed);
  SimulatedCluster cluster(get_initial_count(), seed, mix.has_zones ? pick_layout(random) : "",
                           mix.demotes_early ? 200ms : Configuration().demotion_timeout);
  cluster.allows_history_loss = mix.forces_elections;
  cluster.allows_demoted_zones = mix.elects_survivors;
  std::map<NodeId, SimulatedDisk> copies;
  for (int fault_index = 0; fault_index < 60; ++fault_index) {
    // Half of the intervals end at a change of primary or membership, to aim faults at them.
    const bool stops_at_change = random() % 2 == 0;
    if (mix.changes_membership && random() % 2 == 0) {
      std::ignore = cluster.run_until_commit(1s);
      mix.changes_roles&& random() % 2 == 0 ? change_role(cluster, random)
                                            : change_membership(cluster, random, mix.has_zones);
    }
    const auto get_state = [&] {
      return std::pair(cluster.find_primary(), cluster.get_membership_record_count());
    };
    const auto state = get_state();
    std::ignore = cluster.run_until([&] { return stops_at_change && get_state() != state; },
                                    1ms * (8 << (random() % 10)));
    cluster.run_for(1ms * static_cast<int>(mix.changes_membership ? random() % 20 : 0));
    if (mix.forces_elections && random() % 8 == 0) {
      try_force_election(cluster, pick_member(cluster, random));
    }
    if (mix.elects_survivors && random() % 8 == 0) {
      try_survivor_election(cluster, random);
    }
    if (mix.degrades_primary && random() % 8 == 0) {
      degrade_primary(cluster, random);
    }
    if (mix.has_zones && random() % 4 == 0) {
      inject_zone_fault(cluster, random, copies);
    } else if (mix.has_disk_faults && random() % 3 == 0) {
      inject_disk_fault(cluster, random, copies);
    } else {
      inject_fault(cluster, random);
    }
  }
  heal_faults(cluster);
  if (mix.forces_elections) {
    cluster.run_for(3s);
    return;  // A conflict can last until an operator resolves it.
  }
  // A demotion that begins as the other zone's disks are lost leaves no election quorum.
  for (NodeId id = 1; mix.demotes_early && id <= cluster.get_node_count(); ++id) {
    if (const Membership membership = cluster.get_node(id).get_logged_membership();
        membership.version >= cluster.get_committed_membership().version &&
        std::ranges::count(membership.members, VotingState::kDemoting, &Member::state) > 0 &&
        !can_recover(cluster, membership)) {
      return cluster.run_for(3s);
    }
  }
  // So does a survivor that loses its disk between its vote and the new membership's commit.
  for (NodeId id = 1; id <= cluster.get_node_count(); ++id) {
    if (const Membership membership = cluster.get_node(id).get_logged_membership();
        membership.needs_unanimity &&
        membership.version > cluster.get_committed_membership().version &&
        !can_recover(cluster, membership)) {
      return cluster.run_for(3s);
    }
  }
  EXPECT_TRUE(cluster.run_until([&] { return are_all_disks_current(cluster); }, 10s))
      << cluster.describe_nodes();
  EXPECT_TRUE(cluster.run_until_commit(5s)) << cluster.describe_nodes();
  const auto are_all_voters = [&] {
    return std::ranges::all_of(
        cluster.get_committed_membership().members, [](const Member& member) {
          return member.state == VotingState::kVoter || member.is_non_voter();
        });
  };
  EXPECT_TRUE(cluster.run_until(are_all_voters, 10s))
      << format_membership(cluster.get_committed_membership());
  RecordProperty("membership_record_count", std::to_string(cluster.get_membership_record_count()));
}

}  // namespace
}  // namespace walshift::consensus
