// A library for LD_PRELOAD that shifts one process's wall clock and delays or fails its syncs.
// The driver changes the faults at run time through the file named by WALSHIFT_FAULT_FILE.

#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

// The layout is that of `ProcessFaults` in testbed.py.
struct ProcessFaults {
  std::atomic<int64_t> clock_offset_seconds;
  std::atomic<int64_t> sync_delay_ms;
  std::atomic<int64_t> sync_errno;
};

template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// The allocator reads the clock before this library's constructor has run. It holds its own lock
// then, so dlsym, which allocates, would deadlock.
constinit const ProcessFaults kNoFaults{};
constinit const ProcessFaults* faults = &kNoFaults;
constinit int (*read_clock)(clockid_t, timespec*) = [](clockid_t clock, timespec* result) {
  return static_cast<int>(syscall(SYS_clock_gettime, clock, result));
};

[[gnu::constructor]] void initialize_library() {
  read_clock = find_original<int(clockid_t, timespec*)>("clock_gettime");
  const char* path = secure_getenv("WALSHIFT_FAULT_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  const void* address = mmap(nullptr, sizeof(ProcessFaults), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    std::abort();
  }
  close(descriptor);
  faults = static_cast<const ProcessFaults*>(address);
}

int run_sync(int (*original)(int), int descriptor) {
  for (int64_t elapsed_ms = 0; elapsed_ms < faults->sync_delay_ms; ++elapsed_ms) {
    usleep(1000);
  }
  if (const int64_t code = faults->sync_errno; code != 0) {
    errno = static_cast<int>(code);
    return -1;
  }
  return original(descriptor);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

int fsync(int descriptor) {
  static auto* original = find_original<int(int)>("fsync");
  return run_sync(original, descriptor);
}

int fdatasync(int descriptor) {
  static auto* original = find_original<int(int)>("fdatasync");
  return run_sync(original, descriptor);
}

int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const int status = read_clock(clock, result);
  if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    result->tv_sec += faults->clock_offset_seconds;
  }
  return status;
}

int gettimeofday(timeval* result, void* /*time_zone*/) noexcept {
  timespec now{};
  const int status = clock_gettime(CLOCK_REALTIME, &now);
  *result = {.tv_sec = now.tv_sec, .tv_usec = now.tv_nsec / 1000};
  return status;
}

// The kernel compares the deadline with the unshifted wall clock.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  static auto* original = find_original<int(pthread_cond_t*, pthread_mutex_t*, const timespec*)>(
      "pthread_cond_timedwait");
  timespec unshifted_deadline = *deadline;
  unshifted_deadline.tv_sec -= faults->clock_offset_seconds;
  return original(condition, mutex, &unshifted_deadline);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
