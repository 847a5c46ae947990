#include "server/relay/takeover_monitor.h"

#include "common/log.h"
#include "node/node.h"
#include "runtime/stack_allocator.h"

namespace walshift::server {
namespace {

constexpr Duration kAnnouncementInterval = 1s;

// A session that has been idle for longer is unlikely to send a request during a change of primary.
constexpr Duration kMaxIdleDuration = 5s;

uint64_t count_active_sessions(const SessionRegistry& sessions) {
  const WallTime min_time = get_wall_time() - kMaxIdleDuration / 1us;
  uint64_t count = 0;
  sessions.visit_sessions([&](const SessionStatus& status) {
    count += !status.is_replication && status.statement_start_time >= min_time ? 1 : 0;
  });
  return count;
}

}  // namespace

void TakeoverMonitor::maintain_reserve() {
  replication::Replicator& replicator = node_.get_replicator();
  for (;; runtime::sleep_for(kAnnouncementInterval)) {
    const replication::Status status = replicator.get_status();
    const auto primary =
        std::ranges::find(status.peers, status.leadership.primary_id, &replication::PeerStatus::id);
    if (status.leadership.is_primary) {
      replicator.announce_session_count(count_active_sessions(sessions_));
      runtime::reserve_stacks(0);
    } else if (primary != status.peers.end()) {
      runtime::reserve_stacks(replicator.is_non_voter() ? 0 : primary->active_session_count);
    }
  }
}

void TakeoverMonitor::log_resumptions() {
  const TimePoint start_time = get_monotonic_time();
  const uint64_t initial_count = resumption_count_;
  std::string counts;
  for (const Duration delay : {10ms, 20ms, 50ms, 100ms, 200ms, 1000ms}) {
    runtime::sleep_for(start_time + delay - get_monotonic_time());
    counts +=
        fmt::format("{}{} after {} ms", counts.empty() ? "" : ", ",
                    resumption_count_ - initial_count, (get_monotonic_time() - start_time) / 1ms);
  }
  if (resumption_count_ != initial_count) {
    log_info("sessions resumed since the promotion: {}", counts);
  }
}

}  // namespace walshift::server
