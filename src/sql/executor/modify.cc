#include "sql/executor/modify.h"

#include <algorithm>

#include "common/activity_counters.h"
#include "runtime/task.h"
#include "sql/executor/bounds_watch.h"
#include "sql/executor/bulk_insert.h"
#include "sql/executor/enclosing_write.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/update_reserver.h"
#include "transaction/lock/lock_table.h"
#include "types/format.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

namespace trigger_type = catalog::trigger_type;

// Formats a value for an error detail, truncated at a character boundary as PostgreSQL does.
std::string format_detail_value(const types::Value& value, Oid type,
                                const types::FormatOptions& options) {
  constexpr size_t kMaxSize = 64;
  const std::string text = value.is_null() ? "null" : types::format_text(value, type, options);
  return std::string(types::get_byte_prefix(text, kMaxSize)) +
         (text.size() > kMaxSize ? "..." : "");
}

bool is_in_index_or_foreign_key(const catalog::Table& table, catalog::AttributeNumber number) {
  const auto has_column = [&](const auto& columns) {
    return std::ranges::count(columns, number) > 0;
  };
  const auto reads_column = [&](const catalog::Index& index) {
    return has_column(index.columns) || has_column(index.expression_columns);
  };
  return (table.primary_key && reads_column(*table.primary_key)) ||
         std::ranges::any_of(table.indexes, reads_column) ||
         std::ranges::any_of(table.foreign_keys, has_column, &catalog::ForeignKey::columns);
}

bool may_read_row(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return node.kind == ExpressionKind::kVariable || node.query != nullptr;
  });
}

bool is_repeatable(const Expression& expression) {
  return !is_volatile(expression) && !calls_routine(expression) &&
         !contains_node(expression, [](const Expression& node) { return node.query != nullptr; });
}

}  // namespace

TableWriter::TableWriter(const ModifyTarget& target, Execution& execution, bool fires_triggers)
    : target_(target),
      table_(*target.table),
      execution_(execution),
      transaction_(execution.get_transaction()) {
  if (target.partitions.tree != nullptr) {
    partitions_.emplace(target, execution);
  }
  if (!table_.triggers.empty() && fires_triggers) [[unlikely]] {
    triggers_ = std::make_unique<TableTriggers>(target.table, execution.get_session());
  }
}

void TableWriter::begin_statement(const StatementBody& body) {
  if (triggers_ == nullptr) {
    return;
  }
  if (const auto* insert = std::get_if<Insert>(&body)) {
    triggers_->begin_statement(trigger_type::kInsert);
    if (insert->on_conflict && !insert->on_conflict->assignments.empty()) {
      triggers_->begin_statement(trigger_type::kUpdate, insert->on_conflict->assignments);
    }
  } else if (const auto* update = std::get_if<Update>(&body)) {
    triggers_->begin_statement(trigger_type::kUpdate, update->assignments);
  } else {
    triggers_->begin_statement(trigger_type::kDelete);
  }
}

void TableWriter::execute_body(const StatementBody& body, const Operator& source,
                               ColumnFinder find_reservable_columns,
                               const ReservationPlan* reservation) {
  begin_statement(body);
  if (const auto* insert = std::get_if<Insert>(&body)) {
    execute_insert(*insert, source);
  } else if (const auto* update = std::get_if<Update>(&body)) {
    execute_update(*update, source, find_reservable_columns, reservation);
  } else {
    execute_delete(source);
  }
}

void TableWriter::execute_insert(const Insert& insert, const Operator& source) {
  if (source) {
    for (RowStream rows = source.open_stream(execution_); rows.advance();) {
      insert_row(insert, insert.rows[0]);
      if (should_insert_in_bulk(insert, row_count_, execution_)) {
        return insert_stream_in_bulk(insert, rows, *this, execution_);
      }
    }
    return;
  }
  for (const std::vector<Expression>& row : insert.rows) {
    runtime::yield_if_due();
    insert_row(insert, row);
  }
}

void TableWriter::execute_update(const Update& update, const Operator& source,
                                 ColumnFinder find_reservable_columns,
                                 const ReservationPlan* reservation) {
  std::optional<UpdateReserver> reserver;
  // An enclosing statement can hold a locked version of the row, which would lack the reservation.
  if (SessionContext& session = execution_.get_session();
      reservation != nullptr && session.get_nesting().restriction == RoutineRestriction::kNone &&
      !EnclosingWrite::is_writing_table(session, table_.oid)) {
    reserver.emplace(*reservation, execution_);
  }
  for (RowStream rows = source.open_stream(execution_); rows.advance();) {
    if (!execution_.get_locked_row()) {  // The row is reserved.
      count_activity(table_.oid, TableActivity::kUpdatedRows);
      finish_row();
      continue;
    }
    // Moved out, because a subquery in SET can lock other rows.
    const transaction::LockedRow row = *std::move(execution_.get_locked_row());
    if (row.new_lock != nullptr && row.new_lock->is_sampled_wait &&
        !transaction_.get_context().is_repeatable_read()) [[unlikely]] {
      if (std::vector<size_t> indexes = find_reservable_columns(update); !indexes.empty()) {
        transaction::LockTable::set_reservable_columns(*row.new_lock, std::move(indexes));
      }
    }
    update_row(row, update.assignments);
  }
}

void TableWriter::execute_delete(const Operator& source) {
  for (RowStream rows = source.open_stream(execution_); rows.advance();) {
    delete_row(*execution_.get_locked_row());
  }
}

void TableWriter::delete_row(const transaction::LockedRow& row) {
  if (partitions_) {
    partitions_->select_locked_leaf(row, catalog::RowOperation::kDelete);
    select_partition();
  }
  if (triggers_ != nullptr) [[unlikely]] {
    transaction_.get_row_locker().reveal_row(row);
    if (!fire_before_triggers(trigger_type::kDelete, row.values)) {
      return;
    }
  }
  write_deletion(row);
  finish_row();
}

void TableWriter::write_deletion(const transaction::LockedRow& row, bool is_move) {
  const catalog::Table& table = get_row_table();
  transaction_.get_writer().delete_row(table, row, is_move);
  EnclosingWrite::record_row(execution_.get_session(), table.oid, row.key);
  count_activity(table.oid, TableActivity::kDeletedRows);
  record_change(row.values, {}, {}, is_move);
}

// Returns false if they skip the row. Otherwise they can have changed new_values_.
bool TableWriter::fire_before_triggers(uint32_t operation, const types::Row& old_row,
                                       TableTriggers::Assignments assignments) {
  if (operation == trigger_type::kDelete) {
    types::Row no_row;
    return triggers_->prepare_row(operation, old_row, no_row);
  }
  if (!partitions_) {
    return triggers_->prepare_row(operation, old_row, new_values_, assignments);
  }
  const catalog::PartitionNode& leaf = partitions_->get_leaf();
  leaf.from_root.convert_row(new_values_);
  const bool is_kept = triggers_->prepare_row(operation, old_row, new_values_,
                                              partitions_->map_to_leaf(assignments));
  leaf.to_root.convert_row(new_values_);
  return is_kept;
}

// The rows have the columns of get_row_table. The caller records the keys of a move.
void TableWriter::record_change(const types::Row& old_row, const types::Row& new_row,
                                TableTriggers::Assignments assignments, bool is_move) {
  if (triggers_ != nullptr) [[unlikely]] {
    triggers_->record_row(old_row.empty()   ? trigger_type::kInsert
                          : new_row.empty() ? trigger_type::kDelete
                                            : trigger_type::kUpdate,
                          old_row, new_row, execution_,
                          partitions_ ? partitions_->map_to_leaf(assignments) : assignments);
  }
  const catalog::Table& table = get_row_table();
  if ((table.foreign_keys.empty() && table.child_oids.empty()) || is_move ||
      execution_.get_session().is_replica()) {
    return;
  }
  if (std::optional<KeyChange> change = find_key_change(table, old_row, new_row)) {
    if (partitions_) {
      add_key_change_header(table.oid);
    }
    key_changes_.add_values(change->old_row, execution_);
    key_changes_.add_values(change->new_row, execution_);
  }
}

void TableWriter::finish_statement() {
  TableTriggersList triggers;
  if (key_changes_.has_rows()) {
    triggers = enforce_foreign_keys(target_.table, take_key_changes(), execution_.get_session());
  }
  if (triggers_ != nullptr) [[unlikely]] {
    triggers.insert(triggers.begin(), std::move(triggers_));
  }
  for (const std::unique_ptr<TableTriggers>& table_triggers : triggers) {
    EnclosingWrite::end_scans(execution_.get_session());
    table_triggers->fire_queued_triggers();
  }
  transaction_.get_visibility().wait_for_revealed_commits();
}

void TableWriter::insert_row(const Insert& insert, const std::vector<Expression>& expressions) {
  new_values_.clear();
  new_values_.reserve(expressions.size());
  for (const Expression& expression : expressions) {
    new_values_.push_back(evaluate_expression(expression, execution_));
  }
  insert_new_values(insert);
}

void TableWriter::complete_new_values() {
  compute_generated_values();
  check_constraints();
}

void TableWriter::record_loaded_rows(uint64_t row_count, std::span<const KeyChange> key_changes) {
  count_activity(table_.oid, TableActivity::kInsertedRows, row_count);
  row_count_ += row_count;
  for (const KeyChange& change : key_changes) {
    runtime::yield_if_due();
    record_change(change.old_row, change.new_row);
  }
}

void TableWriter::insert_new_values(const Insert& insert) {
  if (partitions_ ? !prepare_routed_row()
                  : triggers_ != nullptr && !fire_before_insert_triggers()) {
    return;
  }
  complete_new_values();
  if (!insert.on_conflict || !resolve_conflict(*insert.on_conflict)) {
    write_new_row();
  }
}

void TableWriter::write_new_row() {
  const catalog::Table& table = get_row_table();
  const types::Row& values = get_stored_values();
  transaction_.get_writer().insert_row(table, values);
  count_activity(table.oid, TableActivity::kInsertedRows);
  record_change({}, values);
  finish_row();
}

// Returns false if new_values_ conflicts with no row in an arbiter index.
bool TableWriter::resolve_conflict(const OnConflict& on_conflict) {
  const auto set_xmax = [&](bool is_updated) {
    if (on_conflict.xmax_variable) [[unlikely]] {
      execution_.get_variable(*on_conflict.xmax_variable) = types::Value::from_integer(
          is_updated ? static_cast<uint32_t>(transaction_.get_context().get_xid()) : 0);
    }
  };
  set_xmax(false);
  const transaction::Savepoint savepoint = transaction_.create_savepoint();
  const catalog::Table& table = get_row_table();
  const types::Row& values = get_stored_values();
  const std::vector<Oid>& index_oids =
      partitions_ ? partitions_->list_arbiter_oids(on_conflict) : on_conflict.arbiter_index_oids;
  for (const Oid index_oid : index_oids) {
    const catalog::Index& index = *table.find_index(index_oid);
    if (on_conflict.assignments.empty()) {
      if (transaction_.get_row_locker().has_conflicting_row(table, index, values)) {
        if (index_oid != index_oids.front()) {
          transaction_.rollback_to_savepoint(savepoint);  // Unlocks the earlier arbiters' keys.
        }
        return true;
      }
      continue;
    }
    const auto row = transaction_.get_row_locker().lock_conflicting_row(table, index, values);
    if (!row) {
      continue;
    }
    if (row->is_written_by_statement) {
      throw Error(sql_state::kCardinalityViolation,
                  "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .with_hint(
              "Ensure that no rows proposed for insertion within the same command have duplicate "
              "constrained values.");
    }
    execution_.move_to_variables(on_conflict.excluded_row, new_values_);
    partitions_ ? copy_partition_row(partitions_->get_leaf(), row->values, target_.old_row.first,
                                     execution_)
                : execution_.copy_to_variables(target_.old_row, row->values);
    if (on_conflict.where) {
      transaction_.get_row_locker().reveal_row(*row);
    }
    if (evaluate_condition(on_conflict.where, execution_)) {
      set_xmax(true);
      partitions_ ? update_partitioned_row(*row, on_conflict.assignments, /*can_move=*/false)
                  : update_row(*row, on_conflict.assignments);
    }
    return true;
  }
  return false;
}

void TableWriter::update_row(const transaction::LockedRow& row,
                             const std::vector<Assignment>& assignments) {
  if (partitions_) {
    return update_partitioned_row(row, assignments, /*can_move=*/true);
  }
  if (triggers_ == nullptr) [[likely]] {
    if (row.dependency_lsn != kInvalidLsn && may_reveal_version(row, assignments)) {
      transaction_.get_row_locker().reveal_row(row);
    }
    compute_new_values(row.values, assignments);
  } else if (prepare_triggered_update(row, row.values, assignments)) {
    compute_generated_values();
    check_constraints();
  } else {
    return;
  }
  write_update(row, assignments);
}

void TableWriter::write_update(const transaction::LockedRow& row,
                               const std::vector<Assignment>& assignments) {
  const catalog::Table& table = get_row_table();
  const types::Row& values = get_stored_values();
  transaction_.get_writer().update_row(table, row, values);
  EnclosingWrite::record_row(execution_.get_session(), table.oid, row.key);
  count_activity(table.oid, TableActivity::kUpdatedRows);
  record_change(row.values, values, assignments);
  finish_row();
}

// Computes new_values_ with the BEFORE ROW triggers. Returns false if they skip the row.
bool TableWriter::prepare_triggered_update(const transaction::LockedRow& row,
                                           const types::Row& old_values,
                                           const std::vector<Assignment>& assignments) {
  transaction_.get_row_locker().reveal_row(row);
  assign_new_values(old_values, assignments);
  for (const Assignment& generated_value : target_.generated_values) {
    new_values_[generated_value.column_index] = {};
  }
  return fire_before_triggers(trigger_type::kUpdate, row.values, assignments);
}

// The frame must have `old_values`.
void TableWriter::assign_new_values(const types::Row& old_values,
                                    const std::vector<Assignment>& assignments) {
  new_values_ = old_values;
  for (const Assignment& assignment : assignments) {
    new_values_[assignment.column_index] = evaluate_expression(assignment.expression, execution_);
  }
}

void TableWriter::compute_new_values(const types::Row& old_values,
                                     const std::vector<Assignment>& assignments) {
  assign_new_values(old_values, assignments);
  compute_generated_values();
  check_constraints();
}

// Returns false if an update that succeeds on `row` would also succeed on its confirmed version.
bool TableWriter::may_reveal_version(const transaction::LockedRow& row,
                                     const std::vector<Assignment>& assignments) {
  const auto has_assignment = [&](const auto& predicate) {
    return std::ranges::any_of(assignments, predicate) ||
           std::ranges::any_of(target_.generated_values, predicate);
  };
  if (has_assignment([&](const Assignment& assignment) {
        const catalog::Column& column = table_.columns[assignment.column_index];
        return is_in_index_or_foreign_key(get_row_table(), column.number) ||
               (target_.enclosing_tree != nullptr &&
                target_.enclosing_tree->is_key_column(column.name));
      })) {
    return true;
  }
  // Every version satisfies a validated check of the other columns.
  const auto can_fail = [&](const catalog::CheckConstraint& check) {
    return !check.is_validated || std::ranges::any_of(check.columns, [&](auto number) {
      return std::ranges::count(assignments, number - 1U, &Assignment::column_index) > 0;
    });
  };
  if (std::ranges::none_of(table_.checks, can_fail) && target_.generated_values.empty() &&
      std::ranges::none_of(assignments, may_read_row, &Assignment::expression)) {
    return false;
  }
  if (!std::ranges::all_of(assignments, is_repeatable, &Assignment::expression) ||
      !std::ranges::all_of(target_.checks, is_repeatable, &BoundCheck::expression)) {
    return true;
  }
  const std::optional<types::Row> confirmed_values =
      transaction_.get_row_locker().read_confirmed_version(get_row_table(), row);
  if (!confirmed_values) {
    return true;
  }
  bool has_failed = false;
  execution_.copy_to_variables(target_.old_row, *confirmed_values);
  try {
    compute_new_values(*confirmed_values, assignments);
  } catch (const Error& error) {
    // Data exceptions, unsupported values, violations and limits. Interrupts have other classes.
    constexpr std::array<std::string_view, 4> kValueErrorClasses = {"22", "0A", "23", "54"};
    if (std::ranges::count(kValueErrorClasses, error.get_state().substr(0, 2)) == 0) {
      throw;
    }
    has_failed = true;
  }
  execution_.copy_to_variables(target_.old_row, row.values);
  return has_failed;
}

void TableWriter::compute_generated_values() {
  if (!target_.generated_values.empty()) {
    execution_.copy_to_variables(target_.new_row, new_values_);
    for (const auto& [column_index, expression] : target_.generated_values) {
      new_values_[column_index] = evaluate_expression(expression, execution_);
    }
  }
}

// Also stores new_values_ in the frame if an expression reads it there.
void TableWriter::check_constraints() {
  if (!target_.checks.empty() || !target_.returning.empty()) {
    execution_.copy_to_variables(target_.new_row, new_values_);
  }
  if (!partitions_ || !try_check_partition_constraints()) {
    check_not_null(table_, new_values_);
    for (const BoundCheck& check : target_.checks) {
      const types::Value result = evaluate_expression(check.expression, execution_);
      if (!result.is_null() && !result.get_bool()) {
        throw_check_violation(check.name);
      }
    }
  }
  if (target_.enclosing_tree != nullptr && !partitions_) {
    check_bounds();
  }
  if (BoundsWatch::is_any_active()) [[unlikely]] {
    BoundsWatch::report_row(get_row_table(), get_stored_values(), transaction_);
  }
}

void TableWriter::check_not_null(const catalog::Table& table, const types::Row& values) const {
  for (size_t index = 0; const catalog::Column& column : table.columns) {
    if (values[index++].is_null() && column.is_not_null && !column.is_dropped) {
      throw describe_violation(
          Error(sql_state::kNotNullViolation,
                R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                column.name, get_row_table().name)
              .with_field(ErrorField::kColumn, column.name),
          get_row_table());
    }
  }
}

void TableWriter::throw_check_violation(const std::string& name) const {
  throw describe_violation(Error(sql_state::kCheckViolation,
                                 R"(new row for relation "{}" violates check constraint "{}")",
                                 get_row_table().name, name)
                               .with_field(ErrorField::kConstraint, name),
                           get_row_table());
}

Error TableWriter::describe_violation(Error error, const catalog::Table& table) const {
  std::string values;
  std::string_view separator;
  for (const catalog::Column& column : table_.columns) {
    if (!column.is_dropped) {
      values += std::exchange(separator, ", ");
      values += format_detail_value(new_values_[column.number - 1], column.type.oid,
                                    execution_.get_session().get_format_options());
    }
  }
  return std::move(error)
      .with_detail(fmt::format("Failing row contains ({}).", values))
      .with_field(ErrorField::kSchema,
                  transaction_.get_catalog()->find_schema(table.schema_oid)->name)
      .with_field(ErrorField::kTable, table.name);
}

void TableWriter::finish_row() {
  ++row_count_;
  if (target_.returning.empty()) {
    return;
  }
  absl::InlinedVector<types::Value, 8> row;
  for (const OutputColumn& output : target_.returning) {
    row.push_back(evaluate_expression(output.expression, execution_));
  }
  returned_rows_.add_values(row, execution_);
}

}  // namespace walshift::sql
