#include "transaction/apply/applier.h"

#include "runtime/task.h"
#include "transaction/apply/lost_loads.h"
#include "transaction/keys.h"
#include "transaction/record/commit_record.h"
#include "transaction/value/inline_rows.h"

namespace walshift::transaction {

using storage::MutationType;

Applier::Applier(storage::Store& store, catalog::History& history)
    : store_(store),
      history_(history),
      stored_lsn_(store.get_applied_lsn()),
      values_(store, batch_),
      stager_(store, batch_, values_, notifications_, blocks_) {
  history_.set_change_reader([&store](Lsn lsn) {
    runtime::yield_if_due(runtime::Interrupts::kNone);
    std::string changes;
    return store.read_value(nullptr, make_system_key(SystemKey::kCatalogChanges, lsn), changes)
               ? std::optional(std::move(changes))
               : std::nullopt;
  });
  std::string encoded_history;
  if (store_.read_value(nullptr, make_system_key(SystemKey::kCatalogHistory), encoded_history)) {
    history_.restore(encoded_history);
  }
  catalog_ = history_.get_catalog_at(kMaxLsn);
  const auto iterator =
      store_.create_iterator(nullptr, {make_system_key(SystemKey::kCatalogChanges),
                                       make_system_key(SystemKey::kCatalogChanges, kMaxLsn)});
  for (; iterator->is_valid(); iterator->advance()) {
    const auto [lsn, bytes] = iterator->get_value();
    for (ByteReader reader(bytes); !reader.is_at_end();) {
      catalog_ = catalog_->apply_changes(catalog::decode_changes(reader));
    }
    history_.add_catalog(lsn, catalog_);
    history_.release_catalogs();
    catalog_change_lsns_.push_back(lsn);
  }
}

void Applier::apply_record(const wal::Record& record) {
  const Lsn lsn = record.end_lsn;
  if (lsn <= stored_lsn_) {
    if (record.type == wal::RecordType::kLoad) {
      loads_.redo_record(record.payload, lsn);
    } else if (record.type == wal::RecordType::kChunk) {
      const auto [begin_lsn, entries] = wal::split_chunked_payload(record.payload);
      blocks_.redo_chunk(begin_lsn, entries);
    }
    return;
  }
  xids_.track_record(record);
  switch (record.type) {
    case wal::RecordType::kLeanTransaction:
    case wal::RecordType::kRichTransaction:
    case wal::RecordType::kSequence:
      return apply_entries(record);
    case wal::RecordType::kStatistics:
      return statistics_.apply_record(record.payload, lsn, *catalog_, batch_);
    case wal::RecordType::kLoad:
      return loads_.apply_record(record.payload, *catalog_, lsn);
    case wal::RecordType::kChunk: {
      const auto [begin_lsn, entries] = wal::split_chunked_payload(record.payload);
      return stager_.add_chunk(begin_lsn, entries, *catalog_, lsn);
    }
    case wal::RecordType::kCommit:
      return commit_catalog_changes(
          stager_.commit_transaction(wal::split_chunked_payload(record.payload).begin_lsn, lsn),
          lsn);
    case wal::RecordType::kAbort:
      return stager_.abort_transaction(wal::split_chunked_payload(record.payload).begin_lsn, lsn);
    case wal::RecordType::kTermStart:
      loads_.discard_open_loads(*catalog_, lsn);
      return stager_.abort_open_transactions(lsn);
    default:
      return;
  }
}

void Applier::prepare_history_loss() {
  erase_lost_loads(store_, *catalog_, stored_lsn_);
  blocks_.extend_open_transactions(*catalog_);
}

void Applier::apply_entries(const wal::Record& record) {
  std::string catalog_changes;
  CommitRecordReader reader(record.payload, record.type == wal::RecordType::kRichTransaction);
  while (const std::optional<Entry> entry = reader.read_entry()) {
    if (const auto mutation_type = get_mutation_type(entry->type)) {
      stager_.drain_key(entry->key);
      if (entry->type == EntryType::kUpdate && moves_values_out(entry->old_row, entry->value))
          [[unlikely]] {
        std::string row;
        types::append_patched_row(row, entry->old_row, entry->value);
        batch_.add_mutation({MutationType::kPut, record.end_lsn, entry->key, row});
      } else {
        batch_.add_mutation({*mutation_type, record.end_lsn, entry->key, entry->value});
      }
    } else if (entry->type == EntryType::kCatalogChange) {
      catalog_changes += entry->value;
    } else if (entry->type == EntryType::kNotification) {
      notifications_.add_notification(entry->value, record.end_lsn);
    } else {
      values_.apply_entry(*entry, record.end_lsn);
    }
  }
  values_.finish_commit(record.end_lsn);
  commit_catalog_changes(catalog_changes, record.end_lsn);
}

void Applier::commit_catalog_changes(std::string_view encoded_changes, Lsn lsn) {
  if (encoded_changes.empty()) {
    return;
  }
  for (ByteReader reader(encoded_changes); !reader.is_at_end();) {
    apply_catalog_changes(catalog::decode_changes(reader), lsn);
  }
  batch_.add_mutation(
      {MutationType::kPut, lsn, make_system_key(SystemKey::kCatalogChanges, lsn), encoded_changes});
  history_.add_catalog(lsn, catalog_);
  catalog_change_lsns_.push_back(lsn);
}

void Applier::apply_catalog_changes(std::span<const catalog::Change> changes, Lsn lsn) {
  catalog::CatalogPtr successor = catalog_->apply_changes(changes);
  const auto dropped_ids = catalog_->list_dropped_storage_ids(changes, *successor);
  loads_.end_used_loads(*successor, dropped_ids, lsn);
  for (const catalog::StorageId storage_id : dropped_ids) {
    statistics_.drop_storage(storage_id, lsn, batch_);
    values_.retire_storage(storage_id, lsn);
  }
  for (const catalog::Change& change : changes) {
    const catalog::Sequence* old_sequence = catalog_->find_sequence(change.oid);
    const catalog::Sequence* new_sequence = successor->find_sequence(change.oid);
    if (old_sequence != nullptr &&
        (new_sequence == nullptr || new_sequence->counter_id != old_sequence->counter_id)) {
      batch_.add_mutation({MutationType::kErase, lsn,
                           make_system_key(SystemKey::kCounter, old_sequence->counter_id)});
    }
  }
  catalog_ = std::move(successor);
}

// Folds the stored changes up to `discard_lsn` into the stored base catalog.
void Applier::discard_history(Lsn discard_lsn, Lsn batch_lsn) {
  const size_t discarded_count = std::erase_if(catalog_change_lsns_, [&](Lsn lsn) {
    if (lsn <= discard_lsn) {
      batch_.add_mutation(
          {MutationType::kErase, batch_lsn, make_system_key(SystemKey::kCatalogChanges, lsn)});
    }
    return lsn <= discard_lsn;
  });
  if (discarded_count > 0) {
    history_.discard_before(discard_lsn);
    batch_.add_mutation({MutationType::kPut, batch_lsn, make_system_key(SystemKey::kCatalogHistory),
                         history_.encode(discard_lsn, discard_version_)});
  }
}

bool Applier::write_batch(Lsn lsn) {
  if (lsn <= stored_lsn_) {
    return false;
  }
  if (const Lsn discard_lsn = discard_lsn_.exchange(kInvalidLsn); discard_lsn != kInvalidLsn) {
    discard_history(discard_lsn, lsn);
  }
  statistics_.count_changes(batch_);
  xids_.write_changes(batch_, lsn);
  store_.write_batch(batch_, lsn);
  stager_.on_batch_written();
  history_.release_catalogs();
  stored_lsn_ = lsn;
  return true;
}

bool Applier::reclaim_value_slice() {
  const bool has_changes = values_.reclaim_slice(stored_lsn_);
  if (has_changes) {
    store_.write_batch(batch_, stored_lsn_);
  }
  return has_changes;
}

void Applier::drain_overlay_slice() {
  stager_.drain_slice(*catalog_);
  statistics_.count_changes(batch_);
  store_.write_batch(batch_, stored_lsn_);
}

}  // namespace walshift::transaction
