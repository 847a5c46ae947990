#pragma once

#include <vector>

#include "common/clock.h"
#include "common/codec_fields.h"
#include "common/identifiers.h"

namespace walshift::wal {

// After a loss of history, the log reuses the positions of the lost records. The LSNs that clients
// see jump over those instead: a client LSN is a WAL position plus the offset of the last jump
// before it. Only SQL and the replication protocol use client LSNs (journal/lsn-jumps.md).
class LsnJumps {
 public:
  // Returns the offset for a jump at `start_lsn`, the end of the log. It passes every client LSN of
  // every history that began before `now`, also of one that this log knows nothing of.
  uint64_t choose_offset(Lsn start_lsn, WallTime now) const;

  // Both arguments must exceed those of the last call.
  void add_jump(Lsn start_lsn, uint64_t offset) { jumps_.push_back({start_lsn, offset}); }

  // Removes the jumps that start at or after `end_lsn`.
  void truncate(Lsn end_lsn);

  uint64_t get_offset_at(Lsn lsn) const;
  Lsn get_client_lsn(Lsn lsn) const { return lsn + get_offset_at(lsn); }

  // The inverse. Throws 55000 if a jump has passed over `client_lsn`.
  Lsn get_wal_position(Lsn client_lsn) const;

  bool operator==(const LsnJumps&) const = default;
  auto get_fields() { return std::tie(jumps_); }

 private:
  struct Jump {
    Lsn start_lsn = kInvalidLsn;  // Of its term-start record. The offset applies after it.
    uint64_t offset = 0;

    bool operator==(const Jump&) const = default;
    auto get_fields() { return std::tie(start_lsn, offset); }
  };

  std::vector<Jump> jumps_;
};

}  // namespace walshift::wal
