#pragma once

#include <algorithm>
#include <csignal>
#include <initializer_list>

#include "common/clock.h"

namespace walshift::runtime {

// Signals that the main thread waits for. Construct it before any thread starts, so that all
// threads inherit the mask.
class SignalSet {
 public:
  explicit SignalSet(std::initializer_list<int> signal_numbers) {
    sigemptyset(&signals_);
    for (const int signal_number : signal_numbers) {
      sigaddset(&signals_, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  int wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    return signal_number;
  }

  // Returns 0 after `timeout`.
  int wait_for_signal(Duration timeout) const {
    const timespec time{.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
    return std::max(0, sigtimedwait(&signals_, nullptr, &time));
  }

 private:
  sigset_t signals_;
};

}  // namespace walshift::runtime
