#include "runtime/handshake_queue.h"

#include <algorithm>

namespace walshift::runtime {

HandshakeQueue::Entry::Entry(HandshakeQueue& queue, std::string host)
    : queue_(queue), host_(std::move(host)) {
  const LockGuard guard(queue_.mutex_);
  std::list<Entry*>& entries = queue_.entries_[host_];
  position_ = entries.insert(entries.end(), this);
}

void HandshakeQueue::Entry::end_handshake() {
  const LockGuard guard(queue_.mutex_);
  remove_unlocked();
}

void HandshakeQueue::Entry::remove_unlocked() {
  if (const auto position = std::exchange(position_, std::nullopt)) {
    std::list<Entry*>& entries = queue_.entries_[host_];
    entries.erase(*position);
    if (entries.empty()) {
      queue_.entries_.erase(host_);
    }
  }
}

bool HandshakeQueue::interrupt_oldest(const std::string& new_host, Duration min_duration) {
  const LockGuard guard(mutex_);
  if (entries_.empty()) {
    return false;
  }
  const std::list<Entry*>& entries =
      std::ranges::max_element(entries_, {}, [](const auto& host) {
        return std::pair(host.second.size(), TimePoint() - host.second.front()->start_time_);
      })->second;
  const auto own_entries = entries_.find(new_host);
  const size_t own_count = own_entries != entries_.end() ? own_entries->second.size() : 0;
  Entry& entry = *entries.front();
  if (entries.size() <= 2 * (own_count + 1) &&
      get_monotonic_time() < entry.start_time_ + min_duration) {
    return false;
  }
  assume_held(entry.queue_.mutex_);
  entry.remove_unlocked();
  entry.task_.interrupt(Error(sql_state::kConnectionFailure,
                              "canceling the oldest handshake because too many are in progress")
                            .mark_fatal());
  return true;
}

}  // namespace walshift::runtime
