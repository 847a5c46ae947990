#pragma once

#include "runtime/worker.h"
#include "storage/store.h"
#include "wal/wal.h"

namespace walshift::node {

// Repeatedly verifies the checksums of the table files and the WAL, on its own thread. It repairs
// table files and writes missing parity files. Other corruption is recorded (common/corruption.h),
// so the node reseeds while its peers are intact. Thread-safe, except that only the owner calls
// start and stop.
class IntegrityScanner {
 public:
  struct Counters {
    std::atomic<uint64_t> scanned_size = 0;
    std::atomic<uint64_t> pass_count = 0;
    std::atomic<uint64_t> corruption_count = 0;
  };

  // `directory` is the node's. The referenced objects must outlive the scanner.
  IntegrityScanner(Path directory, wal::Wal& wal, const storage::Store& store)
      : directory_(std::move(directory)), wal_(wal), store_(store) {}

  // `rate` is in bytes per second, and 0 suspends the scan.
  void start(uint64_t rate);
  void stop() { worker_.reset(); }

  // A different `rate` also ends the pause between two passes.
  void set_rate(uint64_t rate) { rate_ = rate; }

  // They belong to the process, because a repair reopens the node.
  static Counters& get_counters();

 private:
  [[noreturn]] void run_passes();
  void scan_table_files();
  void scan_table_file(const Path& path);
  void scan_wal();
  void verify_file(const std::function<void()>& read_file,
                   const std::function<bool()>& is_file_in_use);
  void throttle_read(uint64_t size);
  void sleep_until_rate_changes(uint64_t rate, Duration max_duration) const;

  const Path directory_;
  wal::Wal& wal_;
  const storage::Store& store_;
  std::atomic<uint64_t> rate_ = 0;
  std::optional<runtime::Worker> worker_;
};

}  // namespace walshift::node
