#include "wal/segment_store.h"

#include "common/check.h"
#include "common/error.h"

namespace walshift::wal {

constexpr std::string_view kLossMarkerName = "lost_records";

SegmentStore::SegmentStore(Path directory, size_t segment_size)
    : directory_(std::move(directory)), segment_size_(segment_size) {
  const std::vector<Lsn> start_lsns = Segment::list_segments(directory_);
  if (start_lsns.empty()) {
    throw Error(sql_state::kDataCorrupted, "\"{}\" contains no WAL segment", directory_.native());
  }
  start_lsns_.insert(start_lsns.begin(), start_lsns.end());
  last_segment_.emplace(directory_, start_lsns.back(), File::Mode::kReadWrite);
  // Whatever the scan finds counts as durable, and the previous process may not have synced it.
  sync_directory(directory_);
  last_segment_->sync_and_evict();
  const Lsn end_lsn = last_segment_->scan_records([](const Record&) {});
  if (const Lsn synced_lsn = last_segment_->find_synced_lsn(); synced_lsn > end_lsn) {
    log_warning("WAL is corrupt at {}, but had been synced up to {}", format_lsn(end_lsn),
                format_lsn(synced_lsn));
    write_file_atomically(directory_ / kLossMarkerName, "");
  }
  truncate(end_lsn);
}

void SegmentStore::write_records(std::string_view records,
                                 const std::function<void()>& on_progress) {
  if (end_lsn_ - last_segment_->get_start_lsn() >= segment_size_) {
    try_start_segment();
  }
  last_segment_->write_records(end_lsn_, records, synced_lsn_, on_progress);
  end_lsn_ += records.size();
  has_reserved_space_ = last_segment_->try_reserve_space(end_lsn_);
}

// On a full disk the log continues in the current segment, which has reserved space.
void SegmentStore::try_start_segment() {
  if (!has_reserved_space_) {
    return;
  }
  // Recovery scans only the last segment, so the others must be complete.
  sync();
  try {
    Segment::create(directory_, end_lsn_);
  } catch (const Error& error) {
    if (error.get_state() == sql_state::kDiskFull) {
      return;
    }
    throw;
  }
  Segment segment(directory_, end_lsn_, File::Mode::kReadWrite);
  if (!segment.try_reserve_space(end_lsn_)) {
    Segment::remove(directory_, end_lsn_);
    return;
  }
  last_segment_ = std::move(segment);
  const std::lock_guard lock(mutex_);
  start_lsns_.insert(end_lsn_);
}

void SegmentStore::sync() {
  last_segment_->sync();
  synced_lsn_ = end_lsn_;
}

void SegmentStore::seal() {
  last_segment_->write_records(end_lsn_, "", synced_lsn_);
  has_reserved_space_ = last_segment_->try_reserve_space(end_lsn_);
  sync();
}

void SegmentStore::truncate(Lsn end_lsn) {
  const std::lock_guard lock(mutex_);
  WALSHIFT_CHECK(end_lsn >= *start_lsns_.begin());
  while (*start_lsns_.rbegin() > end_lsn) {
    Segment::remove(directory_, *start_lsns_.rbegin());
    start_lsns_.erase(std::prev(start_lsns_.end()));
  }
  last_segment_.emplace(directory_, *start_lsns_.rbegin(), File::Mode::kReadWrite);
  last_segment_->truncate(end_lsn);
  end_lsn_ = synced_lsn_ = end_lsn;
}

Batch SegmentStore::read_records(Lsn start_lsn, size_t max_size) const {
  std::unique_lock lock(mutex_);
  const auto next = start_lsns_.upper_bound(start_lsn);
  if (next == start_lsns_.begin()) {
    throw Error(sql_state::kUndefinedFile, "requested WAL at {} has already been removed",
                format_lsn(start_lsn));
  }
  const Lsn segment_lsn = *std::prev(next);
  lock.unlock();
  Batch batch =
      Segment(directory_, segment_lsn, File::Mode::kRead).read_records(start_lsn, max_size);
  if (batch.bytes.empty()) {
    throw Error(sql_state::kDataCorrupted, "WAL record at {} is corrupt", format_lsn(start_lsn));
  }
  return batch;
}

void SegmentStore::remove_unretained_segments(RetentionRegistry& retention) {
  const std::lock_guard removal_lock(removal_mutex_);
  std::unique_lock lock(mutex_);
  while (start_lsns_.size() > 1 && retention.try_release_before(*std::next(start_lsns_.begin()))) {
    const Lsn start_lsn = start_lsns_.extract(start_lsns_.begin()).value();
    lock.unlock();
    Segment::remove(directory_, start_lsn);
    lock.lock();
  }
}

void SegmentStore::scan_segment(Lsn lsn, const std::function<void(const Record&)>& visit) const {
  std::unique_lock lock(mutex_);
  if (const auto next = start_lsns_.upper_bound(lsn); next != start_lsns_.begin()) {
    const Lsn segment_lsn = *std::prev(next);
    lock.unlock();
    Segment(directory_, segment_lsn, File::Mode::kRead).scan_records(visit);
  }
}

Lsn SegmentStore::get_oldest_lsn() const {
  const std::lock_guard lock(mutex_);
  return *start_lsns_.begin();
}

bool SegmentStore::has_lost_synced_records() const {
  return std::filesystem::exists(directory_ / kLossMarkerName);
}

void SegmentStore::clear_lost_synced_records() {
  if (std::filesystem::remove(directory_ / kLossMarkerName)) {
    sync_directory(directory_);
  }
}

}  // namespace walshift::wal
