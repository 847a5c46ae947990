#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "common/memory_budget.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "storage/store.h"

namespace walshift::storage {

// Writes sorted entries to table files on the I/O pool, and adds those to the store, which skips
// the memtable and the compactions (journal/index-builds.md). A load is named by a prefix, which
// starts with that of its table. No batch may write its keys meanwhile.
//
// Entries appear in no particular order, and the caches learn of them only from
// Batch::report_loaded_range. A crash loses any of those since
// the last flush_files, and adding them again is harmless. Thread-safe, with one writer. After a
// file has failed, all methods but cancel_loads throw its error.
class FileIngester {
 public:
  // Returns true if the store already has the state of a key after the given LSN.
  using EntryFilter = std::function<bool(std::string_view, Lsn)>;

  enum class Target {
    kUnusedTable,  // The entries also appear in older snapshots.
    // Others read and write the table. The store must already have the LSN of the blocks, and no
    // snapshot or recovered state that precedes that LSN has their entries.
    kSharedKeys,
  };

  // While one exists, nobody else changes RocksDB's sequence number. Unlike with a mutex, its
  // holder may wait.
  class SequenceLock {
   public:
    explicit SequenceLock(FileIngester& ingester);
    SequenceLock(const SequenceLock&) = delete;
    SequenceLock& operator=(const SequenceLock&) = delete;
    ~SequenceLock();

   private:
    FileIngester& ingester_;
  };

  // Removes the files that a crash has left. `database` must outlive the object.
  FileIngester(rocksdb::DB& database, const StoreOptions& options, EntryFilter is_included);
  ~FileIngester();

  // For the writer. The keys of the sorted `block` follow those of the
  // load's blocks since the last submit_load. Waits while far too many files are unwritten.
  void add_block(const std::string& prefix, Lsn lsn, std::string_view block,
                 Target target = Target::kUnusedTable);

  // Waits until add_block would not wait for at least one more file. Throws on an interrupt.
  void wait_for_capacity();

  // Starts to write the blocks of one load, with all idle threads.
  void submit_load(const std::string& prefix);

  // Waits until the earlier blocks of the loads that start with `prefix` are in the store, and as
  // durable as the next batch.
  void flush_files(const std::string& prefix = {},
                   runtime::Interrupts interrupts = runtime::Interrupts::kFatalOnly);

  // For the writer. When it returns, no earlier block of `range` will be added to the store.
  void cancel_loads(const KeyRange& range);

 private:
  struct Blocks {
    std::vector<std::pair<Lsn, std::string>> blocks;
    MemoryReservation memory;
    uint64_t previous_size = 0;  // Of the load's earlier files.
    Target target = Target::kUnusedTable;
    uint64_t first_sequence = UINT64_MAX;  // RocksDB's, at the load's first block.
  };
  using OpenFiles = std::map<std::string, Blocks>;  // By prefix.
  using EntryVisitor = std::function<void(std::string_view key, std::string_view value)>;
  struct Job;

  void submit_file(OpenFiles::iterator file, size_t part_count) REQUIRES(mutex_);
  void wait_for_jobs(UniqueLock<Mutex>& lock, const std::function<bool(const Job&)>& is_awaited,
                     runtime::Interrupts interrupts) REQUIRES(mutex_);
  void wait_for_limits(size_t job_count, size_t size, runtime::Interrupts interrupts);
  void remove_finished_jobs();
  void run_job(Job& job);
  bool try_load_file(const Job& job, const Path& path);
  void visit_entries(const Job& job, const EntryVisitor& visit_entry) const;
  bool can_ingest_files() const;
  void write_entries(const Job& job);
  void flush_memtables(const Job& job);
  void wait_for_flushes(const Job& job, uint64_t max_memtable_count) const;
  bool try_request_flush(Lsn lsn);
  void load_shared_keys(const Job& job, const Path& path);
  bool write_file(const Job& job, const Path& path) const;
  bool try_ingest_file(const Job& job, const Path& path);

  rocksdb::DB& database_;
  const Path directory_;
  const std::function<void()> wait_for_wal_;
  const EntryFilter is_included_;
  const size_t file_size_;  // Of the blocks.
  const size_t max_job_count_;
  const size_t min_shared_file_size_;
  std::atomic<bool> has_failed_ingestion_ = false;
  std::atomic<uint64_t> shared_size_ = 0;  // Of all started jobs with Target::kSharedKeys.

  Mutex mutex_;
  runtime::WaitQueue job_end_ GUARDED_BY(mutex_);
  OpenFiles open_files_ GUARDED_BY(mutex_);
  size_t open_size_ GUARDED_BY(mutex_) = 0;
  std::list<Job> jobs_ GUARDED_BY(mutex_);
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  size_t running_size_ GUARDED_BY(mutex_) = 0;  // With at most file_size_ per job.
  uint64_t last_job_number_ GUARDED_BY(mutex_) = 0;
  Lsn flush_request_lsn_ GUARDED_BY(mutex_) = kInvalidLsn;
  uint64_t next_flush_size_ GUARDED_BY(mutex_) = 0;  // A value of shared_size_.
  std::exception_ptr failure_ GUARDED_BY(mutex_);
  bool is_sequence_locked_ GUARDED_BY(mutex_) = false;
  runtime::WaitQueue sequence_release_ GUARDED_BY(mutex_);
};

}  // namespace walshift::storage
