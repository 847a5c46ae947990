#pragma once

#include <array>
#include <string_view>

#include "common/duration_histogram.h"
#include "common/identifiers.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

// The durations of commits with writes, and their phases. Thread-safe.
class CommitTimes {
 public:
  // Consecutive. The local sync and replication overlap, so "quorum" is what remains of the latter.
  static constexpr auto kPhaseNames =
      std::to_array<std::string_view>({"append", "local_sync", "quorum", "apply", "wakeup"});

  // By the bucket of the whole commit's duration, and then by phase.
  template <typename Value>
  using PhaseTable =
      std::array<std::array<Value, kPhaseNames.size()>, DurationHistogram::kUpperBounds.size() + 1>;

  // Call it when the commit whose record ends at `end_lsn` has returned.
  void record_commit(node::Node& node, Lsn end_lsn, TimePoint start_time, TimePoint append_time);

  const DurationHistogram& get_durations() const { return durations_; }
  PhaseTable<double> compute_phase_seconds() const;

 private:
  struct alignas(64) Shard {
    PhaseTable<std::atomic<uint64_t>> microseconds{};
  };

  DurationHistogram durations_;
  std::array<Shard, 32> shards_;
};

}  // namespace walshift::server
