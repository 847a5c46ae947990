#include "common/activity_counters.h"

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <vector>

#include "common/mutex.h"

namespace walshift {
namespace {

// A thread that has counted for more tables moves their counts to the Registry.
constexpr size_t kMaxTableCountPerThread = 4096;

// Only one thread adds to it, so it needs no locked instruction.
class Counter {
 public:
  void operator+=(uint64_t count) { value_.store(*this + count, std::memory_order_relaxed); }
  operator uint64_t() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

void add_counts(auto& totals, const auto& addends) {
  for (size_t index = 0; index < totals.counts.size(); ++index) {
    totals.counts[index] += addends.counts[index];
  }
}

struct ThreadCounters;

struct Registry {
  Mutex mutex;  // Also guards insertions into and erasures from ThreadCounters::tables.
  std::vector<const ThreadCounters*> threads GUARDED_BY(mutex);
  ActivityTotals moved_totals GUARDED_BY(mutex);  // The counts that are no longer in `threads`.
};

Registry& get_registry() {
  // Never destroyed, because detached threads count too.
  static Registry* const registry = new Registry;
  return *registry;
}

struct ThreadCounters {
  ThreadCounters() {
    const LockGuard lock(get_registry().mutex);
    get_registry().threads.push_back(this);
  }

  ~ThreadCounters() {
    const LockGuard lock(get_registry().mutex);
    add_counts(get_registry().moved_totals.database, database);
    add_tables_to(get_registry().moved_totals);
    std::erase(get_registry().threads, this);
  }

  void add_tables_to(ActivityTotals& totals) const {
    for (const auto& [oid, counts] : tables) {
      add_counts(totals.tables[oid], counts);
    }
  }

  ActivityCounts<TableActivity, Counter>& get_table(Oid table_oid) {
    if (const auto entry = tables.find(table_oid); entry != tables.end()) [[likely]] {
      return entry->second;
    }
    const LockGuard lock(get_registry().mutex);
    if (tables.size() == kMaxTableCountPerThread) {
      add_tables_to(get_registry().moved_totals);
      tables.clear();
    }
    return tables[table_oid];
  }

  ActivityCounts<Activity, Counter> database;
  absl::node_hash_map<Oid, ActivityCounts<TableActivity, Counter>> tables;
};

thread_local ThreadCounters thread_counters;

}  // namespace

void count_activity(Activity kind, uint64_t count) { thread_counters.database[kind] += count; }

void count_activity(Oid table_oid, TableActivity kind, uint64_t count) {
  thread_counters.get_table(table_oid)[kind] += count;
}

ActivityTotals compute_activity_totals() {
  const LockGuard lock(get_registry().mutex);
  ActivityTotals totals = get_registry().moved_totals;
  for (const ThreadCounters* thread : get_registry().threads) {
    add_counts(totals.database, thread->database);
    thread->add_tables_to(totals);
  }
  return totals;
}

void discard_table_activity(const std::function<bool(Oid table_oid)>& is_dropped) {
  const LockGuard lock(get_registry().mutex);
  auto& tables = get_registry().moved_totals.tables;
  auto& dropped_counts = tables[kInvalidOid];
  for (auto entry = tables.upper_bound(kInvalidOid); entry != tables.end();) {
    if (is_dropped(entry->first)) {
      add_counts(dropped_counts, entry->second);
      entry = tables.erase(entry);
    } else {
      ++entry;
    }
  }
}

ScanCounter::~ScanCounter() {
  using enum TableActivity;
  auto& counts = thread_counters.get_table(table_oid_);
  counts[uses_index_ ? kIndexScans : kSequentialScans] += scan_count_;
  counts[uses_index_ ? kIndexRows : kSequentialRows] += row_count_;
}

}  // namespace walshift
