#pragma once

#include <optional>

#include "cli/cluster_layout.h"

// Moves primaries away from a node or a zone.
namespace walshift::cli {

// Returns the voting standby of `cluster` that is fittest to be the primary, if there is one. It
// is not in `excluded_zone`, unless that is empty.
std::optional<NodeLayout> choose_successor(const std::vector<NodeLayout>& cluster,
                                           const std::string& excluded_zone = {});

// Switches over every cluster whose primary is in `zone`. Throws, after trying all of them, if one
// fails or a cluster with a node there has no primary.
void evacuate_zone(const Path& data_directory, const std::string& zone);

}  // namespace walshift::cli
