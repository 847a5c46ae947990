#include "node/successor_lag.h"

#include <algorithm>
#include <optional>

namespace walshift::node {
namespace {

// The last report of a paused standby would hide the lag of the others.
constexpr Duration kMaxReportAge = 500ms;

}  // namespace

Duration compute_successor_lag(const replication::Status& status,
                               const runtime::LsnHistory& applied_history, TimePoint now) {
  const consensus::Membership& membership = status.membership;
  const consensus::Member* primary = membership.find_member(status.leadership.primary_id);
  if (!status.leadership.is_primary || primary == nullptr) {
    return {};
  }
  const bool has_zones = std::ranges::any_of(membership.members, [&](const auto& member) {
    return member.has_vote() && member.zone != primary->zone;
  });
  std::optional<Duration> min_lag;
  for (const replication::PeerStatus& peer : status.peers) {
    const consensus::Member& member = *membership.find_member(peer.id);
    const replication::StandbyProgress& progress = peer.progress;
    if (member.has_vote() && (!has_zones || member.zone != primary->zone) &&
        progress.replay_lsn != kInvalidLsn && now - progress.reply_time <= kMaxReportAge) {
      const TimePoint apply_time = applied_history.find_time(progress.replay_lsn + 1);
      const Duration lag = progress.reply_time - std::min(apply_time, progress.reply_time);
      min_lag = std::min(min_lag.value_or(lag), lag);
    }
  }
  return min_lag.value_or(Duration());
}

}  // namespace walshift::node
