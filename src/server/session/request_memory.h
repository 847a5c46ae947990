#pragma once

#include "protocol/connection.h"
#include "runtime/memory_pool.h"
#include "runtime/row_admission.h"
#include "sql/engine/engine.h"
#include "types/input_memory.h"

namespace walshift::server {

// The memory of the statement that a session is running. A large statement waits for it, in this
// order: for its message, its parse tree, its plan and its rows. Only the session's task
// uses it.
class RequestMemory final : public runtime::RowAdmission {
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

  void admit_row(size_t size) override;
  bool try_admit_row(size_t size) override;

  // A commit copies the transaction's rows again.
  void reserve_for_commit() {
    if (max_row_size_ != 0) [[unlikely]] {
      reserve_for_row({.size = max_row_size_, .holds_locks = true, .is_optional = true});
    }
  }
  void end_transaction() {
    max_row_size_ = 0;
    connection_.set_holds_locks(false);
  }

  // Waits if `plan` has returned large rows recently, since a row's size is known only once it is
  // in memory.
  void begin_execution(const sql::Plan& plan) {
    if (plan.get_large_row_size() != 0) [[unlikely]] {
      reserve_for_expected_row(plan);
    }
    connection_.set_holds_locks(true);
    may_have_deep_stack_ |= plan.get_memory_size() > runtime::MemoryPool::kMaxExemptSize;
  }

  // Calls `write_row`, which appends `row` to the connection's output, and flushes that if it is
  // full. `plan` may be null.
  void send_row(std::span<const types::Value> row, const sql::Plan* plan, const auto& write_row) {
    size_t size = 0;
    for (const types::Value& value : row) {
      size += value.get_kind() < types::Value::Kind::kArray ? value.get_shared_size()
                                                            : types::get_expanded_size(value);
    }
    if (size > runtime::MemoryPool::kMaxExemptSize) [[unlikely]] {
      return send_large_row(size, plan, write_row);
    }
    write_row();
    connection_.flush_if_full();
  }

  bool has_grants() const {
    return connection_.has_kept_memory() || parse_grant_ || plan_grant_ || row_grant_;
  }

  void release_all() {
    if (has_grants() || may_have_deep_stack_) [[unlikely]] {
      release_grants_and_stack();
    }
  }

 private:
  runtime::MemoryPool::GrantPtr acquire_memory(runtime::MemoryPool& pool, size_t size,
                                               TimePoint deadline = kNoDeadline);
  bool extend_reservation(size_t size);
  bool reserve_for_row(runtime::MemoryPool::Request request);
  void reserve_for_expected_row(const sql::Plan& plan);
  void send_large_row(size_t size, const sql::Plan* plan, const std::function<void()>& write_row);
  void release_grants_and_stack();

  protocol::Connection& connection_;
  runtime::MemoryPool::GrantPtr parse_grant_;
  runtime::MemoryPool::GrantPtr plan_grant_;
  runtime::MemoryPool::GrantPtr row_grant_;
  size_t row_size_ = 0;      // That of row_grant_.
  size_t max_row_size_ = 0;  // In the transaction.
  size_t parse_size_ = 0;    // That of parse_grant_.
  bool may_have_deep_stack_ = false;
};

}  // namespace walshift::server
