#include "storage/tombstone_collector.h"

#include <rocksdb/table_properties.h>

namespace walshift::storage {
namespace {

// A scan steps over fewer in a few milliseconds. RocksDB's own collector has either no such minimum
// or no ratio, and would compact level 0 after each flush of a workload that includes a queue.
constexpr uint64_t kMinTombstoneCount = 16384;

constexpr const char* kName = "walshift.tombstones";

class TombstoneCollector final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return kName; }

  rocksdb::Status AddUserKey(const rocksdb::Slice&, const rocksdb::Slice&, rocksdb::EntryType type,
                             rocksdb::SequenceNumber, uint64_t) override {
    ++(type == rocksdb::kEntryDelete ? tombstone_count_ : other_count_);
    return {};
  }

  bool NeedCompact() const override {
    return tombstone_count_ >= kMinTombstoneCount && tombstone_count_ >= other_count_;
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties*) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  uint64_t tombstone_count_ = 0;
  uint64_t other_count_ = 0;
};

class TombstoneCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new TombstoneCollector;
  }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_tombstone_collector_factory() {
  return std::make_shared<TombstoneCollectorFactory>();
}

}  // namespace walshift::storage
