#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>

#include "sql/executor/operator.h"
#include "sql/session_context.h"
#include "sql/stack_guard.h"
#include "transaction/transaction.h"

namespace walshift::sql {

struct Subplans;

// The mutable state of one execution of a plan. Not thread-safe. It must outlive its streams, and
// `session` and `subplans` must outlive it.
class Execution {
 public:
  Execution(SessionContext& session, const Subplans& subplans, size_t variable_count,
            types::Row parameters = {})
      : session_(session),
        subplans_(subplans),
        frame_(variable_count),
        parameters_(std::move(parameters)) {}
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;

  SessionContext& get_session() const { return session_; }
  transaction::Transaction& get_transaction() const { return session_.get_transaction(); }
  const Subplans& get_subplans() const { return subplans_; }
  std::span<types::Value> get_parameters() { return parameters_; }
  void check_stack_depth() const { stack_guard_.check_depth(); }

  types::Value& get_variable(VariableIndex index) { return frame_[index]; }
  std::span<types::Value> get_variables(VariableRange range) {
    return std::span(frame_).subspan(range.first, range.count);
  }
  void copy_to_variables(VariableRange range, std::span<const types::Value> values);
  void move_to_variables(VariableRange range, std::span<types::Value> values);

  types::Row save_variables(VariableRange range);
  types::Row save_variables(const Variables& variables) const;
  void restore_variables(const Variables& variables, const types::Row& values);
  void clear_variables(const Variables& variables);

  // The row that a locking operator produced last.
  std::optional<transaction::LockedRow>& get_locked_row() { return locked_row_; }

  // Returns the state kept for `key`, the address of a part of the plan. The first call creates it
  // with `create_state`, which returns it by value.
  template <typename CreateState>
  auto& get_state(const void* key, const CreateState& create_state) {
    using State = decltype(create_state());
    auto entry = states_.find(key);
    if (entry == states_.end()) {
      // create_state can add other states, so it runs before the map is modified.
      auto state = std::make_shared<State>(create_state());
      entry = states_.emplace(key, std::move(state)).first;
    }
    return *static_cast<State*>(entry->second.get());
  }
  void discard_state(const void* key) { states_.erase(key); }

 private:
  friend class MemoryReservation;

  SessionContext& session_;
  const Subplans& subplans_;
  StackGuard stack_guard_;
  types::Row frame_;
  types::Row parameters_;
  std::optional<transaction::LockedRow> locked_row_;
  size_t reserved_size_ = 0;  // Declared before states_, whose destructors update it.
  absl::flat_hash_map<const void*, std::shared_ptr<void>> states_;
};

// The limit on the rows and keys that one execution buffers.
inline constexpr size_t kMaxExecutionMemory = size_t{1} << 30;

// Counts buffered data against kMaxExecutionMemory until it is destroyed. Throws 53200.
class MemoryReservation {
 public:
  explicit MemoryReservation(Execution& execution) : execution_(execution) {}
  MemoryReservation(MemoryReservation&& other) noexcept
      : execution_(other.execution_), size_(std::exchange(other.size_, 0)) {}
  ~MemoryReservation() { release_all(); }

  size_t get_size() const { return size_; }
  void add_bytes(size_t size);
  void add_key(std::string_view key) { add_bytes(2 * sizeof(std::string) + key.size()); }
  void add_row(std::span<const types::Value> row);
  void release_all() { execution_.reserved_size_ -= std::exchange(size_, 0); }

 private:
  Execution& execution_;
  size_t size_ = 0;
};

// Rows in memory, with their reservation.
class RowBuffer {
 public:
  explicit RowBuffer(Execution& execution) : reservation_(execution) {}

  void add_row(types::Row row) {
    reservation_.add_row(row);
    rows_.push_back(std::move(row));
  }
  size_t size() const { return rows_.size(); }
  size_t get_memory_size() const { return reservation_.get_size(); }
  const types::Row& operator[](size_t index) const { return rows_[index]; }

 private:
  MemoryReservation reservation_;
  std::vector<types::Row> rows_;
};

// A hash table from encoded keys (types/key_codec.h) to `T`, with its reservation.
template <typename T>
class KeyMap {
 public:
  explicit KeyMap(Execution& execution) : reservation_(execution) {}

  // Returns the entry for `key`, valid until the next insertion, and whether it is new.
  std::pair<T&, bool> insert_key(const std::string& key) {
    const auto [entry, is_new] = entries_.try_emplace(key);
    if (is_new) {
      reservation_.add_key(key);
    }
    return {entry->second, is_new};
  }

  T* find_key(const std::string& key) {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  bool empty() const { return entries_.empty(); }

 private:
  MemoryReservation reservation_;
  absl::flat_hash_map<std::string, T> entries_;
};
using KeySet = KeyMap<std::monostate>;

}  // namespace walshift::sql
