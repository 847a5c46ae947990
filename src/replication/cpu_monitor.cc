#include "replication/cpu_monitor.h"

#include <absl/strings/match.h>

#include <ctime>
#include <fstream>
#include <random>

#include "common/core_count.h"
#include "common/crypto.h"
#include "common/file.h"
#include "replication/starvation_detector.h"
#include "runtime/wait.h"

namespace walshift::replication {
namespace {

Duration read_process_cpu_time() {
  timespec time{};
  WALSHIFT_CHECK(::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// A group without a quota has "max" in version 2, and -1 in version 1.
int64_t read_quota_millicores(const Path& group, bool is_version_2) {
  int64_t quota = 0;
  int64_t period = 0;
  if (is_version_2) {
    std::ifstream("/sys/fs/cgroup" / group / "cpu.max") >> quota >> period;
  } else {
    std::ifstream("/sys/fs/cgroup/cpu" / group / "cpu.cfs_quota_us") >> quota;
    std::ifstream("/sys/fs/cgroup/cpu" / group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? 1000 * quota / period : INT64_MAX;
}

}  // namespace

void CpuMonitor::sample_delays() {
  // A fixed interval would lock onto the 100 ms period of a CPU quota, and never see a delay.
  std::minstd_rand random(generate_random_number());
  std::uniform_int_distribution<int> interval_ms(50, 149);
  StarvationDetector detector;
  TimePoint start_time = get_monotonic_time();
  Duration start_cpu_time = read_process_cpu_time();
  while (true) {
    const Duration interval = 1ms * interval_ms(random);
    runtime::sleep_for(interval);
    const TimePoint now = get_monotonic_time();
    const Duration cpu_time = read_process_cpu_time();
    const Duration duration = now - std::exchange(start_time, now);
    detector.add_sample(
        {duration, duration - interval, cpu_time - std::exchange(start_cpu_time, cpu_time)});
    const LockGuard guard(mutex_);
    load_ = detector.get_load();
  }
}

uint32_t read_cpu_limit_millicores() {
  auto limit = static_cast<int64_t>(1000 * get_core_count());
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_2 = line.starts_with("0::");
    if (!is_version_2 && !absl::StrContains(line, ":cpu:") && !absl::StrContains(line, ":cpu,")) {
      continue;
    }
    for (Path group = line.substr(line.find('/') + 1);; group = group.parent_path()) {
      limit = std::min(limit, read_quota_millicores(group, is_version_2));
      if (group.empty()) {
        break;
      }
    }
  }
  return static_cast<uint32_t>(limit);
}

}  // namespace walshift::replication
