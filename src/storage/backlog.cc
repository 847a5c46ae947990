#include "storage/backlog.h"

#include <rocksdb/db.h>

#include <algorithm>
#include <cmath>

namespace walshift::storage {
namespace {

using Properties = rocksdb::DB::Properties;

constexpr double kLevelRatio = 10;  // RocksDB's max_bytes_for_level_multiplier.

uint64_t read_property(rocksdb::DB& database, const std::string& property) {
  std::string text;
  return database.GetProperty(property, &text) ? std::stoull(text) : 0;
}

double divide_sizes(uint64_t size, uint64_t unit_size) {
  return static_cast<double>(size) / static_cast<double>(unit_size);
}

// Returns 0 for a `value` of `start`, and 1 for one of `end`.
double normalize_value(double value, double start, double end) {
  return (value - start) / (end - start);
}

}  // namespace

bool Backlog::is_behind() const {
  constexpr uint64_t kMaxLateFileCount = 3;  // They enter level 0 while its compaction runs.
  return is_urgent || memtable_count >= 1.25 ||
         level_0_file_count > kLevel0CompactionFileCount + kMaxLateFileCount ||
         compaction_size > cycle_size + cycle_size / 4;
}

double Backlog::get_pressure() const {
  return std::max(
      {0.0, normalize_value(memtable_count, 1.5, 2.75),
       normalize_value(static_cast<double>(level_0_file_count), 14, kLevel0FullFileCount),
       normalize_value(divide_sizes(compaction_size, cycle_size), 1.5, 4)});
}

double Backlog::get_stall_pressure() const {
  // The commits that were admitted before can fill another memtable.
  return std::max({0.0, normalize_value(memtable_count, 2.5, kDelayMemtableCount - 1),
                   normalize_value(static_cast<double>(level_0_file_count), kLevel0FullFileCount,
                                   kLevel0DelayFileCount - 4)});
}

Backlog read_backlog(rocksdb::DB& database, uint64_t memtable_size, uint64_t cycle_size) {
  // In this order, a switch of memtables between the reads does not count one twice.
  const uint64_t immutable_count = read_property(database, Properties::kNumImmutableMemTable);
  const double active_fraction =
      divide_sizes(read_property(database, Properties::kCurSizeActiveMemTable), memtable_size);
  return {.memtable_count = static_cast<double>(immutable_count) + std::min(active_fraction, 0.99),
          .level_0_file_count = read_property(database, Properties::kNumFilesAtLevelPrefix + "0"),
          .compaction_size = read_property(database, Properties::kEstimatePendingCompactionBytes),
          .cycle_size = cycle_size,
          .base_level_file_count = read_property(
              database, Properties::kNumFilesAtLevelPrefix +
                            std::to_string(read_property(database, Properties::kBaseLevel)))};
}

// VersionStorageInfo::EstimateCompactionBytesNeeded counts level 0 and the base level, and assumes
// that each lower level then merges the same amount with kLevelRatio times as much.
uint64_t estimate_cycle_size(rocksdb::DB& database, uint64_t base_level_size) {
  const uint64_t store_size = read_property(database, Properties::kLiveSstFilesSize);
  const double lower_level_count =
      std::log10(std::max(divide_sizes(store_size, base_level_size), 1.0));
  return static_cast<uint64_t>(static_cast<double>(base_level_size) *
                               (3 + (kLevelRatio + 1) * lower_level_count));
}

}  // namespace walshift::storage
