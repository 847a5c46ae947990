#pragma once

namespace walshift::runtime {

// Lets the calling thread preempt a busy thread when it wakes on that thread's core, instead of
// waiting for the end of its time slice. Its share of the CPU stays the same. For the threads that
// every commit waits for. Has no effect before Linux 6.12.
void request_short_time_slice();

}  // namespace walshift::runtime
