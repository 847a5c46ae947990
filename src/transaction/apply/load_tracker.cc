#include "transaction/apply/load_tracker.h"

#include <algorithm>

#include "storage/file_ingester.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/keys.h"

namespace walshift::transaction {

using catalog::StorageId;

LoadTracker::LoadTracker(const storage::Store& store, storage::Batch& batch,
                         StatisticsRegistry& statistics)
    : store_(store), batch_(batch), statistics_(statistics), loads_(read_load_states(store)) {}

void LoadTracker::apply_record(std::string_view payload, const catalog::Catalog& catalog, Lsn lsn) {
  const auto [step, storage_id, block] = decode_load_record(payload);
  const std::string prefix = make_storage_prefix(storage_id);
  switch (step) {
    case LoadStep::kEntries:
      loads_[storage_id].add_block(storage_id, block);
      store_.get_ingester().add_block(prefix, lsn, block);
      break;
    case LoadStep::kSubmit:
      return store_.get_ingester().submit_load(prefix);
    case LoadStep::kEnd:
      store_.get_ingester().flush_files(prefix);
      batch_.report_loaded_range(storage::make_prefix_range(prefix));
      loads_[storage_id].is_complete = true;
      statistics_.add_changes(storage_id, loads_[storage_id].entry_count);
      break;
    case LoadStep::kDiscard:
      return discard_load(storage_id, catalog, lsn);
  }
  batch_.add_mutation({storage::MutationType::kPut, lsn,
                       make_system_key(SystemKey::kLoad, storage_id),
                       encode_load_state(loads_[storage_id])});
}

void LoadTracker::redo_record(std::string_view payload, Lsn lsn) {
  const auto [step, storage_id, block] = decode_load_record(payload);
  if (const auto load = loads_.find(storage_id);
      step == LoadStep::kEntries && load != loads_.end() && !load->second.is_complete) {
    store_.get_ingester().add_block(make_storage_prefix(storage_id), lsn, block);
  }
}

void LoadTracker::end_used_loads(const catalog::Catalog& catalog,
                                 std::span<const StorageId> dropped_ids, Lsn lsn) {
  for (auto load = loads_.begin(); load != loads_.end();) {
    const StorageId storage_id = (load++)->first;
    const catalog::Relation owner = catalog.find_storage_owner(storage_id);
    if (owner ? owner.index == nullptr || !owner.index->is_loading()
              : std::ranges::count(dropped_ids, storage_id) > 0) {
      remove_load(storage_id, lsn);
    }
  }
}

void LoadTracker::discard_open_loads(const catalog::Catalog& catalog, Lsn lsn) {
  for (auto load = loads_.begin(); load != loads_.end();) {
    discard_load((load++)->first, catalog, lsn);
  }
}

void LoadTracker::discard_load(StorageId storage_id, const catalog::Catalog& catalog, Lsn lsn) {
  if (loads_.contains(storage_id) && !catalog.find_storage_owner(storage_id)) {
    batch_.erase_range(storage::make_prefix_range(make_storage_prefix(storage_id)));
    remove_load(storage_id, lsn);
  }
}

void LoadTracker::remove_load(StorageId storage_id, Lsn lsn) {
  loads_.erase(storage_id);
  batch_.add_mutation(
      {storage::MutationType::kErase, lsn, make_system_key(SystemKey::kLoad, storage_id)});
}

std::map<StorageId, LoadState> read_load_states(const storage::Store& store,
                                                storage::SnapshotPtr snapshot) {
  const storage::KeyRange keys{make_system_key(SystemKey::kLoad),
                               make_system_key(SystemKey::kLoad, UINT64_MAX)};
  std::map<StorageId, LoadState> loads;
  for (const auto entry = store.create_iterator(std::move(snapshot), keys); entry->is_valid();
       entry->advance()) {
    ByteReader number(entry->get_key().substr(keys.begin.size() - sizeof(uint64_t)));
    loads[static_cast<StorageId>(number.read_big_endian<uint64_t>())] =
        decode_load_state(entry->get_value().bytes);
  }
  return loads;
}

void check_no_incomplete_load(const storage::Store& store, storage::SnapshotPtr snapshot,
                              const storage::KeyRange& range) {
  for (const auto& [storage_id, load] : read_load_states(store, std::move(snapshot))) {
    if (const auto keys = storage::make_prefix_range(make_storage_prefix(storage_id));
        !load.is_complete && keys.begin < range.end && range.begin < keys.end) {
      throw Error(sql_state::kCannotConnectNow, "storage {} is still being loaded", storage_id);
    }
  }
}

}  // namespace walshift::transaction
