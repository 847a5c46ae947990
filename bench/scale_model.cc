// A scale model of one node's row store. Data, memtables, levels, files and rates are divided by
// one number, so that a small disk has the levels and the file count of a large store.
//
// It fills the bottom level, writes order traffic as a bulk writer until the level above has been
// replaced several times, and then continues at the divided transaction rate. It fails if a row is
// wrong, or if the backlog reaches the point at which RocksDB delays writes.

#include <fmt/format.h>
#include <rocksdb/sst_file_writer.h>

#include <CLI/CLI.hpp>
#include <random>

#include "common/bytes.h"
#include "common/memory_budget.h"
#include "runtime/task.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

using Seconds = std::chrono::duration<double>;

// The key prefixes of the tables.
constexpr char kParcels = 10;
constexpr char kScans = 11;
constexpr char kOrders = 12;
constexpr char kOrderLines = 13;

constexpr size_t kParcelSize = 225;
constexpr size_t kNarrowRowSize = 32;
constexpr uint64_t kScansPerParcel = 4;
constexpr uint64_t kStoredSizePerParcel = 250;  // At most, with its scans.
constexpr double kMebibyte = 1 << 20;

struct Options {
  Path directory;
  uint64_t full_size_gib = 2048;
  size_t divisor = 1024;
  double turnover_count = 4;
  double full_rate = 20'000;
  double paced_seconds = 600;
};

std::string make_key(char table, std::initializer_list<uint64_t> numbers) {
  std::string key(1, table);
  for (const uint64_t number : numbers) {
    ByteWriter(key).write_big_endian(number);
  }
  return key;
}

// A patch replaces the first bytes of a row.
void apply_patch(std::string_view value, std::string_view patch, std::string& output) {
  output.append(patch).append(value.substr(patch.size()));
}

std::string format_status(Lsn lsn) { return fmt::format("{:016x}", lsn); }

class ScaleModel {
 public:
  explicit ScaleModel(Options options) : options_(std::move(options)) {
    load_bottom_level();
    store_.emplace(store_options_);
  }

  // A turnover writes as many bytes as the level above the bottom holds.
  void run_bulk_phase() {
    constexpr int kReportsPerTurnover = 4;
    for (int report_count = 1; report_count <= options_.turnover_count * kReportsPerTurnover;
         ++report_count) {
      const Interval interval = begin_interval();
      while (written_size_ < data_size_ / 10 * report_count / kReportsPerTurnover) {
        add_transactions(32);
        store_->admit_bulk_write(batch_.get_size());
        write_batch();
      }
      print_interval(fmt::format("turnover {:.2f}", 1.0 * report_count / kReportsPerTurnover),
                     interval);
    }
  }

  void run_paced_phase() {
    constexpr int kReportCount = 4;
    const auto period = std::chrono::ceil<Duration>(
        Seconds(static_cast<double>(options_.divisor) / options_.full_rate));
    for (int report_count = 0; report_count < kReportCount && options_.paced_seconds > 0;
         ++report_count) {
      const Interval interval = begin_interval();
      for (TimePoint time = interval.start_time;
           time - interval.start_time < Seconds(options_.paced_seconds / kReportCount);
           time += period) {
        runtime::sleep_for(time - get_monotonic_time());
        add_transactions(1);
        write_batch();
      }
      print_interval("paced", interval);
    }
  }

  void check_results() const {
    uint64_t row_count = 0;
    for (auto row = store_->create_iterator(nullptr, make_prefix_range({&kParcels, 1}));
         row->is_valid(); row->advance(), ++row_count) {
      if (row->get_key() != make_key(kParcels, {row_count}) ||
          !row->get_value().bytes.starts_with(format_status(update_lsns_.at(row_count)))) {
        throw std::runtime_error(fmt::format("parcel {} is wrong", row_count));
      }
    }
    if (row_count != update_lsns_.size() || has_stalled_) {
      throw std::runtime_error(fmt::format("row_count is {} of {}, and has_stalled is {}",
                                           row_count, update_lsns_.size(), has_stalled_));
    }
    fmt::print("{} parcels are correct\n", row_count);
  }

 private:
  struct Interval {
    TimePoint start_time;
    Lsn start_lsn;
    uint64_t written_size;
    uint64_t background_write_size;
  };

  // Hexadecimal digits, which LZ4 cannot shrink and Zstandard halves.
  std::string make_text(size_t size) {
    std::string text;
    while (text.size() < size) {
      text += format_status(random_());
    }
    text.resize(size);
    return text;
  }

  // Ingests the files, because 30,000 flushes would take longer than the run.
  void load_bottom_level() {
    const rocksdb::Options options = make_rocksdb_options(store_options_);
    std::filesystem::create_directory(options_.directory);
    rocksdb::SstFileWriter writer({}, options, nullptr, /*invalidate_page_cache=*/false);
    std::vector<std::string> paths;
    bool is_file_open = false;
    const auto add_row = [&](const std::string& key, std::string_view row) {
      if (!std::exchange(is_file_open, true)) {
        paths.push_back(options_.directory / fmt::format("{}.load", paths.size()));
        throw_on_failure(writer.Open(paths.back()), "load");
      }
      std::string value;
      encode_versioned_value({kInvalidLsn, row}, value);
      throw_on_failure(writer.Put(key, value), "load");
      if (writer.FileSize() >= options.target_file_size_base) {
        throw_on_failure(writer.Finish(), "load");
        is_file_open = false;
      }
    };
    for (uint64_t parcel = 0; parcel < update_lsns_.size(); ++parcel) {
      add_row(make_key(kParcels, {parcel}), format_status(0) + make_text(kParcelSize - 16));
    }
    for (uint64_t scan = 0; scan < update_lsns_.size() * kScansPerParcel; ++scan) {
      add_row(make_key(kScans, {scan / kScansPerParcel, scan % kScansPerParcel}),
              make_text(kNarrowRowSize));
    }
    if (is_file_open) {
      throw_on_failure(writer.Finish(), "load");
    }
    rocksdb::DB* database = nullptr;
    throw_on_failure(rocksdb::DB::Open(options, options_.directory, &database), "open");
    rocksdb::IngestExternalFileOptions ingestion;
    ingestion.move_files = true;
    throw_on_failure(std::unique_ptr<rocksdb::DB>(database)->IngestExternalFile(paths, ingestion),
                     "load");
  }

  // 65% update a uniformly chosen parcel and insert its scan, and 35% append an order and its line.
  void add_transactions(int count) {
    for (; count > 0; --count) {
      ++lsn_;
      if (random_() % 100 < 65) {
        const uint64_t parcel = random_() % update_lsns_.size();
        update_lsns_[parcel] = lsn_;
        batch_.add_mutation(
            {MutationType::kPatch, lsn_, make_key(kParcels, {parcel}), format_status(lsn_)});
        add_narrow_row(make_key(kScans, {parcel, lsn_}));
      } else {
        add_narrow_row(make_key(kOrders, {lsn_}));
        add_narrow_row(make_key(kOrderLines, {lsn_, 1}));
      }
    }
  }

  void add_narrow_row(const std::string& key) {
    batch_.add_mutation({MutationType::kPut, lsn_, key, make_text(kNarrowRowSize)});
  }

  void write_batch() {
    written_size_ += batch_.get_size();
    store_->write_batch(batch_, lsn_);
    const Backlog backlog = store_->get_backlog();
    max_level_0_file_count_ = std::max(max_level_0_file_count_, backlog.level_0_file_count);
    max_compaction_size_ = std::max(max_compaction_size_, backlog.compaction_size);
    has_stalled_ |= backlog.level_0_file_count >= kLevel0DelayFileCount ||
                    backlog.memtable_count >= kDelayMemtableCount;
  }

  Interval begin_interval() {
    max_level_0_file_count_ = max_compaction_size_ = 0;
    return {get_monotonic_time(), lsn_, written_size_, store_->get_background_write_size()};
  }

  void print_interval(std::string_view name, const Interval& interval) const {
    const auto table_size =
        static_cast<double>(store_->get_background_write_size() - interval.background_write_size);
    const auto transaction_count = static_cast<double>(lsn_ - interval.start_lsn);
    const auto scale_to_gib = [&](uint64_t size) { return size * options_.divisor >> 30; };
    fmt::print(
        "{}: {:.0f} s, {} files, write amplification {:.1f}; at full size: {} GiB, {:.0f} MiB/s "
        "at {} transactions/s, at most {} files in level 0, {} GiB pending (finally {})\n",
        name, Seconds(get_monotonic_time() - interval.start_time).count(),
        store_->list_table_files().size(),
        table_size / static_cast<double>(written_size_ - interval.written_size),
        scale_to_gib(store_->estimate_size({"", "\xFF"})),
        table_size / transaction_count * options_.full_rate / kMebibyte, options_.full_rate,
        max_level_0_file_count_, scale_to_gib(max_compaction_size_),
        scale_to_gib(store_->get_backlog().compaction_size));
    std::fflush(stdout);
  }

  const Options options_;
  const StoreOptions store_options_{.directory = options_.directory,
                                    .apply_patch = apply_patch,
                                    .scale_divisor = options_.divisor};
  const uint64_t data_size_ = (options_.full_size_gib << 30) / options_.divisor;
  std::vector<Lsn> update_lsns_ = std::vector<Lsn>(data_size_ * 9 / 10 / kStoredSizePerParcel);
  std::mt19937_64 random_{std::random_device()()};
  std::optional<Store> store_;
  Batch batch_;
  Lsn lsn_ = kScansPerParcel;  // Counts transactions. Loaded scans have the lower numbers.
  uint64_t written_size_ = 0;  // Of keys and values.
  uint64_t max_level_0_file_count_ = 0;
  uint64_t max_compaction_size_ = 0;
  bool has_stalled_ = false;
};

}  // namespace
}  // namespace walshift::storage

int main(int argument_count, char** arguments) try {
  walshift::storage::Options options;
  CLI::App app("Runs a scale model of the row store, and prints its write amplification.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Where to create the store, preferably on tmpfs")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--size", options.full_size_gib, "The modeled store, in GiB")
      ->check(CLI::PositiveNumber);
  app.add_option("--divisor", options.divisor, "Of sizes and rates")->check(CLI::Range(1, 2048));
  app.add_option("--turnovers", options.turnover_count, "Of the level above the bottom")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--rate", options.full_rate, "The modeled transactions per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--paced-seconds", options.paced_seconds, "The time at that rate")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argument_count, arguments);
  walshift::set_memory_budget(size_t{8} << 30);  // Enough for the largest memtables.
  walshift::storage::ScaleModel model(options);
  model.run_bulk_phase();
  model.run_paced_phase();
  model.check_results();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
