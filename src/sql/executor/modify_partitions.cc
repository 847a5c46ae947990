// The methods of TableWriter that route rows to partitions and move them.

#include <algorithm>

#include "sql/executor/modify.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"

namespace walshift::sql {

namespace trigger_type = catalog::trigger_type;

// Follows each selection of a leaf.
void TableWriter::select_partition() {
  const catalog::TablePtr& leaf = partitions_->get_leaf().table;
  if (triggers_ == nullptr && !leaf->triggers.empty()) {
    triggers_ = std::make_unique<TableTriggers>(target_.table, execution_.get_session());
  }
  if (triggers_ != nullptr) {
    triggers_->select_partition(leaf);
  }
  execution_.get_variable(target_.new_row.first + target_.new_row.count) =
      types::Value::from_integer(leaf->oid);
}

// Selects the partition of new_values_. Returns false if its triggers skip the row.
bool TableWriter::prepare_routed_row() {
  if (target_.enclosing_tree != nullptr) {
    check_bounds();
  }
  partitions_->select_routed_leaf(new_values_);
  select_partition();
  return triggers_ == nullptr || fire_before_insert_triggers();
}

// Returns false if they skip the row. They must leave it in its partition.
bool TableWriter::fire_before_insert_triggers() {
  const catalog::Table& leaf = get_row_table();
  const auto is_before_insert = [](const catalog::Trigger& trigger) {
    return trigger.has_type(trigger_type::kBefore) && trigger.has_type(trigger_type::kInsert);
  };
  if (std::ranges::none_of(leaf.triggers, is_before_insert)) {
    return true;
  }
  const auto is_in_leaf = [&] {
    return partitions_ ? partitions_->is_in_leaf(new_values_)
                       : is_within_bounds(target_, new_values_, transaction_);
  };
  const bool was_in_leaf = partitions_ || (leaf.partition_bound && is_in_leaf());
  if (!fire_before_triggers(trigger_type::kInsert, {})) {
    return false;
  }
  if (!was_in_leaf || is_in_leaf()) {
    return true;
  }
  if (std::ranges::any_of(leaf.triggers, [&](const catalog::Trigger& trigger) {
        return is_before_insert(trigger) && trigger.inherited_oid != kInvalidOid;
      })) {
    throw Error(
        sql_state::kFeatureNotSupported,
        "moving row to another partition during a BEFORE FOR EACH ROW trigger is not supported");
  }
  throw_bounds_violation(leaf);
}

void TableWriter::update_partitioned_row(const transaction::LockedRow& row,
                                         const std::vector<Assignment>& assignments,
                                         bool can_move) {
  partitions_->select_locked_leaf(row, catalog::RowOperation::kUpdate);
  select_partition();
  const catalog::PartitionNode& leaf = partitions_->get_leaf();
  types::Row buffer;
  const types::Row& old_values = leaf.to_root.map_row(row.values, buffer);
  const bool has_triggers = !leaf.table->triggers.empty();
  const bool can_leave = has_triggers || partitions_->assigns_key(assignments);
  if (!has_triggers) {
    if (row.dependency_lsn != kInvalidLsn &&
        (can_leave || leaf.has_own_checks || !leaf.from_root.is_identity() ||
         may_reveal_version(row, assignments))) {
      transaction_.get_row_locker().reveal_row(row);
    }
    assign_new_values(old_values, assignments);
  } else if (!prepare_triggered_update(row, old_values, assignments)) {
    return;
  }
  if (can_leave && !partitions_->is_in_leaf(new_values_)) {
    if (!can_move) {
      throw Error(sql_state::kFeatureNotSupported, "invalid ON UPDATE specification")
          .with_detail(
              "The result tuple would appear in a different partition than the original tuple.");
    }
    return move_row(row);
  }
  compute_generated_values();
  check_constraints();
  write_update(row, assignments);
}

// Triggers and consumers see a deletion and an insertion, and foreign keys see an update.
void TableWriter::move_row(const transaction::LockedRow& row) {
  const catalog::PartitionNode& source = partitions_->get_leaf();
  if (triggers_ != nullptr && !fire_before_triggers(trigger_type::kDelete, row.values)) {
    return;
  }
  write_deletion(row, /*is_move=*/true);
  const bool is_inserted = prepare_routed_row();
  if (is_inserted) {
    compute_generated_values();
    check_constraints();
  }
  if (!source.table->child_oids.empty() && !execution_.get_session().is_replica()) {
    types::Row buffer;
    add_key_change_header(source.table->oid, is_inserted ? get_row_table().oid : kInvalidOid);
    key_changes_.add_values(row.values, execution_);
    key_changes_.add_values(is_inserted ? source.from_root.map_row(new_values_, buffer) : buffer,
                            execution_);
  }
  if (is_inserted) {
    write_new_row();
  }
}

// Returns false, and checks nothing, if the partition has only the constraints of the target.
bool TableWriter::try_check_partition_constraints() {
  if (!partitions_->get_leaf().has_own_checks) {
    return false;
  }
  const types::Row& values = get_stored_values();
  check_not_null(get_row_table(), values);
  if (const catalog::CheckConstraint* check = partitions_->find_violated_check(values)) {
    throw_check_violation(check->name);
  }
  return true;
}

// The target is itself a partition.
void TableWriter::check_bounds() const {
  if (!is_within_bounds(target_, new_values_, transaction_)) {
    throw_bounds_violation(table_);
  }
}

void TableWriter::throw_bounds_violation(const catalog::Table& table) const {
  throw describe_violation(
      Error(sql_state::kCheckViolation, "new row for relation \"{}\" violates partition constraint",
            table.name),
      table);
}

void TableWriter::add_key_change_header(Oid table_oid, Oid destination_oid) {
  const types::Value header[] = {types::Value::from_integer(table_oid),
                                 types::Value::from_integer(destination_oid)};
  key_changes_.add_values(header, execution_);
}

}  // namespace walshift::sql
