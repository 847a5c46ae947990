#include "storage/table_partitioner.h"

#include <rocksdb/sst_partitioner.h>

#include <utility>

namespace walshift::storage {
namespace {

constexpr const char* kName = "walshift.tables";

class TablePartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit TablePartitioner(uint64_t min_file_size) : min_file_size_(min_file_size) {}

  const char* Name() const override { return kName; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    // RocksDB can also end a file by itself.
    is_shared_ &= request.current_output_file_size >= file_size_;
    file_size_ = request.current_output_file_size;
    is_shared_ |= get_table_prefix(request.prev_user_key->ToStringView()) !=
                  get_table_prefix(request.current_user_key->ToStringView());
    return file_size_ >= min_file_size_ && std::exchange(is_shared_, false) ? rocksdb::kRequired
                                                                            : rocksdb::kNotRequired;
  }

  // A file of several tables is divided by its first real compaction.
  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }

 private:
  const uint64_t min_file_size_;
  uint64_t file_size_ = 0;
  bool is_shared_ = false;  // With the current key, the file would have several tables.
};

class TablePartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  explicit TablePartitionerFactory(uint64_t min_file_size) : min_file_size_(min_file_size) {}

  const char* Name() const override { return kName; }

  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context&) const override {
    return std::make_unique<TablePartitioner>(min_file_size_);
  }

 private:
  const uint64_t min_file_size_;
};

}  // namespace

std::shared_ptr<rocksdb::SstPartitionerFactory> make_table_partitioner_factory(
    uint64_t min_file_size) {
  return std::make_shared<TablePartitionerFactory>(min_file_size);
}

}  // namespace walshift::storage
