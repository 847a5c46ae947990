#include "storage/rocksdb_adapter.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/flush_block_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>

#include "common/bytes.h"
#include "common/check.h"
#include "common/core_count.h"
#include "common/descriptor_budget.h"
#include "common/log.h"
#include "common/memory_budget.h"
#include "storage/damage.h"
#include "storage/gradual_deletion.h"
#include "storage/memtable.h"
#include "storage/nonblocking_read.h"
#include "storage/retrying_file.h"
#include "storage/table_partitioner.h"
#include "storage/tombstone_collector.h"
#include "storage/write_pacer.h"

namespace walshift::storage {
namespace {

// An open table file pins about 4 KiB of the block cache: the top level of its index and filter.
constexpr size_t kCacheSizePerOpenFile = size_t{16} << 10;

constexpr size_t kMaxRepeatedCopySize = 1024;

// The buffers of a compaction, a few MiB, are not charged to the store's memory.
constexpr size_t kMemorySizePerJob = size_t{128} << 20;
constexpr size_t kMaxJobCount = 20;

// A compaction of level 0 rewrites about 8 memtables' size, and 20 under load: a tenth of the disk.
constexpr uint64_t kDiskSizePerMemtable = 192;
constexpr uint64_t kMinDiskLimitedSize = uint64_t{4} << 20;

class PatchMergeOperator final : public rocksdb::MergeOperator {
 public:
  explicit PatchMergeOperator(PatchFunction apply_patch) : apply_patch_(apply_patch) {}

  const char* Name() const override { return "walshift.patch"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    // A compaction finds patches whose rows unlink_erased_files has removed, and must not fail. It
    // writes an empty value, which a range tombstone covers. Reading one throws XX001.
    if (input.existing_value == nullptr || input.existing_value->empty()) {
      output->new_value.clear();
      return true;
    }
    return fold_patches(*input.existing_value, input.operand_list.begin(), input.operand_list.end(),
                        output->new_value);
  }

  // Leaves one patch per file, however long the row itself stays in a lower level.
  bool PartialMergeMulti(const rocksdb::Slice&, const std::deque<rocksdb::Slice>& patches,
                         std::string* output, rocksdb::Logger*) const override {
    return fold_patches(patches.front(), patches.begin() + 1, patches.end(), *output);
  }

 private:
  template <typename SliceIterator>
  bool fold_patches(rocksdb::Slice base, SliceIterator patch, SliceIterator end,
                    std::string& output) const {
    // RocksDB is not exception-safe. It reports a failed full merge as corruption.
    try {
      ValuePatcher patcher(apply_patch_);
      output = base.ToStringView();
      // Combining the patches first copies a wide row only once.
      std::string combined_patch;
      const bool should_combine = base.size() > kMaxRepeatedCopySize && end - patch > 1;
      if (should_combine) {
        combined_patch = (patch++)->ToStringView();
      }
      for (; patch != end; ++patch) {
        patcher.patch_value(should_combine ? combined_patch : output,
                            decode_versioned_value(patch->ToStringView()));
      }
      if (should_combine) {
        patcher.patch_value(output, decode_versioned_value(combined_patch));
      }
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  PatchFunction apply_patch_;
};

// Sends warnings to the node's log. The file logger of RocksDB 7.8 aborts when the disk is full.
class WarningLogger final : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char*, va_list) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> line;
    std::vsnprintf(line.data(), line.size(), format, arguments);
    // RocksDB opens each ingested file once before the manifest has its id, and does not count the
    // entries of MemtableFactory::attach_entries.
    if (std::strstr(line.data(), "opened without unique ID") == nullptr &&
        std::strstr(line.data(), "entries in memtables, but read") == nullptr) {
      log_warning("row store: {}", line.data());
    }
  }
};

// The index has an entry for each block, which it cannot shorten if the keys have a long common
// prefix, and its top level stays in memory. So long keys get proportionally large blocks.
class KeySizeBlockPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  KeySizeBlockPolicy(const rocksdb::BlockBasedTableOptions& options,
                     const rocksdb::BlockBuilder& block)
      : min_size_(options.block_size), deviation_(options.block_size_deviation), block_(block) {}

  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    constexpr size_t kMinKeyCount = 16;
    constexpr size_t kMaxBlockSize = size_t{1} << 20;
    if (const size_t size = std::clamp(kMinKeyCount * key.size(), min_size_, kMaxBlockSize);
        size != size_) {
      size_ = size;
      policy_.reset(
          rocksdb::FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(size, deviation_, block_));
    }
    return policy_->Update(key, value);
  }

 private:
  const size_t min_size_;
  const int deviation_;
  const rocksdb::BlockBuilder& block_;
  size_t size_ = 0;  // That of policy_.
  std::unique_ptr<rocksdb::FlushBlockPolicy> policy_;
};

class KeySizeBlockPolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "KeySizeBlockPolicyFactory"; }
  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& block) const override {
    return new KeySizeBlockPolicy(options, block);
  }
};

rocksdb::BlockBasedTableOptions make_table_options(size_t cache_bytes) {
  rocksdb::BlockBasedTableOptions options;
  options.block_cache = rocksdb::NewLRUCache(cache_bytes);
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.checksum = rocksdb::kXXH3;
  options.flush_block_policy_factory = std::make_shared<KeySizeBlockPolicyFactory>();
  // Partitioned indexes and filters in the cache keep memory independent of the row count.
  options.cache_index_and_filter_blocks = true;
  options.pin_l0_filter_and_index_blocks_in_cache = true;
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  // Shared prefixes shrink an index in the cache too, and a miss then needs no decompression.
  options.index_block_restart_interval = 4;
  options.enable_index_compression = false;
  return options;
}

rocksdb::Options make_common_options(size_t cache_bytes, size_t memtable_bytes) {
  rocksdb::Options options;
  options.env = get_nonblocking_environment();
  options.listeners.push_back(make_table_file_listener());
  options.compaction_readahead_size = size_t{1} << 20;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(cache_bytes)));
  options.write_buffer_size = memtable_bytes;
  options.memtable_factory = std::make_shared<MemtableFactory>();
  // RocksDB's private counter omits the entries of MemtableFactory::attach_entries, so every flush
  // would fail. The memtable's iterator checks the count instead.
  options.flush_verify_memtable_count = false;
  options.max_write_buffer_number = kDelayMemtableCount + 1;
  options.allow_concurrent_memtable_write = false;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 4;
  options.max_file_opening_threads = 2;
  // With a limit, files are opened at their first read, so startup does not depend on their number.
  options.max_open_files =
      static_cast<int>(std::min(std::clamp<size_t>(cache_bytes / kCacheSizePerOpenFile, 512, 65536),
                                get_max_table_file_count()));
  // Each flush or compaction queues at most this much for the disk, ahead of the WAL's syncs.
  options.bytes_per_sync = size_t{1} << 20;
  options.strict_bytes_per_sync = true;
  // Otherwise the session that closes an iterator also deletes the files that only it has used.
  options.avoid_unnecessary_blocking_io = true;
  options.max_manifest_file_size = size_t{32} << 20;  // Startup reads the whole manifest.
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<WarningLogger>();
  options.allow_fallocate = false;
  return options;
}

}  // namespace

// The second message is that of a point read whose merge ends in a table file.
bool is_failed_merge(const rocksdb::Status& status) {
  const std::string message = status.ToString();
  return message.starts_with("Corruption: Error: Could not perform merge") ||
         message.starts_with("Corruption: corrupted key for");
}

std::shared_ptr<rocksdb::MergeOperator> make_merge_operator(PatchFunction apply_patch) {
  return std::make_shared<PatchMergeOperator>(apply_patch);
}

rocksdb::Options make_rocksdb_options(const StoreOptions& store_options) {
  const size_t budget_bytes = get_store_memory_limit();
  const size_t divisor = store_options.scale_divisor;
  const size_t disk_limit =
      std::max(store_options.disk_capacity / kDiskSizePerMemtable, kMinDiskLimitedSize);
  // Checkpoints would flush larger memtables before they are full.
  rocksdb::Options options = make_common_options(
      budget_bytes / 4, std::min({budget_bytes / 8, size_t{128} << 20, disk_limit}) / divisor);
  // Each compaction of level 0 rewrites the whole next level, so it waits for many files, and the
  // two have about the same size: a file is half of its memtable (journal/compaction-cost.md).
  options.level0_file_num_compaction_trigger = kLevel0CompactionFileCount;
  options.level0_slowdown_writes_trigger = kLevel0DelayFileCount;
  options.level0_stop_writes_trigger = kLevel0StopFileCount;
  options.max_bytes_for_level_base = options.write_buffer_size / 2 * kLevel0CompactionFileCount;
  options.target_file_size_base =
      std::max(options.write_buffer_size / 2, std::min(size_t{32} << 20, disk_limit / 2) / divisor);
  // The entries are for level 0, the base level, the next, and all below. So only the cold levels
  // of a large store pay for Zstandard, whose higher levels gain nothing (journal/table-files.md).
  options.compression_per_level = {rocksdb::kLZ4Compression, rocksdb::kLZ4Compression,
                                   rocksdb::kLZ4Compression, rocksdb::kZSTD};
  options.compression_opts.level = 1;
  // Backlog has a limit that follows the store's size instead. With a soft limit, RocksDB also runs
  // only one compaction at a time below a quarter of it.
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  // A quarter of the jobs flush. Subcompactions stay off, although they would parallelize level 0:
  // each starts threads, and RocksDB aborts if it cannot (journal/compaction-pacing.md).
  options.max_background_jobs = static_cast<int>(
      std::clamp<size_t>(std::min(get_core_count() * 5 / 8, budget_bytes / kMemorySizePerJob),
                         options.max_background_jobs, kMaxJobCount));
  options.rate_limiter =
      WritePacer::make_rate_limiter(WritePacer::kMinBytesPerSecond /
                                    static_cast<int64_t>(store_options.scales_rates ? divisor : 1));
  // RocksDB's own deletion rate uses the wall clock, and deletes nothing after that is set back.
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, make_gradual_deletion_file_system(options.env->GetFileSystem()),
      options.info_log));
  options.sst_partitioner_factory =
      make_table_partitioner_factory(options.target_file_size_base / 32);
  options.table_properties_collector_factories.push_back(make_tombstone_collector_factory());
  options.merge_operator = make_merge_operator(store_options.apply_patch);
  return options;
}

rocksdb::Options make_read_only_options() {
  rocksdb::Options options = make_common_options(size_t{1} << 20, size_t{1} << 20);
  options.create_if_missing = false;
  options.max_file_opening_threads = 1;  // RocksDB aborts if it cannot start a thread.
  return options;
}

rocksdb::Options make_temporary_options(size_t memory_size) {
  rocksdb::Options options = make_common_options(memory_size / 2, memory_size / 6);
  options.max_write_buffer_number = 3;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;  // Rewrites the least.
  options.level_compaction_dynamic_level_bytes = false;
  options.avoid_flush_during_shutdown = true;
  options.max_file_opening_threads = 1;  // RocksDB aborts if it cannot start a thread.
  return options;
}

void check_status(const rocksdb::Status& status, std::string_view operation) {
  if (status.IsCorruption() && !is_failed_merge(status)) {
    record_damage(status.ToString());
  }
  throw_on_failure(status, operation);
}

// A copy from a peer cannot repair a TemporaryStore, which alone has no merge operator.
void check_read_status(rocksdb::DB& database, const rocksdb::Status& status,
                       std::string_view operation) {
  if (!status.ok()) {
    (database.GetOptions().merge_operator ? check_status : throw_on_failure)(status, operation);
  }
}

void throw_on_failure(const rocksdb::Status& status, std::string_view operation) {
  if (status.ok()) {
    return;
  }
  const SqlState state = status.IsNoSpace() ? sql_state::kDiskFull
                         : status.IsCorruption() || status.IsPathNotFound()
                             ? sql_state::kDataCorrupted
                             : sql_state::kIoError;
  throw Error(state, "cannot {} the row store: {}", operation, status.ToString());
}

Sequence find_oldest_sequence(rocksdb::DB& database) {
  using Properties = rocksdb::DB::Properties;
  const Sequence latest_sequence = database.GetLatestSequenceNumber();
  Sequence oldest_sequence = 0;  // Zero without snapshots, but also for one of the empty store.
  uint64_t snapshot_count = 0;
  WALSHIFT_CHECK(database.GetIntProperty(Properties::kOldestSnapshotSequence, &oldest_sequence) &&
                 database.GetIntProperty(Properties::kNumSnapshots, &snapshot_count));
  return snapshot_count == 0 ? latest_sequence : oldest_sequence;
}

void encode_versioned_value(VersionedValue value, std::string& output) {
  output.clear();
  ByteWriter writer(output);
  writer.write_varint(value.lsn);
  writer.write_bytes(value.bytes);
}

VersionedValue decode_versioned_value(std::string_view encoded) {
  ByteReader reader(encoded);
  return {reader.read_varint(), reader.get_remaining()};
}

void ValuePatcher::patch_value(std::string& encoded, VersionedValue patch) {
  buffer_.reserve(encoded.size() + patch.bytes.size());
  encode_versioned_value({patch.lsn, {}}, buffer_);
  apply_patch_(decode_versioned_value(encoded).bytes, patch.bytes, buffer_);
  encoded = buffer_;  // A swap would leave the capacity of a large row with a small one.
}

void ValuePatcher::apply_mutation(std::string& encoded, const Mutation& mutation) {
  if (mutation.type == MutationType::kPatch) {
    patch_value(encoded, {mutation.lsn, mutation.value});
  } else if (mutation.type == MutationType::kPut) {
    encode_versioned_value({mutation.lsn, mutation.value}, encoded);
  } else {
    encoded.clear();
  }
}

}  // namespace walshift::storage
