#include "storage/table_descriptor.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "common/descriptor_budget.h"
#include "common/memory_budget.h"
#include "storage/async_read.h"

namespace walshift::storage {
namespace {

constexpr uint64_t kPageSize = 4096;

std::atomic<uint64_t> total_open_size = 0;
std::atomic<size_t> direct_descriptor_count = 0;

std::atomic<uint64_t>& get_direct_read_threshold() {
  static std::atomic<uint64_t> threshold = get_machine_memory_size();
  return threshold;
}

// Returns true if the block with `hash` is among the recent ones, and adds it otherwise. They are
// about half as many as the memory has pages, so a block that is read twice would have been cached.
bool record_block_read(uint64_t hash) {
  // Never destroyed, because detached threads read too.
  static auto& tags =
      *new std::vector<std::atomic<uint16_t>>(get_machine_memory_size() / kPageSize / 2);
  std::atomic<uint16_t>& stored_tag = tags[hash % tags.size()];
  const auto tag = static_cast<uint16_t>(hash >> 48);
  if (stored_tag.load(std::memory_order_relaxed) == tag) {
    return true;
  }
  stored_tag.store(tag, std::memory_order_relaxed);
  return false;
}

// Unlike a read with RWF_NOWAIT, cachestat starts no readahead. It needs Linux 6.5, and Debian 12's
// headers lack it. Returns false if it fails.
bool has_uncached_page(int descriptor, uint64_t offset, size_t size) {
  constexpr long kCachestatNumber = 451;  // On all architectures.
  const std::array<uint64_t, 2> range{offset, size};
  std::array<uint64_t, 5> page_counts{};  // The first is that of the cached pages.
  return ::syscall(kCachestatNumber, descriptor, range.data(), page_counts.data(), 0) == 0 &&
         page_counts[0] <= (offset + size - 1) / kPageSize - offset / kPageSize &&
         ::sysconf(_SC_PAGESIZE) == kPageSize;
}

}  // namespace

TableDescriptor::TableDescriptor(std::string path, int number)
    : path_(std::move(path)), number_(number), original_size_(::lseek(number, 0, SEEK_END)) {
  total_open_size += original_size_;
}

TableDescriptor::~TableDescriptor() {
  total_open_size -= original_size_;
  ::close(number_);
  if (direct_number_ >= 0) {
    ::close(direct_number_);
    --direct_descriptor_count;
  }
}

void TableDescriptor::set_direct_read_threshold(uint64_t size) {
  get_direct_read_threshold() = size;
}

bool TableDescriptor::try_read_cached(uint64_t offset, std::span<char> output) const {
  const iovec vector{output.data(), output.size()};
  return ::preadv2(number_, &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) ==
         std::ssize(output);
}

bool TableDescriptor::should_read_directly(uint64_t offset, size_t size) {
  // Without io_uring, each direct read would block a thread.
  if (total_open_size <= get_direct_read_threshold() || is_io_uring_refused() ||
      record_block_read(absl::HashOf(this, offset)) || !has_uncached_page(number_, offset, size)) {
    return false;
  }
  std::call_once(direct_open_flag_, [this] { open_for_direct_reads(); });
  return direct_number_ >= 0;
}

// The file is open, so its inode and directory entries are in memory. The path could by now name
// another file.
void TableDescriptor::open_for_direct_reads() {
  struct statx status{};
  if (direct_descriptor_count >= get_max_direct_table_file_count() ||
      ::statx(number_, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) != 0 ||
      status.stx_dio_offset_align == 0) {
    return;
  }
  direct_alignment_ = std::max(status.stx_dio_offset_align, status.stx_dio_mem_align);
  direct_number_ =
      ::open(("/proc/self/fd/" + std::to_string(number_)).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  direct_descriptor_count += direct_number_ >= 0 ? 1 : 0;
}

}  // namespace walshift::storage
