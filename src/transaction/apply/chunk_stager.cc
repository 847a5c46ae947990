#include "transaction/apply/chunk_stager.h"

#include <algorithm>

#include "storage/sorted_block.h"
#include "transaction/keys.h"
#include "transaction/subscription_keys.h"
#include "types/row_codec.h"

namespace walshift::transaction {
namespace {

using catalog::StorageId;
using storage::MutationType;

constexpr size_t kMaxSliceKeyCount = 320;
constexpr size_t kMaxSliceSize = size_t{256} << 10;
static_assert(2 * kMaxSliceKeyCount > kMaxChunkEntryCount, "Database drains two slices per chunk");

void write_storage_ids(ByteWriter& writer, const std::vector<StorageId>& storage_ids) {
  writer.write_varint(storage_ids.size());
  for (const StorageId storage_id : storage_ids) {
    writer.write_fixed(storage_id);
  }
}

std::vector<StorageId> read_storage_ids(ByteReader& reader) {
  std::vector<StorageId> storage_ids(reader.read_varint());
  std::ranges::generate(storage_ids, [&] { return reader.read_fixed<StorageId>(); });
  return storage_ids;
}

// Returns false if `storage_id` was already present.
bool add_storage_id(std::vector<StorageId>& storage_ids, StorageId storage_id) {
  const auto position = std::ranges::lower_bound(storage_ids, storage_id);
  const bool is_new = position == storage_ids.end() || *position != storage_id;
  if (is_new) {
    storage_ids.insert(position, storage_id);
  }
  return is_new;
}

void visit_system_values(const storage::Store& store, SystemKey kind, const auto& visit) {
  for (const auto iterator =
           store.create_iterator(nullptr, {make_system_key(kind), make_system_key(kind, kMaxLsn)});
       iterator->is_valid(); iterator->advance()) {
    visit(ByteReader(iterator->get_value().bytes));
  }
}

bool has_storage(const catalog::Catalog& catalog, StorageId storage_id) {
  return storage_id == kSubscriptionStorageId || catalog.find_storage_owner(storage_id);
}

}  // namespace

ChunkStager::ChunkStager(const storage::Store& store, storage::Batch& batch, ValueReclaimer& values,
                         NotificationHub& notifications, BlockInserter& blocks)
    : store_(store),
      batch_(batch),
      values_(values),
      notifications_(notifications),
      blocks_(blocks) {
  visit_system_values(store, SystemKey::kOpenTransaction, [&](ByteReader reader) {
    const auto begin_lsn = reader.read_fixed<Lsn>();
    open_transactions_[begin_lsn] = {read_storage_ids(reader), read_storage_ids(reader),
                                     std::string(reader.get_remaining())};
  });
  visit_system_values(store, SystemKey::kOverlay, [&](ByteReader reader) {
    overlays_.push_back({reader.read_fixed<Lsn>(), reader.read_fixed<Lsn>(),
                         read_storage_ids(reader), std::string(reader.get_remaining())});
  });
}

void ChunkStager::save_overlay(const Overlay& overlay) {
  std::string value;
  ByteWriter writer(value);
  writer.write_fixed(overlay.begin_lsn);
  writer.write_fixed(overlay.commit_lsn);
  write_storage_ids(writer, overlay.storage_ids);
  writer.write_bytes(overlay.drain_key);
  batch_.add_mutation({MutationType::kPut, overlay.commit_lsn,
                       make_system_key(SystemKey::kOverlay, overlay.commit_lsn), value});
}

void ChunkStager::add_chunk(Lsn begin_lsn, std::string_view entries,
                            const catalog::Catalog& catalog, Lsn lsn) {
  OpenTransaction& transaction = open_transactions_[begin_lsn];
  const std::string prefix = make_staging_prefix(begin_lsn);
  std::string key;
  std::string value;
  bool is_state_changed = false;
  CommitRecordReader reader(entries, false);
  while (const std::optional<Entry> entry = reader.read_entry()) {
    const std::optional<MutationType> type = get_mutation_type(entry->type);
    if (entry->type == EntryType::kCatalogChange) {
      transaction.catalog_changes += entry->value;
      is_state_changed = true;
    }
    if (entry->type == EntryType::kInsertBlock && entry->value.empty()) {
      blocks_.mark_boundary(begin_lsn, lsn);
      continue;
    }
    if (entry->type == EntryType::kInsertBlock) {
      const BlockSummary summary = summarize_block(entry->value);
      is_state_changed |= !has_storage(catalog, summary.storage_id) &&
                          add_storage_id(transaction.new_storage_ids, summary.storage_id);
      const bool needs_drain = has_staged_keys(summary.range);
      for (storage::SortedBlockReader block(entry->value); needs_drain && block.read_entry();) {
        drain_staged_key(block.get_key());
      }
      blocks_.add_block(begin_lsn, entry->value, summary, /*must_follow_batch=*/needs_drain);
      continue;
    }
    if (!type) {
      if (entry->type == EntryType::kNotification) {
        notifications_.add_chunk_notification(begin_lsn, entry->value);
      }
      values_.apply_entry(*entry, lsn);
      continue;
    }
    const StorageId storage_id = get_storage_id(entry->key);
    // The ingester could overwrite a mutation of a key from a block.
    if (!has_storage(catalog, storage_id) && !blocks_.has_blocks(begin_lsn, storage_id)) {
      is_state_changed |= add_storage_id(transaction.new_storage_ids, storage_id);
      batch_.add_mutation({*type, lsn, entry->key, entry->value});
      continue;
    }
    is_state_changed |= add_storage_id(transaction.staged_storage_ids, storage_id);
    value.clear();
    // A staged mutation replaces that of the same key. Unlike a kPatch, a kUpdate can follow one.
    if (entry->type == EntryType::kUpdate) {
      start_staged_value(MutationType::kPut, value);
      types::append_patched_row(value, entry->old_row, entry->value);
    } else {
      start_staged_value(*type, value);
      value += entry->value;
    }
    batch_.add_mutation({MutationType::kPut, lsn, key.assign(prefix).append(entry->key), value});
  }
  values_.finish_chunk(begin_lsn, lsn);
  blocks_.finish_chunk(begin_lsn);
  if (is_state_changed) {
    value.clear();
    ByteWriter writer(value);
    writer.write_fixed(begin_lsn);
    write_storage_ids(writer, transaction.staged_storage_ids);
    write_storage_ids(writer, transaction.new_storage_ids);
    writer.write_bytes(transaction.catalog_changes);
    batch_.add_mutation(
        {MutationType::kPut, lsn, make_system_key(SystemKey::kOpenTransaction, begin_lsn), value});
  }
}

ChunkStager::OpenTransaction ChunkStager::take_open_transaction(Lsn begin_lsn, Lsn lsn) {
  auto node = open_transactions_.extract(begin_lsn);
  batch_.add_mutation(
      {MutationType::kErase, lsn, make_system_key(SystemKey::kOpenTransaction, begin_lsn)});
  return node ? std::move(node.mapped()) : OpenTransaction{};
}

std::string ChunkStager::commit_transaction(Lsn begin_lsn, Lsn lsn) {
  values_.end_chunked_transaction(begin_lsn, lsn, /*is_committed=*/true);
  notifications_.commit_chunked_transaction(begin_lsn, lsn);
  blocks_.commit_transaction(begin_lsn);
  OpenTransaction transaction = take_open_transaction(begin_lsn, lsn);
  if (!transaction.staged_storage_ids.empty()) {
    overlays_.push_back({begin_lsn, lsn, std::move(transaction.staged_storage_ids)});
    save_overlay(overlays_.back());
  }
  return std::move(transaction.catalog_changes);
}

void ChunkStager::abort_transaction(Lsn begin_lsn, Lsn lsn) {
  values_.end_chunked_transaction(begin_lsn, lsn, /*is_committed=*/false);
  notifications_.abort_chunked_transaction(begin_lsn);
  blocks_.abort_transaction(begin_lsn);
  const OpenTransaction transaction = take_open_transaction(begin_lsn, lsn);
  if (!transaction.staged_storage_ids.empty()) {
    batch_.erase_range(storage::make_prefix_range(make_staging_prefix(begin_lsn)));
  }
  for (const StorageId storage_id : transaction.new_storage_ids) {
    batch_.erase_range(storage::make_prefix_range(make_storage_prefix(storage_id)));
  }
}

void ChunkStager::abort_open_transactions(Lsn lsn) {
  values_.abort_open_transactions(lsn);
  notifications_.abort_chunked_transactions();
  blocks_.abort_open_transactions();
  while (!open_transactions_.empty()) {
    abort_transaction(open_transactions_.begin()->first, lsn);
  }
}

// `range` lies within one storage id.
bool ChunkStager::has_staged_keys(const storage::KeyRange& range) const {
  return std::ranges::any_of(overlays_, [&](const Overlay& overlay) {
    if (!overlay.may_contain(range.end)) {
      return false;
    }
    const std::string prefix = make_staging_prefix(overlay.begin_lsn);
    return store_.find_first_key(nullptr, {prefix + range.begin, prefix + range.end}).has_value();
  });
}

bool ChunkStager::is_storage_readable(const catalog::Catalog& catalog, StorageId storage_id) const {
  return has_storage(catalog, storage_id) || values_.is_storage_retained(storage_id);
}

void ChunkStager::drain_staged_key(std::string_view key) {
  std::string staged_value;
  for (const Overlay& overlay : overlays_) {
    if (!overlay.may_contain(key)) {
      continue;
    }
    const std::string staged_key = make_staging_prefix(overlay.begin_lsn).append(key);
    if (store_.read_value(nullptr, staged_key, staged_value) &&
        drained_keys_.insert(staged_key).second) {
      batch_.add_mutation(decode_staged_value(overlay, key, staged_value));
      batch_.add_mutation({MutationType::kErase, overlay.commit_lsn, staged_key});
    }
  }
}

void ChunkStager::drain_slice(const catalog::Catalog& catalog) {
  if (overlays_.empty()) {
    return blocks_.erase_aborted_slice(
        [&](StorageId storage_id) { return is_storage_readable(catalog, storage_id); });
  }
  Overlay& overlay = overlays_.front();
  const std::string prefix = make_staging_prefix(overlay.begin_lsn);
  for (size_t count = 0, size = 0; !overlay.storage_ids.empty();
       overlay.storage_ids.pop_back(), overlay.drain_key.clear()) {
    const StorageId storage_id = overlay.storage_ids.back();
    if (!is_storage_readable(catalog, storage_id)) {
      continue;  // A storage that has been dropped must stay empty.
    }
    const storage::KeyRange range = storage::make_prefix_range(make_storage_prefix(storage_id));
    const auto staged = store_.create_iterator(
        nullptr, {prefix + std::max(range.begin, overlay.drain_key), prefix + range.end});
    for (; staged->is_valid(); staged->advance(), ++count) {
      const std::string_view key = staged->get_key().substr(prefix.size());
      if (count == kMaxSliceKeyCount || size >= kMaxSliceSize) {
        overlay.drain_key = key;
        save_overlay(overlay);
        return;
      }
      const std::string_view value = staged->get_value().bytes;
      batch_.add_mutation(decode_staged_value(overlay, key, value));
      size += key.size() + value.size();
    }
  }
  batch_.erase_range(storage::make_prefix_range(prefix));
  batch_.add_mutation({MutationType::kErase, overlay.commit_lsn,
                       make_system_key(SystemKey::kOverlay, overlay.commit_lsn)});
  overlays_.erase(overlays_.begin());
}

}  // namespace walshift::transaction
