#pragma once

#include "common/file.h"

// The `walshift cluster` commands that override an election. One with `accepts_data_loss` prints
// what may be lost, and changes nothing unless that is set.
namespace walshift::cli {

// Recovers from the permanent loss of an election quorum.
void force_primary(const Path& data_directory, std::string_view node_name, bool accepts_data_loss);

// Loses no commit: elects the node without the absent voters, if the running ones have every
// commit. If all of those have restarted, only `confirms_no_earlier_force` establishes that.
void elect_survivor(const Path& data_directory, std::string_view node_name,
                    bool confirms_no_earlier_force);

// Ends the wait of a running majority for absent members, by making its node with the newest WAL
// the primary. `cluster_name` is as for select_one_cluster.
void force_election(const Path& data_directory, std::string_view cluster_name,
                    bool accepts_data_loss);

}  // namespace walshift::cli
