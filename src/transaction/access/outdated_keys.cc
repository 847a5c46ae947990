#include "transaction/access/outdated_keys.h"

#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {

bool OutdatedKeyResolver::may_have_outdated_keys(const catalog::Table& table,
                                                 const catalog::Index& index) const {
  return index.has_expressions() && index.is_valid &&
         context_.get_options().index_evaluator->may_have_outdated_keys(table, index) &&
         visibility_.get_committed_catalog()->find_storage_owner(index.storage_id);
}

void OutdatedKeyResolver::remove_outdated_entry(const catalog::Table& table,
                                                const catalog::Index& index, std::string_view key,
                                                std::string_view written_row_key) {
  if (index.build_state != catalog::BuildState::kMerging && !may_have_outdated_keys(table, index)) {
    return;
  }
  const LockedKey locked = keys_.lock_key(key);
  if (!locked.value) {
    return;
  }
  visibility_.wait_for_dependencies();
  const std::string row_key = get_indexed_row_key(table, index, key, *locked.value);
  TableRow row;
  if (row_key != written_row_key &&
      reader_.open_latest_scan(table, {.first_key = row_key})->read_row(row) &&
      row.key == row_key &&
      make_unique_key(table, index, row.values, context_.get_options().index_evaluator) == key) {
    keys_.release_lock(locked.new_lock);
  } else {
    context_.get_write_state().get_write_set().add_write(
        {.type = EntryType::kErase, .key = locked.key, .old_value = locked.value});
  }
}

// Ignores this transaction's writes, which it can roll back. No later write adds a missing key.
void OutdatedKeyResolver::collect_missing_keys(const catalog::Table& table,
                                               const catalog::Index& index) {
  MissingKeyFilter& filter = context_.get_primary_state().get_missing_key_filter();
  const Database& database = context_.get_database();
  const SnapshotPtr snapshot = database.get_snapshot();
  const auto scan = reader_.open_snapshot_scan(table, snapshot);
  std::string value;
  for (TableRow row; scan->read_row(row);) {
    const auto entry = try_make_index_entry(table, index, row.values, row.key,
                                            context_.get_options().index_evaluator);
    if (entry && entry->is_unique() &&
        (!read_value(database.get_store(), *snapshot, entry->key, value) ||
         value != entry->value)) {
      filter.add_key(entry->key);
    }
  }
  filter.mark_index_scanned(index.storage_id);
}

std::optional<std::string> OutdatedKeyResolver::find_missing_entry_value(
    const catalog::Table& table, const catalog::Index& index, std::string_view key,
    std::string_view ignored_row_key) {
  const MissingKeyFilter& filter = context_.get_primary_state().get_missing_key_filter();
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
  visibility_.wait_for_dependencies();
  const auto scan = reader_.open_latest_scan(table);
  for (TableRow row; scan->read_row(row);) {
    const auto entry = try_make_index_entry(table, index, row.values, row.key,
                                            context_.get_options().index_evaluator);
    if (entry && entry->key == key && row.key != ignored_row_key) {
      return entry->value;
    }
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
