// Inserts, updates and deletes, with their index entries.

#include <algorithm>

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "types/row_codec.h"

namespace walshift::transaction {
namespace {

// Returns nullopt if `index` is invalid and `values` makes its expressions fail. The build has not
// passed such a row, so the row has no entry. Errors that a retry could avoid are rethrown.
std::optional<IndexEntry> try_make_index_entry(const catalog::Table& table,
                                               const catalog::Index& index, const RowValues& values,
                                               std::string_view row_key,
                                               IndexEvaluator* evaluator) {
  try {
    return make_index_entry(table, index, values, row_key, evaluator);
  } catch (const Error& error) {
    const SqlState state = error.get_state();
    const bool is_caused_by_values = state.starts_with(sql_state::kDataException.substr(0, 2)) ||
                                     state == sql_state::kProgramLimitExceeded ||
                                     state == sql_state::kFeatureNotSupported;
    if (index.is_valid || !is_caused_by_values) {
      throw;
    }
    return std::nullopt;
  }
}

std::string_view encode_row(Workspace& workspace, const RowValues& values) {
  std::string& buffer = workspace.get_value_buffer();
  buffer.clear();
  types::append_row(buffer, values);
  return workspace.copy_bytes(buffer);
}

}  // namespace

// Returns false for a duplicate. Only a unique key needs a lock; the row's lock covers the others.
bool Transaction::add_index_entry(const IndexEntry& entry) {
  if (entry.key.empty()) {
    return true;
  }
  Workspace& workspace = get_workspace();
  const LockedKey locked =
      entry.is_unique() ? lock_new_key(entry.key) : LockedKey{workspace.copy_bytes(entry.key)};
  if (locked.value) {
    return false;
  }
  workspace.get_write_set().add_write(
      {.type = EntryType::kPut, .key = locked.key, .value = workspace.copy_bytes(entry.value)});
  return true;
}

void Transaction::remove_index_entry(const IndexEntry& entry) {
  if (entry.key.empty()) {
    return;
  }
  const LockedKey locked =
      entry.is_unique() ? lock_key(entry.key) : LockedKey{workspace_->copy_bytes(entry.key), ""};
  if (locked.value != entry.value) {
    return;  // An invalid index can lack the row, or have its duplicate.
  }
  workspace_->get_write_set().add_write(
      {.type = EntryType::kErase, .key = locked.key, .old_value = locked.value});
}

// A new row id cannot exist or conflict, so it needs no lock and no read. Other transactions find
// the row only after it is applied, or through a unique key, whose pending version needs the row's.
Transaction::LockedKey Transaction::allocate_row_id_key(const catalog::Table& table) {
  const std::string key = make_row_id_key(
      table, get_primary_state().get_counters().allocate_value(get_row_id_sequence()));
  return std::ranges::any_of(table.indexes, &catalog::Index::is_unique)
             ? lock_new_key(key)
             : LockedKey{get_workspace().copy_bytes(key)};
}

void Transaction::add_row(const catalog::Table& table, const RowValues& values, EntryType type) {
  get_workspace().spill_if_due();
  const bool is_rewrite = type == EntryType::kPut;
  const LockedKey locked = table.primary_key
                               ? lock_new_key(make_index_key(table, *table.primary_key, values))
                               : allocate_row_id_key(table);
  if (locked.value) {
    throw_unique_violation(*this, table, table.primary_key.value(), values, is_rewrite);
  }
  workspace_->get_write_set().add_write(
      {type, table.oid, locked.key, encode_row(*workspace_, values)});
  for (const catalog::Index& index : table.indexes) {
    if (!add_index_entry(
            make_index_entry(table, index, values, locked.key, options_.index_evaluator))) {
      throw_unique_violation(*this, table, index, values, is_rewrite);
    }
  }
}

void Transaction::insert_row(const catalog::Table& table, const RowValues& values) {
  check_writable("INSERT");
  track_publications();
  add_row(table, values, EntryType::kInsert);
}

// Returns the key and the value of `row` in the memory of the current write set.
Transaction::LockedKey Transaction::prepare_row_write(const LockedRow& row) {
  workspace_->spill_if_due();
  if (row.write_set == workspace_->share_write_set()) {
    return {row.key, row.encoded_row};
  }
  return {workspace_->copy_bytes(row.key), workspace_->copy_bytes(row.encoded_row)};
}

void Transaction::update_row(const catalog::Table& table, const LockedRow& row,
                             const RowValues& new_values) {
  track_publications(table, catalog::RowOperation::kUpdate);
  const LockedKey old = prepare_row_write(row);
  WriteSet& write_set = workspace_->get_write_set();
  const std::string_view new_row = encode_row(*workspace_, new_values);
  const std::string new_key = table.primary_key
                                  ? make_index_key(table, *table.primary_key, new_values)
                                  : std::string(row.key);
  if (new_key == row.key) {
    // A change from 1 to 1.00 keeps the index key, but runs the referential actions.
    const auto has_changed_image = [&](const catalog::Index& index) {
      return is_referenceable(index) && std::ranges::any_of(index.columns, [&](auto number) {
               return row.values[number - 1] != new_values[number - 1];
             });
    };
    if ((table.primary_key && has_changed_image(*table.primary_key)) ||
        std::ranges::any_of(table.indexes, has_changed_image)) {
      upgrade_row_lock(row.key);
    }
    write_set.add_write({EntryType::kUpdate, table.oid, old.key, new_row, old.value});
  } else {
    reveal_row(row);  // Later statements can test for the new key.
    upgrade_row_lock(row.key);
    const LockedKey locked = lock_key(new_key);
    if (locked.value) {
      throw_unique_violation(*this, table, *table.primary_key, new_values);
    }
    write_set.add_write({.type = EntryType::kErase, .key = old.key, .old_value = old.value});
    write_set.add_write({EntryType::kKeyUpdate, table.oid, locked.key, new_row, old.value});
  }
  for (const catalog::Index& index : table.indexes) {
    IndexEvaluator* evaluator = options_.index_evaluator;
    const auto old_entry = try_make_index_entry(table, index, row.values, row.key, evaluator);
    // A row may remain without an entry only under its old key, which the build has yet to reach.
    const auto new_entry = !old_entry && new_key == row.key
                               ? try_make_index_entry(table, index, new_values, new_key, evaluator)
                               : make_index_entry(table, index, new_values, new_key, evaluator);
    if (!new_entry || old_entry == new_entry) {
      continue;
    }
    if (index.is_unique) {
      reveal_row(row);
    }
    if (is_referenceable(index)) {
      upgrade_row_lock(row.key);
    }
    if (old_entry) {
      remove_index_entry(*old_entry);
    }
    if (!add_index_entry(*new_entry)) {
      throw_unique_violation(*this, table, index, new_values);
    }
  }
}

void Transaction::delete_row(const catalog::Table& table, const LockedRow& row) {
  track_publications(table, catalog::RowOperation::kDelete);
  const LockedKey old = prepare_row_write(row);
  workspace_->get_write_set().add_write(
      {EntryType::kDelete, table.oid, old.key, std::nullopt, old.value});
  for (const catalog::Index& index : table.indexes) {
    if (const auto entry =
            try_make_index_entry(table, index, row.values, row.key, options_.index_evaluator)) {
      remove_index_entry(*entry);
    }
  }
}

}  // namespace walshift::transaction
