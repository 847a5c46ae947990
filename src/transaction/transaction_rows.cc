// Inserts, updates and deletes, with their index entries.

#include <algorithm>

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "types/row_codec.h"

namespace walshift::transaction {
namespace {

constexpr size_t kMaxKeySize = size_t{64} << 10;

bool is_too_long(std::string_view key) { return key.size() > kMaxKeySize; }

bool has_changed_inputs(const catalog::Index& index, const RowValues& old_values,
                        const RowValues& new_values) {
  const auto has_changed = [&](catalog::AttributeNumber number) {
    return number != 0 && old_values[number - 1] != new_values[number - 1];
  };
  return std::ranges::any_of(index.columns, has_changed) ||
         std::ranges::any_of(index.expression_columns, has_changed);
}

std::string_view encode_row(Workspace& workspace, const RowValues& values) {
  std::string& buffer = workspace.get_value_buffer();
  buffer.clear();
  types::append_row(buffer, values);
  return workspace.copy_bytes(buffer);
}

}  // namespace

// The store keeps some keys in memory, and copies them many times. Earlier releases had no limit,
// so `key` is exempt if one of the `stored_keys` of its row exceeds it too.
void Transaction::check_key_size(std::string_view key,
                                 std::initializer_list<std::string_view> stored_keys) {
  if (is_too_long(key) && std::ranges::none_of(stored_keys, is_too_long)) {
    throw Error(sql_state::kProgramLimitExceeded, "index row size {} exceeds maximum {}",
                key.size(), kMaxKeySize)
        .with_hint("Index a hash or a prefix of the value.");
  }
}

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

// Like add_index_entry, for a key that the row at `row_key` has just received.
bool Transaction::add_new_index_key(const catalog::Table& table, const catalog::Index& index,
                                    const IndexEntry& entry, std::string_view row_key) {
  if (!entry.is_unique()) {
    return add_index_entry(entry);
  }
  remove_outdated_entry(table, index, entry.key, row_key);
  return add_index_entry(entry) && !find_missing_entry_value(table, index, entry.key, row_key);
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

// Scans the whole index for the entry of a locked row whose key cannot be computed. No pending
// write can have made that entry. The result's key is empty if there is none.
IndexEntry Transaction::search_index_entry(const catalog::Table& table, const catalog::Index& index,
                                           std::string_view row_key) {
  const SnapshotPtr snapshot = database_.get_snapshot();
  for (const auto entries =
           create_iterator(database_.store_, *snapshot, make_key_range(table, {&index}));
       entries->is_valid(); entries->advance()) {
    IndexEntry entry{std::string(entries->get_key()), std::string(entries->get_value().bytes)};
    if (get_indexed_row_key(table, index, entry.key, entry.value) == row_key) {
      return entry;
    }
    runtime::yield_if_due();
  }
  return {};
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

// `old_table` and `old_row` are set for a rewrite.
void Transaction::add_row(const catalog::Table& table, const RowValues& values,
                          const catalog::Table* old_table, const TableRow* old_row) {
  get_workspace().spill_if_due();
  const bool is_rewrite = old_table != nullptr;
  const auto make_old_key = [&](const catalog::Index& index) -> std::string {
    const catalog::Index* old_index = is_rewrite ? old_table->find_index(index.oid) : nullptr;
    if (old_index == nullptr) {
      return {};
    }
    if (is_primary_key(*old_index)) {
      return old_row->key;
    }
    const auto entry = try_make_index_entry(*old_table, *old_index, old_row->values, old_row->key,
                                            options_.index_evaluator);
    return entry ? entry->key : "";
  };
  const LockedKey locked = table.primary_key
                               ? lock_new_key(make_index_key(table, *table.primary_key, values))
                               : allocate_row_id_key(table);
  if (table.primary_key && is_too_long(locked.key)) {
    check_key_size(locked.key, {make_old_key(*table.primary_key)});
  }
  if (locked.value) {
    throw_unique_violation(*this, table, table.primary_key.value(), values, is_rewrite);
  }
  workspace_->get_write_set().add_write({is_rewrite ? EntryType::kPut : EntryType::kInsert,
                                         table.oid, locked.key, encode_row(*workspace_, values)});
  for (const catalog::Index& index : table.indexes) {
    const IndexEntry entry =
        make_index_entry(table, index, values, locked.key, options_.index_evaluator);
    if (is_too_long(entry.key)) {
      check_key_size(entry.key, {locked.key, make_old_key(index)});
    }
    if (!add_new_index_key(table, index, entry, locked.key)) {
      throw_unique_violation(*this, table, index, values, is_rewrite);
    }
  }
}

void Transaction::insert_row(const catalog::Table& table, const RowValues& values) {
  check_writable("INSERT");
  track_publications();
  add_row(table, values, /*old_table=*/nullptr, /*old_row=*/nullptr);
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
      return is_referenceable(index) && has_changed_inputs(index, row.values, new_values);
    };
    if ((table.primary_key && has_changed_image(*table.primary_key)) ||
        std::ranges::any_of(table.indexes, has_changed_image)) {
      upgrade_row_lock(row.key);
    }
    write_set.add_write({EntryType::kUpdate, table.oid, old.key, new_row, old.value});
  } else {
    check_key_size(new_key, {row.key});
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
    auto old_entry = try_make_index_entry(table, index, row.values, row.key, evaluator);
    if (!old_entry && index.is_valid) {
      if (new_key == row.key && !has_changed_inputs(index, row.values, new_values)) {
        continue;
      }
      old_entry = search_index_entry(table, index, row.key);
    }
    // A row may remain without an entry only under its old key, which the build has yet to reach.
    const auto new_entry = !old_entry && new_key == row.key
                               ? try_make_index_entry(table, index, new_values, new_key, evaluator)
                               : make_index_entry(table, index, new_values, new_key, evaluator);
    if (!new_entry || old_entry == new_entry) {
      continue;
    }
    check_key_size(new_entry->key, {row.key, old_entry ? std::string_view(old_entry->key) : ""});
    if (index.is_unique) {
      reveal_row(row);
    }
    if (is_referenceable(index)) {
      upgrade_row_lock(row.key);
    }
    if (old_entry) {
      remove_index_entry(*old_entry);
    }
    const bool keeps_key = old_entry && old_entry->key == new_entry->key;
    if (keeps_key && new_entry->is_unique()) {
      remove_outdated_entry(table, index, new_entry->key, new_key);
    }
    if (keeps_key ? !add_index_entry(*new_entry)
                  : !add_new_index_key(table, index, *new_entry, new_key)) {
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
    } else if (index.is_valid) {
      remove_index_entry(search_index_entry(table, index, row.key));
    }
  }
}

}  // namespace walshift::transaction
