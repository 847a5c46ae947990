#include "wal/wal.h"

#include <bit>

#include "common/check.h"
#include "common/corruption.h"
#include "common/crypto.h"
#include "common/history_epoch.h"
#include "runtime/queue_delay.h"
#include "runtime/time_slice.h"
#include "runtime/worker.h"
#include "wal/segment_store.h"
#include "wal/sync_pacer.h"
#include "wal/tail_cache.h"

namespace walshift::wal {
namespace {

constexpr std::string_view kLossMarkerName = "lost_records";
constexpr Duration kDiskFullRetryInterval = 200ms;
constexpr Duration kSealDelay = 100ms;

// Larger appends are copied before the mutex is taken, which heartbeats and all writers need.
constexpr size_t kMaxLockedCopySize = size_t{1} << 20;

// Half of the writers' `queue_delay`. The result is a power of two, so that the flusher and the
// senders, which round their times up to a multiple of it, take the same groups.
Duration choose_group_interval(Duration queue_delay) {
  constexpr Duration kUnit = 250us;
  constexpr uint64_t kMaxUnitCount = 8;
  return kUnit * std::bit_floor(std::min<uint64_t>(queue_delay / (2 * kUnit), kMaxUnitCount));
}

std::shared_ptr<char[]> copy_to_block(std::string_view bytes, size_t offset) {
  auto block = std::make_shared_for_overwrite<char[]>(offset + bytes.size());
  bytes.copy(block.get() + offset, bytes.size());
  return block;
}

std::string append_nonce(std::string payload, FormatVersion version) {
  if (version >= kFormatVersion3) {
    ByteWriter(payload).write_fixed(generate_random_number());
  }
  return payload;
}

LogExtent prepare_log(const WalOptions& options) {
  if (!std::filesystem::exists(options.directory)) {
    Wal::initialize(options.directory, kFirstLsn, {});
  }
  const LogExtent extent = inspect_log(options.directory, options.redo_lsn);
  if (extent.has_lost_records()) {
    const std::string message = fmt::format(
        "the WAL in \"{}\" is corrupt or missing at {}, but had reached {}",
        options.directory.native(), format_lsn(extent.end_lsn), format_lsn(extent.synced_lsn));
    if (extent.end_lsn < options.redo_lsn || !options.try_quarantine_records(extent.end_lsn)) {
      throw Error(sql_state::kDataCorrupted, "{}", message);
    }
    log_warning("{}", message);
    write_file_atomically(options.directory / kLossMarkerName, "");
  }
  return extent;
}

// Returns an empty batch unless a readable record starts at `start_lsn` and ends by `end_lsn`.
Batch try_read_record(const SegmentStore& segments, Lsn start_lsn, Lsn end_lsn) {
  if (start_lsn == kInvalidLsn || start_lsn >= end_lsn) {
    return {};
  }
  try {
    return segments.read_records(start_lsn, 0, end_lsn - start_lsn);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

void Wal::initialize(const Path& directory, Lsn start_lsn, TermHistory history) {
  const Path temporary_directory = directory.native() + ".tmp";
  std::filesystem::remove_all(temporary_directory);
  std::filesystem::create_directories(temporary_directory);
  disable_copy_on_write(temporary_directory);
  history.truncate(start_lsn);
  history.save(temporary_directory);
  Segment::create(temporary_directory, start_lsn);
  std::filesystem::rename(temporary_directory, directory);
  sync_directory(std::filesystem::absolute(directory).parent_path());
}

Wal::Wal(const WalOptions& options) : Wal(options, prepare_log(options)) {}

Wal::Wal(const WalOptions& options, const LogExtent& extent)
    : directory_(options.directory),
      segments_(std::make_unique<SegmentStore>(directory_, options.segment_size)),
      saved_history_(load_term_history(directory_)),
      sync_marker_(directory_),
      tail_(std::make_unique<TailCache>(extent.end_lsn, options.tail_cache_size)),
      history_(saved_history_),
      insert_watermark_(extent.end_lsn),
      flush_watermark_(extent.end_lsn, std::make_unique<runtime::LsnHistory>()),
      retention_(extent.oldest_lsn) {
  history_.truncate(extent.end_lsn);
  truncate_files(extent.end_lsn);
  cluster_version_ = history_.get_cluster_version();
  disable_copy_on_write(directory_);
  flusher_ = runtime::start_thread([this] { run_flusher(); });
}

Wal::~Wal() {
  {
    const LockGuard lock(mutex_);
    is_stopping_ = true;
    if (idle_flusher_) {
      idle_flusher_->unpark();
    }
  }
  flusher_.join();
}

AppendResult Wal::begin_term(Term term, bool is_restore) {
  std::string payload = append_nonce(encode_term_start(term), cluster_version_);
  runtime::WakeupList wakeups;
  const LockGuard lock(mutex_);
  if (cluster_version_ >= kFormatVersion4 &&
      (is_restore || get_history_epoch(term) > get_history_epoch(history_.get_term_at(kMaxLsn)))) {
    ByteWriter(payload).write_fixed(
        history_.get_lsn_jumps().choose_offset(tail_->get_end_lsn(), get_wall_time()));
  }
  update_history_unlocked(
      {.start_lsn = tail_->get_end_lsn(), .type = RecordType::kTermStart, .payload = payload});
  open_term_ = term;
  base_time_ = 0;
  lean_transactions_.begin_term();
  return append_unlocked(RecordEncoder(RecordType::kTermStart, payload), nullptr, wakeups);
}

void Wal::end_term() {
  const LockGuard lock(mutex_);
  if (std::exchange(open_term_, 0) != 0) {
    closed_term_end_lsn_ = tail_->get_end_lsn();
  }
  group_interval_ = Duration();
}

TimePoint Wal::get_next_group_time(TimePoint previous_time) const {
  const Duration interval = group_interval_.load(std::memory_order_relaxed);
  return interval == Duration()
             ? previous_time
             : previous_time - previous_time.time_since_epoch() % interval + interval;
}

AppendResult Wal::append_cluster_version(FormatVersion version, Term term) {
  return append(RecordType::kClusterVersion, append_nonce(encode_cluster_version(version), version),
                term);
}

AppendResult Wal::append(RecordType type, std::string_view payload, Term term,
                         AppendCondition condition) {
  const RecordEncoder encoder(type, payload);
  auto block =
      payload.size() > kMaxLockedCopySize ? copy_to_block(payload, kRecordHeaderSize) : nullptr;
  runtime::WakeupList wakeups;
  const LockGuard lock(mutex_);
  if (open_term_ == 0 || term != open_term_) {
    return {AppendStatus::kWrongTerm};
  }
  if (is_out_of_space() && condition.needs_free_space && !is_control_record(type) &&
      !is_chunked_end(type)) [[unlikely]] {
    throw Error(sql_state::kDiskFull, "cannot write WAL: the disk of \"{}\" is full",
                directory_.native())
        .with_hint("Free disk space; writes then resume without a restart.");
  }
  if (condition.counter != nullptr && *condition.counter != condition.expected_count) {
    return {AppendStatus::kConditionFailed};
  }
  if (is_barrier_raised_ &&
      (type == RecordType::kLeanTransaction || type == RecordType::kLeanBegin)) {
    ++barrier_rejection_count_;
    return {AppendStatus::kRejectedByBarrier};
  }
  const Record record{.start_lsn = tail_->get_end_lsn(), .type = type, .payload = payload};
  if (type != RecordType::kRichBegin) {
    lean_transactions_.track_record(record);
  }
  if (is_control_record(type)) [[unlikely]] {
    update_history_unlocked(record);
  } else if (type == RecordType::kTime) [[unlikely]] {
    base_time_ = decode_time(payload);
  }
  group_interval_.store(choose_group_interval(runtime::get_queue_delay()),
                        std::memory_order_relaxed);
  return append_unlocked(encoder, std::move(block), wakeups);
}

void Wal::update_history_unlocked(const Record& record) {
  const auto add_nonce = [&](size_t offset) REQUIRES(mutex_) {
    if (cluster_version_ >= kFormatVersion3 && record.payload.size() >= offset + sizeof(uint64_t)) {
      history_.add_nonce(record.start_lsn,
                         ByteReader(record.payload.substr(offset)).read_fixed<uint64_t>());
    }
  };
  if (record.type == RecordType::kTermStart) {
    history_.add_term(decode_term_start(record.payload), record.start_lsn);
    add_nonce(sizeof(Term));
    if (const uint64_t offset = decode_lsn_offset(record.payload); offset != 0) {
      history_.add_lsn_jump(record.start_lsn, offset);
    }
  } else if (record.type == RecordType::kMembership) {
    history_.add_membership(record.start_lsn, record.payload);
  } else if (record.type == RecordType::kClusterVersion) {
    cluster_version_ = decode_cluster_version(record.payload);
    history_.add_cluster_version(record.start_lsn, cluster_version_);
    add_nonce(sizeof(FormatVersion));
  }
}

bool Wal::is_barrier_complete() const {
  const LockGuard lock(mutex_);
  return lean_transactions_.is_empty();
}

void Wal::set_barrier(bool is_raised) {
  const LockGuard lock(mutex_);
  is_barrier_raised_ = is_raised;
}

AppendResult Wal::append_unlocked(const RecordEncoder& encoder, std::shared_ptr<char[]> block,
                                  runtime::WakeupList& wakeups) {
  const Lsn start_lsn = tail_->get_end_lsn();
  if (block) {
    encoder.write_header_to(block.get(), start_lsn);
    tail_->add_block(std::move(block), encoder.get_size());
  } else {
    encoder.write_to(tail_->extend(encoder.get_size()), start_lsn);
  }
  publish_insertion_unlocked(wakeups);
  return {AppendStatus::kAppended, start_lsn, tail_->get_end_lsn()};
}

void Wal::publish_insertion_unlocked(runtime::WakeupList& wakeups) {
  insert_watermark_.advance_to(tail_->get_end_lsn(), wakeups);
  if (idle_flusher_) {
    wakeups.add_task(std::move(idle_flusher_));
  }
}

bool Wal::append_replicated(LogPosition previous, std::string_view records,
                            const std::function<bool()>& can_append) {
  const auto verify_records = [&] {
    if (const size_t size = measure_valid_records(records, previous.lsn); size != records.size()) {
      throw Error(sql_state::kDataCorrupted, "replicated WAL record at {} is corrupt",
                  format_lsn(previous.lsn + size));
    }
    for (RecordIterator iterator(records, previous.lsn);
         const auto record = iterator.read_record();) {
      check_record_type(*record);
    }
  };
  std::shared_ptr<char[]> block;
  if (records.size() <= kMaxLockedCopySize) {
    verify_records();
  } else {
    runtime::run_blocking([&] {
      verify_records();
      block = copy_to_block(records, 0);
    });
  }
  if (can_append && !can_append()) {
    return false;
  }
  runtime::WakeupList wakeups;
  const LockGuard lock(mutex_);
  if (open_term_ != 0 || previous != get_position_unlocked(insert_watermark_)) {
    return false;
  }
  RecordIterator iterator(records, previous.lsn);
  while (const auto record = iterator.read_record()) {
    update_history_unlocked(*record);
  }
  if (records.empty()) {
    return true;
  }
  if (block) {
    tail_->add_block(std::move(block), records.size());
  } else {
    records.copy(tail_->extend(records.size()), records.size());
  }
  publish_insertion_unlocked(wakeups);
  return true;
}

void Wal::truncate(Lsn end_lsn) {
  const LockGuard flush_lock(flush_mutex_);
  {
    const LockGuard lock(mutex_);
    WALSHIFT_CHECK(open_term_ == 0 && end_lsn <= tail_->get_end_lsn());
    ++truncation_count_;
    tail_->truncate(end_lsn);
    closed_term_end_lsn_ = std::min(closed_term_end_lsn_, end_lsn);
    history_.truncate(end_lsn);
    cluster_version_ = history_.get_cluster_version();
    insert_watermark_.rewind_to(end_lsn);
    flush_watermark_.rewind_to(end_lsn);
  }
  truncate_files(std::min(end_lsn, segments_->get_end_lsn()));
}

void Wal::truncate_files(Lsn end_lsn) {
  sync_marker_.write_contents(flush_watermark_.get_lsn(), saved_history_);
  sync_marker_.sync();
  segments_->truncate(end_lsn);
}

LogPosition Wal::get_position_unlocked(const runtime::Watermark& watermark) const {
  const Lsn lsn = watermark.get_lsn();
  return {history_.get_term_at(lsn), lsn};
}

LogPosition Wal::get_insert_position() const {
  const LockGuard lock(mutex_);
  return get_position_unlocked(insert_watermark_);
}

LogPosition Wal::get_flush_position() const {
  const LockGuard lock(mutex_);
  return get_position_unlocked(flush_watermark_);
}

Lsn Wal::permit_early_replay(Lsn commit_lsn) {
  const LockGuard lock(mutex_);
  // A checkpoint that frees space must not depend on WAL that may have to wait for space. Once it
  // does wait, the flusher takes all freed space anyway, and only replay lets reads continue.
  if (!is_out_of_space() || is_flush_blocked_) {
    early_replay_lsn_ =
        std::max(early_replay_lsn_.load(),
                 open_term_ != 0 ? commit_lsn : std::min(commit_lsn, closed_term_end_lsn_));
  }
  return early_replay_lsn_;
}

void Wal::wait_for_flush(Lsn end_lsn) const {
  while (!flush_watermark_.wait_for(end_lsn, make_deadline(kDiskFullRetryInterval))) {
    if (is_disk_full_) {
      throw Error(sql_state::kDiskFull, "cannot write WAL up to {}: the disk of \"{}\" is full",
                  format_lsn(end_lsn), directory_.native());
    }
  }
}

bool Wal::contains(LogPosition position) const {
  const LockGuard lock(mutex_);
  return position.lsn <= tail_->get_end_lsn() &&
         history_.get_term_at(position.lsn) == position.term;
}

Term Wal::get_term_at(Lsn end_lsn) const {
  const LockGuard lock(mutex_);
  return history_.get_term_at(end_lsn);
}

TermHistory Wal::get_term_history() const {
  const LockGuard lock(mutex_);
  return history_;
}

LsnJumps Wal::get_lsn_jumps() const {
  const LockGuard lock(mutex_);
  return history_.get_lsn_jumps();
}

FormatVersion Wal::get_cluster_version_at(Lsn end_lsn) const {
  const LockGuard lock(mutex_);
  return history_.get_cluster_version(end_lsn);
}

bool Wal::has_lost_durable_records() const {
  return std::filesystem::exists(directory_ / kLossMarkerName);
}

void Wal::clear_lost_durable_records() {
  if (std::filesystem::remove(directory_ / kLossMarkerName)) {
    sync_directory(directory_);
  }
}

Batch Wal::read_batch(Lsn start_lsn, Lsn limit_lsn, size_t max_size, size_t max_record_size) const {
  Batch batch = fetch_batch(start_lsn, limit_lsn, max_size, max_record_size);
  batch.bytes = limit_records(batch.bytes, max_size);
  return batch;
}

Batch Wal::fetch_batch(Lsn start_lsn, Lsn limit_lsn, size_t disk_read_size,
                       size_t max_record_size) const {
  UniqueLock lock(mutex_);
  limit_lsn = std::min(limit_lsn, tail_->get_end_lsn());
  if (start_lsn >= limit_lsn) {
    return {.start_lsn = start_lsn};
  }
  std::optional<Batch> batch = tail_->find_batch(start_lsn, limit_lsn);
  const Lsn file_limit_lsn = std::min(limit_lsn, flush_watermark_.get_lsn());
  const uint64_t truncation_count = truncation_count_;
  lock.unlock();
  if (!batch) {
    try {
      runtime::run_blocking([&] {
        batch = segments_->read_records(
            start_lsn, std::min(disk_read_size, file_limit_lsn - start_lsn), max_record_size);
      });
    } catch (const Error& error) {
      if (error.get_state() == sql_state::kDataCorrupted && truncation_count == truncation_count_) {
        record_checksum_failure();
      }
      throw;
    }
  }
  return *std::move(batch);
}

std::optional<Batch> Wal::read_batch_after(LogPosition previous, Lsn limit_lsn,
                                           size_t max_size) const {
  const uint64_t truncation_count = truncation_count_;
  if (!contains(previous)) {
    return std::nullopt;
  }
  try {
    // After a truncation the bytes may start inside a record, so check before parsing them.
    Batch batch = fetch_batch(previous.lsn, limit_lsn, max_size);
    if (truncation_count == truncation_count_) {
      batch.bytes = limit_records(batch.bytes, max_size);
      return batch;
    }
  } catch (const Error&) {
    if (truncation_count == truncation_count_) {
      throw;
    }
  }
  return std::nullopt;
}

Batch Wal::read_stored_batch(Lsn start_lsn, size_t max_size) const {
  return segments_->read_records(start_lsn, max_size);
}

bool Wal::is_inside_record(Lsn lsn) const {
  bool is_inside = false;
  visit_record_before(lsn, [&](const Record& record) { is_inside = lsn < record.end_lsn; });
  return is_inside;
}

void Wal::visit_record_before(Lsn lsn, const std::function<void(const Record&)>& visit,
                              Lsn expected_start_lsn) const {
  UniqueLock lock(mutex_);
  const std::optional<Batch> block = tail_->find_block(lsn - 1);
  lock.unlock();
  const auto filter_record = [&](const Record& record) {
    if (record.start_lsn < lsn && lsn <= record.end_lsn) {
      visit(record);
    }
  };
  if (block) {
    for (auto records = block->iterate_records(); const auto record = records.read_record();) {
      filter_record(*record);
    }
    return;
  }
  if (const Batch batch = try_read_record(*segments_, expected_start_lsn, lsn);
      const auto record = batch.iterate_records().read_record()) {
    if (record->end_lsn == lsn) {
      return visit(*record);
    }
  }
  try {
    segments_->scan_segment(lsn - 1, filter_record);
  } catch (const Error&) {
    return;  // A caller that needs the segment gets the failure from its own access.
  }
}

void Wal::remove_unretained_segments() { segments_->remove_unretained_segments(retention_); }

Lsn Wal::find_segment_end(Lsn lsn) const { return segments_->find_segment_end(lsn); }

void Wal::run_flusher() {
  runtime::set_thread_name("wal-flush");
  runtime::request_short_time_slice();
  const auto has_pending_records = [&]() REQUIRES(mutex_) {
    return tail_->get_end_lsn() > flush_watermark_.get_lsn();
  };
  runtime::Task& task = runtime::Task::get_current();
  bool is_sealed = false;
  SyncPacer pacer;
  TimePoint next_sync_time;
  while (true) {
    std::this_thread::sleep_for(next_sync_time - get_monotonic_time());
    UniqueLock lock(mutex_);
    const TimePoint deadline = is_sealed ? kNoDeadline : make_deadline(kSealDelay);
    while (!is_stopping_ && !has_pending_records() && get_monotonic_time() < deadline) {
      idle_flusher_ = task.shared_from_this();
      lock.unlock();
      task.park(deadline);
      lock.lock();
    }
    const bool is_idle = !has_pending_records();
    if (is_stopping_ && ((is_idle && is_sealed) || is_disk_full_)) {
      return;
    }
    lock.unlock();
    try {
      const LockGuard flush_lock(flush_mutex_);
      const TimePoint start_time = get_monotonic_time();
      if (disk_wait_start_.load() == kNoDeadline) {  // A retry is not progress.
        disk_wait_start_ = start_time;
      }
      if (saved_history_.get_cluster_version() >= kFormatVersion3) {
        segments_->enable_trailer_key();
      }
      is_idle ? segments_->seal() : flush_pending_records();
      next_sync_time = pacer.record_sync(start_time, get_monotonic_time(),
                                         flush_watermark_.get_lsn(), insert_watermark_.get_lsn());
      next_sync_time = std::max(next_sync_time, get_next_group_time(start_time));
      is_flush_blocked_ = false;
      is_disk_full_ = !segments_->has_reserved_space();
      is_sealed = is_idle && !is_disk_full_;  // Sealing again retries the reservation.
      disk_wait_start_ = kNoDeadline;
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDiskFull) {
        log_fatal("{}", error.what());
      }
      is_flush_blocked_ = true;
      if (!is_disk_full_.exchange(true)) {
        log_warning("{}; retrying until there is space", error.what());
      }
      std::this_thread::sleep_for(kDiskFullRetryInterval);
    }
  }
}

void Wal::flush_pending_records() {
  UniqueLock lock(mutex_);
  const Lsn end_lsn = tail_->get_end_lsn();
  auto changed_history = history_ == saved_history_ ? std::nullopt : std::optional(history_);
  lock.unlock();

  // The history goes first: recovery drops the terms that it finds beyond the end of the log.
  if (changed_history) {
    changed_history->save(directory_);
    saved_history_ = *std::move(changed_history);
  }
  // A backlog becomes durable in bounded groups.
  const Lsn limit_lsn = std::min(end_lsn, segments_->get_end_lsn() + kMaxUnsyncedSize);
  while (segments_->get_end_lsn() < limit_lsn) {
    segments_->write_records(read_batch(segments_->get_end_lsn(), end_lsn, SIZE_MAX).bytes,
                             [this] { disk_wait_start_ = get_monotonic_time(); });
  }
  runtime::pause_at_injection_point("wal_before_sync");
  segments_->sync();
  sync_marker_.write_contents(segments_->get_end_lsn(), saved_history_);
  if (is_marker_sync_enabled_) {
    sync_marker_.sync();
  }
  flush_watermark_.advance_to(segments_->get_end_lsn());
  lock.lock();
  const auto evicted_blocks = tail_->evict(segments_->get_end_lsn());
  lock.unlock();  // Freeing a large block is slow.
}

}  // namespace walshift::wal
