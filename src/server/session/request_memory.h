#pragma once

#include "protocol/connection.h"
#include "runtime/memory_pool.h"
#include "sql/engine/engine.h"

namespace walshift::server {

// The memory of the statement that a session is running. A large statement waits for it, in this
// order: for its message, its parse tree and its plan. Only the session's task uses it.
class RequestMemory {
 public:
  explicit RequestMemory(protocol::Connection& connection) : connection_(connection) {}

  // Each replaces its earlier reservation, and throws as MemoryPool::acquire_memory does. That for
  // parsing includes a plan of the same size.
  void reserve_for_parsing(size_t size);
  void reserve_for_plan(size_t size);
  // Returns false instead of waiting.
  bool try_reserve_for_plan(size_t size) {
    return size <= runtime::MemoryPool::kMaxExemptSize || extend_reservation(size);
  }

  // Keeps the memory of a Bind message while its parameters exist.
  void hold_message() { message_grant_ = connection_.get_message_memory(); }
  void release_message() { message_grant_.reset(); }

  void record_execution(const sql::Plan& plan) {
    connection_.set_holds_locks(true);
    may_have_deep_stack_ |= plan.get_memory_size() > runtime::MemoryPool::kMaxExemptSize;
  }

  bool has_grants() const { return message_grant_ || parse_grant_ || plan_grant_; }

  void release_all() {
    if (has_grants() || may_have_deep_stack_) [[unlikely]] {
      release_grants_and_stack();
    }
  }

 private:
  runtime::MemoryPool::GrantPtr acquire_memory(runtime::MemoryPool& pool, size_t size,
                                               TimePoint deadline = kNoDeadline);
  bool extend_reservation(size_t size);
  void release_grants_and_stack();

  protocol::Connection& connection_;
  runtime::MemoryPool::GrantPtr message_grant_;
  runtime::MemoryPool::GrantPtr parse_grant_;
  runtime::MemoryPool::GrantPtr plan_grant_;
  size_t parse_size_ = 0;  // That of parse_grant_.
  bool may_have_deep_stack_ = false;
};

}  // namespace walshift::server
