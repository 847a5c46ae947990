#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/wait.h"
#include "storage/scan_permit.h"
#include "transaction/scan.h"

namespace walshift::transaction {

// Divides a scan among any number of threads: a busy one gives half of its range to an idle one.
// Beyond the first, only as many are busy as ScanPermit allows at the time. Thread-safe.
class ScanQueue {
 public:
  explicit ScanQueue(std::unique_ptr<Scan> scan) { scans_.push_back(std::move(scan)); }

  // Calls `visit_row` for a part of the rows, and returns once all callers together have read them
  // all. After an exception, the other callers must be interrupted.
  template <typename VisitRow>
  void read_rows(VisitRow visit_row) {
    constexpr size_t kSplitRowCount = 4096;
    TableRow row;
    for (std::unique_ptr<Scan> scan = take_scan(false); scan; scan = take_scan(true)) {
      for (size_t count = 1; scan && scan->read_row(row); ++count) {
        visit_row(row);
        if (count % kSplitRowCount == 0) {
          rebalance_scan(scan);
        }
      }
    }
  }

 private:
  std::unique_ptr<Scan> take_scan(bool has_finished_scan);
  // Resets `scan` if the thread must pause.
  void rebalance_scan(std::unique_ptr<Scan>& scan);

  Mutex mutex_;
  runtime::WaitQueue change_ GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<Scan>> scans_ GUARDED_BY(mutex_);
  std::deque<storage::ScanPermit> permits_ GUARDED_BY(mutex_);  // About one per busy thread.
  size_t busy_count_ GUARDED_BY(mutex_) = 0;
  size_t idle_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace walshift::transaction
