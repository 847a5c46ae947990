#pragma once

#include "consensus/messages.h"

namespace walshift::consensus {

// What the latest heartbeat has told a standby about the primary's log and disk.
struct PrimaryReport {
  Lsn end_lsn = kInvalidLsn;
  Lsn commit_lsn = kInvalidLsn;
  bool are_commits_stalled = false;  // Between the last two heartbeats.
  bool has_full_disk = false;

  void record_heartbeat(const Heartbeat& heartbeat) {
    are_commits_stalled = heartbeat.commit_lsn == commit_lsn && commit_lsn < end_lsn;
    end_lsn = heartbeat.end_lsn;
    commit_lsn = heartbeat.commit_lsn;
    has_full_disk = heartbeat.has_full_disk;
  }
};

}  // namespace walshift::consensus
