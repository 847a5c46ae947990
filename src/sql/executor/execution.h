#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>

#include "common/memory_budget.h"
#include "sql/executor/operator.h"
#include "sql/session_context.h"
#include "sql/stack_guard.h"
#include "transaction/transaction.h"

namespace walshift::transaction {
class SpillFile;
}

namespace walshift::sql {

class ParallelScan;
class UpdateReserver;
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
  // For a worker of the leader's ParallelScan. It updates `statistics` instead of the leader's.
  Execution(const Execution& leader, PlanStatistics& statistics);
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

  // Overwrites and returns `values`.
  const types::Row& save_variables(const Variables& variables, types::Row& values) const;
  void restore_variables(const Variables& variables, std::span<const types::Value> values);
  void clear_variables(const Variables& variables);

  // If set, which EXPLAIN ANALYZE does, the streams that are opened afterward update `statistics`.
  void set_statistics(PlanStatistics* statistics) { statistics_ = statistics; }
  PlanStatistics* get_statistics() const { return statistics_; }

  // Null except in a worker.
  const Execution* get_leader() const { return leader_; }
  // That of the innermost aggregation or sort that is reading its input, or null.
  ParallelScan* get_parallel_scan() const { return parallel_scan_; }
  void set_parallel_scan(ParallelScan* scan) { parallel_scan_ = scan; }

  size_t get_memory_size() const { return memory_.get_size(); }

  // All operators that spill at the same time share one file, which bounds the open files.
  std::shared_ptr<transaction::SpillFile> share_spill_file();

  // The row that a locking operator produced last.
  std::optional<transaction::LockedRow>& get_locked_row() { return locked_row_; }

  // Set during an UPDATE that can reserve its rows. The locking operators try it first.
  UpdateReserver* get_reserver() const { return reserver_; }
  void set_reserver(UpdateReserver* reserver) { reserver_ = reserver; }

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
  template <typename State>
  const State* find_state(const void* key) const {
    const auto entry = states_.find(key);
    return entry == states_.end() ? nullptr : static_cast<const State*>(entry->second.get());
  }
  void discard_state(const void* key) { states_.erase(key); }

 private:
  friend class OperatorMemory;

  SessionContext& session_;
  const Subplans& subplans_;
  StackGuard stack_guard_;
  types::Row frame_;
  types::Row parameters_;
  std::optional<transaction::LockedRow> locked_row_;
  UpdateReserver* reserver_ = nullptr;
  PlanStatistics* statistics_ = nullptr;
  const Execution* leader_ = nullptr;
  ParallelScan* parallel_scan_ = nullptr;
  std::weak_ptr<transaction::SpillFile> spill_file_;
  MemoryReservation memory_;  // Declared before states_, whose destructors update it.
  absl::flat_hash_map<const void*, std::shared_ptr<void>> states_;
};

}  // namespace walshift::sql
