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

// In samples. A quota can be set while the process runs.
constexpr uint64_t kQuotaSearchInterval = 10;

Duration read_process_cpu_time() {
  timespec time{};
  WALSHIFT_CHECK(::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

struct Quota {
  int64_t millicores = INT64_MAX;
  uint64_t throttled_count = 0;  // Of the periods in which the group has exhausted it.
};

// A group without a quota has "max" in version 2, and -1 in version 1.
Quota read_group_quota(const Path& group, bool is_version_2) {
  const Path directory = (is_version_2 ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu") / group;
  int64_t time = 0;
  int64_t period = 0;
  if (is_version_2) {
    std::ifstream(directory / "cpu.max") >> time >> period;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> time;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  if (time <= 0 || period <= 0) {
    return {};
  }
  Quota quota{1000 * time / period};
  std::ifstream statistics(directory / "cpu.stat");
  for (std::string name; name != "nr_throttled" && statistics;) {
    statistics >> name >> quota.throttled_count;
  }
  return quota;
}

// Returns the lowest quota of the process's control group and its ancestors.
Quota read_quota() {
  Quota quota;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_2 = line.starts_with("0::");
    if (!is_version_2 && !absl::StrContains(line, ":cpu:") && !absl::StrContains(line, ":cpu,")) {
      continue;
    }
    for (Path group = line.substr(line.find('/') + 1);; group = group.parent_path()) {
      quota =
          std::ranges::min(quota, read_group_quota(group, is_version_2), {}, &Quota::millicores);
      if (group.empty()) {
        break;
      }
    }
  }
  return quota;
}

}  // namespace

consensus::CpuLoad CpuMonitor::get_load() const {
  const LockGuard guard(mutex_);
  // When all quotas are raised, a standby reports its new one before this node's next sample.
  return load_.is_starved && read_quota().millicores > quota_millicores_ ? consensus::CpuLoad()
                                                                         : load_;
}

void CpuMonitor::sample_delays() {
  // A fixed interval would lock onto the 100 ms period of a CPU quota, and never see a delay.
  std::minstd_rand random(generate_random_number());
  std::uniform_int_distribution<int> interval_ms(50, 149);
  StarvationDetector detector;
  TimePoint start_time = get_monotonic_time();
  Duration start_cpu_time = read_process_cpu_time();
  Quota quota;
  for (uint64_t index = 0;; ++index) {
    const Duration interval = 1ms * interval_ms(random);
    runtime::sleep_for(interval);
    const TimePoint now = get_monotonic_time();
    const Duration cpu_time = read_process_cpu_time();
    const Duration duration = now - std::exchange(start_time, now);
    const Quota previous_quota = quota;
    if (quota.millicores != INT64_MAX || index % kQuotaSearchInterval == 0) {
      quota = read_quota();
    }
    if (quota.millicores > previous_quota.millicores) {
      detector = {};
    }
    const bool is_throttled = quota.millicores == previous_quota.millicores &&
                              quota.throttled_count > previous_quota.throttled_count;
    detector.add_sample({duration, duration - interval,
                         cpu_time - std::exchange(start_cpu_time, cpu_time),
                         is_throttled ? static_cast<uint32_t>(quota.millicores) : 0});
    const LockGuard guard(mutex_);
    load_ = detector.get_load();
    quota_millicores_ = quota.millicores;
  }
}

uint32_t read_cpu_limit_millicores() {
  return static_cast<uint32_t>(
      std::min(static_cast<int64_t>(1000 * get_core_count()), read_quota().millicores));
}

}  // namespace walshift::replication
