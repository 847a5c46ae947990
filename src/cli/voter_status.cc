#include "cli/voter_status.h"

#include <set>

#include "consensus/fault_tolerance.h"
#include "consensus/quorum.h"

namespace walshift::cli {
namespace {

std::string get_zone(const Json& entry) {
  return entry.value("zone", Json()).is_string() ? entry["zone"].get<std::string>() : "";
}

// Until a node reports the members, they are those of the configuration files.
consensus::Membership read_membership(const Json& nodes) {
  const Json members = get_newest_members(nodes);
  consensus::Membership membership;
  for (const Json& entry : members.empty() ? nodes : members) {
    membership.members.push_back(make_counted_member(
        ++membership.highest_id, entry["name"], entry.value("state", "voter"), get_zone(entry)));
  }
  return membership;
}

// Returns nullptr if the member `id` has no configuration file.
const Json* find_node(const Json& cluster, const consensus::Membership& membership, NodeId id) {
  return find_by_name(cluster["nodes"], membership.find_member(id)->name);
}

}  // namespace

Json get_newest_members(const Json& nodes) {
  const auto is_older = [](const Json& left, const Json& right) {
    return left.value("membership_version", int64_t{-1}) <
           right.value("membership_version", int64_t{-1});
  };
  return std::max_element(nodes.begin(), nodes.end(), is_older)->value("members", Json::array());
}

consensus::Member make_counted_member(NodeId id, std::string name, std::string_view state,
                                      std::string zone) {
  using enum consensus::VotingState;
  const bool is_voter =
      state == "voter" || state == "leaving" || state == "demoting" || state == "retiring";
  return {.id = id,
          .name = std::move(name),
          .state = is_voter               ? kVoter
                   : state == "non-voter" ? kNonVoter
                                          : kLearner,
          .zone = std::move(zone)};
}

bool can_elect(const Json& cluster, const std::function<bool(const Json& node)>& is_included) {
  const consensus::Membership membership = read_membership(cluster["nodes"]);
  return is_quorum(membership, consensus::Quorum::kElection, [&](NodeId id) {
    const Json* node = find_node(cluster, membership, id);
    return node != nullptr && is_included(*node);
  });
}

void add_fault_tolerance(Json& cluster) {
  const consensus::Membership membership = read_membership(cluster["nodes"]);
  const Json members = get_newest_members(cluster["nodes"]);
  NodeId primary_id = kNoNode;
  for (Json& node : cluster["nodes"]) {
    const std::string name = node["name"];
    const auto member = std::ranges::find(membership.members, name, &consensus::Member::name);
    node["is_voter"] = member != membership.members.end() && member->has_vote();
    if (const Json* report = find_by_name(members, name)) {
      node["zone"] = report->value("zone", Json());
      node["priority"] = report->value("priority", consensus::kDefaultPriority);
      node["state"] = (*report)["state"];
    }
    if (node["role"] == "primary" && member != membership.members.end()) {
      primary_id = member->id;
    }
  }
  const consensus::FaultTolerance tolerance =
      primary_id == kNoNode ? consensus::FaultTolerance()
                            : assess_fault_tolerance(membership, primary_id, [&](NodeId id) {
                                const Json* node = find_node(cluster, membership, id);
                                return node != nullptr && is_replicating(*node);
                              });
  cluster["survives_zone_loss"] = tolerance.survives_zone_loss;
  cluster["critical_nodes"] = tolerance.critical_nodes;
  cluster["critical_zones"] = tolerance.critical_zones;
}

bool is_demoted(const Json& node) {
  const std::string state = node.value("state", "");
  return state == "demoting" || state == "demoted";
}

std::optional<std::string> find_only_running_zone(const Json& cluster) {
  const consensus::Membership membership = read_membership(cluster["nodes"]);
  std::set<std::string> zones;
  for (const consensus::Member& member : membership.members) {
    const Json* node = find_node(cluster, membership, member.id);
    if (member.has_vote() && (node == nullptr || (*node)["role"] != "down")) {
      zones.insert(member.zone);
    }
  }
  return spans_zones(membership) && zones.size() == 1 ? std::optional(*zones.begin())
                                                      : std::nullopt;
}

}  // namespace walshift::cli
