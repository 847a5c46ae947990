#include "transaction/bulk/scan_queue.h"

namespace walshift::transaction {

// Returns null when all rows are read.
std::unique_ptr<Scan> ScanQueue::take_scan(bool has_finished_scan) {
  UniqueLock lock(mutex_);
  if (has_finished_scan && --busy_count_ == 0) {
    change_.notify_all();
  }
  ++idle_count_;
  permits_.resize(busy_count_);
  change_.wait_until(lock, [this]() REQUIRES(mutex_) {
    return busy_count_ == 0 || (!scans_.empty() && storage::ScanPermit::get_free_count() > 0);
  });
  --idle_count_;
  if (scans_.empty()) {
    return nullptr;
  }
  permits_.resize(++busy_count_);
  std::unique_ptr<Scan> scan = std::move(scans_.back());
  scans_.pop_back();
  return scan;
}

void ScanQueue::rebalance_scan(std::unique_ptr<Scan>& scan) {
  UniqueLock lock(mutex_);
  const std::ptrdiff_t free_count = storage::ScanPermit::get_free_count();
  if (free_count < 0 && permits_.size() > 1) {
    permits_.pop_back();
    scans_.push_back(std::move(scan));
    return;
  }
  if (free_count <= 0 || idle_count_ == 0) {
    return;
  }
  if (scans_.empty()) {
    lock.unlock();
    std::unique_ptr<Scan> upper_half = scan->split_range();
    if (upper_half == nullptr) {
      return;
    }
    lock.lock();
    scans_.push_back(std::move(upper_half));
  }
  change_.notify_all();
}

}  // namespace walshift::transaction
