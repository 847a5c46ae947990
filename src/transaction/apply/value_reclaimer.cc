// The system keys of the reclaimer, in which all numbers are big-endian:
//
//   kValueUsage       storage id                -> Usage
//   kValueQueue       commit LSN, ItemKind, id  -> size, and for kValues the entries of a ValueList
//   kValueQueueState  0                         -> oldest retired LSN, retired size, reclaimed LSN
//   kOpenValues       begin LSN                 -> OpenTransaction
//   kChunkValues      begin LSN, chunk LSN      -> the entries of its added and its retired values
//   kBackfilledStorage storage id               -> nothing; it is written at the last chunk's LSN

#include "transaction/apply/value_reclaimer.h"

#include "common/arithmetic.h"
#include "transaction/keys.h"
#include "transaction/value/value_keys.h"

namespace walshift::transaction {
namespace {

using catalog::StorageId;
using storage::MutationType;

// A slice erases this many values more than were added before it, so the queue shrinks under load.
constexpr size_t kMinSliceKeyCount = 256;
constexpr size_t kMaxSliceKeyCount = 16384;

// Ordinary compactions free less than this soon enough.
constexpr uint64_t kMinCompactedSize = uint64_t{16} << 20;

// A compaction rewrites the remaining values, at most two bytes for each byte that it frees.
bool is_compactable(uint64_t stored_size, uint64_t erased_size) {
  return erased_size >= std::max(kMinCompactedSize, stored_size / 2);
}

std::string encode_numbers(std::initializer_list<uint64_t> numbers) {
  std::string bytes;
  for (const uint64_t number : numbers) {
    ByteWriter(bytes).write_varint(number);
  }
  return bytes;
}

storage::KeyRange make_system_range(SystemKey kind, uint64_t first_number = 0) {
  return {make_system_key(kind, first_number), make_system_key(kind, UINT64_MAX)};
}

}  // namespace

void ValueReclaimer::ValueList::add_value(std::string_view key, uint64_t value_size) {
  ByteWriter writer(entries);
  writer.write_string(key);
  writer.write_varint(value_size);
  size += value_size;
}

ValueReclaimer::ValueReclaimer(const storage::Store& store, storage::Batch& batch)
    : store_(store), batch_(batch) {
  const auto load_size_pairs = [&](SystemKey kind, auto& pairs) {
    for (const auto entries = store.create_iterator(nullptr, make_system_range(kind));
         entries->is_valid(); entries->advance()) {
      ByteReader reader(entries->get_value().bytes);
      pairs[read_system_key(entries->get_key()).read_big_endian<uint64_t>()] = {
          reader.read_varint(), reader.read_varint()};
    }
  };
  load_size_pairs(SystemKey::kValueUsage, usages_);
  load_size_pairs(SystemKey::kOpenValues, open_transactions_);
  for (const auto entries =
           store.create_iterator(nullptr, make_system_range(SystemKey::kBackfilledStorage));
       entries->is_valid(); entries->advance()) {
    backfill_lsns_[read_system_key(entries->get_key()).read_big_endian<uint64_t>()] =
        entries->get_value().lsn;
  }
  for (const auto& [storage_id, usage] : usages_) {
    if (is_compactable(usage.stored_size, usage.erased_size)) {
      compactable_ids_.insert(storage_id);
    }
  }
  if (std::string state;
      store.read_value(nullptr, make_system_key(SystemKey::kValueQueueState), state)) {
    ByteReader reader(state);
    oldest_retired_lsn_ = reader.read_varint();
    retired_size_ = reader.read_varint();
    reclaimed_lsn_ = reader.read_varint();
  }
}

// A value of a chunk needs no staging: before the commit, no row refers to it.
void ValueReclaimer::apply_entry(const Entry& entry, Lsn lsn) {
  if (entry.type == EntryType::kPutValue) {
    batch_.add_mutation({MutationType::kPut, lsn, entry.key, entry.value});
    added_values_.add_value(entry.key, entry.value.size());
    ++added_count_;
    const StorageId storage_id = get_value_storage_id(entry.key);
    usages_[storage_id].stored_size += entry.value.size();
    save_usage(storage_id, lsn);
  } else if (entry.type == EntryType::kRetireValue) {
    retired_values_.add_value(entry.key, ByteReader(entry.value).read_varint());
  }
}

void ValueReclaimer::queue_retired_values(Lsn lsn) {
  queue_item(lsn, ItemKind::kValues, 0, retired_values_.size, retired_values_.entries);
  retired_values_.clear();
}

void ValueReclaimer::finish_chunk(Lsn begin_lsn, Lsn lsn) {
  if (added_values_.entries.empty() && retired_values_.entries.empty()) {
    return;
  }
  std::string key = make_system_key(SystemKey::kChunkValues, begin_lsn);
  ByteWriter(key).write_big_endian(lsn);
  std::string lists;
  ByteWriter(lists).write_string(added_values_.entries);
  batch_.add_mutation({MutationType::kPut, lsn, key, lists += retired_values_.entries});

  OpenTransaction& transaction = open_transactions_[begin_lsn];
  transaction.added_size += added_values_.size;
  transaction.retired_size += retired_values_.size;
  batch_.add_mutation({MutationType::kPut, lsn, make_system_key(SystemKey::kOpenValues, begin_lsn),
                       encode_numbers({transaction.added_size, transaction.retired_size})});
  added_values_.clear();
  retired_values_.clear();
}

void ValueReclaimer::end_chunked_transaction(Lsn begin_lsn, Lsn lsn, bool is_committed) {
  const auto node = open_transactions_.extract(begin_lsn);
  if (!node) {
    return;
  }
  batch_.add_mutation(
      {MutationType::kErase, lsn, make_system_key(SystemKey::kOpenValues, begin_lsn)});
  queue_item(lsn, is_committed ? ItemKind::kCommittedChunks : ItemKind::kAbortedChunks, begin_lsn,
             is_committed ? node.mapped().retired_size : node.mapped().added_size);
}

void ValueReclaimer::abort_open_transactions(Lsn lsn) {
  while (!open_transactions_.empty()) {
    end_chunked_transaction(open_transactions_.begin()->first, lsn, /*is_committed=*/false);
  }
}

void ValueReclaimer::retain_storage(StorageId storage_id, Lsn lsn) {
  backfill_lsns_[storage_id] = lsn;
  batch_.add_mutation(
      {MutationType::kPut, lsn, make_system_key(SystemKey::kBackfilledStorage, storage_id)});
}

void ValueReclaimer::erase_rows(StorageId storage_id, Lsn lsn) {
  batch_.erase_range(storage::make_prefix_range(make_storage_prefix(storage_id)));
  if (backfill_lsns_.erase(storage_id) != 0) {
    batch_.add_mutation(
        {MutationType::kErase, lsn, make_system_key(SystemKey::kBackfilledStorage, storage_id)});
  }
}

void ValueReclaimer::retire_storage(StorageId storage_id, Lsn lsn) {
  if (const auto entry = backfill_lsns_.find(storage_id);
      entry != backfill_lsns_.end() && entry->second > released_lsn_) {
    queue_item(lsn, ItemKind::kRows, storage_id,
               store_.estimate_size(storage::make_prefix_range(make_storage_prefix(storage_id))));
  } else {
    erase_rows(storage_id, lsn);
  }
  if (const auto usage = usages_.find(storage_id); usage != usages_.end()) {
    queue_item(lsn, ItemKind::kStorage, storage_id, usage->second.stored_size);
  }
}

// The kinds are ordered so that a storage is erased after the last list of its values.
void ValueReclaimer::queue_item(Lsn lsn, ItemKind kind, uint64_t id, uint64_t size,
                                std::string_view entries) {
  std::string key = make_system_key(SystemKey::kValueQueue, lsn);
  ByteWriter writer(key);
  writer.write_fixed(kind);
  writer.write_big_endian(id);
  batch_.add_mutation({MutationType::kPut, lsn, key, encode_numbers({size}).append(entries)});
  oldest_retired_lsn_ = std::min(get_oldest_retired_lsn(), lsn);
  retired_size_ += size;
  save_queue_state(lsn);
}

bool ValueReclaimer::reclaim_slice(Lsn lsn) {
  const size_t added_count = std::exchange(added_count_, 0);
  // In this order, so that a compaction covers the values that were released before its request.
  const bool is_compaction_requested = is_compaction_requested_;
  if (const Lsn released_lsn = released_lsn_; get_oldest_retired_lsn() <= released_lsn) {
    reclaim_queue(released_lsn, std::min(kMinSliceKeyCount + 2 * added_count, kMaxSliceKeyCount),
                  lsn);
    return true;
  }
  if (!is_compaction_requested) {
    return false;
  }
  is_compaction_requested_ = false;
  const std::set<StorageId> storage_ids = compactable_ids_;
  for (const StorageId storage_id : storage_ids) {
    batch_.compact_range(make_value_range(storage_id));
    usages_[storage_id].erased_size = 0;
    save_usage(storage_id, lsn);
  }
  return !storage_ids.empty();
}

void ValueReclaimer::reclaim_queue(Lsn released_lsn, size_t max_count, Lsn lsn) {
  slice_budget_ = static_cast<ptrdiff_t>(max_count);
  const auto items = store_.create_iterator(
      nullptr, make_system_range(SystemKey::kValueQueue, get_oldest_retired_lsn()));
  for (; items->is_valid() && items->get_value().lsn <= released_lsn && slice_budget_ > 0;
       items->advance(), --slice_budget_) {
    ByteReader key = read_system_key(items->get_key());
    reclaimed_lsn_ = key.read_big_endian<Lsn>();
    const auto kind = key.read_fixed<ItemKind>();
    ByteReader value(items->get_value().bytes);
    const uint64_t size = value.read_varint();
    if (!reclaim_item(kind, key.read_big_endian<uint64_t>(), value.get_remaining(), lsn)) {
      break;
    }
    batch_.add_mutation({MutationType::kErase, lsn, items->get_key()});
    retired_size_ -= size;
  }
  oldest_retired_lsn_ = items->is_valid() ? items->get_value().lsn : kMaxLsn;
  save_queue_state(lsn);
}

// Returns false if a later slice must continue the item.
bool ValueReclaimer::reclaim_item(ItemKind kind, uint64_t id, std::string_view entries, Lsn lsn) {
  switch (kind) {
    case ItemKind::kValues:
      erase_values(entries, lsn);
      return true;
    case ItemKind::kCommittedChunks:
    case ItemKind::kAbortedChunks:
      return reclaim_chunks(id, kind == ItemKind::kCommittedChunks, lsn);
    case ItemKind::kRows:
      erase_rows(static_cast<StorageId>(id), lsn);
      return true;
    case ItemKind::kStorage: {
      const auto storage_id = static_cast<StorageId>(id);
      batch_.erase_range(make_value_range(storage_id));
      usages_[storage_id] = {};
      save_usage(storage_id, lsn);
      return true;
    }
  }
  throw Error(sql_state::kDataCorrupted, "the queue of retired values has an item of kind {}",
              static_cast<int>(kind));
}

bool ValueReclaimer::reclaim_chunks(Lsn begin_lsn, bool is_committed, Lsn lsn) {
  storage::KeyRange range =
      storage::make_prefix_range(make_system_key(SystemKey::kChunkValues, begin_lsn));
  if (!next_chunk_key_.empty()) {
    range.begin = std::exchange(next_chunk_key_, {});
  }
  for (const auto chunks = store_.create_iterator(nullptr, range); chunks->is_valid();
       chunks->advance(), --slice_budget_) {
    if (slice_budget_ <= 0) {
      next_chunk_key_ = chunks->get_key();
      return false;
    }
    ByteReader lists(chunks->get_value().bytes);
    const std::string_view added_entries = lists.read_string();
    erase_values(is_committed ? lists.get_remaining() : added_entries, lsn);
    batch_.add_mutation({MutationType::kErase, lsn, chunks->get_key()});
  }
  return true;
}

void ValueReclaimer::erase_values(std::string_view entries, Lsn lsn) {
  for (ByteReader reader(entries); !reader.is_at_end(); --slice_budget_) {
    const std::string_view key = reader.read_string();
    const uint64_t size = reader.read_varint();
    batch_.add_mutation({MutationType::kErase, lsn, key});
    const StorageId storage_id = get_value_storage_id(key);
    Usage& usage = usages_[storage_id];
    usage = {subtract_saturating(usage.stored_size, size), usage.erased_size + size};
    save_usage(storage_id, lsn);
  }
}

void ValueReclaimer::save_usage(StorageId storage_id, Lsn lsn) {
  const auto [stored_size, erased_size] = usages_[storage_id];
  const std::string key = make_system_key(SystemKey::kValueUsage, storage_id);
  if (stored_size == 0 && erased_size == 0) {
    usages_.erase(storage_id);
    batch_.add_mutation({MutationType::kErase, lsn, key});
  } else {
    batch_.add_mutation({MutationType::kPut, lsn, key, encode_numbers({stored_size, erased_size})});
  }
  if (is_compactable(stored_size, erased_size)) {
    compactable_ids_.insert(storage_id);
  } else {
    compactable_ids_.erase(storage_id);
  }
}

void ValueReclaimer::save_queue_state(Lsn lsn) {
  batch_.add_mutation({MutationType::kPut, lsn, make_system_key(SystemKey::kValueQueueState),
                       encode_numbers({oldest_retired_lsn_, retired_size_, reclaimed_lsn_})});
}

}  // namespace walshift::transaction
