// Index builds and table rewrites.

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {

// Throws 40001 unless the snapshot has the newest version of each row of `table`.
void Transaction::check_table_unchanged(const catalog::Table& table) {
  const storage::KeyRange range = make_key_range(table, {});
  const SnapshotPtr newest_snapshot = database_.get_snapshot();
  const auto old_rows = create_iterator(database_.store_, *view_.snapshot, range);
  const auto new_rows = create_iterator(database_.store_, *newest_snapshot, range);
  for (; old_rows->is_valid() || new_rows->is_valid(); old_rows->advance(), new_rows->advance()) {
    if (!old_rows->is_valid() || !new_rows->is_valid() ||
        new_rows->get_value().lsn > view_.snapshot->lsn) {
      throw_concurrent_write("update");
    }
    runtime::yield_if_due();
  }
}

void Transaction::build_index(const catalog::Table& table, const catalog::Index& index) {
  check_writable("CREATE INDEX");
  // Later statements read the new index together with the snapshot's rows.
  if (is_snapshot_fixed_) {
    check_table_unchanged(table);
  }
  const auto scan = open_latest_scan(table);
  for (TableRow row; scan->read_row(row);) {
    workspace_->spill_if_due();
    const IndexEntry entry =
        make_index_entry(table, index, row.values, row.key, options_.index_evaluator);
    check_key_size(entry.key, {row.key});
    if (!add_index_entry(entry)) {
      throw_unique_violation(*this, table, index, row.values, /*is_index_build=*/true);
    }
  }
}

std::optional<std::string> Transaction::backfill_index(const catalog::Table& table,
                                                       const catalog::Index& index,
                                                       const std::string& first_key,
                                                       bool skips_conflicts) {
  get_primary_state().wait_while_backlogged();
  get_workspace().begin_backfill();
  const auto scan = open_latest_scan(table, {.first_key = first_key});
  size_t row_count = 0;
  for (TableRow row; scan->read_row(row); ++row_count) {
    // Only the first row waits, so that no writer waits behind this transaction for another one.
    const bool should_wait = row_count == 0;
    const bool is_full = row_count == kMaxChunkEntryCount ||
                         workspace_->get_write_set().get_memory_size() >= 4 * kMaxChunkSize;
    const auto locked =
        is_full ? std::nullopt : try_lock_key(row.key, should_wait, RowLockMode::kShare);
    if (!locked) {
      return row.key;
    }
    if (!locked->value) {
      continue;
    }
    table.decode_row(*locked->value, row.values);
    IndexEvaluator* evaluator = options_.index_evaluator;
    const IndexEntry entry =
        skips_conflicts ? try_make_index_entry(table, index, row.values, row.key, evaluator)
                              .value_or(IndexEntry())
                        : make_index_entry(table, index, row.values, row.key, evaluator);
    if (entry.is_unique()) {
      const auto locked_entry = try_lock_key(entry.key, /*should_wait=*/false);
      if (!locked_entry) {
        if (should_wait) {
          release_lock(locked->new_lock);
          release_lock(lock_key(entry.key).new_lock);
        }
        return row.key;
      }
      if (locked_entry->value == entry.value) {
        continue;
      }
    }
    if (index.replaced_oid == kInvalidOid) {
      check_key_size(entry.key, {row.key});
    }
    if (!add_index_entry(entry)) {
      if (!skips_conflicts) {
        throw_unique_violation(*this, table, index, row.values, /*is_index_build=*/true);
      }
      primary_state_->get_missing_key_filter().add_key(entry.key);
    }
  }
  return std::nullopt;
}

bool Transaction::verify_index(const catalog::Table& table, const catalog::Index& index) {
  const auto scan = open_scan(table);
  int64_t entry_count = 0;
  std::string value;
  for (TableRow row; scan->read_row(row);) {
    const auto entry =
        try_make_index_entry(table, index, row.values, row.key, options_.index_evaluator);
    if (entry && entry->key.empty()) {
      continue;
    }
    if (!entry || !read_value(database_.store_, *view_.snapshot, entry->key, value) ||
        value != entry->value) {
      return false;
    }
    ++entry_count;
  }
  for (const auto entries =
           create_iterator(database_.store_, *view_.snapshot, make_key_range(table, {&index}));
       entries->is_valid(); entries->advance()) {
    --entry_count;
    runtime::yield_if_due();
  }
  return entry_count == 0;
}

bool Transaction::may_have_outdated_keys(const catalog::Table& table,
                                         const catalog::Index& index) const {
  return index.has_expressions() && index.is_valid &&
         options_.index_evaluator->may_have_outdated_keys(table, index) &&
         committed_catalog_->find_storage_owner(index.storage_id);
}

// Removes the entry of the unique `key` unless its row has that key. The row at `written_row_key`
// has just received it, so an entry that exists already is outdated too.
void Transaction::remove_outdated_entry(const catalog::Table& table, const catalog::Index& index,
                                        std::string_view key, std::string_view written_row_key) {
  if (!may_have_outdated_keys(table, index)) {
    return;
  }
  const LockedKey locked = lock_key(key);
  if (!locked.value) {
    return;
  }
  wait_for_dependencies();
  const std::string row_key = get_indexed_row_key(table, index, key, *locked.value);
  TableRow row;
  if (row_key != written_row_key &&
      open_latest_scan(table, {.first_key = row_key})->read_row(row) && row.key == row_key &&
      make_unique_key(table, index, row.values, options_.index_evaluator) == key) {
    release_lock(locked.new_lock);
  } else {
    remove_index_entry({std::string(key), std::string(*locked.value)});
  }
}

// Ignores this transaction's writes, which it can roll back. No later write adds a missing key.
void Transaction::collect_missing_keys(const catalog::Table& table, const catalog::Index& index) {
  MissingKeyFilter& filter = primary_state_->get_missing_key_filter();
  const SnapshotPtr snapshot = database_.get_snapshot();
  RowValues values;
  std::string value;
  for (const auto rows = create_iterator(database_.store_, *snapshot, make_key_range(table, {}));
       rows->is_valid(); rows->advance()) {
    table.decode_row(rows->get_value().bytes, values);
    const auto entry =
        try_make_index_entry(table, index, values, rows->get_key(), options_.index_evaluator);
    if (entry && entry->is_unique() &&
        (!read_value(database_.store_, *snapshot, entry->key, value) || value != entry->value)) {
      filter.add_key(entry->key);
    }
    runtime::yield_if_due();
  }
  filter.mark_index_scanned(index.storage_id);
}

// If a row has the unique `key` although `index` lacks its entry, returns that entry's value. The
// caller must hold the lock of `key`, which each writer that adds or removes such a row takes too.
std::optional<std::string> Transaction::find_missing_entry_value(const catalog::Table& table,
                                                                 const catalog::Index& index,
                                                                 std::string_view key,
                                                                 std::string_view ignored_row_key) {
  const MissingKeyFilter& filter = primary_state_->get_missing_key_filter();
  if (index.replaced_oid == kInvalidOid) {
    if (!may_have_outdated_keys(table, index)) {
      return std::nullopt;
    }
    if (!filter.is_index_scanned(index.storage_id)) {
      collect_missing_keys(table, index);
    }
  }
  if (!filter.may_contain_key(key)) {
    return std::nullopt;
  }
  wait_for_dependencies();
  const auto scan = open_latest_scan(table);
  for (TableRow row; scan->read_row(row);) {
    const auto entry =
        try_make_index_entry(table, index, row.values, row.key, options_.index_evaluator);
    if (entry && entry->key == key && row.key != ignored_row_key) {
      return entry->value;
    }
  }
  return std::nullopt;
}

void Transaction::rewrite_table(const catalog::Table& old_table, const catalog::Table& new_table,
                                const std::function<void(RowValues&)>& convert_row) {
  check_writable("ALTER TABLE");
  const auto scan = open_latest_scan(old_table);
  RowValues values;
  for (TableRow row; scan->read_row(row);) {
    values = row.values;
    convert_row(values);
    add_row(new_table, values, &old_table, &row);
  }
  view_.write_count = workspace_->get_write_set().get_write_count();
}

}  // namespace walshift::transaction
