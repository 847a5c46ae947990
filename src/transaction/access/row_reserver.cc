#include "transaction/access/row_reserver.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "transaction/reservation_set.h"

namespace walshift::transaction {
namespace {

bool is_condition_satisfied(const LinearCondition& condition, const RowValues& values) {
  LowerBound sum;
  for (const auto& [index, factor] : condition.sum) {
    const std::optional<Amount> value = Amount::from_value(values[index]);
    if (!value) {
      return false;
    }
    sum.amount += factor * *value;
  }
  return sum >= condition.bound;
}

// True if `update` holds on all the versions between two on which it does, provided that the
// columns move only in `directions`, and if it shows its client none of them.
bool is_valid_between_versions(const ReservedUpdate& update, ColumnDirections directions) {
  return !update.returns_row && std::ranges::none_of(update.read_column_indexes, [&](size_t index) {
    return directions.may_include(index);
  }) && std::ranges::all_of(update.conditions, [](const LinearCondition& condition) {
    return condition.sum.size() == 1;
  });
}

// The commit would reject such a key, but the error must come from the UPDATE.
bool exceeds_key_size(const catalog::Table& table, const LockedRow& row,
                      const ReservedUpdate& update) {
  return std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
    if (std::ranges::none_of(update.assignments, [&](const ColumnValue& assignment) {
          return std::ranges::count(index.columns, table.columns[assignment.column_index].number) >
                 0;
        })) {
      return false;
    }
    RowValues values = row.values;
    for (const auto& [column_index, value] : update.assignments) {
      values[column_index] = value;
    }
    return make_index_entry(table, index, values, row.key, /*evaluator=*/nullptr).key.size() >
           kMaxKeySize;
  });
}

}  // namespace

// Returns nullopt in the cases that RowLocker handles: the row is absent, or the statement's row
// has left `key`.
std::optional<LockedKey> RowReserver::lock_stored_row(std::string_view key) {
  auto locked = keys_.try_lock_key(key, /*should_wait=*/false, RowLockMode::kReserve);
  if (!locked && !keys_.is_uncommitted_insert(key) && !keys_.has_row_left_key(key)) {
    locked = keys_.wait_for_row_lock(keys_.get_start_location(key), RowLockMode::kReserve);
  }
  if (!locked || !locked->value ||
      (locked->lsn > visibility_.get_snapshot_lsn() && keys_.has_row_left_key(key))) {
    return std::nullopt;
  }
  return locked;
}

// Returns true if `update`, which describes `newest`, succeeds on the row's confirmed version too.
// Its row count then reveals no unconfirmed commit.
bool RowReserver::is_valid_for_confirmed_row(const catalog::Table& table, const LockedRow& newest,
                                             const ReservedUpdate& update) {
  // `update` omits the checks that it does not affect, and only a validated one holds everywhere.
  if (newest.has_reservations ||
      !std::ranges::all_of(table.checks, &catalog::CheckConstraint::is_validated)) {
    return false;
  }
  const std::optional<RowValues> confirmed = keys_.read_confirmed_row(table, newest.key);
  return confirmed &&
         std::ranges::all_of(
             update.read_column_indexes,
             [&](size_t index) { return (*confirmed)[index] == newest.values[index]; }) &&
         std::ranges::all_of(update.conditions, [&](const LinearCondition& condition) {
           return is_condition_satisfied(condition, *confirmed);
         });
}

RowReserver::Outcome RowReserver::try_reserve_row(const catalog::TablePtr& table,
                                                  std::string_view key, Describer describe) {
  context_.check_writable("UPDATE");
  WriteState& write_state = context_.get_write_state();
  write_state.spill_if_due();
  if (context_.is_repeatable_read() || write_state.get_write_set().find_write(key) != nullptr ||
      !visibility_.get_committed_catalog()->find_storage_owner(get_storage_id(key))) {
    return Outcome::kRefused;
  }
  ReservationSet& reservations = write_state.get_reservations();
  if (const ReservationSet::Row* row = reservations.find_row(key);
      row != nullptr &&
      row->reservations.back().write_index >= visibility_.get_view().write_count) {
    return Outcome::kSkipped;
  }
  if (!write_state.can_add_reservation()) {
    return Outcome::kRefused;
  }
  publications_.track_publications(*table, catalog::RowOperation::kUpdate);
  const auto position = reservations.get_rows().try_emplace(std::string(key), table).first;
  const absl::Cleanup remove_if_refused = [&] { reservations.remove_if_unused(position); };
  const Lsn previous_dependency_lsn = visibility_.get_dependency_lsn();
  const std::optional<LockedKey> stored = lock_stored_row(key);
  if (!stored) {
    return Outcome::kRefused;
  }
  const LockedRow newest = keys_.make_locked_row(*table, *stored);
  Escrow::Reservation reservation;
  if (!describe(newest.values, reservation.update) ||
      exceeds_key_size(*table, newest, reservation.update) ||
      !write_state.try_charge_reservation(reservation.update, newest.encoded_row.size())) {
    return Outcome::kRefused;
  }
  ReservationSet::Row& row = position->second;
  reservation.write_index = write_state.get_write_set().get_write_count();
  row.reservations.push_back(std::move(reservation));
  const auto included_lsn =
      LockTable::get_escrow(row.lock).try_grant(row.reservations, newest.values);
  if (!included_lsn) {
    row.reservations.pop_back();
    return Outcome::kRefused;
  }
  // On an older version of the row, a later read could show a value that violates the conditions.
  visibility_.add_dependency(*included_lsn);
  write_state.get_write_set().add_write(Write::make_reservation_marker());
  const Lsn lsn = std::max(newest.dependency_lsn, *included_lsn);
  const Lsn applied_lsn = context_.get_database().get_applied_watermark().get_lsn();
  if (lsn <= applied_lsn) {
    return Outcome::kReserved;
  }
  const ReservedUpdate& update = row.reservations.back().update;
  if (!is_valid_for_confirmed_row(*table, newest, update)) {
    visibility_.reveal_commit(lsn);
  } else if (*included_lsn <= stored->lsn && stored->monotonic_lsn <= applied_lsn &&
             is_valid_between_versions(update, stored->directions)) {
    // It holds on any version that a later statement can read, so none waits for the pending ones.
    visibility_.reduce_dependency(std::max(previous_dependency_lsn, stored->monotonic_lsn));
  }
  return Outcome::kReserved;
}

void RowReserver::write_reserved_rows(RowLockMode mode) {
  WriteState* write_state = context_.find_write_state();
  if (write_state == nullptr || write_state->find_reservations() == nullptr) {
    return;
  }
  if (mode == RowLockMode::kApply) {
    // As in PostgreSQL, statement_timeout does not apply to a commit.
    runtime::Task::get_current().set_statement_deadline(kNoDeadline);
    write_state->get_reservations().prefetch_rows();
  }
  // All commits lock their rows in key order.
  for (auto& [key, row] : write_state->get_reservations().get_rows()) {
    if (write_state->get_write_set().find_write(key) == nullptr) {
      writer_.write_reservations(*row.table, keys_.lock_key(key, mode));
      row.is_written_at_commit = mode == RowLockMode::kApply;
    }
  }
}

}  // namespace walshift::transaction
