#include "wal/lsn_jumps.h"

#include <algorithm>

#include "common/error.h"

namespace walshift::wal {
namespace {

// The clock stands for a log that has grown by 4 GB/s since 2026, which no real one overtakes. It
// stays below 2^63, the limit of some clients, until 2097.
constexpr WallTime kClockStart =
    (std::chrono::sys_days(std::chrono::year(2026) / 1 / 1).time_since_epoch() -
     kPostgresEpochOffset) /
    1us;
constexpr uint64_t kBytesPerMicrosecond = 4096;
constexpr WallTime kMaxClockDuration = INT64_MAX / kBytesPerMicrosecond;

// For a clock that is wrong.
constexpr uint64_t kFallbackDistance = uint64_t{1} << 44;

}  // namespace

uint64_t LsnJumps::choose_offset(Lsn start_lsn, WallTime now) const {
  const WallTime duration = now - kClockStart;
  const Lsn clock_lsn =
      duration > 0 && duration < kMaxClockDuration ? duration * kBytesPerMicrosecond : kInvalidLsn;
  const Lsn client_lsn = get_client_lsn(start_lsn);
  return (clock_lsn > client_lsn ? clock_lsn : client_lsn + kFallbackDistance) - start_lsn;
}

void LsnJumps::truncate(Lsn end_lsn) {
  std::erase_if(jumps_, [&](const Jump& jump) { return jump.start_lsn >= end_lsn; });
}

uint64_t LsnJumps::get_offset_at(Lsn lsn) const {
  const auto next = std::ranges::lower_bound(jumps_, lsn, {}, &Jump::start_lsn);
  return next == jumps_.begin() ? 0 : std::prev(next)->offset;
}

Lsn LsnJumps::get_wal_position(Lsn client_lsn) const {
  uint64_t offset = 0;
  for (const Jump& jump : jumps_) {
    if (client_lsn <= jump.start_lsn + offset) {
      break;
    }
    if (client_lsn <= jump.start_lsn + jump.offset) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "LSN {} is not part of this cluster's history", format_lsn(client_lsn))
          .with_detail(
              fmt::format("A restore or a forced election has discarded all that followed {}.",
                          format_lsn(jump.start_lsn + offset)))
          .with_hint("Discard the position, and reload its consumer from a new slot's snapshot.");
    }
    offset = jump.offset;
  }
  return client_lsn - offset;
}

}  // namespace walshift::wal
