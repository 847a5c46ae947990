#include "server/session/request_memory.h"

#include "runtime/stack_allocator.h"

namespace walshift::server {
namespace {

using runtime::MemoryPool;

MemoryPool parse_pool("the SQL text");
MemoryPool plan_pool("the plan of a statement");

}  // namespace

MemoryPool::GrantPtr RequestMemory::acquire_memory(MemoryPool& pool, size_t size,
                                                   TimePoint deadline) {
  return size <= MemoryPool::kMaxExemptSize
             ? nullptr
             : pool.acquire_memory({size, connection_.holds_locks(), deadline});
}

void RequestMemory::reserve_for_parsing(size_t size) {
  parse_grant_.reset();
  parse_grant_ = acquire_memory(parse_pool, size);
  parse_size_ = parse_grant_ ? size : 0;
}

void RequestMemory::reserve_for_plan(size_t size) {
  plan_grant_.reset();
  plan_grant_ = acquire_memory(plan_pool, size - std::min(size, parse_size_));
}

bool RequestMemory::extend_reservation(size_t size) {
  if (size <= parse_size_ + MemoryPool::kMaxExemptSize) {
    return true;
  }
  plan_grant_.reset();
  plan_grant_ = acquire_memory(plan_pool, size - parse_size_, TimePoint::min());
  return plan_grant_ != nullptr;
}

void RequestMemory::release_grants_and_stack() {
  message_grant_.reset();
  parse_grant_.reset();
  plan_grant_.reset();
  parse_size_ = 0;
  may_have_deep_stack_ = false;
  runtime::release_unused_stack();
}

}  // namespace walshift::server
