#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"

namespace walshift::replication {

// Decides when a node's WAL streams send (journal/stream-pacing.md). Each frame costs its receiver
// a sync, an acknowledgment and a batch of replay, whatever its size. So under load, only the
// fastest receivers that a commit quorum needs get records at once. The others get them, and all
// get the commit LSN, in updates a few milliseconds apart. Reads no clock. Not thread-safe.
class StreamPacer {
 public:
  static constexpr Duration kUpdateInterval = 5ms;
  static constexpr Duration kLowLagUpdateInterval = 1ms;
  static constexpr Duration kLowLagDuration = 1s;
  // After a pause, this many updates need no interval, so occasional commits are never delayed.
  static constexpr int kBurstUpdateCount = 8;

  // The schedule of one stream, which is registered while this exists.
  class Stream {
   public:
    // `wake_sender` is called when a send may have become due earlier than announced.
    Stream(StreamPacer& pacer, NodeId receiver_id, std::function<void()> wake_sender);
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream();

    // Both return the earliest time of such a frame, which may have passed.
    TimePoint get_update_time(TimePoint now) const;
    TimePoint get_record_time(TimePoint now) const;

    // Returns false before get_update_time.
    bool try_begin_update(TimePoint now);

    // `insert_lsn` is the end of the log, so a receiver that is catching up counts as slow.
    void record_sent_records(Lsn insert_lsn, TimePoint now);

   private:
    friend class StreamPacer;

    struct SentFrame {
      Lsn insert_lsn;
      TimePoint time;
    };

    Duration get_update_interval(TimePoint now) const;
    // Returns when the oldest unacknowledged frame was sent, or `now` if there is none.
    TimePoint get_wait_start(TimePoint now) const;

    StreamPacer& pacer_;
    const NodeId receiver_id_;
    const std::function<void()> wake_sender_;
    std::deque<SentFrame> unacknowledged_frames_;
    Duration latency_{};  // A moving average of the time from a send to its acknowledgment.
    TimePoint last_record_time_;
    TimePoint update_debt_end_;  // When the past updates would have ended without bursts.
    bool is_voter_ = false;
    bool is_in_quorum_ = false;
  };

  // Sets the number of receivers whose acknowledgments a commit needs. SIZE_MAX selects all.
  void set_required_count(size_t receiver_count, TimePoint now);

  // `is_voter` is false for a receiver that completes no quorum, as in the primary's own zone.
  void record_acknowledgment(NodeId receiver_id, Lsn flush_lsn, bool is_voter, TimePoint now);

  // The receiver has consumers, and gets updates at kLowLagUpdateInterval for kLowLagDuration.
  void record_low_lag_request(NodeId receiver_id, TimePoint now);

 private:
  void select_quorum(TimePoint now);
  void wake_senders() const;

  std::vector<Stream*> streams_;
  size_t required_count_ = SIZE_MAX;
  bool is_quorum_selected_ = false;  // If not, every stream sends records at once.
  std::map<NodeId, TimePoint> low_lag_end_times_;
};

}  // namespace walshift::replication
