// The locks and reads that foreign keys need. See journal/foreign-keys.md.
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/workspace.h"

namespace walshift::transaction {

bool Transaction::has_latest_key(const catalog::Table& table, const catalog::Index& index,
                                 const RowValues& values) {
  const std::string key = make_index_key(table, index, values);
  Workspace& workspace = get_workspace();
  if (const Write* write = workspace.get_write_set().find_write(key)) {
    return write->value.has_value();
  }
  return database_.store_.read_value(nullptr, key, workspace.get_value_buffer()).has_value();
}

bool Transaction::lock_referenced_key(const catalog::Table& table, const catalog::Index& index,
                                      const RowValues& values, LockMode mode) {
  use_snapshot();
  const std::string key = make_index_key(table, index, values);
  Workspace& workspace = get_workspace();
  workspace.lock_reference(key, mode, get_lock_deadline());
  if (is_repeatable_read() && workspace.get_write_set().find_write(key) == nullptr) {
    if (!is_in_snapshot(key)) {
      return false;
    }
    if (!has_latest_key(table, index, values)) {
      throw_concurrent_write("delete");
    }
    return true;
  }
  // The lock excludes a pending removal, but not a pending insert that this transaction has seen.
  if (has_latest_key(table, index, values)) {
    return true;
  }
  prepare_read();
  wait_for_dependencies();
  return has_latest_key(table, index, values);
}

std::vector<LockedRow> Transaction::lock_referencing_rows(
    const catalog::Table& table, const ScanRange& range,
    const std::function<bool(const RowValues&)>& is_match, size_t max_row_count) {
  std::vector<LockedRow> rows;
  // A row that no longer matches can have a new primary key, which only a later snapshot shows.
  for (bool needs_scan = true; needs_scan;) {
    needs_scan = false;
    rows.clear();
    wait_for_dependencies();
    const auto scan = open_latest_scan(table, range);
    for (TableRow scanned; rows.size() < max_row_count && scan->read_row(scanned);) {
      if (!is_match(scanned.values)) {
        continue;
      }
      const LockedKey locked = lock_key(scanned.key);
      if (locked.value) {
        if (LockedRow row = make_locked_row(table, locked); is_match(row.values)) {
          rows.push_back(std::move(row));
          continue;
        }
      }
      release_lock(locked.new_lock);
      needs_scan = true;
    }
  }
  return rows;
}

}  // namespace walshift::transaction
