#pragma once

#include "common/file.h"
#include "consensus/consensus.h"

// The file "vote" in a node's directory. Loading and saving block on the disk.
namespace walshift::replication {

inline Path get_vote_path(const Path& directory) { return directory / "vote"; }

// A missing file gives the state of an empty disk.
consensus::DurableState load_vote_file(const Path& directory);
void save_vote_file(const Path& directory, const consensus::DurableState& state);

}  // namespace walshift::replication
