#pragma once

#include "cli/cluster_status.h"

// What the voters, their zones and their health mean for a cluster. `cluster` is an element of the
// "clusters" of fetch_status.
namespace walshift::cli {

// Returns the newest "members" that a cluster's `nodes` report. It is empty if none answers.
Json get_newest_members(const Json& nodes);

// Returns the member `name` as a quorum counts it. An unfinished change counts as not yet begun.
consensus::Member make_counted_member(NodeId id, std::string name, std::string_view state,
                                      std::string zone);

// Returns whether the nodes for which `is_included` holds could elect a primary.
bool can_elect(const Json& cluster, const std::function<bool(const Json& node)>& is_included);

// Sets "zone", "priority", "state" and "is_voter" of each node, and the failures that would stop
// writes.
void add_fault_tolerance(Json& cluster);

// For a node that add_fault_tolerance has described.
bool is_demoted(const Json& node);
inline bool is_non_voter(const Json& node) { return node.value("state", "") == "non-voter"; }

// Returns the zone that has all running voters, if the cluster's commits need two zones.
std::optional<std::string> find_only_running_zone(const Json& cluster);

}  // namespace walshift::cli
