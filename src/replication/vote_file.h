#pragma once

#include "common/file.h"
#include "consensus/consensus.h"

// The file "vote" in a node's directory. The functions block on the disk.
namespace walshift::replication {

// A missing file gives the state of an empty disk.
consensus::DurableState load_vote_file(const Path& directory);
void save_vote_file(const Path& directory, const consensus::DurableState& state);

// Makes the stopped node start as the primary without an election. This can lose commits.
void force_primary_at_next_start(const Path& directory, Term highest_known_term);

}  // namespace walshift::replication
