#include "storage/damage.h"

#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <set>

#include "common/bytes.h"
#include "common/check.h"
#include "common/checksum.h"
#include "common/corruption.h"
#include "common/mutex.h"
#include "runtime/task.h"
#include "storage/parity_file.h"
#include "storage/rocksdb_adapter.h"
#include "storage/verification.h"

namespace walshift::storage {
namespace {

constexpr size_t kTrailerSize = 5;  // A compression type and a checksum.

Mutex recorded_names_mutex;
std::set<std::string> recorded_names GUARDED_BY(recorded_names_mutex);

// Damage to a shorter block costs its whole file.
constexpr size_t kMinEmptyBlockSize = 18 + kTrailerSize;

// RocksDB's kXXH3, of a block and its compression type.
uint32_t compute_block_checksum(std::string_view block) {
  constexpr uint32_t kTypeFactor = 0x6B9083D9;
  const size_t size = block.size() - kTrailerSize;
  return static_cast<uint32_t>(compute_checksum(block.substr(0, size))) ^
         (static_cast<uint8_t>(block[size]) * kTypeFactor);
}

bool is_block_intact(std::string_view block) {
  return block.size() > kTrailerSize &&
         ByteReader(block.substr(block.size() - sizeof(uint32_t))).read_fixed<uint32_t>() ==
             compute_block_checksum(block);
}

struct Inspection {
  uint64_t data_size = 0;  // The data blocks come first.
  std::vector<BlockExtent> blocks;
};

// Returns an empty block for each damaged data block, and lists it.
class InspectedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  InspectedFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, Inspection& inspection)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), inspection_(inspection) {}

  // After a success, RocksDB does not read ahead by itself, so each read is one block.
  rocksdb::IOStatus Prefetch(uint64_t, size_t, const rocksdb::IOOptions&,
                             rocksdb::IODebugContext*) override {
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    rocksdb::IOStatus status = target()->Read(offset, size, options, result, scratch, context);
    if (status.ok() && offset < inspection_.data_size && size >= kMinEmptyBlockSize &&
        !is_block_intact(result->ToStringView())) {
      inspection_.blocks.push_back({offset, size});
      *result = {scratch, make_empty_block(size).copy(scratch, size)};
    }
    return status;
  }

 private:
  Inspection& inspection_;
};

class InspectionFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit InspectionFileSystem(Inspection& inspection)
      : FileSystemWrapper(Default()), inspection_(inspection) {}

  const char* Name() const override { return "walshift.inspection"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, result, context);
    if (status.ok()) {
      *result = std::make_unique<InspectedFile>(std::move(*result), inspection_);
    }
    return status;
  }

 private:
  Inspection& inspection_;
};

// Sets the blocks of `damaged`, and returns the ranges that contain their keys. Sets none, and
// returns the file's range, unless all the damage is in data blocks.
std::vector<KeyRange> inspect_blocks(DamagedFile& damaged) {
  const KeyRange& file_range = damaged.file.range;
  Inspection inspection;
  const auto environment =
      rocksdb::NewCompositeEnv(std::make_shared<InspectionFileSystem>(inspection));
  rocksdb::Options options;
  options.env = environment.get();
  options.table_factory = make_read_only_options().table_factory;
  options.merge_operator = make_merge_operator([](auto, auto, auto&) {});  // Only keys matter.
  rocksdb::SstFileReader reader(options);
  if (!reader.Open(damaged.file.path).ok()) {
    return {file_range};
  }
  inspection.data_size = reader.GetTableProperties()->data_size;
  rocksdb::ReadOptions read_options;
  read_options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(read_options));
  std::vector<KeyRange> ranges;
  std::string previous_key = file_range.begin;
  size_t block_count = 0;
  bool is_range_open = false;
  for (iterator->SeekToFirst();; iterator->Next()) {
    runtime::check_interrupts();
    // To merge a key's patches, the iterator can read blocks beyond it. So the next key ends a
    // range.
    if (std::exchange(block_count, inspection.blocks.size()) != inspection.blocks.size()) {
      if (!std::exchange(is_range_open, true)) {
        ranges.push_back({previous_key, file_range.end});
      }
    } else if (iterator->Valid() && std::exchange(is_range_open, false)) {
      ranges.back().end = iterator->key().ToString() + '\0';
    }
    if (!iterator->Valid()) {
      break;
    }
    previous_key = iterator->key().ToStringView();
  }
  if (!iterator->status().ok() || inspection.blocks.empty()) {
    return {file_range};
  }
  damaged.blocks = std::move(inspection.blocks);
  return ranges;
}

bool has_expected_size(const TableFile& file) {
  std::error_code error;
  return std::filesystem::file_size(file.path, error) == file.size;
}

// Repairs what the parity covers first, so that it costs no range.
bool is_file_damaged(const TableFile& file) {
  const auto try_scan = [&] {
    try {
      scan_store_file(file.path, [](size_t) { runtime::check_interrupts(); });
      return has_expected_size(file);
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDataCorrupted) {
        throw;
      }
      return false;
    }
  };
  return !try_scan() && (repair_table_file(file.path) == 0 || !try_scan());
}

std::vector<KeyRange> merge_ranges(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  std::vector<KeyRange> merged;
  for (KeyRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.begin) {
      merged.push_back(std::move(range));
    } else {
      merged.back().end = std::max(merged.back().end, range.end);
    }
  }
  return merged;
}

}  // namespace

std::optional<std::string> find_table_file_name(std::string_view message) {
  constexpr std::string_view kExtension = ".sst";
  const size_t end = message.rfind(kExtension);
  if (end == std::string_view::npos) {
    return std::nullopt;
  }
  const size_t start = message.find_last_not_of("0123456789", end - 1) + 1;
  return std::string(message.substr(start, end + kExtension.size() - start));
}

void record_damage(std::string_view message) {
  if (std::optional<std::string> name = find_table_file_name(message)) {
    const LockGuard guard(recorded_names_mutex);
    recorded_names.insert(*std::move(name));
  }
  record_checksum_failure();
}

void clear_recorded_damage() {
  const LockGuard guard(recorded_names_mutex);
  recorded_names.clear();
}

// Compression lets the block have any size. Zeros would do too, but RocksDB 7.8 follows an
// uninitialized pointer when it looks for a key in a block without a restart point.
std::string make_empty_block(uint64_t size) {
  using namespace std::string_view_literals;
  constexpr char kContentSize = 8;
  constexpr auto kFrameHeader = "\x28\xB5\x2F\xFD\x20\x08"sv;  // Of Zstandard, with kContentSize.
  constexpr auto kLastRawBlock =
      "\x41\0\0"
      "\0\0\0\0\1\0\0\0"sv;  // One restart point, at offset 0.
  constexpr size_t kEmptyRawBlockSize = 3;
  WALSHIFT_CHECK(size >= kMinEmptyBlockSize);
  const size_t padding_size = size - kMinEmptyBlockSize;
  // The content size is a varint, which takes the padding that empty raw blocks cannot.
  std::string block(1 + padding_size % kEmptyRawBlockSize, '\x80');
  block.front() |= kContentSize;
  block.back() &= '\x7F';
  block += kFrameHeader;
  block.append(padding_size - padding_size % kEmptyRawBlockSize, '\0');
  block += kLastRawBlock;
  block += static_cast<char>(rocksdb::kZSTD);
  block.resize(size);
  const uint32_t checksum = compute_block_checksum(block);
  block.resize(size - sizeof(checksum));
  ByteWriter(block).write_fixed(checksum);
  return block;
}

Damage locate_damage(const Store& store) {
  UniqueLock lock(recorded_names_mutex);
  const std::set<std::string> names = recorded_names;
  lock.unlock();
  std::vector<TableFile> uninspected_files = store.describe_table_files();
  const auto take_files = [&](const auto& predicate) {
    const auto selected = std::ranges::partition(uninspected_files, std::not_fn(predicate));
    std::vector<TableFile> files(selected.begin(), selected.end());
    uninspected_files.erase(selected.begin(), selected.end());
    return files;
  };
  Damage damage;
  const auto is_suspect = [&](const TableFile& file) {
    return names.contains(file.path.filename()) || !has_expected_size(file) ||
           has_damaged_footer(file.path);
  };
  const auto overlaps_damage = [&](const TableFile& file) {
    return std::ranges::any_of(damage.ranges, [&](const KeyRange& range) {
      return range.begin < file.range.end && file.range.begin < range.end;
    });
  };
  for (auto files = take_files(is_suspect); !files.empty(); files = take_files(overlaps_damage)) {
    for (const TableFile& file : files) {
      if (!is_file_damaged(file)) {
        continue;
      }
      DamagedFile damaged{file};
      const std::vector<KeyRange> ranges =
          has_expected_size(file) ? inspect_blocks(damaged) : std::vector{file.range};
      // A compaction may have replaced the file since it was listed.
      if (std::ranges::count(store.list_table_files(), file.path) > 0) {
        damage.files.push_back(std::move(damaged));
        std::ranges::copy(ranges, std::back_inserter(damage.ranges));
      }
    }
  }
  damage.ranges = merge_ranges(std::move(damage.ranges));
  return damage;
}

}  // namespace walshift::storage
