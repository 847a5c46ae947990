#pragma once

#include <cstdint>

namespace walshift::transaction {

// PostgreSQL's table lock modes, with its numbering and conflicts.
enum class LockMode : uint8_t {
  kAccessShare = 1,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,
};

// PostgreSQL's four row lock modes, and two for reservable columns. Each conflicts like the table
// lock mode with the same value.
enum class RowLockMode : uint8_t {
  kKeyShare = 1,
  kReserve = 3,  // From a reservation until its commit.
  kApply = 4,    // Added to kReserve inside the commit, to order the commits of the row.
  kShare = 5,
  kNoKeyUpdate = 7,
  kUpdate = 8,
};

// What to do when a lock is taken: wait, throw 55P03 (NOWAIT) or skip the row (SKIP LOCKED).
// kWaitIntermittently, for table locks, keeps leaving the queue so that later requests can pass.
enum class WaitPolicy : uint8_t { kWait, kError, kSkip, kWaitIntermittently };

}  // namespace walshift::transaction
