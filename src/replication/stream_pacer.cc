#include "replication/stream_pacer.h"

#include <algorithm>

namespace walshift::replication {
namespace {

// Records that arrive during a sync wait for the next one anyway, so a member of the quorum gains
// little from more frames than this in the time that it takes to acknowledge one.
constexpr int kFramesPerLatency = 4;
constexpr Duration kMaxFrameInterval = 500us;

// Another receiver gets the records too, once a member of the quorum has taken twice as long as
// that receiver usually does, plus this.
constexpr Duration kMinHedgeDelay = 500us;

constexpr int kLatencyWeight = 8;
constexpr size_t kMaxTrackedFrameCount = 64;

}  // namespace

StreamPacer::Stream::Stream(StreamPacer& pacer, NodeId receiver_id,
                            std::function<void()> wake_sender)
    : pacer_(pacer), receiver_id_(receiver_id), wake_sender_(std::move(wake_sender)) {
  pacer_.streams_.push_back(this);
}

StreamPacer::Stream::~Stream() {
  std::erase(pacer_.streams_, this);
  if (is_in_quorum_) {
    pacer_.is_quorum_selected_ = false;
    pacer_.wake_senders();
  }
}

Duration StreamPacer::Stream::get_update_interval(TimePoint now) const {
  return now < pacer_.low_lag_end_times_[receiver_id_] ? kLowLagUpdateInterval : kUpdateInterval;
}

TimePoint StreamPacer::Stream::get_wait_start(TimePoint now) const {
  return unacknowledged_frames_.empty() ? now : unacknowledged_frames_.front().time;
}

TimePoint StreamPacer::Stream::get_update_time(TimePoint now) const {
  return update_debt_end_ - (kBurstUpdateCount - 1) * get_update_interval(now);
}

TimePoint StreamPacer::Stream::get_record_time(TimePoint now) const {
  const TimePoint frame_time =
      last_record_time_ + std::min(latency_ / kFramesPerLatency, kMaxFrameInterval);
  if (is_in_quorum_ || !pacer_.is_quorum_selected_) {
    return frame_time;
  }
  TimePoint time = get_update_time(now);
  for (const Stream* member : pacer_.streams_) {
    // Where a commit needs one receiver, only one that counts can stand in for it.
    if (member->is_in_quorum_ && (is_voter_ || pacer_.required_count_ > 1)) {
      time = std::min(time, member->get_wait_start(now) + 2 * latency_ + kMinHedgeDelay);
    }
  }
  return std::max(time, frame_time);
}

bool StreamPacer::Stream::try_begin_update(TimePoint now) {
  if (now < get_update_time(now)) {
    return false;
  }
  update_debt_end_ = std::max(update_debt_end_, now) + get_update_interval(now);
  return true;
}

void StreamPacer::Stream::record_sent_records(Lsn insert_lsn, TimePoint now) {
  last_record_time_ = now;
  if (unacknowledged_frames_.size() < kMaxTrackedFrameCount) {
    unacknowledged_frames_.push_back({insert_lsn, now});
  }
}

void StreamPacer::set_required_count(size_t receiver_count, TimePoint now) {
  if (std::exchange(required_count_, receiver_count) != receiver_count) {
    select_quorum(now);
  }
}

void StreamPacer::record_acknowledgment(NodeId receiver_id, Lsn flush_lsn, bool is_voter,
                                        TimePoint now) {
  for (Stream* stream : streams_) {
    if (stream->receiver_id_ != receiver_id) {
      continue;
    }
    stream->is_voter_ = is_voter;
    for (auto& frames = stream->unacknowledged_frames_;
         !frames.empty() && frames.front().insert_lsn <= flush_lsn; frames.pop_front()) {
      stream->latency_ += (now - frames.front().time - stream->latency_) / kLatencyWeight;
    }
  }
  select_quorum(now);
}

void StreamPacer::record_low_lag_request(NodeId receiver_id, TimePoint now) {
  if (std::exchange(low_lag_end_times_[receiver_id], now + kLowLagDuration) > now) {
    return;
  }
  for (Stream* stream : streams_) {
    if (stream->receiver_id_ == receiver_id) {
      stream->update_debt_end_ = now;
      stream->wake_sender_();
    }
  }
}

void StreamPacer::select_quorum(TimePoint now) {
  std::ranges::sort(streams_, {}, [&](const Stream* stream) {
    const Duration latency = std::max(stream->latency_, now - stream->get_wait_start(now));
    // A member keeps its position unless another receiver is a fifth faster.
    return std::pair(!stream->is_voter_, latency * (stream->is_in_quorum_ ? 4 : 5));
  });
  size_t member_count = 0;
  bool has_changed = false;
  for (Stream* stream : streams_) {
    const bool is_member = stream->is_voter_ && member_count < required_count_;
    has_changed |= std::exchange(stream->is_in_quorum_, is_member) != is_member;
    member_count += is_member ? 1 : 0;
  }
  const bool is_selected = member_count == required_count_;
  if (std::exchange(is_quorum_selected_, is_selected) != is_selected || has_changed) {
    wake_senders();
  }
}

void StreamPacer::wake_senders() const {
  for (const Stream* stream : streams_) {
    stream->wake_sender_();
  }
}

}  // namespace walshift::replication
