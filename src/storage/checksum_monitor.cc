#include "storage/checksum_monitor.h"

#include <rocksdb/listener.h>
#include <rocksdb/table.h>

#include <optional>

#include "common/corruption.h"

namespace walshift::storage {
namespace {

thread_local uint64_t mismatch_count = 0;
thread_local std::optional<uint64_t> mismatch_count_before_compaction;

// Without subcompactions, one thread runs a compaction and both of these callbacks.
class CompactionListener final : public rocksdb::EventListener {
 public:
  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    mismatch_count_before_compaction = mismatch_count;
  }

  void OnCompactionCompleted(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    if (has_current_compaction_read_corrupt_block()) {
      record_checksum_failure();
    }
    mismatch_count_before_compaction.reset();
  }
};

}  // namespace

// WALSHIFT_VERIFY_SYMBOL names rocksdb::VerifyBlockChecksum. If its signature changes, linking
// fails.
using VerifyFunction = rocksdb::Status(rocksdb::ChecksumType, const char*, size_t,
                                       const std::string&, uint64_t);
VerifyFunction verify_block asm("__real_" WALSHIFT_VERIFY_SYMBOL);
VerifyFunction verify_and_count_block asm("__wrap_" WALSHIFT_VERIFY_SYMBOL);

rocksdb::Status verify_and_count_block(rocksdb::ChecksumType type, const char* block,
                                       size_t block_size, const std::string& path,
                                       uint64_t offset) {
  rocksdb::Status status = verify_block(type, block, block_size, path, offset);
  mismatch_count += status.ok() ? 0 : 1;
  return status;
}

uint64_t get_checksum_mismatch_count() { return mismatch_count; }

bool has_current_compaction_read_corrupt_block() {
  return mismatch_count > mismatch_count_before_compaction.value_or(mismatch_count);
}

std::shared_ptr<rocksdb::EventListener> create_compaction_listener() {
  return std::make_shared<CompactionListener>();
}

}  // namespace walshift::storage
