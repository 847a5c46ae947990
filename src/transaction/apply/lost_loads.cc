#include "transaction/apply/lost_loads.h"

#include <set>

#include "common/log.h"
#include "runtime/task.h"
#include "storage/batch.h"
#include "transaction/apply/load_tracker.h"
#include "transaction/counters.h"
#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

using catalog::StorageId;
using storage::KeyRange;

// Follows the varint of every storage id.
constexpr std::string_view kKeySpaceEnd = "\xFF\xFF\xFF\xFF\xFF";

// Erases each key, because a range that Batch::erase_range has erased can never be used again.
void erase_keys(storage::Store& store, KeyRange range, Lsn applied_lsn) {
  constexpr size_t kMaxBatchSize = size_t{1} << 20;
  storage::Batch batch;
  while (true) {
    runtime::check_interrupts();
    for (const auto entry = store.create_iterator(nullptr, range);
         entry->is_valid() && batch.get_size() < kMaxBatchSize; entry->advance()) {
      batch.add_mutation({storage::MutationType::kErase, applied_lsn, entry->get_key()});
    }
    if (batch.get_mutations().empty()) {
      return;
    }
    range.begin.assign(batch.get_mutations().back().key).push_back('\0');
    store.write_batch(batch, applied_lsn);
  }
}

// Adds the storages in `range` that have keys, and whose ids will be allocated again.
void list_unallocated_storages(const storage::Store& store, KeyRange range, int64_t next_id,
                               std::vector<KeyRange>& output) try {
  while (range.begin < range.end) {
    const std::optional<std::string> key = store.find_first_key(nullptr, range);
    if (!key) {
      return;
    }
    const StorageId storage_id = get_storage_id(*key);
    const KeyRange keys = storage::make_prefix_range(make_storage_prefix(storage_id));
    if (storage_id >= next_id) {
      output.push_back(keys);
    }
    range.begin = keys.end;
  }
} catch (const Error& error) {
  // The seek also reads a block of the next table, whose damage must not stop the recovery.
  if (error.get_state() != sql_state::kDataCorrupted) {
    throw;
  }
  log_warning("cannot search for the files of lost loads: {}", error.what());
}

std::vector<KeyRange> list_unlogged_ranges(const storage::Store& store,
                                           const catalog::Catalog& catalog) {
  std::vector<KeyRange> ranges;
  std::map<StorageId, LoadState> loads = read_load_states(store);
  std::set<std::string> used_prefixes;
  for (const auto& [oid, table] : catalog.list_tables()) {
    used_prefixes.insert(make_storage_prefix(table->storage_id));
    for (const catalog::Index& index : table->indexes) {
      const std::string prefix = make_storage_prefix(index.storage_id);
      used_prefixes.insert(prefix);
      // The build continues after its last logged key. Later entries can be those of lost rows.
      if (index.is_loading() && !loads[index.storage_id].is_complete) {
        ranges.push_back({std::max(prefix, loads[index.storage_id].last_key + '\0'),
                          storage::get_prefix_end(prefix)});
      }
    }
  }
  const CounterPosition position = read_stored_position(store, get_oid_sequence());
  const int64_t next_id = position.value + (position.is_called ? 1 : 0);
  // Only the gaps are searched, because the first key of a purged table can be slow to find.
  std::string begin_key = make_storage_prefix(1);
  for (const std::string& prefix : used_prefixes) {
    list_unallocated_storages(store, {begin_key, prefix}, next_id, ranges);
    begin_key = storage::get_prefix_end(prefix);
  }
  list_unallocated_storages(store, {begin_key, std::string(kKeySpaceEnd)}, next_id, ranges);
  return ranges;
}

}  // namespace

void erase_lost_loads(storage::Store& store, const catalog::Catalog& catalog, Lsn applied_lsn) {
  for (const KeyRange& range : list_unlogged_ranges(store, catalog)) {
    erase_keys(store, range, applied_lsn);
  }
}

}  // namespace walshift::transaction
