#include "transaction/reservation_set.h"

#include <algorithm>

#include "common/cache_line.h"

namespace walshift::transaction {

void apply_update(const catalog::Table& table, const ReservedUpdate& update, types::Row& values,
                  types::ColumnMask unused_columns) {
  for (const auto& [index, delta] : update.deltas) {
    const bool is_unused = index < types::kColumnMaskSize && (unused_columns >> index & 1) != 0;
    if (!is_unused && !values[index].is_null()) {
      values[index] = delta.add_to_value(values[index], table.columns[index].type.oid);
    }
  }
  for (const auto& [index, value] : update.assignments) {
    values[index] = value;
  }
}

const ReservationSet::Row* ReservationSet::find_row(std::string_view key) const {
  const auto found = rows_.find(key);
  return found == rows_.end() || found->second.reservations.empty() ? nullptr : &found->second;
}

std::vector<std::string_view> ReservationSet::list_rows_assigning(
    Oid table_oid, std::span<const catalog::AttributeNumber> columns) const {
  const auto assigns_column = [&](const Escrow::Reservation& reservation) {
    return std::ranges::any_of(reservation.update.assignments, [&](const ColumnValue& assignment) {
      return std::ranges::count(columns, static_cast<int>(assignment.column_index) + 1) > 0;
    });
  };
  std::vector<std::string_view> keys;
  for (const auto& [key, row] : rows_) {
    if (row.table->oid == table_oid && std::ranges::any_of(row.reservations, assigns_column)) {
      keys.push_back(key);
    }
  }
  return keys;
}

void ReservationSet::remove_if_unused(Rows::iterator row) {
  if (row->second.reservations.empty()) {
    lock_table_.release_lock(row->second.lock);
    rows_.erase(row);
  }
}

void ReservationSet::apply_to_row(const catalog::Table& table, std::string_view key,
                                  size_t write_count, types::Row& values,
                                  types::ColumnMask unused_columns) const {
  if (const Row* row = find_row(key)) {
    for (const Escrow::Reservation& reservation : row->reservations) {
      if (reservation.write_index < write_count) {
        apply_update(table, reservation.update, values, unused_columns);
      }
    }
  }
}

void ReservationSet::prefetch_rows() const {
  constexpr size_t kMaxRowCount = 16;
  if (rows_.size() > kMaxRowCount) {
    return;
  }
  for (const auto& [key, row] : rows_) {
    prefetch_object(&row);
    LockTable::prefetch_entry(row.lock);
    prefetch_object(row.reservations.data());
  }
  for (const auto& [key, row] : rows_) {
    for (const Escrow::Reservation& reservation : row.reservations) {
      prefetch_object(&LockTable::get_escrow(row.lock));
      for (const auto& [sum, bound] : reservation.bounds) {
        prefetch_object(&*sum);
        prefetch_object(&*bound);
      }
    }
  }
}

void ReservationSet::cancel_from(size_t write_index) {
  for (auto next = rows_.begin(); next != rows_.end(); remove_if_unused(next++)) {
    Row& row = next->second;
    while (!row.reservations.empty() && row.reservations.back().write_index >= write_index) {
      LockTable::get_escrow(row.lock).cancel(row.reservations.back());
      row.reservations.pop_back();
    }
  }
}

void ReservationSet::mark_committed(Lsn end_lsn) {
  for (auto& [key, row] : rows_) {
    Escrow& escrow = LockTable::get_escrow(row.lock);
    if (row.is_written_at_commit) {
      escrow.commit(row.reservations, end_lsn);
    } else {
      escrow.reset();
    }
    for (const Escrow::Reservation& reservation : row.reservations) {
      for (const auto& [index, delta] : reservation.update.deltas) {
        (delta < 0 ? row.directions.decreased_mask : row.directions.increased_mask) |=
            ColumnDirections::get_bit(index);
      }
      for (const ColumnValue& assignment : reservation.update.assignments) {
        row.directions.assigned_mask |= ColumnDirections::get_bit(assignment.column_index);
      }
    }
    row.reservations.clear();
  }
}

}  // namespace walshift::transaction
