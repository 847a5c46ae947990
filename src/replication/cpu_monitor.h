#pragma once

#include "common/mutex.h"
#include "consensus/messages.h"
#include "runtime/worker.h"

namespace walshift::replication {

// Feeds a StarvationDetector from a thread that does nothing else, so that the process's own queues
// delay no sample. Thread-safe.
class CpuMonitor {
 public:
  consensus::CpuLoad get_load() const;

 private:
  [[noreturn]] void sample_delays();

  mutable Mutex mutex_;
  consensus::CpuLoad load_ GUARDED_BY(mutex_);
  int64_t quota_millicores_ GUARDED_BY(mutex_) = INT64_MAX;  // Under which load_ was measured.
  runtime::Worker worker_{"cpu-monitor", [this] { sample_delays(); }};
};

// Returns the CPU time that the affinity mask and the control groups allow this process.
uint32_t read_cpu_limit_millicores();

}  // namespace walshift::replication
