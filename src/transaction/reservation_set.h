#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/change.h"
#include "common/memory_budget.h"
#include "transaction/lock/escrow.h"
#include "transaction/lock/lock_table.h"

namespace walshift::transaction {

// The reservations of one transaction, and their locks, which never spill. An own write of a row
// includes all its reservations, and no reservation follows it. Not thread-safe.
class ReservationSet {
 public:
  struct Row {
    explicit Row(catalog::TablePtr table) : table(std::move(table)) {}

    catalog::TablePtr table;
    LockRequest lock;
    std::vector<Escrow::Reservation> reservations;
    bool is_written_at_commit = false;  // Otherwise it was written under an exclusive lock.
    ColumnDirections directions;        // Set by mark_committed.
  };
  using Rows = std::map<std::string, Row, std::less<>>;

  explicit ReservationSet(LockTable& lock_table) : lock_table_(lock_table) {}
  ReservationSet(const ReservationSet&) = delete;
  ~ReservationSet() { cancel_from(0); }

  Rows& get_rows() { return rows_; }
  const Row* find_row(std::string_view key) const;
  // Returns the keys of the table's rows in which a reservation assigns one of `columns`.
  std::vector<std::string_view> list_rows_assigning(
      Oid table_oid, std::span<const catalog::AttributeNumber> columns) const;
  MemoryReservation& get_memory() { return memory_; }

  // Unlocks and removes the row if it has no reservation.
  void remove_if_unused(Rows::iterator row);

  // Changes `values`, a stored version of the row, by the reservations among the first
  // `write_count` writes.
  void apply_to_row(const catalog::Table& table, std::string_view key, size_t write_count,
                    types::Row& values, types::ColumnMask unused_columns = 0) const;

  // Their memory was last used by earlier statements, or by other transactions.
  void prefetch_rows() const;

  void cancel_from(size_t write_index);

  // Call it after the commit record is appended, and before any row lock is released.
  void mark_committed(Lsn end_lsn);

 private:
  LockTable& lock_table_;
  Rows rows_;
  MemoryReservation memory_;
};

void apply_update(const catalog::Table& table, const ReservedUpdate& update, types::Row& values,
                  types::ColumnMask unused_columns = 0);

}  // namespace walshift::transaction
