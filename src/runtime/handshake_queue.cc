#include "runtime/handshake_queue.h"

namespace walshift::runtime {

HandshakeQueue::Entry::Entry(HandshakeQueue& queue) : queue_(queue) {
  const std::lock_guard guard(queue_.mutex_);
  position_ = queue_.entries_.insert(queue_.entries_.end(), this);
}

void HandshakeQueue::Entry::end_handshake() {
  const std::lock_guard guard(queue_.mutex_);
  if (const auto position = std::exchange(position_, std::nullopt)) {
    queue_.entries_.erase(*position);
  }
}

bool HandshakeQueue::interrupt_oldest(Duration min_duration) {
  const std::lock_guard guard(mutex_);
  if (entries_.empty() || get_monotonic_time() < entries_.front()->start_time_ + min_duration) {
    return false;
  }
  Entry& entry = *entries_.front();
  entries_.pop_front();
  entry.position_.reset();
  entry.task_.interrupt(Error(sql_state::kConnectionFailure,
                              "canceling the oldest handshake because too many are in progress")
                            .mark_fatal());
  return true;
}

}  // namespace walshift::runtime
