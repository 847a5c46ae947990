#include "runtime/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace walshift::runtime {
namespace {

// The kernel's sched_attr, whose header conflicts with <sched.h>.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice_value;
  uint32_t priority;
  uint64_t runtime_nanoseconds;
  uint64_t deadline_nanoseconds;
  uint64_t period_nanoseconds;
};

constexpr uint64_t kMinSliceNanoseconds = 100'000;

}  // namespace

void request_short_time_slice() {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.runtime_nanoseconds = kMinSliceNanoseconds;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace walshift::runtime
