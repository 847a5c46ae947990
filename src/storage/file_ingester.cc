#include "storage/file_ingester.h"

#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <span>

#include "common/core_count.h"
#include "runtime/background_job.h"
#include "storage/rocksdb_adapter.h"
#include "storage/sorted_block.h"

namespace walshift::storage {

constexpr uint64_t kMinFileSize = uint64_t{1} << 20;

struct FileIngester::Job {
  std::string prefix;
  uint64_t number = 0;
  Blocks input;
  std::atomic<bool> is_cancelled = false;
  bool is_finished = false;
  std::optional<runtime::BackgroundJob> background_job;
};

FileIngester::SequenceLock::SequenceLock(FileIngester& ingester) : ingester_(ingester) {
  UniqueLock lock(ingester_.mutex_);
  ingester_.sequence_release_.wait_until(
      lock, [this]() REQUIRES(ingester_.mutex_) { return !ingester_.is_sequence_locked_; },
      kNoDeadline, runtime::Interrupts::kNone);
  ingester_.is_sequence_locked_ = true;
}

FileIngester::SequenceLock::~SequenceLock() {
  const LockGuard lock(ingester_.mutex_);
  ingester_.is_sequence_locked_ = false;
  ingester_.sequence_release_.notify_all();
}

FileIngester::FileIngester(rocksdb::DB& database, const StoreOptions& options,
                           EntryFilter is_included)
    : database_(database),
      directory_(options.directory / "ingest"),
      wait_for_wal_(options.wait_for_wal),
      is_included_(std::move(is_included)),
      file_size_(std::clamp(get_store_memory_limit() / 128, kMinFileSize, size_t{64} << 20) /
                 options.scale_divisor),
      max_job_count_(std::clamp<size_t>(get_core_count() / 4, 2, 6)),
      min_shared_file_size_(std::min(4 * kMinFileSize, file_size_ / 2)) {
  std::filesystem::remove_all(directory_);
}

FileIngester::~FileIngester() {
  UniqueLock lock(mutex_);
  for (Job& job : jobs_) {
    job.is_cancelled = true;
  }
  wait_for_jobs(lock, [](const Job&) { return true; }, runtime::Interrupts::kNone);
}

void FileIngester::add_block(const std::string& prefix, Lsn lsn, std::string_view block,
                             Target target) {
  // Concurrent loads that have all passed wait_for_capacity can each submit a file. Those files are
  // small together, and must not make replay, and with it every commit, wait.
  wait_for_limits(4 * max_job_count_, (max_job_count_ + 2) * file_size_,
                  runtime::Interrupts::kFatalOnly);
  remove_finished_jobs();
  const LockGuard lock(mutex_);
  Blocks& file = open_files_[prefix];
  file.target = target;
  file.first_sequence = std::min(file.first_sequence, database_.GetLatestSequenceNumber());
  file.blocks.emplace_back(lsn, block);
  file.memory.force_add_bytes(block.size());
  open_size_ += block.size();
  // The files of a load grow with it, so that a short one does not end with one long job.
  const size_t size = file.memory.get_size();
  const uint64_t min_size =
      target == Target::kSharedKeys ? 4 * min_shared_file_size_ : kMinFileSize;
  if (const uint64_t previous_size = file.previous_size;
      size >= std::min<uint64_t>(file_size_, std::max(min_size, previous_size / 4))) {
    const uint64_t first_sequence = file.first_sequence;
    submit_file(open_files_.find(prefix), 1);
    Blocks& next_file = open_files_[prefix];
    next_file.previous_size = previous_size + size;
    next_file.first_sequence = first_sequence;
  } else if (open_size_ >= 2 * file_size_) {
    submit_file(
        std::ranges::max_element(open_files_, {},
                                 [](const auto& entry) { return entry.second.memory.get_size(); }),
        1);
  }
}

void FileIngester::wait_for_capacity() {
  wait_for_limits(max_job_count_, SIZE_MAX, runtime::Interrupts::kAll);
}

void FileIngester::wait_for_limits(size_t job_count, size_t size, runtime::Interrupts interrupts) {
  UniqueLock lock(mutex_);
  job_end_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return running_count_ < job_count && running_size_ < size; },
      kNoDeadline, interrupts);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

void FileIngester::submit_load(const std::string& prefix) {
  const LockGuard lock(mutex_);
  for (auto file = open_files_.lower_bound(prefix);
       file != open_files_.end() && file->first.starts_with(prefix);) {
    submit_file(file++, std::max(max_job_count_, running_count_ + 1) - running_count_);
  }
}

void FileIngester::flush_files(const std::string& prefix, runtime::Interrupts interrupts) {
  submit_load(prefix);
  UniqueLock lock(mutex_);
  wait_for_jobs(lock, [&](const Job& job) { return job.prefix.starts_with(prefix); }, interrupts);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

void FileIngester::cancel_loads(const KeyRange& range) {
  const auto is_in_range = [&](const std::string& prefix) {
    return prefix >= range.begin && prefix < range.end;
  };
  UniqueLock lock(mutex_);
  std::erase_if(open_files_, [&](const auto& file) REQUIRES(mutex_) {
    open_size_ -= is_in_range(file.first) ? file.second.memory.get_size() : 0;
    return is_in_range(file.first);
  });
  for (Job& job : jobs_) {
    job.is_cancelled = job.is_cancelled || is_in_range(job.prefix);
  }
  wait_for_jobs(
      lock, [](const Job& job) { return job.is_cancelled.load(); }, runtime::Interrupts::kNone);
}

// Ignores the jobs that start later.
void FileIngester::wait_for_jobs(UniqueLock<Mutex>& lock,
                                 const std::function<bool(const Job&)>& is_awaited,
                                 runtime::Interrupts interrupts) {
  const auto is_pending = [&, last_number = last_job_number_](const Job& job) {
    return !job.is_finished && job.number <= last_number && is_awaited(job);
  };
  job_end_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return std::ranges::none_of(jobs_, is_pending); }, kNoDeadline,
      interrupts);
}

void FileIngester::remove_finished_jobs() {
  std::list<Job> finished_jobs;  // Its destructor can wait, after the mutex is released.
  const LockGuard lock(mutex_);
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    if (const auto current = job++; current->is_finished) {
      finished_jobs.splice(finished_jobs.end(), jobs_, current);
    }
  }
}

// Divides the blocks among at most `part_count` files.
void FileIngester::submit_file(OpenFiles::iterator file, size_t part_count) {
  auto& [blocks, memory, previous_size, target, first_sequence] = file->second;
  open_size_ -= memory.get_size();
  const size_t min_size = target == Target::kSharedKeys ? 2 * min_shared_file_size_ : kMinFileSize;
  part_count = std::clamp<size_t>(memory.get_size() / min_size, 1, part_count);
  const size_t block_count = (blocks.size() + part_count - 1) / part_count;
  for (size_t first_index = 0; first_index < blocks.size(); first_index += block_count) {
    Job& job = jobs_.emplace_back();
    job.prefix = file->first;
    job.number = ++last_job_number_;
    job.input.target = target;
    job.input.first_sequence = first_sequence;
    for (auto& block : std::span(blocks).subspan(
             first_index, std::min(block_count, blocks.size() - first_index))) {
      job.input.memory.force_add_bytes(block.second.size());
      job.input.blocks.push_back(std::move(block));
    }
    ++running_count_;
    running_size_ += std::min(job.input.memory.get_size(), file_size_);
    job.background_job.emplace([this, &job] { run_job(job); });
  }
  open_files_.erase(file);
}

void FileIngester::run_job(Job& job) {
  const Path path = directory_ / fmt::format("{}.part", job.number);
  std::exception_ptr failure;
  try {
    while (!job.is_cancelled && !try_load_file(job, path)) {
      runtime::sleep_for(200ms, runtime::Interrupts::kNone);
    }
  } catch (...) {
    failure = std::current_exception();
  }
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
  const size_t size = std::exchange(job.input, {}).memory.get_size();
  const LockGuard lock(mutex_);
  if (failure && !failure_ && !job.is_cancelled) {
    failure_ = failure;
  }
  job.is_finished = true;
  --running_count_;
  running_size_ -= std::min(size, file_size_);
  job_end_.notify_all();
}

// Returns false if the disk is full.
bool FileIngester::try_load_file(const Job& job, const Path& path) {
  try {
    if (job.input.target == Target::kSharedKeys) {
      load_shared_keys(job, path);
    } else if (write_file(job, path)) {
      runtime::pause_at_injection_point("store_before_ingestion");
      wait_for_wal_();
      if (!try_ingest_file(job, path)) {
        write_entries(job);
        flush_memtables(job);
      }
    }
    return true;
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDiskFull) {
      throw;
    }
    return false;
  }
}

// Returns false unless a flush has reached `lsn` or soon will. Each flush adds a file to level 0,
// so many small loads together cause no more flushes than their entries would.
bool FileIngester::try_request_flush(Lsn lsn) {
  if (read_flushed_lsn(database_) >= lsn) {
    return true;
  }
  const uint64_t interval_size = database_.GetOptions().write_buffer_size;
  {
    const LockGuard lock(mutex_);
    if (flush_request_lsn_ >= lsn || shared_size_ < next_flush_size_) {
      return flush_request_lsn_ >= lsn;
    }
    flush_request_lsn_ = lsn;
    next_flush_size_ = shared_size_ + interval_size;
  }
  rocksdb::FlushOptions options;
  options.wait = false;
  check_status(database_.Flush(options), "load");
  return true;
}

// A file is durable at once, so it must not precede the flush of the state that hides its entries.
// The memtable keeps that order by itself.
void FileIngester::load_shared_keys(const Job& job, const Path& path) {
  constexpr Duration kFlushTimeout = 2s;
  const Lsn lsn = job.input.blocks.front().first;
  const size_t size = job.input.memory.get_size();
  shared_size_ += size;
  if (size < min_shared_file_size_ || !can_ingest_files() || !try_request_flush(lsn)) {
    runtime::pause_at_injection_point("store_before_ingestion");
    return write_entries(job);
  }
  if (!write_file(job, path)) {
    return;
  }
  runtime::pause_at_injection_point("store_before_ingestion");
  wait_for_wal_();
  for (const TimePoint deadline = make_deadline(kFlushTimeout); read_flushed_lsn(database_) < lsn;
       runtime::sleep_for(5ms, runtime::Interrupts::kNone)) {
    if (job.is_cancelled || get_monotonic_time() >= deadline) {
      return write_entries(job);
    }
  }
  if (!try_ingest_file(job, path)) {
    write_entries(job);
  }
}

// Stops early if the job is cancelled.
void FileIngester::visit_entries(const Job& job, const EntryVisitor& visit_entry) const {
  std::string value;
  for (const auto& [lsn, block] : job.input.blocks) {
    for (SortedBlockReader reader(block); !job.is_cancelled && reader.read_entry();) {
      if (!is_included_(reader.get_key(), lsn)) {
        encode_versioned_value({lsn, reader.get_value()}, value);
        visit_entry(reader.get_key(), value);
      }
    }
  }
}

// Once RocksDB 7.8 has recovered from a failed write, each ingestion aborts the process.
bool FileIngester::can_ingest_files() const {
  uint64_t error_count = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kBackgroundErrors, &error_count);
  return error_count == 0 && !has_failed_ingestion_;
}

void FileIngester::write_entries(const Job& job) {
  constexpr size_t kBatchSize = size_t{64} << 10;
  rocksdb::WriteBatch batch;
  const auto write_batch = [&] {
    // With one more unflushed memtable, RocksDB would delay the commits too.
    wait_for_flushes(job, /*max_memtable_count=*/1);
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    const SequenceLock lock(*this);
    check_status(database_.Write(options, &batch), "load");
    batch.Clear();
  };
  visit_entries(job, [&](std::string_view key, std::string_view value) {
    throw_on_failure(batch.Put(key, value), "load");
    if (batch.GetDataSize() >= kBatchSize) {
      write_batch();
    }
  });
  write_batch();
}

// After a failed write, Flush makes the memtable immutable, but does not wait for its file.
void FileIngester::flush_memtables(const Job& job) {
  check_status(database_.Flush({}), "load");
  wait_for_flushes(job, /*max_memtable_count=*/0);
}

void FileIngester::wait_for_flushes(const Job& job, uint64_t max_memtable_count) const {
  uint64_t count = 0;
  while (database_.GetIntProperty(rocksdb::DB::Properties::kNumImmutableMemTable, &count) &&
         count > max_memtable_count && !job.is_cancelled) {
    runtime::sleep_for(10ms, runtime::Interrupts::kNone);
  }
}

// Returns false if there is nothing to ingest.
bool FileIngester::write_file(const Job& job, const Path& path) const {
  rocksdb::Options options = database_.GetOptions();
  // The file gets the compression of the coldest level. Appended rows are never compacted, so they
  // keep it once the store is large enough to have that level.
  uint64_t store_size = 0;
  if (job.input.target != Target::kSharedKeys ||
      !database_.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &store_size) ||
      store_size < 10 * options.max_bytes_for_level_base) {
    options.compression_per_level.clear();
  }
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, /*column_family=*/nullptr,
                                /*invalidate_page_cache=*/false);
  throw_on_failure(options.env->CreateDirIfMissing(directory_), "load");
  throw_on_failure(writer.Open(path), "load");
  bool has_entries = false;
  visit_entries(job, [&](std::string_view key, std::string_view value) {
    throw_on_failure(writer.Put(key, value), "load");
    has_entries = true;
  });
  if (job.is_cancelled) {
    return false;
  }
  if (has_entries) {
    throw_on_failure(writer.Finish(), "load");
  }
  return has_entries;
}

// A file without a sequence number appears in all snapshots, but does not hold the writer, and no
// compaction rewrites it to clear that number. It needs one if the store has keys in its range.
// Returns false if the entries must go through the memtable.
bool FileIngester::try_ingest_file(const Job& job, const Path& path) {
  const bool is_shared = job.input.target == Target::kSharedKeys;
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  options.allow_blocking_flush = !is_shared;  // It stops all writes.
  options.snapshot_consistency =
      is_shared && find_oldest_sequence(database_) < job.input.first_sequence;
  for (const bool takes_sequence : {false, true}) {
    if (options.snapshot_consistency && !takes_sequence) {
      continue;
    }
    std::optional<SequenceLock> lock;
    if (takes_sequence) {
      lock.emplace(*this);
    }
    if (!can_ingest_files()) {
      break;
    }
    options.allow_global_seqno = takes_sequence;
    if (const rocksdb::Status status = database_.IngestExternalFile({path}, options);
        !status.IsInvalidArgument()) {
      has_failed_ingestion_ = has_failed_ingestion_ || !status.ok();
      check_status(status, "load");
      return true;
    }
  }
  return false;
}

}  // namespace walshift::storage
