#pragma once

#include <cstdint>

#include "sql/executor/execution.h"
#include "sql/executor/foreign_keys.h"
#include "sql/executor/partition_writer.h"

namespace walshift::sql {

struct ReservationPlan;

// Writes the rows of one INSERT, UPDATE or DELETE: checks constraints, fires triggers, and collects
// RETURNING.
// `target` and `execution` must outlive it. Not thread-safe.
class TableWriter {
 public:
  // The planner's analysis for walshift_row_waits. It runs only after a sampled lock wait.
  using ColumnFinder = std::vector<size_t> (*)(const Update& update);

  TableWriter(const ModifyTarget& target, Execution& execution, bool fires_triggers = true);

  // For an INSERT, `source` produces the rows of Insert::source, and is empty without one.
  // Otherwise it is a locking operator (row_lock.h) on the target table.
  void execute_body(const StatementBody& body, const Operator& source,
                    ColumnFinder find_reservable_columns,
                    const ReservationPlan* reservation = nullptr);
  // Fires BEFORE STATEMENT triggers. execute_body calls it.
  void begin_statement(const StatementBody& body);
  void execute_insert(const Insert& insert, const Operator& source);

  // For bulk_insert.h, which fills the new values itself. complete_new_values computes the
  // generated ones and checks the row, as insert_new_values does first.
  types::Row& get_new_values() { return new_values_; }
  void complete_new_values();
  void insert_new_values(const Insert& insert);
  void record_loaded_rows(uint64_t row_count, std::span<const KeyChange> key_changes);

  void update_row(const transaction::LockedRow& row, const std::vector<Assignment>& assignments);
  void delete_row(const transaction::LockedRow& row);

  // Enforces foreign keys, fires AFTER triggers, and waits until the row count may be reported.
  // Call it after the last row of the statement.
  void finish_statement();
  // For a referential action, which instead passes its changes on to the statement.
  SpillQueue take_key_changes() { return std::exchange(key_changes_, {}); }
  // The result is null for a table without triggers.
  std::unique_ptr<TableTriggers>& get_triggers() { return triggers_; }

  uint64_t get_row_count() const { return row_count_; }
  SpillQueue&& take_returned_rows() { return std::move(returned_rows_); }

 private:
  void execute_update(const Update& update, const Operator& source,
                      ColumnFinder find_reservable_columns, const ReservationPlan* reservation);
  void execute_delete(const Operator& source);
  void insert_row(const Insert& insert, const std::vector<Expression>& expressions);
  bool resolve_conflict(const OnConflict& on_conflict);
  bool prepare_triggered_update(const transaction::LockedRow& row, const types::Row& old_values,
                                const std::vector<Assignment>& assignments);
  void assign_new_values(const types::Row& old_values, const std::vector<Assignment>& assignments);
  void compute_new_values(const types::Row& old_values, const std::vector<Assignment>& assignments);
  bool may_reveal_version(const transaction::LockedRow& row,
                          const std::vector<Assignment>& assignments);
  void compute_generated_values();
  void check_constraints();
  void check_not_null(const catalog::Table& table, const types::Row& values) const;
  [[noreturn]] void throw_check_violation(const std::string& name) const;
  Error describe_violation(Error error, const catalog::Table& table) const;
  void record_change(const types::Row& old_row, const types::Row& new_row,
                     TableTriggers::Assignments assignments = {}, bool is_move = false);
  void finish_row();

  // The table that stores the current row: the target, or one of its partitions.
  const catalog::Table& get_row_table() const {
    return partitions_ ? *partitions_->get_leaf().table : table_;
  }
  // new_values_ with the columns of that table.
  const types::Row& get_stored_values() {
    return partitions_ ? partitions_->map_to_leaf(new_values_) : new_values_;
  }
  void write_new_row();
  void write_update(const transaction::LockedRow& row, const std::vector<Assignment>& assignments);
  void write_deletion(const transaction::LockedRow& row, bool is_move = false);
  bool fire_before_triggers(uint32_t operation, const types::Row& old_row,
                            TableTriggers::Assignments assignments = {});

  // modify_partitions.cc
  void select_partition();
  bool prepare_routed_row();
  bool fire_before_insert_triggers();
  void update_partitioned_row(const transaction::LockedRow& row,
                              const std::vector<Assignment>& assignments, bool can_move);
  void move_row(const transaction::LockedRow& row);
  bool try_check_partition_constraints();
  void check_bounds() const;
  [[noreturn]] void throw_bounds_violation(const catalog::Table& table) const;
  void add_key_change_header(Oid table_oid, Oid destination_oid = kInvalidOid);

  const ModifyTarget& target_;
  const catalog::Table& table_;
  Execution& execution_;
  transaction::Transaction& transaction_;
  types::Row new_values_;
  uint64_t row_count_ = 0;
  SpillQueue returned_rows_;
  SpillQueue key_changes_;
  std::unique_ptr<TableTriggers> triggers_;
  std::optional<PartitionWriter> partitions_;  // Set for a partitioned table.
};

}  // namespace walshift::sql
