// A library for LD_PRELOAD that shifts one process's clocks, and delays or fails its
// I/O. The driver changes the faults at run time through the file named by WALSHIFT_FAULT_FILE.

#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

// The layout is that of `ProcessFaults` in testbed.py.
struct ProcessFaults {
  std::atomic<int64_t> clock_offset_seconds;
  std::atomic<int64_t> sync_delay_ms;
  std::atomic<int64_t> write_delay_ms;  // Of pwrite to a WAL segment.
  std::atomic<int64_t> read_delay_ms;   // Of preadv2, which then finds nothing in the page cache.
  std::atomic<int64_t> sync_errno;
  std::atomic<int64_t> write_errno;    // pwrite fails with this code, and writes nothing.
  std::atomic<int64_t> written_errno;  // pwrite writes all bytes, and then fails with this code.
  std::atomic<int64_t> failure_count;  // Of the calls that these codes have failed.
  std::atomic<int64_t> max_failure_count;     // 0 for no limit.
  std::atomic<int64_t> thread_errno;          // pthread_create fails with this code.
  std::atomic<int64_t> table_write_delay_ms;  // For each MiB written to a table file.
  std::array<char, 64> path_substring;  // Only files whose path, followed by "$", contains it fail.
  std::atomic<int64_t> monotonic_offset_seconds;
  std::atomic<int64_t> physical_page_count;  // 0 for that of the machine.
  std::atomic<int64_t> wal_read_delay_ms;    // For each MiB that pread asks of a WAL segment.
};

template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// The allocator reads the clock before this library's constructor has run. It holds its own lock
// then, so dlsym, which allocates, would deadlock.
constinit ProcessFaults no_faults{};
constinit ProcessFaults* faults = &no_faults;
constinit int (*read_clock)(clockid_t, timespec*) = [](clockid_t clock, timespec* result) {
  return static_cast<int>(syscall(SYS_clock_gettime, clock, result));
};

[[gnu::constructor]] void initialize_library() {
  read_clock = find_original<int(clockid_t, timespec*)>("clock_gettime");
  const char* path = secure_getenv("WALSHIFT_FAULT_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDWR | O_CLOEXEC);
  void* address =
      mmap(nullptr, sizeof(ProcessFaults), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    std::abort();
  }
  close(descriptor);
  faults = static_cast<ProcessFaults*>(address);
}

using PathBuffer = std::array<char, 4096>;

// Leaves room for one more character.
PathBuffer read_path(int descriptor) {
  std::array<char, 32> link_path{};
  PathBuffer path{};
  std::snprintf(link_path.data(), link_path.size(), "/proc/self/fd/%d", descriptor);
  return readlink(link_path.data(), path.data(), path.size() - 2) < 0 ? PathBuffer{} : path;
}

bool has_path_substring(int descriptor, const char* substring) {
  PathBuffer path = read_path(descriptor);
  path[std::strlen(path.data())] = '$';
  return std::strstr(path.data(), substring) != nullptr;
}

// Whether syncs and removals are listed on standard error.
bool is_tracing() { return secure_getenv("WALSHIFT_TRACE_SYNCS") != nullptr; }

// Sets errno and returns true if a call on `descriptor` must fail with `code`.
bool inject_failure(int descriptor, int64_t code) {
  if (code == 0 || !has_path_substring(descriptor, faults->path_substring.data()) ||
      (faults->max_failure_count != 0 && faults->failure_count >= faults->max_failure_count)) {
    return false;
  }
  ++faults->failure_count;
  errno = static_cast<int>(code);
  return true;
}

// Returns early if the driver lowers `delay_ms`.
void inject_delay(const std::atomic<int64_t>& delay_ms) {
  for (int64_t elapsed_ms = 0; elapsed_ms < delay_ms; ++elapsed_ms) {
    usleep(1000);
  }
}

int run_sync(int (*original)(int), int descriptor) {
  if (is_tracing()) {
    std::fprintf(stderr, "sync %s\n", read_path(descriptor).data());
  }
  inject_delay(faults->sync_delay_ms);
  return inject_failure(descriptor, faults->sync_errno) ? -1 : original(descriptor);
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

int remove(const char* path) noexcept {
  static auto* original = find_original<int(const char*)>("remove");
  if (is_tracing()) {
    std::fprintf(stderr, "remove %s\n", path);
  }
  return original(path);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) noexcept {
  static auto* original =
      find_original<int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*)>(
          "pthread_create");
  const auto code = static_cast<int>(faults->thread_errno);
  return code != 0 ? code : original(thread, attributes, function, argument);
}

ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  static auto* original = find_original<ssize_t(int, const iovec*, int, off_t, int)>("preadv2");
  if ((flags & RWF_NOWAIT) == 0) {
    inject_delay(faults->read_delay_ms);
  } else if (faults->read_delay_ms > 0) {
    errno = EAGAIN;
    return -1;
  }
  return original(descriptor, vectors, count, offset, flags);
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  if (faults->wal_read_delay_ms > 0 && has_path_substring(descriptor, ".wal")) {
    usleep(static_cast<useconds_t>(faults->wal_read_delay_ms * size * 1000 >> 20));
  }
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (faults->write_delay_ms > 0 && has_path_substring(descriptor, ".wal")) {
    inject_delay(faults->write_delay_ms);
  }
  if (faults->table_write_delay_ms > 0 && has_path_substring(descriptor, ".sst")) {
    usleep(static_cast<useconds_t>(faults->table_write_delay_ms * size * 1000 >> 20));
  }
  if (inject_failure(descriptor, faults->write_errno)) {
    return -1;
  }
  const ssize_t result = syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  return inject_failure(descriptor, faults->written_errno) ? -1 : result;
}

int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const int status = read_clock(clock, result);
  if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    result->tv_sec += faults->clock_offset_seconds;
  } else if (status == 0 && clock == CLOCK_BOOTTIME) {
    result->tv_sec += faults->monotonic_offset_seconds;
  }
  return status;
}

long sysconf(int name) noexcept {
  const int64_t page_count = faults->physical_page_count;
  return name == _SC_PHYS_PAGES && page_count != 0 ? page_count : __sysconf(name);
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
