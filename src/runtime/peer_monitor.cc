#include "runtime/peer_monitor.h"

#include "common/log.h"

namespace walshift::runtime {
namespace {

constexpr Duration kCheckInterval = 2s;

// The second check leaves a task time to finish the input that preceded an orderly close.
constexpr int kMaxFailedCheckCount = 2;

}  // namespace

PeerMonitor::Entry::Entry(PeerMonitor& monitor, Transport& transport)
    : monitor_(monitor), transport_(transport) {
  const LockGuard guard(monitor_.mutex_);
  monitor_.entries_.insert(this);
}

PeerMonitor::Entry::~Entry() {
  const LockGuard guard(monitor_.mutex_);
  monitor_.entries_.erase(this);
}

void PeerMonitor::Entry::check_peer() {
  failed_check_count_ = transport_.is_peer_lost() ? failed_check_count_ + 1 : 0;
  if (failed_check_count_ == kMaxFailedCheckCount) {
    const Error error(sql_state::kConnectionFailure,
                      "terminating connection because {} has closed it or does not respond",
                      format_address(transport_.get_peer_address()));
    log_info("{}", error.what());
    task_.interrupt(Error(error).mark_fatal());
    transport_.shut_down();
  } else if (transport_.needs_peer_probe()) {
    task_.request_peer_probe();
  }
}

void PeerMonitor::run() {
  for (;; sleep_for(kCheckInterval)) {
    // Each check makes system calls, so the mutex is released between two.
    for (Entry* previous = nullptr;; yield_if_due()) {
      const LockGuard guard(mutex_);
      const auto entry = entries_.upper_bound(previous);
      if (entry == entries_.end()) {
        break;
      }
      previous = *entry;
      previous->check_peer();
    }
  }
}

}  // namespace walshift::runtime
