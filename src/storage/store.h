#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/file.h"
#include "common/identifiers.h"
#include "disk/ledger.h"
#include "storage/backlog.h"

namespace rocksdb {
class DB;
class Snapshot;
class SstFileManager;
}  // namespace rocksdb

namespace walshift::storage {

class Batch;
class CompactionReserver;
class FileIngester;
class HotSet;
class ParityListener;
class RangeCache;
class RepairedRanges;

// Appends `value` with `patch` applied to `output`. If `value` is itself a patch, the result must
// be a patch with the effect of both.
using PatchFunction = void (*)(std::string_view value, std::string_view patch, std::string& output);

struct StoreOptions {
  Path directory;
  PatchFunction apply_patch = nullptr;

  // Opening throws XX001, and removes no file, unless the store durably has this LSN.
  Lsn min_applied_lsn = kInvalidLsn;

  // Blocks until the WAL of all batches written so far is durable, or throws 53100. Each flush
  // calls it first, on a background thread, also while the store closes.
  std::function<void()> wait_for_wal = [] {};

  // Returns true if the cluster version at the given LSN is at least 4. Table files then get parity
  // files, and those of an erased range are removed unread, which can leave patches without rows.
  std::function<bool(Lsn)> has_version_4 = [](Lsn) { return false; };

  // From cluster version 4, the store then opens and takes writes although table files are damaged.
  bool can_repair_from_peers = false;

  // Compactions and bulk writers reserve their space in it.
  std::shared_ptr<disk::Ledger> disk_ledger = std::make_shared<disk::Ledger>();
  // A small disk gets smaller memtables, levels and files, so that its compactions fit.
  uint64_t disk_capacity = disk::kUnlimitedSize;

  // Divides the sizes of memtables, levels and files, and the rates. For tests and the scale model.
  size_t scale_divisor = 1;
  bool scales_rates = true;
};

// Returns the applied LSN of the closed store in `directory`, and changes a file only to repair it.
// Throws XX001 if the store is missing or corrupt.
Lsn read_applied_lsn(const Path& directory);

// A fixed state of a store, which must outlive it. Null reads the newest state, in which each key
// may or may not reflect a batch that is being written.
using SnapshotPtr = std::shared_ptr<const rocksdb::Snapshot>;

// The keys from `begin` up to, and excluding, `end`.
struct KeyRange {
  std::string begin;
  std::string end;
};

struct TableFile {
  Path path;
  uint64_t size = 0;
  KeyRange range;
};

// Returns the smallest key above all keys that start with `prefix`, which needs a byte below 0xFF.
std::string get_prefix_end(std::string_view prefix);

inline KeyRange make_prefix_range(std::string_view prefix) {
  return {std::string(prefix), get_prefix_end(prefix)};
}

enum class Direction { kForward, kBackward };

// A value and the end LSN of the record that last wrote it.
struct VersionedValue {
  Lsn lsn = kInvalidLsn;
  std::string_view bytes;
};

// Reads a range of a snapshot. Returned views are valid until `advance`. Not thread-safe.
class Iterator {
 public:
  virtual ~Iterator() = default;
  virtual bool is_valid() const = 0;
  virtual std::string_view get_key() const = 0;
  virtual VersionedValue get_value() const = 0;
  virtual void advance() = 0;
};

// The bytes that a scan has offered to the range cache, which limit how much of it the scan
// displaces.
using CacheFillCounter = std::atomic<size_t>;

// The ordered key-value store: RocksDB without its own WAL. After a crash it has the state after
// some complete batch, at least the last one before `flush`. Thread-safe, with one writer at a
// time. A read that needs the disk runs on the I/O pool. Failures throw 53100, 58030 or XX001.
class Store {
 public:
  // One batch rewrites frequently patched values until they exceed this size.
  static constexpr size_t kMaxRewrittenSize = size_t{1} << 20;

  explicit Store(const StoreOptions& options);
  ~Store();

  // Atomically writes `batch` and `applied_lsn`, and clears `batch`. Omits the mutations that the
  // repaired ranges include.
  void write_batch(Batch& batch, Lsn applied_lsn);

  // Makes all later calls of write_batch throw XX001, and flushes the store. Blocks the thread.
  void freeze();
  bool is_frozen() const { return is_frozen_; }

  // They change only when the store opens.
  const RepairedRanges& get_repaired_ranges() const { return *repaired_ranges_; }

  // Delays a bulk writer of `size` bytes as flushes and compactions fall behind, so that RocksDB
  // does not delay write_batch, and with it all commits. Throws on an interrupt.
  void admit_bulk_write(size_t size) const;

  // The same for any other writer, which waits only when slowing the bulk writers has not sufficed.
  void admit_small_write(size_t size) const;

  // Returns true while bulk work that cannot wait in admit_bulk_write should pause.
  bool is_backlogged() const;

  // The result is up to 100 ms old.
  Backlog get_backlog() const;

  // Returns the bytes that flushes and compactions have written since the store was opened.
  uint64_t get_background_write_size() const;

  // Returns a number that changes with each disk operation that write_batch waits for. Lock-free.
  uint64_t get_write_step_count() const;

  // Returns the LSN of the last batch, or kInvalidLsn for a new store.
  Lsn get_applied_lsn() const;

  SnapshotPtr create_snapshot() const;

  // Sets `value` and returns the LSN that wrote it, or returns nullopt if `key` is absent.
  std::optional<Lsn> read_value(const SnapshotPtr& snapshot, std::string_view key,
                                std::string& value) const;

  // `range` must not overlap a range that was erased before `snapshot`. The iterators of a parallel
  // scan share a `fill_counter`, which must outlive them.
  std::unique_ptr<Iterator> create_iterator(SnapshotPtr snapshot, KeyRange range,
                                            Direction direction = Direction::kForward,
                                            CacheFillCounter* fill_counter = nullptr) const;

  // `range` may overlap erased ranges, and the result may be a key of one.
  std::optional<std::string> find_first_key(SnapshotPtr snapshot, KeyRange range) const;

  // Returns the approximate bytes of `range` in files and memtables.
  uint64_t estimate_size(const KeyRange& range) const;

  // Returns the bytes in memtables.
  uint64_t get_unflushed_size() const;

  // Returns the bytes in table files.
  uint64_t get_table_size() const;

  // Returns what the next compaction of level 0 writes.
  uint64_t estimate_compaction_size() const;
  // The same while compactions keep up.
  uint64_t get_routine_compaction_size() const { return 2 * base_level_size_; }

  disk::Ledger& get_disk_ledger() const { return *disk_ledger_; }

  // Returns the table files in use. A compaction can remove or truncate one at any time.
  std::vector<Path> list_table_files() const;

  // The same with their sizes and keys, which takes far longer.
  std::vector<TableFile> describe_table_files() const;

  Path get_directory() const;

  // Returns whether table files should have parity files (parity_file.h).
  bool uses_parity() const;

  // Returns the number of compactions since the store was opened.
  uint64_t get_compaction_count() const;

  HotSet& get_hot_set() { return *hot_set_; }

  FileIngester& get_ingester() const { return *ingester_; }

  // Blocks the thread until all batches written, and all blocks loaded, so far are durable.
  void flush();

  // Creates a consistent copy, by hard links, in `output_directory`, which must not exist.
  void export_checkpoint(const Path& output_directory);

  // Records corruption and throws XX001 if a file in use is missing. Reads would not notice while
  // it is open.
  void check_files_exist() const;

 private:
  class CompactionCounter;
  class Writer;

  const std::shared_ptr<disk::Ledger> disk_ledger_;
  const std::shared_ptr<CompactionReserver> compaction_reserver_;
  const std::shared_ptr<CompactionCounter> compaction_counter_;
  const std::function<bool(Lsn)> has_version_4_;
  const std::shared_ptr<ParityListener> parity_listener_;
  std::shared_ptr<rocksdb::SstFileManager> file_manager_;
  uint64_t base_level_size_ = 0;
  std::unique_ptr<rocksdb::DB> database_;
  std::unique_ptr<RepairedRanges> repaired_ranges_;
  std::atomic<bool> is_frozen_ = false;
  std::atomic<int> writer_count_ = 0;
  std::unique_ptr<RangeCache> range_cache_;
  std::unique_ptr<Writer> writer_;
  std::unique_ptr<HotSet> hot_set_;
  std::unique_ptr<FileIngester> ingester_;
};

}  // namespace walshift::storage
