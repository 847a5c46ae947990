#include "storage/scan_permit.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/clock.h"
#include "common/core_count.h"
#include "common/mutex.h"

namespace walshift::storage {
namespace {

std::atomic<std::ptrdiff_t> permit_count = 0;
std::atomic<size_t> written_key_count = 0;  // Since the last sample.

bool is_write_rate_high() {
  constexpr Duration kSampleInterval = 5ms;
  constexpr Duration kHighRateKeyInterval = 500us;  // 2,000 written keys per second.
  static Mutex mutex;
  static TimePoint sample_time;
  static bool is_high = false;
  const LockGuard lock(mutex);
  if (const Duration elapsed_time = get_monotonic_time() - sample_time;
      elapsed_time >= kSampleInterval) {
    is_high = std::cmp_greater(written_key_count.exchange(0), elapsed_time / kHighRateKeyInterval);
    sample_time += elapsed_time;
  }
  return is_high;
}

}  // namespace

std::ptrdiff_t ScanPermit::get_free_count() {
  // Most threads of the I/O pool stay available for the disk.
  static const auto core_count =
      static_cast<std::ptrdiff_t>(std::min<size_t>(get_core_count(), 32));
  return (is_write_rate_high() ? core_count / 8 : core_count - core_count / 4) - permit_count;
}

void ScanPermit::record_written_keys(size_t key_count) { written_key_count += key_count; }

ScanPermit::ScanPermit() { ++permit_count; }

ScanPermit::~ScanPermit() { --permit_count; }

}  // namespace walshift::storage
