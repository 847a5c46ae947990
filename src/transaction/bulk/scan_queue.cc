#include "transaction/bulk/scan_queue.h"

namespace walshift::transaction {

// Returns null when all rows are read.
std::unique_ptr<Scan> ScanQueue::take_scan(bool has_finished_scan) {
  UniqueLock lock(mutex_);
  if (has_finished_scan && --busy_count_ == 0) {
    change_.notify_all();
  }
  ++idle_count_;
  change_.wait_until(lock,
                     [this]() REQUIRES(mutex_) { return !scans_.empty() || busy_count_ == 0; });
  --idle_count_;
  if (scans_.empty()) {
    return nullptr;
  }
  ++busy_count_;
  std::unique_ptr<Scan> scan = std::move(scans_.back());
  scans_.pop_back();
  return scan;
}

void ScanQueue::share_scan(Scan& scan) {
  UniqueLock lock(mutex_);
  if (idle_count_ <= scans_.size()) {
    return;
  }
  lock.unlock();
  if (std::unique_ptr<Scan> upper_half = scan.split_range()) {
    lock.lock();
    scans_.push_back(std::move(upper_half));
    change_.notify_all();
  }
}

}  // namespace walshift::transaction
