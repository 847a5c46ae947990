#include "server/logical/decoding_memory.h"

#include <algorithm>
#include <atomic>

#include "common/memory_budget.h"

namespace walshift::server {
namespace {

constexpr size_t kMinBufferSize = 8 << 10;
constexpr size_t kMaxBufferSize = 128 << 10;

// The record, a decoded row, the text of a value, and a message whose buffer grows by doubling.
constexpr size_t kCopyCount = 5;

std::atomic<size_t> consumer_count = 0;
runtime::MemoryPool record_pool("logical decoding", 1, /*stall_timeout=*/Duration::max());

}  // namespace

std::shared_ptr<void> wait_for_memory(runtime::MemoryPool& pool, size_t size,
                                      runtime::Interrupts interrupts) {
  const size_t granted_size = std::min(size, runtime::MemoryPool::get_capacity());
  auto memory = std::make_shared<std::pair<runtime::MemoryPool::GrantPtr, MemoryReservation>>();
  memory->first = pool.acquire_memory({.size = granted_size, .interrupts = interrupts});
  memory->second.force_add_bytes(size - granted_size);
  return memory;
}

DecodingMemory::DecodingMemory() { ++consumer_count; }

DecodingMemory::~DecodingMemory() { --consumer_count; }

size_t DecodingMemory::get_buffer_size() {
  return std::clamp(get_memory_budget() / 128 / std::max<size_t>(consumer_count, 1), kMinBufferSize,
                    kMaxBufferSize);
}

void DecodingMemory::reserve_record(size_t record_size) {
  if (record_size <= record_size_) {
    return;
  }
  release_record();
  grant_ = wait_for_memory(record_pool, kCopyCount * record_size, runtime::Interrupts::kNone);
  record_size_ = record_size;
}

void DecodingMemory::release_record() {
  record_size_ = 0;
  grant_.reset();
}

}  // namespace walshift::server
