#include "storage/store.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/utilities/checkpoint.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/check.h"
#include "common/checksum.h"
#include "common/core_count.h"
#include "common/corruption.h"
#include "common/log.h"
#include "common/memory_budget.h"
#include "runtime/row_admission.h"
#include "runtime/task.h"
#include "storage/batch.h"
#include "storage/block_loader.h"
#include "storage/block_repair.h"
#include "storage/compaction_reserver.h"
#include "storage/entry_encoder.h"
#include "storage/file_ingester.h"
#include "storage/hot_set.h"
#include "storage/key_filter.h"
#include "storage/memtable.h"
#include "storage/nonblocking_read.h"
#include "storage/parity_file.h"
#include "storage/range_cache.h"
#include "storage/range_erasure.h"
#include "storage/range_reclaimer.h"
#include "storage/range_repair.h"
#include "storage/retrying_file.h"
#include "storage/rocksdb_adapter.h"
#include "storage/scan_permit.h"
#include "storage/table_partitioner.h"
#include "storage/value_cache.h"
#include "storage/write_pacer.h"

namespace walshift::storage {
namespace {

// The empty key sorts before every range of the store's users.
constexpr std::string_view kAppliedLsnKey = "";

// Bypasses the value cache, in which the writer does not update this key.
rocksdb::Status read_applied_lsn(rocksdb::DB& database, rocksdb::ReadTier tier, Lsn& lsn) {
  rocksdb::ReadOptions options;
  options.read_tier = tier;
  std::string value;
  const rocksdb::Status status = database.Get(options, kAppliedLsnKey, &value);
  lsn = status.ok() ? decode_versioned_value(value).lsn : kInvalidLsn;
  return status.IsNotFound() ? rocksdb::Status::OK() : status;
}

Lsn read_applied_lsn(rocksdb::DB& database, rocksdb::ReadTier tier) {
  Lsn lsn = kInvalidLsn;
  const auto read_lsn = [&] { return read_applied_lsn(database, tier, lsn); };
  check_status(run_with_repair(database.GetName(), read_lsn), "read");
  return lsn;
}

Lsn read_closed_store_lsn(const Path& directory, bool tolerates_damage) {
  if (!std::filesystem::exists(directory / "CURRENT")) {
    throw Error(sql_state::kDataCorrupted, "the row store's file \"{}\" is missing",
                (directory / "CURRENT").native());
  }
  Lsn lsn = kInvalidLsn;
  rocksdb::Options options = make_read_only_options();
  options.paranoid_checks = !tolerates_damage;
  const auto read_lsn = [&] {
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory, &database);
    const std::unique_ptr<rocksdb::DB> database_owner(database);
    return status.ok() ? read_applied_lsn(*database, rocksdb::kReadAllTier, lsn) : status;
  };
  throw_on_failure(run_with_repair(directory.native(), read_lsn), "open");
  return lsn;
}

// Repeats the lookup after each block that it has to wait for. Returns false if it needs the I/O
// pool, as for opening or repairing a file.
bool try_read_without_blocking(rocksdb::DB& database, rocksdb::ReadOptions options,
                               std::string_view key, std::string& value, rocksdb::Status& status) {
  BlockLoader loader;
  do {
    options.fill_cache = !loader.is_last_block_direct();
    const NonblockingReadScope scope(loader, options);
    status = database.Get(options, key, &value);
    if (!scope.has_failed_read()) {
      return status.ok() || status.IsNotFound();
    }
  } while (loader.load_missed_block());
  return false;
}

}  // namespace

Lsn read_applied_lsn(const Path& directory) {
  return read_closed_store_lsn(directory, /*tolerates_damage=*/false);
}

Lsn read_flushed_lsn(rocksdb::DB& database) {
  return read_applied_lsn(database, rocksdb::kPersistedTier);
}

bool read_stored_value(rocksdb::DB& database, const rocksdb::Snapshot* snapshot,
                       std::string_view key, std::string& value) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  rocksdb::Status status;
  if (!runtime::Task::get_current().is_coroutine() ||
      !try_read_without_blocking(database, options, key, value, status)) {
    const runtime::WaitScope scope(runtime::WaitEvent::kRowRead);
    runtime::run_blocking([&] {
      status =
          run_with_repair(database.GetName(), [&] { return database.Get(options, key, &value); });
    });
  }
  if (status.IsNotFound()) {
    return false;
  }
  check_read_status(database, status, "read");
  if (value.empty()) [[unlikely]] {
    throw Error(sql_state::kDataCorrupted, "the row store has a patch without its row");
  }
  if (auto* admission = runtime::RowAdmission::find_for_row(value.size());
      admission != nullptr && !admission->try_admit_row(value.size())) [[unlikely]] {
    // Any number of tasks can be waiting, so they must not keep their values.
    const size_t size = std::exchange(value, {}).size();
    admission->admit_row(size);
    return read_stored_value(database, snapshot, key, value);
  }
  return true;
}

rocksdb::Status estimate_stored_size(rocksdb::DB& database, const KeyRange& range, uint64_t& size) {
  const rocksdb::Range bounds(range.begin, range.end);
  const uint64_t unflushed_size = measure_memtable_range(database, bounds);
  const rocksdb::Status status = database.GetApproximateSizes(&bounds, 1, &size);
  size += unflushed_size;
  return status;
}

// Reduces a batch to one RocksDB operation per key where it can, and keeps the caches current.
class Store::Writer {
 public:
  Writer(rocksdb::DB& database, const std::shared_ptr<CacheBudget>& budget, RangeCache& range_cache,
         const StoreOptions& options)
      : database_(database),
        range_cache_(range_cache),
        cache_(budget),
        patcher_(options.apply_patch),
        can_unlink_files_(options.has_version_4),
        pacer_(database, options.disk_ledger.get()),
        reclaimer_(database, pacer_, options.scale_divisor) {}

  ValueCache& get_value_cache() { return cache_; }
  WritePacer& get_pacer() { return pacer_; }

  // Thread-safe. Returns false if `key` is absent.
  bool read_value(const rocksdb::Snapshot* snapshot, std::string_view key, std::string& value) {
    Sequence sequence = snapshot != nullptr ? snapshot->GetSequenceNumber() : kNewestState;
    if (cache_.find_value(key, sequence, value)) {
      return true;
    }
    if (key_filter_.is_absent(key, sequence)) {
      return false;
    }
    sequence = std::min(sequence, database_.GetLatestSequenceNumber());
    runtime::pause_at_injection_point("store_before_lookup");
    if (!read_stored_value(database_, snapshot, key, value)) {
      key_filter_.record_miss(key);
      return false;
    }
    // The caches do not learn of FileIngester's keys, and a slow read can find one that is newer.
    cache_.insert_value(key, sequence, value,
                        snapshot != nullptr ? sequence : database_.GetLatestSequenceNumber());
    return true;
  }

  // Thread-safe. RocksDB holds a write until flushes or compactions have caught up.
  uint64_t get_step_count() const {
    // So large that a very slow disk shows no progress for seconds.
    constexpr uint64_t kStepSize = uint64_t{4} << 20;
    return read_count_ + (is_writing_ ? pacer_.get_background_write_size() / kStepSize : 0);
  }

  void write_batch(Batch& batch, Lsn applied_lsn) {
    key_filter_.remove_tables(batch.get_erased_ranges());
    for (const KeyRange& range : batch.get_loaded_ranges()) {
      key_filter_.remove_tables({{make_prefix_range(get_table_prefix(range.begin))}});
    }
    expand_small_erased_ranges(database_, batch);
    const Sequence initial_sequence = database_.GetLatestSequenceNumber();
    encoder_.begin_write(initial_sequence + 1);
    ForkJoinPool* pool =
        batch.get_mutations().size() >= kMinParallelCount && pool_.has_helpers() ? &pool_ : nullptr;
    batch.sort_mutations(pool);
    rewritten_size_ = 0;
    batch.visit_keys([&](std::span<const Mutation> mutations) { add_key(mutations, encoder_); });
    rocksdb::WriteBatch output;
    encode_versioned_value({applied_lsn, {}}, value_);
    check_status(output.Put(kAppliedLsnKey, value_), "write");
    for (const KeyRange& range : batch.get_erased_ranges()) {
      check_status(output.DeleteRange(range.begin, range.end), "write");
    }
    const std::optional<Sequence> previous_sequence =
        !batch.get_erased_ranges().empty() && can_unlink_files_(applied_lsn)
            ? std::optional(initial_sequence)
            : std::nullopt;
    reclaimer_.save_ranges(batch.get_erased_ranges(), previous_sequence,
                           batch.get_compacted_ranges(), output);
    const Sequence sequence = initial_sequence + output.Count();
    range_cache_.get_gaps().begin_write(batch.get_mutations(), sequence);
    range_cache_.get_gaps().erase_gaps(batch.get_loaded_ranges());
    cache_.begin_write(batch, sequence);
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    rocksdb::Status status;
    is_writing_.store(true, std::memory_order_relaxed);
    memtable_factory_.attach_entries(&encoder_, pool);
    const absl::Cleanup detach = [this] { memtable_factory_.attach_entries(nullptr, nullptr); };
    // After a sync or a rename has failed for lack of space, RocksDB rejects writes until it finds
    // space.
    while ((status = database_.Write(options, &output)).IsNoSpace()) {
      runtime::sleep_for(200ms);
    }
    is_writing_.store(false, std::memory_order_relaxed);
    check_status(status, "write");
    WALSHIFT_CHECK(database_.GetLatestSequenceNumber() == sequence);
    pacer_.record_write(output.GetDataSize() + encoder_.get_bytes().size());
    key_filter_.apply_writes(batch, sequence);
    cache_.get_budget().set_reserved_size(key_filter_.get_memory_size() +
                                          pacer_.get_excess_memtable_size());
    cache_.finish_write(batch, sequence, patcher_);
    std::vector<KeyRange> changed_ranges = batch.get_erased_ranges();
    std::ranges::copy(batch.get_loaded_ranges(), std::back_inserter(changed_ranges));
    range_cache_.apply_writes(batch.get_mutations(), changed_ranges, sequence, patcher_);
    reclaimer_.add_ranges(batch.get_erased_ranges(), sequence, previous_sequence);
    if (!batch.get_compacted_ranges().empty()) {
      reclaimer_.add_ranges(batch.get_compacted_ranges(), sequence);
    }
  }

 private:
  // A read folds all merge operands of its key, so a frequently patched key is rewritten whole.
  static constexpr size_t kMaxOperandCount = 8;

  // Waking the helpers takes as long as about a hundred mutations.
  static constexpr size_t kMinParallelCount = 2048;

  struct OperandCounter {
    uint8_t hash_tag = 0;
    uint8_t operand_count = 0;
  };

  // Counts approximately: a hash collision restarts the count of a rarely patched key.
  bool try_add_operands(std::string_view key, size_t added_count) {
    const uint64_t hash = compute_checksum(key);
    const auto hash_tag = static_cast<uint8_t>(hash >> 56);
    OperandCounter& counter = operand_counters_[hash % operand_counters_.size()];
    const size_t count = added_count + (counter.hash_tag == hash_tag ? counter.operand_count : 0);
    // A few bytes of patches can stand for wide rows, so later batches rewrite the remainder.
    const bool should_rewrite = count > kMaxOperandCount && rewritten_size_ < kMaxRewrittenSize;
    counter = {hash_tag,
               static_cast<uint8_t>(should_rewrite ? 0 : std::min(count, kMaxOperandCount))};
    return !should_rewrite;
  }

  // Sets value_. Returns false if `key` is absent.
  bool read_patched_value(std::string_view key) {
    read_count_.store(read_count_ + 1, std::memory_order_relaxed);
    const bool is_present = read_value(nullptr, key, value_);
    rewritten_size_ += value_.size();
    return is_present;
  }

  // Returns one patch with the effect of all, so that a wide row is copied only once.
  VersionedValue combine_patches(std::span<const Mutation> patches) {
    if (patches.size() == 1) {
      return {patches.front().lsn, patches.front().value};
    }
    encode_versioned_value({patches.front().lsn, patches.front().value}, patch_);
    for (const Mutation& patch : patches.subspan(1)) {
      patcher_.patch_value(patch_, {patch.lsn, patch.value});
    }
    return decode_versioned_value(patch_);
  }

  [[noreturn]] static void throw_missing_row(const Mutation& patch) {
    throw Error(sql_state::kDataCorrupted,
                "the record that ends at LSN {} patches a row that does not exist",
                format_lsn(patch.lsn));
  }

  void add_key(std::span<const Mutation> mutations, EntryEncoder& output) {
    const std::string_view key = mutations.front().key;
    if (mutations.back().type == MutationType::kErase) {
      return output.add_delete(key);
    }
    if (mutations.back().type == MutationType::kPut) {
      return output.add_put(key, {mutations.back().lsn, mutations.back().value});
    }
    const auto base = std::find_if(
        mutations.rbegin(), mutations.rend(),
        [](const Mutation& mutation) { return mutation.type != MutationType::kPatch; });
    const std::span<const Mutation> patches(base.base(), mutations.end());
    if (base != mutations.rend()) {
      if (base->type != MutationType::kPut) {
        throw_missing_row(patches.front());
      }
      encode_versioned_value({base->lsn, base->value}, value_);
    } else if (try_add_operands(key, patches.size())) {
      return output.add_merge(key, combine_patches(patches));
    } else if (!read_patched_value(key)) {
      throw_missing_row(patches.front());
    }
    patcher_.patch_value(value_, combine_patches(patches));
    output.add_put(key, decode_versioned_value(value_));
  }

  rocksdb::DB& database_;
  MemtableFactory& memtable_factory_ =
      dynamic_cast<MemtableFactory&>(*database_.GetOptions().memtable_factory);
  // On fewer cores, waiting for a helper delays commits more than its work saves.
  ForkJoinPool pool_{get_core_count() >= 8 ? get_core_count() / 4 : 0};
  EntryEncoder encoder_;
  RangeCache& range_cache_;
  ValueCache cache_;
  KeyFilter key_filter_{database_, get_store_memory_limit() / 8};
  ValuePatcher patcher_;
  const std::function<bool(Lsn)> can_unlink_files_;
  WritePacer pacer_;
  RangeReclaimer reclaimer_;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<bool> is_writing_ = false;
  size_t rewritten_size_ = 0;  // In the current batch.
  std::string value_;
  std::string patch_;
  std::array<OperandCounter, size_t{1} << 15> operand_counters_;
};

std::string get_prefix_end(std::string_view prefix) {
  const size_t index = prefix.find_last_not_of('\xFF');
  WALSHIFT_CHECK(index != std::string_view::npos);
  std::string end(prefix.substr(0, index + 1));
  end.back() = static_cast<char>(end.back() + 1);
  return end;
}

class Store::CompactionCounter final : public rocksdb::EventListener {
 public:
  void OnCompactionCompleted(rocksdb::DB*, const rocksdb::CompactionJobInfo& job) override {
    count += job.status.ok() ? 1 : 0;
  }

  std::atomic<uint64_t> count = 0;
};

Store::Store(const StoreOptions& options)
    : disk_ledger_(options.disk_ledger),
      compaction_reserver_(std::make_shared<CompactionReserver>(disk_ledger_)),
      compaction_counter_(std::make_shared<CompactionCounter>()),
      has_version_4_(options.has_version_4),
      parity_listener_(std::make_shared<ParityListener>(options)),
      repaired_ranges_(std::make_unique<RepairedRanges>()) {
  clear_recorded_damage();
  const bool tolerates_damage =
      options.can_repair_from_peers && has_version_4_(options.min_applied_lsn);
  // A writable RocksDB deletes the table files that a missing, truncated or older manifest omits.
  if (options.min_applied_lsn != kInvalidLsn) {
    if (const Lsn lsn = read_closed_store_lsn(options.directory, tolerates_damage);
        lsn < options.min_applied_lsn) {
      throw Error(sql_state::kDataCorrupted,
                  "the row store in \"{}\" is corrupt or older: it ends at {}, but had reached {}",
                  options.directory.native(), format_lsn(lsn), format_lsn(options.min_applied_lsn));
    }
    if (has_version_4_(options.min_applied_lsn)) {
      parity_listener_->enable_parity();
    }
  }
  rocksdb::Options rocksdb_options = make_rocksdb_options(options);
  file_manager_ = rocksdb_options.sst_file_manager;
  base_level_size_ = rocksdb_options.max_bytes_for_level_base;
  rocksdb_options.listeners.push_back(compaction_counter_);
  rocksdb_options.listeners.push_back(parity_listener_);
  rocksdb_options.listeners.push_back(compaction_reserver_);
  rocksdb_options.listeners.push_back(make_flush_listener(options.wait_for_wal));
  std::filesystem::create_directory(options.directory);  // Otherwise RocksDB logs an error.
  set_waiting_for_space(false);                          // Opening on a full disk fails with 53100.
  install_range_repair(options);
  remove_unused_parity_files(options.directory);
  rocksdb::DB* database = nullptr;
  const auto open_database = [&] {
    return rocksdb::DB::Open(rocksdb_options, options.directory, &database);
  };
  rocksdb::Status status = run_with_repair(options.directory.native(), open_database);
  if (tolerates_damage && status.IsCorruption() && find_table_file_name(status.ToString())) {
    log_warning("cannot open all of the row store: {}", status.ToString());
    record_damage(status.ToString());
    rocksdb_options.paranoid_checks = false;
    status = open_database();
  }
  check_status(status, "open");
  database_.reset(database);
  if (std::string value; read_stored_value(*database_, nullptr, RepairedRanges::kKey, value)) {
    ByteReader reader(decode_versioned_value(value).bytes);
    repaired_ranges_->decode_entries(reader);
  }
  set_waiting_for_space(true);
  const auto budget = std::make_shared<CacheBudget>(get_store_memory_limit() / 2);
  range_cache_ = std::make_unique<RangeCache>(budget, database_->GetLatestSequenceNumber());
  writer_ = std::make_unique<Writer>(*database_, budget, *range_cache_, options);
  hot_set_ = std::make_unique<HotSet>(*this, writer_->get_value_cache(), *range_cache_);
  ingester_ =
      std::make_unique<FileIngester>(*database_, options, [this](std::string_view key, Lsn lsn) {
        return repaired_ranges_->includes_change(key, lsn);
      });
}

Store::~Store() { compaction_reserver_->cancel_waits(); }

uint64_t Store::get_compaction_count() const { return compaction_counter_->count; }

bool Store::uses_parity() const { return parity_listener_->is_enabled(); }

void Store::freeze() {
  is_frozen_ = true;
  while (writer_count_ > 0) {
    runtime::sleep_for(1ms);
  }
  flush();
}

void Store::write_batch(Batch& batch, Lsn applied_lsn) {
  ++writer_count_;
  const absl::Cleanup counter = [this] { --writer_count_; };
  if (is_frozen_) {
    throw Error(sql_state::kDataCorrupted, "the row store is corrupt, and awaits its repair");
  }
  if (!repaired_ranges_->get_entries().empty()) [[unlikely]] {
    batch.remove_mutations([this](const Mutation& mutation) {
      return repaired_ranges_->includes_change(mutation.key, mutation.lsn);
    });
  }
  if (!uses_parity() && has_version_4_(applied_lsn)) {
    parity_listener_->enable_parity();
  }
  for (const KeyRange& range : batch.get_erased_ranges()) {
    ingester_->cancel_loads(range);
  }
  const FileIngester::SequenceLock lock(*ingester_);
  writer_->write_batch(batch, applied_lsn);
  ScanPermit::record_written_keys(batch.get_mutations().size());
  batch.clear();
}

void Store::admit_bulk_write(size_t size) const {
  writer_->get_pacer().get_throttle().admit_write(size);
}

void Store::admit_small_write(size_t size) const { writer_->get_pacer().admit_small_write(size); }

// Work that pauses at the pressure where bulk writers settle shares the capacity with them.
bool Store::is_backlogged() const {
  return writer_->get_pacer().get_throttle().get_pressure() >= 0.5;
}

Backlog Store::get_backlog() const { return writer_->get_pacer().get_backlog(); }

uint64_t Store::get_background_write_size() const {
  return writer_->get_pacer().get_background_write_size();
}

uint64_t Store::get_write_step_count() const { return writer_->get_step_count(); }

Lsn Store::get_applied_lsn() const { return read_applied_lsn(*database_, rocksdb::kReadAllTier); }

SnapshotPtr Store::create_snapshot() const {
  return {database_->GetSnapshot(),
          [this](const rocksdb::Snapshot* snapshot) { database_->ReleaseSnapshot(snapshot); }};
}

std::optional<Lsn> Store::read_value(const SnapshotPtr& snapshot, std::string_view key,
                                     std::string& value) const {
  if (!writer_->read_value(snapshot.get(), key, value)) {
    return std::nullopt;
  }
  const VersionedValue stored = decode_versioned_value(value);
  value.erase(0, value.size() - stored.bytes.size());
  return stored.lsn;
}

void Store::flush() {
  ingester_->flush_files();
  // Once RocksDB 7.8 has recovered from a full disk, Flush can return OK without waiting.
  const Lsn applied_lsn = get_applied_lsn();
  while (true) {
    check_status(database_->Flush({}), "flush");
    if (read_flushed_lsn(*database_) >= applied_lsn) {
      return;
    }
    runtime::sleep_for(100ms, runtime::Interrupts::kFatalOnly);
  }
}

uint64_t Store::estimate_size(const KeyRange& range) const {
  uint64_t size = 0;
  runtime::run_blocking(
      [&] { check_status(estimate_stored_size(*database_, range, size), "size estimation"); });
  return size;
}

uint64_t Store::get_unflushed_size() const {
  uint64_t size = 0;
  database_->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &size);
  return size;
}

uint64_t Store::get_table_size() const { return file_manager_->GetTotalSize(); }

// It rewrites all of the base level, which grows far beyond its target while writes outrun
// compactions. Summing the sizes of the files would hold the database's mutex.
uint64_t Store::estimate_compaction_size() const {
  const Backlog backlog = get_backlog();
  const uint64_t routine_size = get_routine_compaction_size();
  const uint64_t file_count = (2 * backlog.level_0_file_count) + backlog.base_level_file_count;
  const uint64_t size = std::clamp(file_count * (base_level_size_ / kLevel0CompactionFileCount),
                                   routine_size, routine_size + backlog.compaction_size);
  return std::min(size, get_table_size());
}

void Store::check_files_exist() const {
  const auto list_files = [this] {
    std::vector<std::string> names;
    uint64_t manifest_size = 0;
    check_status(database_->GetLiveFiles(names, &manifest_size, /*flush_memtable=*/false), "list");
    return names;
  };
  std::set<std::string> missing_names;
  for (const std::string& name : list_files()) {
    // Only an export reads the options file, and it can write another.
    if (!name.starts_with("/OPTIONS") &&
        ::access((database_->GetName() + name).c_str(), F_OK) != 0 && errno == ENOENT) {
      missing_names.insert(name);
    }
  }
  if (missing_names.empty()) {
    return;
  }
  // A compaction may have replaced a file since the first list. Names are not reused.
  for (const std::string& name : list_files()) {
    if (missing_names.contains(name)) {
      check_status(rocksdb::Status::Corruption("missing file", database_->GetName() + name), "use");
    }
  }
}

std::vector<Path> Store::list_table_files() const {
  // GetLiveFilesMetaData would copy far more under the mutex that each new snapshot needs.
  std::vector<std::string> names;
  uint64_t manifest_size = 0;
  check_status(database_->GetLiveFiles(names, &manifest_size, /*flush_memtable=*/false), "list");
  std::vector<Path> paths;
  for (const std::string& name : names) {
    if (name.ends_with(".sst")) {
      paths.emplace_back(database_->GetName() + name);  // Each name starts with a slash.
    }
  }
  return paths;
}

std::vector<TableFile> Store::describe_table_files() const {
  std::vector<rocksdb::LiveFileMetaData> live_files;
  database_->GetLiveFilesMetaData(&live_files);
  std::vector<TableFile> files;
  files.reserve(live_files.size());
  for (const rocksdb::LiveFileMetaData& file : live_files) {
    files.push_back({get_directory() / file.relative_filename,
                     file.size,
                     {file.smallestkey, file.largestkey + '\0'}});
  }
  return files;
}

Path Store::get_directory() const { return database_->GetName(); }

std::optional<std::string> Store::find_first_key(SnapshotPtr snapshot, KeyRange range) const {
  const auto keys = create_stored_iterator(*database_, std::move(snapshot), std::move(range),
                                           Direction::kForward);
  return keys->is_valid() ? std::optional(std::string(keys->get_key())) : std::nullopt;
}

void Store::export_checkpoint(const Path& output_directory) {
  check_files_exist();
  const Lsn flushed_lsn = get_applied_lsn();
  flush();
  rocksdb::Checkpoint* checkpoint = nullptr;
  check_status(rocksdb::Checkpoint::Create(database_.get(), &checkpoint), "export");
  const std::unique_ptr<rocksdb::Checkpoint> checkpoint_owner(checkpoint);
  rocksdb::Status status = checkpoint->CreateCheckpoint(output_directory);
  if (status.IsPathNotFound()) {
    // Setting an option, even to its current value, writes the manifest and a new options file.
    check_status(database_->SetOptions({{"disable_auto_compactions", "false"}}), "export");
    status = checkpoint->CreateCheckpoint(output_directory);
  }
  check_status(status, "export");
  link_parity_files(database_->GetName(), output_directory);
  // RocksDB takes a manifest record with a damaged length for a torn tail, and reports nothing.
  try {
    if (const Lsn lsn = read_applied_lsn(output_directory); lsn < flushed_lsn) {
      throw Error(sql_state::kDataCorrupted,
                  "the row store's manifest is corrupt: it ends at {}, but had reached {}",
                  format_lsn(lsn), format_lsn(flushed_lsn));
    }
  } catch (const Error& error) {
    if (error.get_state() == sql_state::kDataCorrupted) {
      record_checksum_failure();
    }
    throw;
  }
}

}  // namespace walshift::storage
