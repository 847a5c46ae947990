#include "decoding/backfill_tracker.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "decoding/table_selection.h"
#include "transaction/keys.h"
#include "transaction/record/chunk_reader.h"

namespace walshift::decoding {
namespace {

using slot::BackfillAction;
using slot::BackfillMode;
using slot::TableCopy;
using transaction::EntryType;

void assign_copy(slot::BackfillState& state, Oid table_oid, std::optional<TableCopy> copy) {
  if (copy) {
    state.tables[table_oid] = *std::move(copy);
  } else {
    state.tables.erase(table_oid);
  }
}

}  // namespace

BackfillTracker::BackfillTracker(const slot::Slot& slot, const catalog::History& history)
    : history_(history),
      slot_(slot),
      state_(slot.backfill),
      pending_count_(std::ranges::count_if(
          state_.tables, [](const auto& entry) { return !entry.second.is_deselected; })),
      confirmed_state_(state_) {}

std::optional<slot::Command> BackfillTracker::read_request(const wal::Record& record) const {
  if (record.type != wal::RecordType::kSlot || !slot::is_backfill_command(record.payload)) {
    return std::nullopt;
  }
  slot::Command command = slot::decode_command(record.payload);
  return is_backfill_addressee(slot_, command, record.end_lsn) ? std::optional(std::move(command))
                                                               : std::nullopt;
}

BackfillTracker::Output BackfillTracker::apply_request(const slot::BackfillRequest& request,
                                                       Lsn end_lsn) {
  record_end_lsn_ = end_lsn;
  const catalog::CatalogPtr catalog = history_.get_catalog_at(end_lsn);
  if (request.action != BackfillAction::kResync) {
    const bool is_chunk = request.action == BackfillAction::kChunk;
    Output output{.chunk = is_chunk ? apply_chunk(request, *catalog) : std::nullopt};
    const bool is_applied =
        is_chunk ? output.chunk.has_value() : start_backfill(request.selection, *catalog);
    ++request_count_;
    ignored_request_count_ += is_applied ? 0 : 1;
    return output;
  }
  const catalog::Table* table = catalog->find_table(request.table_oid);
  if (table == nullptr || state_.mode == BackfillMode::kWaiting) {
    return {};
  }
  const std::vector<Oid> oids =
      TableSelection(state_.selection, *catalog).list_selected_leaves(table->oid);
  if (oids.empty()) {
    return {};
  }
  if (state_.mode == BackfillMode::kNone) {
    set_mode(BackfillMode::kManual);
  }
  restarted_oids_.insert(oids.begin(), oids.end());
  return {.truncated_oids = finish_transaction(*catalog)};
}

bool BackfillTracker::start_backfill(const slot::SelectionOptions& selection,
                                     const catalog::Catalog& catalog) {
  if (state_.mode != BackfillMode::kWaiting) {
    return false;
  }
  set_mode(BackfillMode::kAutomatic);
  state_.selection = selection;
  const TableSelection tables(selection, catalog);
  for (const auto& [oid, table] : catalog.list_tables()) {
    if (tables.contains(*table)) {
      set_copy(oid, TableCopy());
    }
  }
  return true;
}

// A request races with rewrites, resyncs and the requests of an earlier stream.
std::optional<BackfillTracker::Chunk> BackfillTracker::apply_chunk(
    const slot::BackfillRequest& request, const catalog::Catalog& catalog) {
  const TableCopy* copy = find_copy(request.table_oid);
  if (copy == nullptr || copy->is_deselected || copy->next_key != request.first_key ||
      catalog.find_table(request.table_oid)->storage_id != request.storage_id) {
    return std::nullopt;
  }
  Chunk chunk{request, copy->stale_end_key};
  end_chunk(chunk, chunk.end_key);
  return chunk;
}

void BackfillTracker::end_chunk(const Chunk& chunk, std::string_view next_key) {
  const TableCopy copy{.next_key = std::string(next_key),
                       .stale_end_key = next_key < chunk.stale_end_key ? chunk.stale_end_key : ""};
  set_copy(chunk.table_oid, next_key.empty() ? std::nullopt : std::optional(copy));
}

void BackfillTracker::apply_catalog_changes(const catalog::Catalog& old_catalog,
                                            const catalog::Catalog& catalog,
                                            std::span<const catalog::Change> changes) {
  if (state_.mode != BackfillMode::kAutomatic && state_.tables.empty()) {
    return;
  }
  // In the mode kManual, both have all tables.
  const TableSelection old_selection(state_.selection, old_catalog);
  const TableSelection selection(state_.selection, catalog);
  for (const Oid oid : list_affected_oids(old_catalog, catalog, changes)) {
    if (state_.mode == BackfillMode::kAutomatic || state_.tables.contains(oid)) {
      compare_table(oid, old_selection, old_catalog.find_table(oid), selection,
                    catalog.find_table(oid));
    }
  }
}

void BackfillTracker::compare_table(Oid table_oid, const TableSelection& old_selection,
                                    const catalog::Table* old_table,
                                    const TableSelection& selection, const catalog::Table* table) {
  if (old_table == nullptr) {
    return;  // A new table is empty, so its changes are all that the consumer needs.
  }
  const bool was_selected = old_selection.contains(*old_table);
  if (table == nullptr || !selection.contains(*table)) {
    restarted_oids_.erase(table_oid);
    if (table == nullptr || (was_selected && !has_delivered_rows(table_oid))) {
      set_copy(table_oid, std::nullopt);
    } else if (was_selected) {
      set_copy(table_oid, TableCopy{.is_deselected = true});
    }
  } else if ((!was_selected && find_copy(table_oid) == nullptr) ||
             selection.has_attached_rows(*table, old_selection, *old_table)) {
    restarted_oids_.erase(table_oid);
    set_copy(table_oid, TableCopy());
  } else if (has_delivered_rows(table_oid) &&
             (!was_selected || table->storage_id != old_table->storage_id ||
              !selection.has_same_contents(*table, old_selection, *old_table))) {
    restarted_oids_.insert(table_oid);
  } else if (has_delivered_rows(table_oid) && state_.mode == BackfillMode::kAutomatic) {
    refresh_rows(selection, *table, *old_table);
  }
}

// Adding a column with a default is the usual online change, so the consumer should keep its rows.
void BackfillTracker::refresh_rows(const TableSelection& selection, const catalog::Table& table,
                                   const catalog::Table& old_table) {
  const TableCopy* copy = find_copy(table.oid);
  const bool has_added_values = selection.has_added_values(table, old_table);
  if (!has_added_values && (copy == nullptr || copy->stale_end_key.empty())) {
    return;
  }
  if (!selection.can_update_rows(table, old_table)) {
    restarted_oids_.insert(table.oid);
  } else if (has_added_values) {
    set_copy(
        table.oid,
        TableCopy{.stale_end_key = copy != nullptr
                                       ? std::max(copy->next_key, copy->stale_end_key)
                                       : storage::get_prefix_end(
                                             transaction::make_storage_prefix(table.storage_id))});
  }
}

// The entry of a truncation follows the catalog change that replaces the storage.
void BackfillTracker::apply_truncation(const transaction::Truncation& truncation,
                                       const catalog::Catalog& catalog) {
  if (restarted_oids_.empty() && state_.tables.empty()) {
    return;
  }
  const TableSelection selection(state_.selection, catalog);
  for (const Oid oid : truncation.table_oids) {
    // The consumer is not told about a partition that is published through another table.
    if (const Oid published_oid = selection.get_published_table(*catalog.find_table(oid)).oid;
        published_oid != oid && !absl::c_linear_search(truncation.table_oids, published_oid)) {
      continue;
    }
    const TableCopy* copy = find_copy(oid);
    if (restarted_oids_.erase(oid) != 0 || (copy != nullptr && !copy->is_deselected)) {
      set_copy(oid, std::nullopt);
    }
  }
}

// Returns the table that the consumer empties in place of `table`. Without the publications, that
// can be any above it.
const catalog::Table& BackfillTracker::get_truncated_table(const catalog::Table& table,
                                                           const TableSelection& selection,
                                                           const catalog::Catalog& catalog) const {
  return state_.mode == BackfillMode::kAutomatic ? selection.get_published_table(table)
                                                 : *catalog.list_lineage(table).back();
}

// A subscriber refuses to truncate a table without those that reference it.
std::vector<Oid> BackfillTracker::finish_transaction(const catalog::Catalog& catalog) {
  if (restarted_oids_.empty()) {
    return {};
  }
  const TableSelection selection(state_.selection, catalog);
  std::vector<Oid> oids(restarted_oids_.begin(), restarted_oids_.end());
  std::set<Oid> added_oids;
  const auto add_table = [&](Oid table_oid) {
    if (added_oids.insert(table_oid).second) {
      std::ranges::copy_if(selection.list_selected_leaves(table_oid), std::back_inserter(oids),
                           [&](Oid oid) { return restarted_oids_.insert(oid).second; });
    }
  };
  for (size_t index = 0; index < oids.size(); ++index) {
    const catalog::Table& table = *catalog.find_table(oids[index]);
    set_copy(table.oid, TableCopy());
    add_table(get_truncated_table(table, selection, catalog).oid);
    for (const Oid child_oid : table.child_oids) {
      if (const catalog::Table* child = catalog.find_table(child_oid);
          child != nullptr &&
          absl::c_any_of(catalog.list_lineage(table), [&](const catalog::Table* parent) {
            return child->has_foreign_key_to(parent->oid);
          })) {
        add_table(child_oid);
      }
    }
  }
  restarted_oids_.clear();
  return oids;
}

void BackfillTracker::skip_transaction(const wal::Record& record, const wal::Wal& wal,
                                       wal::ReadLimiter* limiter) {
  if (state_.mode == BackfillMode::kNone || transaction::read_commit_header(record).xid == 0) {
    return;
  }
  catalog::CatalogPtr catalog = history_.get_catalog_at(record.start_lsn);
  if (catalog == history_.get_catalog_at(record.end_lsn)) {
    return;
  }
  begin_transaction(record.end_lsn);
  const auto apply_entries = [&](auto&& reader) {
    while (const std::optional<transaction::Entry> entry = reader.read_entry()) {
      if (entry->type == EntryType::kCatalogChange) {
        ByteReader encoded(entry->value);
        const std::vector<catalog::Change> changes = catalog::decode_changes(encoded);
        const catalog::CatalogPtr old_catalog =
            std::exchange(catalog, catalog->apply_changes(changes));
        apply_catalog_changes(*old_catalog, *catalog, changes);
      } else if (entry->type == EntryType::kTruncate) {
        apply_truncation(transaction::decode_truncation(entry->value), *catalog);
      }
    }
  };
  if (record.type == wal::RecordType::kCommit) {
    apply_entries(transaction::ChunkReader(wal, record, limiter));
  } else {
    apply_entries(transaction::CommitRecordReader(record.payload, /*is_rich=*/true));
  }
  finish_transaction(*catalog);
}

bool BackfillTracker::is_key_copied(Oid table_oid, std::string_view key) const {
  if (state_.mode == BackfillMode::kWaiting || restarted_oids_.contains(table_oid)) {
    return false;
  }
  const TableCopy* copy = find_copy(table_oid);
  return copy == nullptr || key < copy->next_key || key < copy->stale_end_key;
}

const slot::BackfillState& BackfillTracker::confirm_state(Lsn lsn) {
  if (mode_lsn_ <= lsn) {
    mode_lsn_ = kMaxLsn;
    confirmed_state_.mode = state_.mode;
    confirmed_state_.selection = state_.selection;
  }
  for (; !unconfirmed_updates_.empty() && unconfirmed_updates_.front().lsn <= lsn;
       unconfirmed_updates_.pop_front()) {
    Update& update = unconfirmed_updates_.front();
    assign_copy(confirmed_state_, update.table_oid, std::move(update.copy));
  }
  return confirmed_state_;
}

const TableCopy* BackfillTracker::find_copy(Oid table_oid) const {
  const auto entry = state_.tables.find(table_oid);
  return entry == state_.tables.end() ? nullptr : &entry->second;
}

// For a table that is selected, or deselected.
bool BackfillTracker::has_delivered_rows(Oid table_oid) const {
  const TableCopy* copy = find_copy(table_oid);
  return copy == nullptr || *copy != TableCopy();
}

void BackfillTracker::set_copy(Oid table_oid, std::optional<TableCopy> copy) {
  const TableCopy* old_copy = find_copy(table_oid);
  if (old_copy == nullptr && !copy) {
    return;
  }
  pending_count_ -= old_copy != nullptr && !old_copy->is_deselected ? 1 : 0;
  pending_count_ += copy && !copy->is_deselected ? 1 : 0;
  unconfirmed_updates_.push_back({record_end_lsn_, table_oid, copy});
  assign_copy(state_, table_oid, std::move(copy));
}

void BackfillTracker::set_mode(BackfillMode mode) {
  state_.mode = mode;
  mode_lsn_ = record_end_lsn_;
}

}  // namespace walshift::decoding
