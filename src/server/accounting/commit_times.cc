#include "server/accounting/commit_times.h"

#include <algorithm>

#include "common/thread_index.h"
#include "node/node.h"
#include "transaction/database.h"

namespace walshift::server {

void CommitTimes::record_commit(node::Node& node, Lsn end_lsn, TimePoint start_time,
                                TimePoint append_time) {
  const TimePoint end_time = get_monotonic_time();
  const auto find_time = [&](const runtime::Watermark& watermark) {
    return watermark.get_history().find_time(end_lsn);
  };
  const TimePoint quorum_time = find_time(node.get_replicator().get_commit_watermark());
  const std::array<TimePoint, kPhaseNames.size()> phase_end_times = {
      append_time,
      // Standbys can form the quorum before the local sync ends.
      std::min(find_time(node.get_wal().get_flush_watermark()), quorum_time), quorum_time,
      find_time(node.get_database().get_applied_watermark()), end_time};
  const size_t bucket_index = durations_.record_duration(end_time - start_time);
  auto& totals = shards_[get_thread_index() % shards_.size()].microseconds[bucket_index];
  // Offsets from the start are rounded, not the phases, so that these add up to the duration.
  int64_t offset = 0;
  for (size_t index = 0; index < totals.size(); ++index) {
    const int64_t end_offset =
        std::max(offset, (std::min(phase_end_times[index], end_time) - start_time) / 1us);
    totals[index].fetch_add(end_offset - offset, std::memory_order_relaxed);
    offset = end_offset;
  }
}

CommitTimes::PhaseTable<double> CommitTimes::compute_phase_seconds() const {
  PhaseTable<double> seconds{};
  for (const Shard& shard : shards_) {
    for (size_t bucket = 0; bucket < seconds.size(); ++bucket) {
      for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
        seconds[bucket][phase] += static_cast<double>(shard.microseconds[bucket][phase]) / 1e6;
      }
    }
  }
  return seconds;
}

}  // namespace walshift::server
