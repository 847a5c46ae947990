#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>

#include "common/identifiers.h"

// The counts of pg_stat_database and similar views, since the start of the process. Each
// thread has its own counters, so counting takes no lock and writes no shared cache line.
// Thread-safe.
namespace walshift {

enum class Activity : uint8_t {
  kCommits,
  kRollbacks,
  kDeadlocks,
  kSessions,
  kActiveMicroseconds,
  kTemporaryFiles,
  kTemporaryBytes,
  kBlockReads,
  kBlockHits,
  kTimedCheckpoints,
  kCheckpoints,
  kCheckpointMicroseconds,
  kEnd
};

enum class TableActivity : uint8_t {
  kSequentialScans,
  kSequentialRows,
  kIndexScans,
  kIndexRows,
  kInsertedRows,
  kUpdatedRows,
  kDeletedRows,
  kEnd
};

template <typename Kind, typename Count = uint64_t>
struct ActivityCounts {
  Count& operator[](Kind kind) { return counts[static_cast<size_t>(kind)]; }

  std::array<Count, static_cast<size_t>(Kind::kEnd)> counts{};
};

struct ActivityTotals {
  ActivityCounts<Activity> database;
  std::map<Oid, ActivityCounts<TableActivity>> tables;  // kInvalidOid stands for dropped tables.
};

// Not inlined, because a coroutine must not keep the address of a thread_local.
[[gnu::noinline]] void count_activity(Activity kind, uint64_t count = 1);
[[gnu::noinline]] void count_activity(Oid table_oid, TableActivity kind, uint64_t count = 1);

ActivityTotals compute_activity_totals();

// Frees the counters of the tables for which `is_dropped` returns true.
void discard_table_activity(const std::function<bool(Oid table_oid)>& is_dropped);

// Counts the scans of one operator and their rows locally, and adds them when it is destroyed.
class ScanCounter {
 public:
  ScanCounter(Oid table_oid, bool uses_index) : table_oid_(table_oid), uses_index_(uses_index) {}
  ScanCounter(const ScanCounter&) = delete;
  [[gnu::noinline]] ~ScanCounter();

  void count_scan() { ++scan_count_; }
  void count_row() { ++row_count_; }

 private:
  const Oid table_oid_;
  const bool uses_index_;
  uint64_t scan_count_ = 0;
  uint64_t row_count_ = 0;
};

}  // namespace walshift
