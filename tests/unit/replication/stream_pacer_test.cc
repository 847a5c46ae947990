#include "replication/stream_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

namespace walshift::replication {
namespace {

// A primary that appends one record per step, and two standbys of which a commit needs one.
class StreamPacerTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 50us;

  struct Standby {
    NodeId id;
    Duration latency;
    bool is_voter = true;
    std::optional<StreamPacer::Stream> stream;
    std::deque<std::pair<TimePoint, Lsn>> frames;
    Lsn flush_lsn = 0;
    int frame_count = 0;
  };

  StreamPacerTest() {
    pacer.set_required_count(1, now);
    for (Standby& standby : standbys) {
      standby.stream.emplace(pacer, standby.id, [] {});
    }
    run_for(1s);
  }

  // Returns the highest commit latency, and counts the frames.
  Duration run_for(Duration duration) {
    Lsn max_uncommitted_count = 0;
    fast.frame_count = slow.frame_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += kStep) {
      ++insert_lsn;
      std::ranges::for_each(standbys, std::bind_front(&StreamPacerTest::run_step, this));
      max_uncommitted_count =
          std::max(max_uncommitted_count, insert_lsn - std::max(fast.flush_lsn, slow.flush_lsn));
    }
    return max_uncommitted_count * kStep;
  }

  void run_step(Standby& standby) {
    if (!standby.stream) {
      return;
    }
    if (now >= standby.stream->get_record_time(now)) {
      standby.stream->record_sent_records(insert_lsn, now);
      standby.stream->try_begin_update(now);
      standby.frames.emplace_back(now, insert_lsn);
      ++standby.frame_count;
    }
    for (; !standby.frames.empty() && standby.frames.front().first + standby.latency <= now;
         standby.frames.pop_front()) {
      standby.flush_lsn = standby.frames.front().second;
      pacer.record_acknowledgment(standby.id, standby.flush_lsn, standby.is_voter, now);
    }
  }

  TimePoint now = TimePoint(1h);
  Lsn insert_lsn = 0;
  StreamPacer pacer;
  std::array<Standby, 2> standbys{{{2, 1ms}, {3, 400us}}};
  Standby& slow = standbys[0];
  Standby& fast = standbys[1];
};

TEST_F(StreamPacerTest, OnlyTheFastestStandbyGetsRecordsAtOnce) {
  EXPECT_LE(run_for(1s), fast.latency * 3 / 2);
  EXPECT_NEAR(slow.frame_count, 200, 1);
}

TEST_F(StreamPacerTest, StalledMemberDelaysCommitsByLessThanAnUpdateInterval) {
  fast.latency = 1h;
  EXPECT_LT(run_for(20ms), StreamPacer::kUpdateInterval);
  EXPECT_LE(run_for(1s), slow.latency * 3 / 2);
}

TEST_F(StreamPacerTest, SlowerMemberIsReplacedAndReturns) {
  fast.latency = 2ms;
  run_for(100ms);
  EXPECT_LE(run_for(1s), slow.latency * 3 / 2);
  fast.latency = 400us;
  run_for(200ms);
  EXPECT_LE(run_for(1s), fast.latency * 3 / 2);
}

TEST_F(StreamPacerTest, DisconnectedMemberIsReplacedAtOnce) {
  fast.stream.reset();
  EXPECT_LE(run_for(1s), fast.latency + slow.latency * 3 / 2);
}

TEST_F(StreamPacerTest, StandbyWithoutAVoteIsNoMember) {
  fast.is_voter = false;
  run_for(100ms);
  run_for(1s);
  EXPECT_GE(slow.frame_count, 1000);
  EXPECT_NEAR(fast.frame_count, 200, 1);
}

TEST_F(StreamPacerTest, FastStandbyThatCompletesNoQuorumDoesNotStandInForADistantOne) {
  fast.is_voter = false;
  slow.latency = 3ms;
  run_for(100ms);
  run_for(1s);
  EXPECT_NEAR(fast.frame_count, 200, 1);
}

TEST_F(StreamPacerTest, LowLagRequestShortensTheIntervalUntilItExpires) {
  pacer.record_low_lag_request(slow.id, now);
  run_for(StreamPacer::kLowLagDuration);
  EXPECT_GE(slow.frame_count, 1000);
  run_for(1s);
  EXPECT_NEAR(slow.frame_count, 200, StreamPacer::kBurstUpdateCount);
}

TEST_F(StreamPacerTest, OccasionalCommitsAreNotDelayed) {
  now += 1s;
  for (int index = 0; index < StreamPacer::kBurstUpdateCount; ++index) {
    EXPECT_LE(slow.stream->get_record_time(now), now);
    EXPECT_TRUE(slow.stream->try_begin_update(now));
  }
  EXPECT_FALSE(slow.stream->try_begin_update(now));
}

TEST_F(StreamPacerTest, AllStandbysCanBeRequired) {
  pacer.set_required_count(SIZE_MAX, now);
  run_for(1s);
  EXPECT_GE(slow.frame_count, 1000);
}

}  // namespace
}  // namespace walshift::replication
