#pragma once

#include <functional>

#include "consensus/membership.h"

namespace walshift::consensus {

// The single failures after which a cluster would commit nothing.
struct FaultTolerance {
  std::vector<std::string> critical_nodes;
  std::vector<std::string> critical_zones;  // Empty unless the voters span zones.
  bool survives_zone_loss = false;
};

// `is_available(id)` tells whether a member can vote and acknowledge now.
FaultTolerance assess_fault_tolerance(const Membership& membership, NodeId primary_id,
                                      const std::function<bool(NodeId)>& is_available);

}  // namespace walshift::consensus
