#pragma once

#include "common/file.h"
#include "consensus/consensus.h"

// The file "vote" in a node's directory. Both functions block on the disk.
namespace walshift::replication {

// A missing file gives the state of an empty disk.
consensus::DurableState load_vote_file(const Path& directory);
void save_vote_file(const Path& directory, const consensus::DurableState& state);

}  // namespace walshift::replication
