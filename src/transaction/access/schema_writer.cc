#include "transaction/access/schema_writer.h"

#include "transaction/bulk/index_loader.h"
#include "transaction/bulk/table_loader.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/inverted_index.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/temporary_tables.h"

namespace walshift::transaction {

void SchemaWriter::prepare_change(std::string_view command) {
  context_.check_writable(command);
  reserver_.write_reserved_rows(RowLockMode::kNoKeyUpdate);
}

Oid SchemaWriter::allocate_oid() {
  context_.check_writable("a schema change");
  return static_cast<Oid>(
      context_.get_primary_state().get_counters().allocate_value(get_oid_sequence()));
}

void SchemaWriter::change_catalog(std::span<const catalog::Change> changes) {
  prepare_change("a schema change");
  // A statement changes one object per call.
  if (changes.size() == 1 &&
      TemporaryTables::is_temporary_change(changes[0], *visibility_.get_catalog())) {
    context_.get_write_state();  // Without it, rollback_to_savepoint keeps catalog changes.
    std::shared_ptr<TemporaryTables>& tables = context_.get_options().temporary_tables;
    if (tables == nullptr) {
      tables = std::make_shared<TemporaryTables>(context_.get_database());
    }
    tables->register_change(changes[0]);
    return visibility_.add_catalog_changes(changes);
  }
  std::string encoded;
  ByteWriter writer(encoded);
  catalog::encode_changes(changes, context_.get_database().get_cluster_version(), writer);
  context_.get_write_state().add_keyless_write(EntryType::kCatalogChange, encoded);
  visibility_.add_catalog_changes(changes);
}

void SchemaWriter::log_truncation(const Truncation& truncation) {
  prepare_change("TRUNCATE TABLE");
  publications_.track_publications();
  context_.get_write_state().add_keyless_write(EntryType::kTruncate, encode_truncation(truncation));
}

// Throws 40001 unless the snapshot has the newest version of each row of `table`.
void SchemaWriter::check_table_unchanged(const catalog::Table& table) {
  const storage::KeyRange range = make_key_range(table, {});
  const Database& database = context_.get_database();
  const SnapshotPtr newest_snapshot = database.get_snapshot();
  const auto old_rows =
      create_iterator(database.get_store(), *visibility_.get_view().snapshot, range);
  const auto new_rows = create_iterator(database.get_store(), *newest_snapshot, range);
  for (; old_rows->is_valid() || new_rows->is_valid(); old_rows->advance(), new_rows->advance()) {
    if (!old_rows->is_valid() || !new_rows->is_valid() ||
        !visibility_.get_view().snapshot->includes_version(new_rows->get_value().lsn)) {
      throw_concurrent_write("update");
    }
    runtime::yield_if_due();
  }
}

void SchemaWriter::build_index(const catalog::Table& table, const catalog::Index& index,
                               BuildProgress& progress) {
  prepare_change("CREATE INDEX");
  if (table.is_temporary()) {
    context_.find_temporary_tables()->register_storage(index.storage_id);
  }
  // Later statements read the new index together with the snapshot's rows.
  if (visibility_.is_snapshot_fixed()) {
    check_table_unchanged(table);
  } else if (IndexLoader::is_worthwhile(context_, table)) {
    visibility_.wait_for_dependencies();
    IndexLoader(context_, visibility_, reader_, table, index,
                context_.get_database().get_snapshot(), progress)
        .load_index();
    return visibility_.begin_statement();
  }
  progress.begin_phase(BuildPhase::kScanning);
  const auto scan = reader_.open_latest_scan(table);
  for (TableRow row; scan->read_row(row); ++progress.done_count) {
    context_.get_write_state().spill_if_due();
    IndexEvaluator* evaluator = context_.get_options().index_evaluator;
    visit_index_entries(table, index, row.values, row.key, evaluator, [&](const IndexEntry& entry) {
      check_key_size(entry.key, {row.key});
      if (!writer_.add_index_entry(entry)) {
        throw_unique_violation(*visibility_.get_catalog(), evaluator, table, index, row.values,
                               /*is_index_build=*/true);
      }
    });
  }
}

void SchemaWriter::load_index(const catalog::Table& table, const catalog::Index& index,
                              BuildProgress& progress) {
  IndexLoader(context_, visibility_, reader_, table, index, visibility_.prepare_read().snapshot,
              progress)
      .load_index();
}

void SchemaWriter::begin_build_step() {
  // Before it locks rows. Few steps of a build run at a time, so they need no ticket.
  context_.get_primary_state().admit_write(kMaxChunkSize, kMaxChunkEntryCount);
  context_.get_write_state().begin_backfill();
}

bool SchemaWriter::is_step_full(size_t row_count) {
  return row_count == kMaxChunkEntryCount ||
         context_.get_write_state().get_write_set().get_memory_size() >= 4 * kMaxChunkSize;
}

// These return nullopt if the key is locked. Only the first row of a step may wait, so that no
// writer waits behind this transaction for another one.
std::optional<LockedKey> SchemaWriter::try_lock_step_row(std::string_view key, bool should_wait) {
  return keys_.try_lock_key(key, should_wait, RowLockMode::kShare);
}

std::optional<LockedKey> SchemaWriter::try_lock_step_entry(const IndexEntry& entry,
                                                           const LockedKey& row, bool should_wait) {
  auto locked = keys_.try_lock_key(entry.key, /*should_wait=*/false);
  if (!locked && should_wait) {
    keys_.release_lock(row.new_lock);
    keys_.release_lock(keys_.lock_key(entry.key).new_lock);
  }
  return locked;
}

std::optional<std::string> SchemaWriter::merge_change_log(const catalog::Table& table,
                                                          const catalog::Index& index,
                                                          const storage::KeyRange& range,
                                                          bool skips_locked_rows,
                                                          BuildProgress& progress) {
  begin_build_step();
  IndexEvaluator* evaluator = context_.get_options().index_evaluator;
  WriteState& write_state = context_.get_write_state();
  const SnapshotPtr snapshot = visibility_.prepare_read().snapshot;
  size_t row_count = 0;
  for (const auto log = create_iterator(context_.get_database().get_store(), *snapshot, range);
       log->is_valid(); log->advance(), ++row_count) {
    runtime::yield_if_due();
    if (is_step_full(row_count)) {
      return std::string(log->get_key());
    }
    const IndexEntry entry = decode_log_entry(index, log->get_key(), log->get_value().bytes);
    const std::string row_key = get_indexed_row_key(table, index, entry.key, entry.value);
    const bool should_wait = row_count == 0 && !skips_locked_rows;
    const auto row = try_lock_step_row(row_key, should_wait);
    const auto stored = row && entry.is_unique() ? try_lock_step_entry(entry, *row, should_wait)
                                                 : std::optional(LockedKey());
    if (!row || !stored) {
      if (skips_locked_rows) {
        continue;
      }
      return std::string(log->get_key());
    }
    ++progress.done_count;
    const RowValues values = row->value ? keys_.decode_locked_row(table, *row).values : RowValues();
    bool has_entry = false;
    if (row->value) {
      visit_index_entries(table, index, values, row_key, evaluator,
                          [&](const IndexEntry& row_entry) { has_entry |= row_entry == entry; });
    }
    if (!has_entry) {
      writer_.remove_index_entry(index, entry);
    } else if (stored->value != entry.value &&
               !writer_.add_new_index_key(table, index, entry, row_key)) {
      throw_unique_violation(*visibility_.get_catalog(), evaluator, table, index, values,
                             /*is_index_build=*/true);
    }
    write_state.get_write_set().add_write({.type = EntryType::kErase,
                                           .key = write_state.copy_bytes(log->get_key()),
                                           .old_value = write_state.copy_bytes(entry.value)});
  }
  return std::nullopt;
}

std::optional<std::string> SchemaWriter::backfill_index(const catalog::Table& table,
                                                        const catalog::Index& index,
                                                        const std::string& first_key,
                                                        bool skips_conflicts) {
  begin_build_step();
  IndexEvaluator* evaluator = context_.get_options().index_evaluator;
  const auto scan = reader_.open_latest_scan(table, {.first_key = first_key});
  size_t row_count = 0;
  for (TableRow row; scan->read_row(row); ++row_count) {
    const auto locked =
        is_step_full(row_count) ? std::nullopt : try_lock_step_row(row.key, row_count == 0);
    if (!locked) {
      return row.key;
    }
    if (!locked->value) {
      continue;
    }
    row.values = keys_.decode_locked_row(table, *locked).values;
    if (index.is_inverted()) {
      visit_index_entries(table, index, row.values, row.key, evaluator,
                          [&](const IndexEntry& entry) { writer_.add_index_entry(entry); });
      continue;
    }
    const IndexEntry entry =
        skips_conflicts ? try_make_index_entry(table, index, row.values, row.key, evaluator)
                              .value_or(IndexEntry())
                        : make_index_entry(table, index, row.values, row.key, evaluator);
    if (entry.is_unique()) {
      const auto locked_entry = try_lock_step_entry(entry, *locked, row_count == 0);
      if (!locked_entry) {
        return row.key;
      }
      if (locked_entry->value == entry.value) {
        continue;
      }
    }
    if (index.replaced_oid == kInvalidOid) {
      check_key_size(entry.key, {row.key});
    }
    if (!writer_.add_index_entry(entry)) {
      if (!skips_conflicts) {
        throw_unique_violation(*visibility_.get_catalog(), evaluator, table, index, row.values,
                               /*is_index_build=*/true);
      }
      context_.get_primary_state().get_missing_key_filter().add_key(entry.key);
    }
  }
  return std::nullopt;
}

bool SchemaWriter::verify_index(const catalog::Table& table, const catalog::Index& index) {
  const auto scan = reader_.open_scan(table);
  const storage::Store& store = context_.get_database().get_store();
  const Snapshot& snapshot = *visibility_.get_view().snapshot;
  int64_t entry_count = 0;
  std::string value;
  for (TableRow row; scan->read_row(row);) {
    const auto entry = try_make_index_entry(table, index, row.values, row.key,
                                            context_.get_options().index_evaluator);
    if (entry && entry->key.empty()) {
      continue;
    }
    if (!entry || !read_value(store, snapshot, entry->key, value) || value != entry->value) {
      return false;
    }
    ++entry_count;
  }
  for (const auto entries = create_iterator(store, snapshot, make_key_range(table, {&index}));
       entries->is_valid(); entries->advance()) {
    --entry_count;
    runtime::yield_if_due();
  }
  return entry_count == 0;
}

void SchemaWriter::rewrite_table(const TableRewrite& rewrite) {
  prepare_change("ALTER TABLE");
  const auto& [old_table, new_table, convert_row, keeps_row_order] = rewrite;
  if (new_table.is_temporary()) {
    context_.find_temporary_tables()->register_storage(new_table);
  }
  if (!visibility_.is_snapshot_fixed() && IndexLoader::is_worthwhile(context_, old_table)) {
    return TableLoader(context_, visibility_, reader_, rewrite).load_table();
  }
  const auto scan = reader_.open_latest_scan(old_table);
  RowValues values;
  for (TableRow row; scan->read_row(row);) {
    values = row.values;
    convert_row(values);
    writer_.add_row(new_table, values, &old_table, &row);
  }
  StatementView view = visibility_.get_view();
  view.write_count = context_.get_write_state().get_write_set().get_write_count();
  view.temporary_write_count = context_.get_temporary_write_count();
  visibility_.restore_view(std::move(view));
}

}  // namespace walshift::transaction
