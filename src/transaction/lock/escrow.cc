#include "transaction/lock/escrow.h"

#include <algorithm>

#include "common/mutex.h"

namespace walshift::transaction {
namespace {

// The intervals treat every delta as uncertain. The last of `reservations`, however, always sees
// the earlier ones of its transaction, and never itself. Returns by how much the lowest value of
// `sum` that it can see exceeds the lowest value of the intervals.
Amount compute_own_margin(const ColumnSum& sum, std::span<const Escrow::Reservation> reservations) {
  Amount margin;
  for (const Escrow::Reservation& reservation : reservations) {
    for (const ColumnAmount& delta : reservation.update.deltas) {
      const auto term = std::ranges::find(sum, delta.column_index, &ColumnAmount::column_index);
      if (term == sum.end()) {
        continue;
      }
      // The lowest value includes exactly the negative changes.
      const Amount change = term->amount * delta.amount;
      margin += std::max(Amount(), &reservation == &reservations.back() ? 0 - change : change);
    }
  }
  return margin;
}

}  // namespace

Escrow::Column& Escrow::get_column(size_t index) {
  return *std::ranges::find(columns_, index, &Column::index);
}

bool Escrow::try_use_column(size_t index, ColumnUse use, const types::Row& row) {
  if (const auto found = std::ranges::find(columns_, index, &Column::index);
      found != columns_.end()) {
    return found->use == use;
  }
  // No reservation has used the column, so `row` has its newest value.
  const auto value = use == ColumnUse::kInterval ? Amount::from_value(row[index]) : Amount();
  if (value) {
    columns_.push_back({index, use, *value, *value});
  }
  return value.has_value();
}

bool Escrow::try_use_columns(const ReservedUpdate& update, const types::Row& row) {
  bool is_compatible = true;
  for (const ColumnAmount& delta : update.deltas) {
    is_compatible &= try_use_column(delta.column_index, ColumnUse::kInterval, row);
  }
  for (const LinearCondition& condition : update.conditions) {
    for (const ColumnAmount& term : condition.sum) {
      is_compatible &= try_use_column(term.column_index, ColumnUse::kInterval, row);
    }
  }
  for (const ColumnValue& assignment : update.assignments) {
    is_compatible &= try_use_column(assignment.column_index, ColumnUse::kAssignment, row);
  }
  for (const size_t index : update.read_column_indexes) {
    is_compatible &= try_use_column(index, ColumnUse::kRead, row);
  }
  return is_compatible;
}

bool Escrow::is_satisfied(const BoundedSum& bounded_sum) {
  LowerBound lowest;
  for (const ColumnAmount& term : bounded_sum.sum) {
    const Column& column = get_column(term.column_index);
    lowest.amount += term.amount * (term.amount < 0 ? column.highest : column.lowest);
  }
  return lowest >= bounded_sum.bounds.rbegin()->first;
}

void Escrow::add_bound(Reservation& reservation, const ColumnSum& sum, LowerBound bound) {
  auto found = std::ranges::find(bounded_sums_, sum, &BoundedSum::sum);
  if (found == bounded_sums_.end()) {
    found = bounded_sums_.insert(found, BoundedSum{sum});
  }
  const auto position = found->bounds.try_emplace(std::move(bound)).first;
  ++position->second;
  reservation.bounds.push_back({found, position});
}

void Escrow::remove_reservation(Reservation& reservation, bool is_committed) {
  for (const auto& [index, amount] : reservation.update.deltas) {
    Column& column = get_column(index);
    if (is_committed) {
      (amount < 0 ? column.highest : column.lowest) += amount;
    } else {
      (amount < 0 ? column.lowest : column.highest) -= amount;
    }
  }
  for (const auto& [sum, bound] : reservation.bounds) {
    if (--bound->second == 0) {
      sum->bounds.erase(bound);
    }
    if (sum->bounds.empty()) {
      bounded_sums_.erase(sum);
    }
  }
}

std::optional<Lsn> Escrow::try_grant(std::span<Reservation> reservations, const types::Row& row) {
  Reservation& reservation = reservations.back();
  const LockGuard guard(mutex_);
  const size_t previous_column_count = columns_.size();
  if (try_use_columns(reservation.update, row)) {
    for (const auto& [index, amount] : reservation.update.deltas) {
      Column& column = get_column(index);
      (amount < 0 ? column.lowest : column.highest) += amount;
    }
    for (const auto& [sum, bound] : reservation.update.conditions) {
      add_bound(reservation, sum,
                {bound.amount - compute_own_margin(sum, reservations), bound.is_exclusive});
    }
    if (std::ranges::all_of(bounded_sums_,
                            [&](const auto& sum) REQUIRES(mutex_) { return is_satisfied(sum); })) {
      return last_commit_lsn_;
    }
    remove_reservation(reservation, /*is_committed=*/false);
  }
  columns_.resize(previous_column_count);
  return std::nullopt;
}

void Escrow::cancel(Reservation& reservation) {
  const LockGuard guard(mutex_);
  remove_reservation(reservation, /*is_committed=*/false);
}

void Escrow::commit(std::span<Reservation> reservations, Lsn end_lsn) {
  const LockGuard guard(mutex_);
  for (Reservation& reservation : reservations) {
    remove_reservation(reservation, /*is_committed=*/true);
  }
  last_commit_lsn_ = end_lsn;
}

void Escrow::reset() {
  const LockGuard guard(mutex_);
  columns_.clear();
  bounded_sums_.clear();
}

}  // namespace walshift::transaction
