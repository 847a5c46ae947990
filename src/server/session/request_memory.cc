#include "server/session/request_memory.h"

#include "runtime/stack_allocator.h"

namespace walshift::server {
namespace {

using runtime::MemoryPool;

MemoryPool parse_pool("the SQL text");
MemoryPool plan_pool("the plan of a statement");
// An UPDATE has the old and the new row as values, in its write set and in a WAL record.
MemoryPool row_pool("a row", /*copy_count=*/8);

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

bool RequestMemory::reserve_for_row(MemoryPool::Request request) {
  // A stored row must stay readable with any memory budget.
  request.size = std::min(request.size, MemoryPool::get_capacity());
  max_row_size_ = std::max(max_row_size_, request.size);
  if (request.size > row_size_ + row_size_ / 2) {
    row_grant_.reset();
    row_size_ = 0;
    row_grant_ = row_pool.acquire_memory(request);
    row_size_ = row_grant_ ? request.size : 0;
  }
  return row_grant_ != nullptr;
}

void RequestMemory::admit_row(size_t size) { reserve_for_row({size, connection_.holds_locks()}); }

bool RequestMemory::try_admit_row(size_t size) {
  return reserve_for_row({.size = size, .deadline = TimePoint::min()});
}

void RequestMemory::reserve_for_expected_row(const sql::Plan& plan) {
  admit_row(plan.get_large_row_size());
  // The expectation decays unless large rows keep coming.
  const size_t size = plan.get_large_row_size() / 8 * 7;
  plan.set_large_row_size(size > MemoryPool::kMaxExemptSize ? size : 0);
}

void RequestMemory::send_large_row(size_t size, const sql::Plan* plan,
                                   const std::function<void()>& write_row) {
  if (plan != nullptr) {
    plan->set_large_row_size(size);
  }
  admit_row(size);
  write_row();
  connection_.flush_pooled_output(row_pool);
}

void RequestMemory::release_grants_and_stack() {
  connection_.release_kept_memory();
  parse_grant_.reset();
  plan_grant_.reset();
  row_grant_.reset();
  row_size_ = 0;
  parse_size_ = 0;
  may_have_deep_stack_ = false;
  runtime::release_unused_stack();
}

}  // namespace walshift::server
