#pragma once

#include "wal/term_history.h"

namespace walshift::consensus {

// What a node has promised its peers. It outlives the process but not the machine's boot, and is
// not in the data directory, so it tells that directory from an older copy. The process may end
// between two stores; no mix of old and new fields claims less than was promised.
//
// The layout is a file format (replication/boot_state_file.h), and all zeros mean no knowledge.
struct BootScopedState {
  Term term = 0;
  wal::LogPosition flush_position;  // The latest that was acknowledged or counted for a commit.
  Lsn commit_lsn = kInvalidLsn;
  Lsn inherited_end_lsn = kInvalidLsn;  // WAL that an earlier boot may have known to be committed.
  Term mismatched_term = 0;             // Takes a conflict across the reopening that it causes.
  NodeId voted_for = kNoNode;
  bool is_complete = false;  // The other fields cover the promises of earlier boots too.
};

}  // namespace walshift::consensus
