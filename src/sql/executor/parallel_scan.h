#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "common/mutex.h"
#include "runtime/wait.h"
#include "sql/executor/execution.h"
#include "sql/executor/pipeline.h"

namespace walshift::sql {

class JoinTable;

// Runs the input of an aggregation or a sort on several threads (journal/parallel-queries.md).
//
// The session, or leader, starts to read that input alone. If the scan is long and a core is free,
// it passes the scan to a worker on the I/O pool, and its own stream ends when all workers have. A
// worker that sees a free core starts another with half of its key range. Workers have their own
// Execution, and only read the leader's, which waits meanwhile.
class ParallelScan {
 public:
  // Reads the input on `worker`, and adds the rows to the leader's result with update_result.
  using ConsumeInput = absl::FunctionRef<void(Execution& worker)>;

  // The arguments must outlive this object, and it must outlive the input's stream. Without a
  // `pipeline`, the leader reads all rows.
  ParallelScan(const std::optional<Pipeline>& pipeline, Execution& leader,
               ConsumeInput consume_input);
  ~ParallelScan();

  // Returns how much a worker may buffer before it adds that to the result.
  static size_t get_worker_memory_limit() { return get_work_memory_limit() / 8 / kMaxWorkerCount; }

  // Runs one `update` at a time, and none after one that threw.
  void update_result(absl::FunctionRef<void()> update);

  // Makes the leader read all remaining rows itself.
  void disable_workers() { are_workers_disabled_ = true; }

  // The leader builds the table of each hash join, and the workers probe it.
  void share_table(const HashJoin& join, const JoinTable& table) { tables_[&join] = &table; }
  const JoinTable& get_table(const HashJoin& join) const { return *tables_.at(&join); }

  bool is_driven_by(const TableScan& scan) const { return pipeline_ && pipeline_->scan == &scan; }

  // The rows of the pipeline's scan that one execution reads. Not thread-safe.
  class Reader {
   public:
    // A worker passes no `scan`.
    Reader(ParallelScan& parent, std::unique_ptr<transaction::Scan> scan);

    bool read_row(transaction::TableRow& row) {
      return (--rows_until_rebalance_ > 0 && scan_->read_row(row)) || rebalance_and_read_row(row);
    }

   private:
    bool rebalance_and_read_row(transaction::TableRow& row);

    ParallelScan& parent_;
    std::unique_ptr<transaction::Scan> scan_;
    const bool is_leader_;
    int rows_until_rebalance_;
  };

 private:
  using ScanPtr = std::unique_ptr<transaction::Scan>;
  struct Worker;

  static constexpr size_t kMaxWorkerCount = 8;

  // For the leader.
  bool can_start_workers() const;
  void run_workers(ScanPtr scan);
  void stop_workers();

  // For workers.
  bool can_add_worker() const REQUIRES(mutex_);
  void submit_scan(ScanPtr scan);
  void run_worker(Worker& worker);
  void rebalance_scan(ScanPtr& scan);
  ScanPtr take_scan();

  const std::optional<Pipeline>& pipeline_;
  Execution& leader_;
  ParallelScan* const enclosing_scan_;
  const ConsumeInput consume_input_;
  absl::flat_hash_map<const HashJoin*, const JoinTable*> tables_;
  bool are_workers_disabled_ = false;
  const runtime::Task* leader_task_ = nullptr;  // Set before the workers start, as is the next.
  TimePoint throttle_start_time_;
  Mutex result_mutex_;
  bool is_result_consistent_ GUARDED_BY(result_mutex_) = true;

  Mutex mutex_;
  runtime::WaitQueue worker_exit_ GUARDED_BY(mutex_);
  std::vector<ScanPtr> unassigned_scans_ GUARDED_BY(mutex_);
  size_t reader_count_ GUARDED_BY(mutex_) = 0;  // The workers that will still call take_scan.
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::exception_ptr error_ GUARDED_BY(mutex_);  // The first of any worker.
  std::list<Worker> workers_ GUARDED_BY(mutex_);
};

}  // namespace walshift::sql
