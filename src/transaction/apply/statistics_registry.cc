#include "transaction/apply/statistics_registry.h"

#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

using catalog::StorageId;

// One in this many mutations is counted. The gaps are random, because workloads are periodic.
constexpr size_t kSampleInterval = 32;

// ANALYZE can precede the commit that creates a table, and that commit may never follow.
constexpr size_t kMaxUncommittedTableCount = 64;

catalog::StatisticsPtr decode_shared_statistics(std::string_view bytes) {
  return std::make_shared<const catalog::TableStatistics>(catalog::decode_statistics(bytes));
}

}  // namespace

StatisticsRegistry::StatisticsRegistry(const storage::Store& store) {
  const storage::KeyRange keys{make_system_key(SystemKey::kStatistics),
                               make_system_key(SystemKey::kStatistics, UINT64_MAX)};
  for (const auto entry = store.create_iterator(nullptr, keys); entry->is_valid();
       entry->advance()) {
    const catalog::StatisticsPtr statistics = decode_shared_statistics(entry->get_value().bytes);
    statistics_[statistics->storage_id] = statistics;
    change_counts_[statistics->storage_id] = 0;
  }
}

catalog::StatisticsPtr StatisticsRegistry::find_statistics(StorageId storage_id) const {
  const LockGuard guard(mutex_);
  const auto entry = statistics_.find(storage_id);
  return entry != statistics_.end() ? entry->second : nullptr;
}

std::map<StorageId, uint64_t> StatisticsRegistry::get_change_counts() const {
  const LockGuard guard(mutex_);
  return change_counts_;
}

void StatisticsRegistry::apply_record(std::string_view payload, Lsn lsn,
                                      const catalog::Catalog& catalog, storage::Batch& batch) {
  catalog::StatisticsPtr statistics = decode_shared_statistics(payload);
  const StorageId storage_id = statistics->storage_id;
  batch.add_mutation({storage::MutationType::kPut, lsn,
                      make_system_key(SystemKey::kStatistics, storage_id), payload});
  {
    const LockGuard guard(mutex_);
    uint64_t& change_count = change_counts_[storage_id];
    change_count -= std::min(change_count, statistics->change_count);
    statistics_[storage_id].swap(statistics);
    ++version_;
  }
  if (catalog.find_storage_owner(storage_id)) {
    return;
  }
  std::vector<StorageId> uncommitted_ids;
  for (const auto& entry : read_as_only_writer(statistics_)) {
    if (!catalog.find_storage_owner(entry.first)) {
      uncommitted_ids.push_back(entry.first);
    }
  }
  if (uncommitted_ids.size() > kMaxUncommittedTableCount) {
    drop_storage(uncommitted_ids.front(), lsn, batch);
  }
}

void StatisticsRegistry::drop_storage(StorageId storage_id, Lsn lsn, storage::Batch& batch) {
  const LockGuard guard(mutex_);
  change_counts_.erase(storage_id);
  if (statistics_.erase(storage_id) > 0) {
    ++version_;
    batch.add_mutation(
        {storage::MutationType::kErase, lsn, make_system_key(SystemKey::kStatistics, storage_id)});
  }
}

void StatisticsRegistry::add_changes(StorageId storage_id, uint64_t count) {
  const LockGuard guard(mutex_);
  change_counts_[storage_id] += count;
}

void StatisticsRegistry::count_changes(const storage::Batch& batch) {
  const std::span<const storage::Mutation> mutations = batch.get_mutations();
  for (; next_sample_index_ < mutations.size();
       next_sample_index_ += 1 + random_() % (2 * kSampleInterval - 1)) {
    add_changes(get_storage_id(mutations[next_sample_index_].key), kSampleInterval);
  }
  next_sample_index_ -= mutations.size();
}

}  // namespace walshift::transaction
