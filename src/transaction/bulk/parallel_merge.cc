#include "transaction/bulk/parallel_merge.h"

#include "transaction/bulk/worker_group.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"

namespace walshift::transaction {
namespace {

// No writer adds to the log of a merging index.
std::vector<storage::KeyRange> divide_log(const Database& database, const catalog::Index& index) {
  constexpr size_t kMinEntryCount = 2 * kMaxChunkEntryCount;
  const SnapshotPtr snapshot = database.get_snapshot();
  std::vector<storage::KeyRange> ranges{
      storage::make_prefix_range(make_storage_prefix(index.log_storage_id))};
  size_t entry_count = 0;
  for (const auto log = create_iterator(database.get_store(), *snapshot, ranges.front());
       log->is_valid(); log->advance()) {
    runtime::yield_if_due();
    // The ranges grow, so that a huge log has few.
    if (++entry_count > kMinEntryCount * (1 + ranges.size() / 256)) {
      const std::string key(log->get_key());
      ranges.push_back({key, std::exchange(ranges.back().end, key)});
      entry_count = 0;
    }
  }
  return ranges;
}

// Returns null if a schema change holds or awaits the table's lock, or has ended the merge.
catalog::TablePtr try_begin_step(Transaction& transaction, Oid table_oid,
                                 const catalog::Index& index) {
  transaction.begin_statement();
  try {
    transaction.get_object_locker().lock_table(table_oid, LockMode::kRowExclusive,
                                               WaitPolicy::kError);
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kLockNotAvailable) {
      throw;
    }
    return nullptr;
  }
  catalog::TablePtr table = transaction.get_catalog()->share_table(table_oid);
  const catalog::Index* current = table != nullptr ? table->find_index(index.oid) : nullptr;
  return current != nullptr && current->log_storage_id == index.log_storage_id ? table : nullptr;
}

}  // namespace

void merge_log_in_parallel(Transaction& leader, const catalog::Table& table,
                           const catalog::Index& index, BuildProgress& progress) {
  const std::vector<storage::KeyRange> ranges = divide_log(leader.get_database(), index);
  if (ranges.size() == 1) {
    return;
  }
  // A worker mostly waits for its commits, so there are two for each thread that it may keep busy.
  size_t worker_count = std::min(2 * choose_worker_count(), ranges.size());
  const auto evaluators =
      create_worker_evaluators(leader.get_options().index_evaluator, table, index, worker_count);
  if (!evaluators) {
    return;
  }
  std::atomic<size_t> next_index = 0;
  run_workers(worker_count, [&](size_t worker_index) {
    Transaction transaction(leader.get_database(),
                            {.term = leader.get_options().term,
                             .index_evaluator = (*evaluators)[worker_index].get(),
                             .is_maintenance = true});
    for (size_t range_index = next_index++; range_index < ranges.size();
         range_index = next_index++) {
      const storage::KeyRange& range = ranges[range_index];
      for (std::optional<std::string> key = range.begin; key; transaction.commit_and_restart()) {
        runtime::check_interrupts();
        const catalog::TablePtr locked = try_begin_step(transaction, table.oid, index);
        if (locked == nullptr) {
          return;
        }
        key = transaction.get_schema_writer().merge_change_log(
            *locked, *locked->find_index(index.oid), {*key, range.end}, /*skips_locked_rows=*/true,
            progress);
      }
    }
  });
}

}  // namespace walshift::transaction
