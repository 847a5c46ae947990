#include "storage/block_loader.h"

#include <algorithm>
#include <cstring>

#include "runtime/task.h"
#include "storage/async_read.h"

namespace walshift::storage {
namespace {

// Any number of tasks can be waiting, and no budget covers their buffers.
constexpr size_t kMaxBufferSize = size_t{48} << 10;

constexpr Duration kFastDiskLatency = 100us;

// The failed attempt has started the disk read. On a busy node that completes while the other ready
// tasks run, which saves two handoffs between threads.
bool try_read_after_yield(const TableDescriptor& file, uint64_t offset, std::span<char> output) {
  const TimePoint completion_time = make_deadline(kFastDiskLatency);
  runtime::Task::get_current().yield();
  return get_monotonic_time() >= completion_time && file.try_read_cached(offset, output);
}

}  // namespace

bool BlockLoader::try_copy_block(const TableDescriptor& file, uint64_t offset,
                                 std::span<char> output) const {
  const auto block = std::ranges::find_if(blocks_, [&](const Block& other) {
    return other.file.get() == &file && other.offset == offset && other.size == output.size();
  });
  if (block == blocks_.end() || block->bytes == nullptr) {
    return false;
  }
  std::memcpy(output.data(), block->bytes, output.size());
  return true;
}

void BlockLoader::record_miss(std::shared_ptr<TableDescriptor> file, uint64_t offset, size_t size,
                              bool is_direct) {
  blocks_.push_back({std::move(file), offset, size, is_direct});
}

bool BlockLoader::load_missed_block() {
  if (blocks_.empty() || blocks_.back().buffer != nullptr) {
    return false;
  }
  Block& block = blocks_.back();
  const size_t alignment = block.is_direct ? block.file->get_direct_alignment() : 1;
  const size_t leading_size = block.offset % alignment;
  const size_t read_size = (leading_size + block.size + alignment - 1) / alignment * alignment;
  size_t capacity = read_size + alignment - 1;
  if ((buffer_size_ += capacity) > kMaxBufferSize) {
    return false;
  }
  block.buffer = std::make_unique_for_overwrite<char[]>(capacity);
  void* start = block.buffer.get();
  const std::span output(static_cast<char*>(std::align(alignment, read_size, start, capacity)),
                         read_size);
  const runtime::WaitScope scope(runtime::WaitEvent::kRowRead);
  const int descriptor =
      block.is_direct ? block.file->get_direct_number() : block.file->get_number();
  if ((block.is_direct || !try_read_after_yield(*block.file, block.offset, output)) &&
      read_asynchronously(descriptor, block.offset - leading_size, output) <
          static_cast<ssize_t>(leading_size + block.size)) {
    return false;
  }
  block.bytes = output.data() + leading_size;
  return true;
}

}  // namespace walshift::storage
