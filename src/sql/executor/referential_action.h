#pragma once

#include "sql/binder/binder.h"
#include "sql/executor/foreign_key_reference.h"
#include "sql/executor/modify.h"
#include "sql/executor/subquery.h"
#include "transaction/conflict_errors.h"

namespace walshift::sql {

// Binds the statement of a referential action, without a condition. The parameters of an UPDATE
// are the parent's new key.
BoundStatement bind_action(const KeyReference& reference, bool is_delete, SessionContext& session);

// Writes child rows for CASCADE, SET NULL or SET DEFAULT, with the child's other constraints.
class ActionWriter {
 public:
  ActionWriter(const KeyReference& reference, bool is_delete, SessionContext& session)
      : child_(reference.child),
        statement_(bind_action(reference, is_delete, session)),
        update_(std::get_if<Update>(&statement_.body)),
        execution_(session, subplans_, statement_.variable_types.size(),
                   types::Row(statement_.parameter_types.size())),
        writer_(update_ != nullptr ? update_->target : std::get<Delete>(statement_.body).target,
                execution_) {}

  void begin_statement() { writer_.begin_statement(statement_.body); }
  std::unique_ptr<TableTriggers> take_triggers() { return std::move(writer_.get_triggers()); }

  // Moves the key changes so far to `queue`, each after a header as for a partitioned table.
  void move_key_changes(SpillQueue& queue) {
    const types::Value header[] = {types::Value::from_integer(child_->oid),
                                   types::Value::from_integer(kInvalidOid)};
    for (SpillQueue changes = writer_.take_key_changes(); changes.has_rows();) {
      child_->is_partitioned() ? queue.add_row(changes.read_row(), execution_)
                               : queue.add_values(header, execution_);
      queue.add_row(changes.read_row(), execution_);
      queue.add_row(changes.read_row(), execution_);
    }
  }

  void write_row(const transaction::LockedRow& row, const catalog::ForeignKey& key,
                 const types::Row& new_parent_row) {
    const std::span<types::Value> parameters = execution_.get_parameters();
    for (size_t i = 0; i < parameters.size(); ++i) {
      parameters[i] = new_parent_row[key.parent_columns[i] - 1];
    }
    const bool is_repeatable_read = execution_.get_transaction().get_options().isolation_level ==
                                    transaction::IsolationLevel::kRepeatableRead;
    if (is_repeatable_read && row.is_newer_than_snapshot) {
      transaction::throw_concurrent_write("update");
    }
    if (update_ != nullptr) {
      writer_.update_row(row, update_->assignments);
    } else {
      writer_.delete_row(row);
    }
  }

 private:
  const catalog::TablePtr child_;
  const BoundStatement statement_;
  const Update* update_;
  Subplans subplans_;
  Execution execution_;
  TableWriter writer_;
};

}  // namespace walshift::sql
