#pragma once

#include "runtime/cpu_pressure.h"
#include "runtime/event_loop.h"

namespace walshift::runtime {

inline void wait_until_no_pressure() {
  while (get_cpu_pressure(get_monotonic_time()) > 0) {
    sleep_for(1ms);
  }
}

// Raises the CPU pressure of the process while it exists, with transactions that share one thread.
class BusyEventLoop {
 public:
  BusyEventLoop() {
    for (int count = 0; count < 20; ++count) {
      loop_.spawn([] {
        for (Task& task = Task::get_current();; task.yield()) {
          for (const TimePoint deadline = make_deadline(200us); get_monotonic_time() < deadline;) {
            task.check_interrupts();
          }
        }
      });
    }
  }

 private:
  EventLoop loop_{"busy"};
};

}  // namespace walshift::runtime
