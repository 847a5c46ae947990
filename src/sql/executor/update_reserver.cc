#include "sql/executor/update_reserver.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/evaluator.h"
#include "sql/executor/linearizer.h"

namespace walshift::sql {
namespace {

// True if a reservation that was planned for `root` is also right for `leaf`.
bool has_same_rules(const catalog::PartitionNode& leaf, const catalog::Table& root) {
  const catalog::Table& table = *leaf.table;
  return leaf.from_root.is_identity() && !leaf.has_own_checks && table.triggers.empty() &&
         table.primary_key.has_value() == root.primary_key.has_value() &&
         table.foreign_keys.size() == root.foreign_keys.size() &&
         std::ranges::all_of(table.indexes,
                             [&](const catalog::Index& index) {
                               return index.inherited_oid != kInvalidOid &&
                                      leaf.parent->parent == nullptr;
                             }) &&
         std::ranges::equal(table.columns, root.columns, {}, &catalog::Column::is_reservable,
                            &catalog::Column::is_reservable);
}

}  // namespace

UpdateReserver::UpdateReserver(const ReservationPlan& plan, Execution& execution)
    : plan_(plan), target_(plan.update->target), execution_(execution) {
  execution.set_reserver(this);
}

UpdateReserver::Outcome UpdateReserver::reserve_row(const FromItem& item,
                                                    const catalog::PartitionNode* leaf,
                                                    std::string_view key, bool is_scanned) {
  if (item.variables.first != target_.old_row.first ||
      (leaf != nullptr && !has_same_rules(*leaf, *target_.table))) {
    return Outcome::kRefused;
  }
  if (leaf != nullptr) {
    catalog::check_replica_identity(*execution_.get_transaction().get_catalog(), *leaf->table,
                                    catalog::RowOperation::kUpdate);
    execution_.get_variable(target_.new_row.first + target_.new_row.count) =
        types::Value::from_integer(leaf->table->oid);
  }
  const auto describe = [&](const types::Row& row, transaction::ReservedUpdate& update) {
    // A join, or the ordinary path, continues with the row that the scan has read.
    const std::span<types::Value> variables = execution_.get_variables(target_.old_row);
    absl::InlinedVector<types::Value, 16> scanned_row(variables.size());
    std::ranges::move(variables, scanned_row.begin());
    const absl::Cleanup restore_row = [&] {
      execution_.move_to_variables(target_.old_row, scanned_row);
    };
    execution_.copy_to_variables(target_.old_row, row);
    execution_.copy_to_variables(target_.new_row, row);
    try {
      return describe_update(is_scanned, update);
    } catch (const Error& error) {
      // The ordinary path raises the error, if its order of evaluation reaches it too.
      if (!error.get_state().starts_with(sql_state::kDataException.substr(0, 2))) {
        throw;
      }
      return false;
    }
  };
  execution_.get_locked_row().reset();
  return execution_.get_transaction().get_reserver().try_reserve_row(
      leaf != nullptr ? leaf->table : target_.table, key, describe);
}

bool UpdateReserver::describe_update(bool is_scanned, transaction::ReservedUpdate& update) {
  if (!is_scanned && !evaluate_conditions(plan_.key_conditions, execution_)) {
    return false;
  }
  const std::vector<catalog::Column>& columns = target_.table->columns;
  update.read_column_indexes.assign(plan_.read_column_indexes.begin(),
                                    plan_.read_column_indexes.end());
  update.returns_row = !target_.returning.empty();
  Linearizer linearizer(execution_, update);
  for (const size_t index : plan_.reservable_column_indexes) {
    if (!linearizer.add_column(columns[index], target_.old_row.first + index,
                               target_.new_row.first + index)) {
      update.read_column_indexes.push_back(index);
    }
  }
  if (!std::ranges::all_of(plan_.guards, [&](const Expression* guard) {
        return linearizer.add_condition(*guard, /*accepts_null=*/false);
      })) {
    return false;
  }
  for (const Assignment& assignment : plan_.update->assignments) {
    const catalog::Column& column = columns[assignment.column_index];
    const VariableIndex new_variable = target_.new_row.first + assignment.column_index;
    if (column.is_reservable) {
      if (!linearizer.add_delta(assignment, new_variable)) {
        return false;
      }
      continue;
    }
    types::Value value = evaluate_expression(assignment.expression, execution_);
    // An external value is readable only during its statement.
    if ((value.is_null() && column.is_not_null) || value.is_external()) {
      return false;
    }
    execution_.get_variable(new_variable) = value;
    update.assignments.push_back({assignment.column_index, std::move(value)});
  }
  // Other reservations keep the other checks true, but a row can already violate a NOT VALID one.
  return std::ranges::all_of(plan_.other_checks,
                             [&](const Expression* check) {
                               const types::Value result = evaluate_expression(*check, execution_);
                               return result.is_null() || result.get_bool();
                             }) &&
         std::ranges::all_of(plan_.affected_checks, [&](const Expression* check) {
           return linearizer.add_condition(*check, /*accepts_null=*/true);
         });
}

}  // namespace walshift::sql
