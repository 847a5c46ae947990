#include "storage/tombstone_collector.h"

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include "common/check.h"

namespace walshift::storage {
namespace {

// A scan steps over fewer in a few milliseconds. RocksDB's own collector has either no such minimum
// or no ratio, and would compact level 0 after each flush of a workload that includes a queue.
constexpr uint64_t kMinTombstoneCount = 16384;

constexpr const char* kName = "walshift.tombstones";

class TombstoneCollector final : public rocksdb::TablePropertiesCollector {
 public:
  TombstoneCollector(int level, const std::atomic<bool>& marks_ranges)
      : level_(level), marks_ranges_(marks_ranges) {}

  const char* Name() const override { return kName; }

  rocksdb::Status AddUserKey(const rocksdb::Slice&, const rocksdb::Slice&, rocksdb::EntryType type,
                             rocksdb::SequenceNumber, uint64_t) override {
    ++(type == rocksdb::kEntryDelete ? tombstone_count_ : other_count_);
    // A mark in level 0 would compact all of that level after each TRUNCATE.
    has_marked_range_ |= type == rocksdb::kEntryRangeDeletion && level_ > 0 && marks_ranges_;
    return {};
  }

  bool NeedCompact() const override {
    return has_marked_range_ ||
           (tombstone_count_ >= kMinTombstoneCount && tombstone_count_ >= other_count_);
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties*) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  const int level_;
  const std::atomic<bool>& marks_ranges_;
  bool has_marked_range_ = false;
  uint64_t tombstone_count_ = 0;
  uint64_t other_count_ = 0;
};

class TombstoneCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    return new TombstoneCollector(context.level_at_creation, marks_ranges_);
  }

  std::atomic<bool>& get_range_marking_flag() { return marks_ranges_; }

 private:
  std::atomic<bool> marks_ranges_ = false;
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_tombstone_collector_factory() {
  return std::make_shared<TombstoneCollectorFactory>();
}

std::atomic<bool>& get_range_marking_flag(rocksdb::DB& database) {
  const auto factory = database.GetOptions().table_properties_collector_factories.at(0);
  WALSHIFT_CHECK(std::string_view(factory->Name()) == kName);
  return std::static_pointer_cast<TombstoneCollectorFactory>(factory)->get_range_marking_flag();
}

}  // namespace walshift::storage
