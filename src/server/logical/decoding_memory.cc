#include "server/logical/decoding_memory.h"

#include <algorithm>
#include <atomic>

namespace walshift::server {
namespace {

constexpr size_t kMinBufferSize = 8 << 10;
constexpr size_t kMaxBufferSize = 128 << 10;

// The record, a decoded row, the text of a value, and a message whose buffer grows by doubling.
constexpr size_t kCopyCount = 5;

std::atomic<size_t> consumer_count = 0;
runtime::MemoryPool record_pool("logical decoding", 1, /*stall_timeout=*/Duration::max());

}  // namespace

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
  const size_t size = kCopyCount * record_size;
  const size_t granted_size = std::min(size, runtime::MemoryPool::get_capacity());
  grant_ =
      record_pool.acquire_memory({.size = granted_size, .interrupts = runtime::Interrupts::kNone});
  excess_.force_add_bytes(size - granted_size);
  record_size_ = record_size;
}

void DecodingMemory::release_record() {
  record_size_ = 0;
  excess_.release_all();
  grant_.reset();
}

}  // namespace walshift::server
