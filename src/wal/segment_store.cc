#include "wal/segment_store.h"

#include "common/check.h"
#include "common/error.h"

namespace walshift::wal {

SegmentStore::SegmentStore(Path directory, size_t segment_size)
    : directory_(std::move(directory)), segment_size_(segment_size) {
  const std::vector<Lsn> start_lsns = Segment::list_segments(directory_);
  start_lsns_.insert(start_lsns.begin(), start_lsns.end());
}

void SegmentStore::write_records(std::string_view records,
                                 const std::function<void()>& on_progress) {
  if (end_lsn_ - last_segment_->get_start_lsn() >= segment_size_) {
    try_start_segment();
  }
  has_reserved_space_ = false;  // A retry must overwrite a failed write, in the same segment.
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
  const LockGuard lock(mutex_);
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
  const LockGuard lock(mutex_);
  WALSHIFT_CHECK(end_lsn >= *start_lsns_.begin());
  while (*start_lsns_.rbegin() > end_lsn) {
    Segment::remove(directory_, *start_lsns_.rbegin());
    start_lsns_.erase(std::prev(start_lsns_.end()));
  }
  last_segment_.emplace(directory_, *start_lsns_.rbegin(), File::Mode::kReadWrite);
  last_segment_->truncate(end_lsn);
  end_lsn_ = synced_lsn_ = end_lsn;
}

Batch SegmentStore::read_records(Lsn start_lsn, size_t max_size, size_t max_record_size) const {
  UniqueLock lock(mutex_);
  const auto next = start_lsns_.upper_bound(start_lsn);
  if (next == start_lsns_.begin()) {
    throw Error(sql_state::kUndefinedFile, "requested WAL at {} has already been removed",
                format_lsn(start_lsn));
  }
  const Lsn segment_lsn = *std::prev(next);
  if (next != start_lsns_.end()) {
    max_size = std::min(max_size, *next - start_lsn);
  }
  lock.unlock();
  Batch batch;
  try {
    batch = Segment(directory_, segment_lsn, File::Mode::kRead)
                .read_records(start_lsn, max_size, max_record_size);
  } catch (const Error& error) {
    lock.lock();
    if (error.get_state() != sql_state::kUndefinedFile || !start_lsns_.contains(segment_lsn)) {
      throw;
    }
    throw Error(sql_state::kDataCorrupted, "retained WAL is missing: {}", error.what());
  }
  if (batch.bytes.empty() && batch.unread_record_size == 0) {
    throw Error(sql_state::kDataCorrupted, "WAL record at {} is corrupt", format_lsn(start_lsn));
  }
  return batch;
}

void SegmentStore::remove_unretained_segments(RetentionRegistry& retention) {
  const LockGuard removal_lock(removal_mutex_);
  UniqueLock lock(mutex_);
  while (start_lsns_.size() > 1 && retention.try_release_before(*std::next(start_lsns_.begin()))) {
    const Lsn start_lsn = start_lsns_.extract(start_lsns_.begin()).value();
    lock.unlock();
    Segment::remove(directory_, start_lsn);
    lock.lock();
  }
}

Lsn SegmentStore::find_segment_end(Lsn lsn) const {
  const LockGuard lock(mutex_);
  const auto next = start_lsns_.upper_bound(lsn);
  return next == start_lsns_.end() ? kMaxLsn : *next;
}

void SegmentStore::scan_segment(Lsn lsn, const std::function<void(const Record&)>& visit) const {
  UniqueLock lock(mutex_);
  if (const auto next = start_lsns_.upper_bound(lsn); next != start_lsns_.begin()) {
    const Lsn segment_lsn = *std::prev(next);
    lock.unlock();
    Segment(directory_, segment_lsn, File::Mode::kRead).scan_records(visit);
  }
}

}  // namespace walshift::wal
