#include "transaction/access/reference_locker.h"

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {

bool ReferenceLocker::lock_referenced_key(const catalog::Table& table, const catalog::Index& index,
                                          const RowValues& values) {
  visibility_.use_snapshot();
  context_.get_write_state().spill_if_due();
  const std::string key = make_index_key(table, index, values);
  if (const Write* write = context_.get_write_state().get_write_set().find_write(key)) {
    return write->value.has_value();
  }
  if (context_.is_repeatable_read() && !keys_.is_in_snapshot(key)) {
    return false;
  }
  const auto lock_if_match = [&](std::string_view row_key) {
    const Lsn dependency_lsn = visibility_.get_dependency_lsn();
    const LockedKey locked = keys_.lock_key(row_key, RowLockMode::kKeyShare);
    if (is_primary_key(index)) {
      // Reservations change no key, and do not conflict with this lock.
      visibility_.reduce_dependency(std::max(dependency_lsn, locked.monotonic_lsn));
    }
    const bool is_match =
        locked.value &&
        (is_primary_key(index) ||
         make_index_key(table, index, keys_.make_locked_row(table, locked).values) == key);
    if (!is_match) {
      keys_.release_lock(locked.new_lock);
    }
    return is_match;
  };
  if (is_primary_key(index)) {
    if (lock_if_match(key)) {
      return true;
    }
    // kKeyShare does not wait for an inserter, whose commit a standby may already show.
    visibility_.prepare_read();
    return lock_if_match(key);
  }
  // The entry is read without a lock, so it can lack a commit that this transaction has seen.
  std::string entry;
  for (bool has_waited = false;; has_waited = true) {
    const bool has_entry = context_.get_database().read_newest_value(key, entry).has_value();
    context_.get_primary_state().check_not_superseded();
    if (has_entry && lock_if_match(get_indexed_row_key(table, index, key, entry))) {
      return true;
    }
    if (context_.is_repeatable_read()) {
      throw_concurrent_write("update");
    }
    if (!has_entry && has_waited) {
      return false;
    }
    visibility_.prepare_read();
    visibility_.wait_for_dependencies();
    runtime::yield_if_due();
  }
}

bool ReferenceLocker::lock_referencing_rows(const catalog::Table& table, const ScanRange& range,
                                            const std::function<bool(const RowValues&)>& is_match,
                                            RowLockMode mode, const RowVisitor& visit) {
  // A row that no longer matches can have a new primary key, which only a later snapshot shows.
  for (bool needs_scan = true; needs_scan;) {
    needs_scan = false;
    visibility_.wait_for_dependencies();
    const Lsn scan_lsn = context_.get_database().get_snapshot()->lsn;
    const auto scan = reader_.open_latest_scan(table, range);
    for (TableRow scanned; scan->read_row(scanned);) {
      if (!is_match(scanned.values)) {
        continue;
      }
      const auto locked = keys_.wait_for_row_lock({std::string(scanned.key), scan_lsn}, mode);
      if (locked && locked->value) {
        if (const LockedRow row = keys_.make_locked_row(table, *locked); is_match(row.values)) {
          if (!visit(row)) {
            return false;
          }
          continue;
        }
      }
      keys_.release_lock(locked ? locked->new_lock : nullptr);
      if (context_.is_repeatable_read()) {
        throw_concurrent_write(locked && locked->value ? "update" : "delete");
      }
      needs_scan = true;
    }
  }
  return true;
}

}  // namespace walshift::transaction
