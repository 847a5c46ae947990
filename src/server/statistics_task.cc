#include "server/statistics_task.h"

#include "common/log.h"
#include "node/node.h"
#include "server/session/background_session.h"
#include "server/session/session.h"
#include "sql/statistics/table_analysis.h"
#include "transaction/apply/statistics_registry.h"

namespace walshift::server {
namespace {

using catalog::StorageId;

constexpr Duration kPollInterval = 1s;
// A table is due after this many changes plus a tenth of its rows.
constexpr uint64_t kMinChangeCount = 1000;
// A table of this size needs statistics although this node has seen no change of it.
constexpr uint64_t kMinUnanalyzedSize = uint64_t{64} << 10;
constexpr Duration kMaxTableInterval = 64s;
// Beyond kMaxWorkBurst, the task works for one part in kTimePerWork of the time.
constexpr Duration kMaxWorkBurst = 10s;
constexpr int kTimePerWork = 50;

class StatisticsTask {
 public:
  StatisticsTask(const ServerContext& server, Term term)
      : server_(server), database_(server.node.get_database()), term_(term) {
    // Change counts do not survive a restart, and earlier releases had no statistics.
    const catalog::CatalogPtr catalog = database_.get_catalog();
    for (const auto& [oid, table] : catalog->list_tables()) {
      if (!registry_.find_statistics(table->storage_id) &&
          database_.estimate_storage_size(table->storage_id) >= kMinUnanalyzedSize) {
        for (const catalog::Table* relative : catalog->list_lineage(*table)) {
          schedules_[relative->storage_id].deadline = get_monotonic_time();
        }
      }
    }
    // The previous primary has been analyzing the busy tables, and this one has a backlog.
    for (const auto& [storage_id, change_count] : registry_.get_change_counts()) {
      const catalog::StatisticsPtr statistics = registry_.find_statistics(storage_id);
      if (statistics && !statistics->is_provisional && change_count >= kMinChangeCount &&
          change_count < statistics->row_count) {
        schedules_[storage_id] = {kMaxTableInterval / 2, make_deadline(kMaxTableInterval / 2)};
      }
    }
  }

  void analyze_due_tables() {
    for (const StorageId storage_id : list_due_tables()) {
      const TimePoint start_time = get_monotonic_time();
      try {
        analyze_table(storage_id);
      } catch (const Error& error) {
        runtime::check_interrupts();
        if (server_.node.get_writable_term() != term_) {
          return;
        }
        log_warning("could not analyze the table with storage id {}: {}", storage_id, error.what());
        schedules_[storage_id].next_time = make_deadline(kMaxTableInterval);
      }
      pause_after_work(get_monotonic_time() - start_time);
    }
  }

 private:
  struct Schedule {
    Duration interval{};
    TimePoint next_time{};             // The earliest for the next analysis.
    TimePoint deadline = kNoDeadline;  // From then on, the table is due without changes.
    uint64_t seen_change_count = 0;    // For a partition or a partitioned table.
  };

  // Returns the changes of each table since its analysis. Those of a partition also count for the
  // tables above it.
  std::map<StorageId, uint64_t> collect_change_counts(const catalog::Catalog& catalog) {
    std::map<StorageId, uint64_t> counts;
    for (const auto& [storage_id, change_count] : registry_.get_change_counts()) {
      const catalog::Relation relation = catalog.find_storage_owner(storage_id);
      if (!relation.is_table() || relation.table->is_partitioned()) {
        continue;
      }
      counts[storage_id] = change_count;
      if (!relation.table->partition_bound) {
        continue;
      }
      const uint64_t old_count =
          std::exchange(schedules_[storage_id].seen_change_count, change_count);
      for (const catalog::Table* table :
           catalog.list_lineage(*catalog.find_partitioned_table(*relation.table))) {
        // An analysis of the partition has reset its count if that has fallen.
        counts[table->storage_id] = schedules_[table->storage_id].seen_change_count +=
            change_count - (change_count < old_count ? 0 : old_count);
      }
    }
    return counts;
  }

  // Returns first those that have waited longest.
  std::vector<StorageId> list_due_tables() {
    const catalog::CatalogPtr catalog = database_.get_catalog();
    std::erase_if(schedules_,
                  [&](const auto& entry) { return !catalog->find_storage_owner(entry.first); });
    const TimePoint now = get_monotonic_time();
    for (const auto& [storage_id, change_count] : collect_change_counts(*catalog)) {
      TimePoint& deadline = schedules_[storage_id].deadline;
      const catalog::StatisticsPtr statistics = registry_.find_statistics(storage_id);
      if (change_count >= kMinChangeCount + get_row_count(statistics) / 10) {
        deadline = now;
      } else if (statistics) {
        // Provisional statistics can describe rows that were rolled back.
        deadline =
            statistics->is_provisional ? std::min(deadline, now + kMaxTableInterval) : kNoDeadline;
      }
    }
    std::vector<StorageId> storage_ids;
    for (const auto& [storage_id, schedule] : schedules_) {
      if (std::max(schedule.deadline, schedule.next_time) <= now) {
        storage_ids.push_back(storage_id);
      }
    }
    std::ranges::sort(storage_ids, {}, [&](StorageId id) { return schedules_[id].next_time; });
    return storage_ids;
  }

  static uint64_t get_row_count(const catalog::StatisticsPtr& statistics) {
    return statistics ? statistics->row_count : 0;
  }

  // Reads as a standby would, without locks, so that no schema change waits.
  std::optional<catalog::TableStatistics> compute_statistics(StorageId storage_id) const {
    runtime::Task::get_current().start_statement_budget();
    BackgroundSession session(server_.engine, database_, /*term=*/0);
    transaction::Transaction& transaction = session.get_transaction();
    transaction.begin_statement();
    const catalog::CatalogPtr catalog =
        transaction.get_visibility().prepare_read().snapshot->catalog;
    const catalog::Relation relation = catalog->find_storage_owner(storage_id);
    return relation ? std::optional(sql::analyze_table(*relation.table, transaction))
                    : std::nullopt;
  }

  // A busy table whose size is stable is analyzed less and less often.
  void analyze_table(StorageId storage_id) {
    const uint64_t old_row_count = get_row_count(registry_.find_statistics(storage_id));
    // The applier counts a change before it publishes it.
    const uint64_t change_count = registry_.get_change_counts()[storage_id];
    database_.get_applied_watermark().wait_for(database_.get_commit_lsn());
    std::optional<catalog::TableStatistics> statistics = compute_statistics(storage_id);
    if (!statistics) {
      return;
    }
    runtime::pause_at_injection_point("statistics_before_publication");
    statistics->change_count = change_count;
    database_.publish_statistics(term_, *statistics);
    const auto [smaller_count, larger_count] = std::minmax(old_row_count, statistics->row_count);
    Schedule& schedule = schedules_[storage_id];
    schedule.interval = larger_count > 2 * smaller_count + kMinChangeCount
                            ? kPollInterval
                            : std::clamp(2 * schedule.interval, kPollInterval, kMaxTableInterval);
    schedule.next_time = make_deadline(schedule.interval);
    schedule.deadline = kNoDeadline;
    schedule.seen_change_count = 0;
  }

  // A token bucket, which is full at `refill_time_`.
  void pause_after_work(Duration work_time) {
    const TimePoint now = get_monotonic_time();
    refill_time_ = std::max(refill_time_, now) + kTimePerWork * work_time;
    if (const Duration pause = refill_time_ - now - kTimePerWork * kMaxWorkBurst; pause > 0s) {
      runtime::sleep_for(pause);
    }
  }

  const ServerContext& server_;
  transaction::Database& database_;
  const transaction::StatisticsRegistry& registry_ = database_.get_statistics();
  const Term term_;
  std::map<StorageId, Schedule> schedules_;
  TimePoint refill_time_{};
};

}  // namespace

void run_statistics_task(const ServerContext& server) {
  for (;; runtime::sleep_for(kPollInterval)) {
    const Term term = server.node.get_writable_term();
    if (term == 0 || server.node.get_cluster_version() < kFormatVersion4) {
      continue;
    }
    for (StatisticsTask task(server, term); server.node.get_writable_term() == term;
         runtime::sleep_for(kPollInterval)) {
      if (!injection::reach_point("statistics_before_analysis")) {
        task.analyze_due_tables();
      }
    }
  }
}

}  // namespace walshift::server
