#include "node/integrity_scanner.h"

#include <absl/container/flat_hash_set.h>

#include <random>

#include "common/corruption.h"
#include "common/crypto.h"
#include "common/log.h"
#include "node/directory.h"
#include "storage/damage.h"
#include "storage/parity_file.h"
#include "storage/verification.h"
#include "wal/segment.h"

namespace walshift::node {

constexpr Duration kPassInterval = 30s;
constexpr Duration kRatePollInterval = 500ms;
constexpr size_t kWalReadSize = size_t{1} << 20;

IntegrityScanner::Counters& IntegrityScanner::get_counters() {
  static Counters counters;
  return counters;
}

void IntegrityScanner::start(uint64_t rate) {
  rate_ = rate;
  worker_.emplace("integrity-scan", [this] { run_passes(); });
}

void IntegrityScanner::run_passes() {
  while (true) {
    sleep_until_rate_changes(rate_, kPassInterval);
    if (rate_ == 0 || has_checksum_failure()) {
      continue;
    }
    try {
      scan_wal();
      scan_table_files();
      ++get_counters().pass_count;
    } catch (const std::exception& error) {
      runtime::check_interrupts();
      log_warning("the background scan has failed: {}", error.what());
    }
  }
}

void IntegrityScanner::scan_table_files() {
  const Path current_path = get_store_directory(directory_) / "CURRENT";
  verify_file([&] { storage::scan_store_file(current_path, [](size_t) {}); }, [] { return true; });
  std::vector<Path> paths = store_.list_table_files();
  // A node that restarts more often than a pass takes must not always skip the same files.
  std::ranges::shuffle(paths, std::mt19937_64(generate_random_number()));
  // Files without parity come first, from the back.
  std::ranges::partition(paths, [](const Path& path) {
    return std::filesystem::exists(storage::get_parity_path(path));
  });
  while (!paths.empty()) {
    const Path path = std::move(paths.back());
    paths.pop_back();
    // Compactions replace thousands of files during a long pass, so one listing removes all of
    // them.
    const auto is_file_in_use = [&] {
      absl::flat_hash_set<std::string> live_paths;
      for (const Path& live_path : store_.list_table_files()) {
        live_paths.insert(live_path.native());
      }
      std::erase_if(paths, [&](const Path& other) { return !live_paths.contains(other.native()); });
      return live_paths.contains(path.native());
    };
    verify_file([&] { scan_table_file(path); }, is_file_in_use);
  }
}

void IntegrityScanner::scan_table_file(const Path& path) {
  const storage::ReadCallback on_read = [this](size_t size) { throttle_read(size); };
  try {
    storage::scan_store_file(path, on_read);
  } catch (const Error& error) {
    if (error.get_state() == sql_state::kDataCorrupted && std::filesystem::exists(path)) {
      File(path, File::Mode::kRead).evict_cached_pages();  // They may still be intact.
      storage::repair_table_file(path);
    }
    throw;  // The next attempt decides.
  }
  if (store_.uses_parity() && !storage::verify_parity_file(path, on_read)) {
    storage::write_parity_file(path, on_read);
  }
}

// Only applied WAL is certain not to be truncated during the scan.
void IntegrityScanner::scan_wal() {
  const Path wal_directory = get_wal_directory(directory_);
  const Lsn applied_lsn = store_.get_applied_lsn();
  const Lsn end_lsn = std::min(applied_lsn, wal_.get_flush_watermark().get_lsn());
  const std::vector<Lsn> segment_lsns = wal::Segment::list_segments(wal_directory);
  const wal::RetentionRegistry& retention = wal_.get_retention();
  size_t evicted_count = 0;
  for (Lsn lsn = kInvalidLsn; (lsn = std::max(lsn, retention.get_oldest_lsn())) < end_lsn;) {
    const auto read_batch = [&] {
      // The page cache would hide a damaged disk block. The last segment is still being written.
      while (evicted_count + 1 < segment_lsns.size() && segment_lsns[evicted_count] <= lsn) {
        if (segment_lsns[evicted_count++] == lsn) {
          File(wal::Segment::get_path(wal_directory, lsn), File::Mode::kRead).evict_cached_pages();
        }
      }
      const size_t size =
          wal_.read_stored_batch(lsn, std::min(kWalReadSize, end_lsn - lsn)).bytes.size();
      lsn += size;
      throttle_read(size);
    };
    verify_file(read_batch, [&] { return lsn >= retention.get_oldest_lsn(); });
  }
}

// A file can be removed, truncated or replaced during a read. So a failure counts only if the file
// is still in use, and if a second read fails too.
void IntegrityScanner::verify_file(const std::function<void()>& read_file,
                                   const std::function<bool()>& is_file_in_use) {
  for (const bool is_last_attempt : {false, true}) {
    try {
      return read_file();
    } catch (const Error& error) {
      runtime::check_interrupts();
      if (!is_file_in_use()) {
        return;
      }
      if (!is_last_attempt) {
        continue;
      }
      if (error.get_state() == sql_state::kDataCorrupted) {
        ++get_counters().corruption_count;
        storage::record_damage(error.what());
      }
      throw;
    }
  }
}

void IntegrityScanner::throttle_read(uint64_t size) {
  get_counters().scanned_size += size;
  do {
    const uint64_t rate = rate_;
    sleep_until_rate_changes(
        rate, rate == 0 ? kPassInterval : std::chrono::microseconds(size * 1'000'000 / rate));
  } while (rate_ == 0);
}

void IntegrityScanner::sleep_until_rate_changes(uint64_t rate, Duration max_duration) const {
  runtime::check_interrupts();
  for (; max_duration > 0s && rate_ == rate; max_duration -= kRatePollInterval) {
    runtime::sleep_for(std::min(max_duration, kRatePollInterval));
  }
}

}  // namespace walshift::node
