#pragma once

#include <cstdint>

#include "common/identifiers.h"

namespace walshift::consensus {

// A node that has this much more WAL to apply is a worse successor.
inline constexpr uint64_t kReplayLagMargin = uint64_t{4} << 20;

// Lets a primary tell a stalled WAL replay from a slow one.
struct ReplayProgress {
  Lsn applied_lsn = kInvalidLsn;
  uint64_t step_count = 0;  // Changes with each bounded piece of work toward the next applied_lsn.

  bool operator==(const ReplayProgress&) const = default;
};

}  // namespace walshift::consensus
