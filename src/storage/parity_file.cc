// A parity file has a checksum (8) of its table file's footer and size, and each stripe's record.

#include "storage/parity_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/clock.h"
#include "common/injection.h"
#include "common/log.h"
#include "common/mutex.h"
#include "storage/parity_code.h"

namespace walshift::storage {
namespace {

namespace fs = std::filesystem;

// The name sorts after its table file's, so a seed's source still has it when it verifies that.
constexpr std::string_view kParitySuffix = ".parity";
// Includes the properties, which RocksDB also parses before it knows their checksum to be right.
constexpr size_t kFooterSize = 4096;
constexpr size_t kEncodingReadSize = 4 * kStripeRowSize;
static_assert(kMaxStripeSize % kEncodingReadSize == 0);

std::atomic<uint64_t> repaired_sector_count = 0;

// Sectors that are unreadable or beyond the end of the file become bytes that fail a checksum.
void read_sectors(const File& file, uint64_t offset, size_t size, std::string& bytes) {
  const auto try_read = [&](size_t start, size_t length) {
    try {
      return file.read_at(offset + start, &bytes[start], length) == length;
    } catch (const Error&) {
      return false;
    }
  };
  bytes.resize(size);
  if (try_read(0, size)) {
    return;
  }
  for (size_t start = 0; start < size;) {
    const size_t length = std::min(kSectorSize - (offset + start) % kSectorSize, size - start);
    if (!try_read(start, length)) {
      std::fill_n(&bytes[start], length, '?');
    }
    start += length;
  }
}

std::string encode_footer_checksum(const File& table) {
  const uint64_t file_size = table.get_size();
  const size_t footer_size = std::min<uint64_t>(file_size, kFooterSize);
  std::string footer;
  read_sectors(table, file_size - footer_size, footer_size, footer);
  std::string checksum;
  ByteWriter(checksum).write_fixed(compute_checksum(footer, file_size));
  return checksum;
}

bool has_matching_footer(const File& table, const File& parity) {
  std::string checksum;
  read_sectors(parity, 0, sizeof(uint64_t), checksum);
  return checksum == encode_footer_checksum(table);
}

// Calls `visit` with the offset of each stripe whose record has intact checksums.
void visit_stripes(const File& parity,
                   const std::function<void(uint64_t offset, const StripeDecoder&)>& visit) {
  const size_t max_record_size = get_stripe_record_size(kMaxStripeSize);
  const uint64_t file_size = parity.get_size();
  std::string record;
  for (uint64_t offset = 0, record_offset = sizeof(uint64_t); record_offset < file_size;
       offset += kMaxStripeSize, record_offset += max_record_size) {
    read_sectors(parity, record_offset,
                 std::min<uint64_t>(max_record_size, file_size - record_offset), record);
    if (const std::optional<StripeDecoder> decoder = StripeDecoder::decode_record(record)) {
      visit(offset, *decoder);
    }
  }
}

size_t restore_sectors(const Path& table_path) {
  const File table(table_path, File::Mode::kRead);
  std::optional<File> output;
  size_t sector_count = 0;
  std::string stripe;
  const auto restore_stripe = [&](uint64_t stripe_offset, const StripeDecoder& decoder) {
    read_sectors(table, stripe_offset, decoder.get_stripe_size(), stripe);
    for (const size_t offset : decoder.restore_sectors(stripe)) {
      if (!output) {
        output.emplace(table_path, File::Mode::kReadWrite);
      }
      output->write_at(stripe_offset + offset,
                       std::string_view(stripe).substr(offset, kSectorSize));
      ++sector_count;
      injection::reach_point("repair_after_sector");
    }
  };
  visit_stripes(File(get_parity_path(table_path), File::Mode::kRead), restore_stripe);
  if (output) {
    output->sync_or_throw();
  }
  return sector_count;
}

}  // namespace

Path get_parity_path(const Path& table_path) { return Path(table_path) += kParitySuffix; }

void write_parity_file(const Path& table_path, const ReadCallback& on_read) {
  // An export links the parity file, so it never changes under its final name.
  static std::atomic<uint64_t> temporary_count = 0;
  const Path temporary_path = get_parity_path(table_path) += std::to_string(++temporary_count);
  std::error_code error;
  const absl::Cleanup remover = [&] { fs::remove(temporary_path, error); };
  const File table(table_path, File::Mode::kRead);
  File output(temporary_path, File::Mode::kOverwrite);
  output.write_at(0, encode_footer_checksum(table));
  const uint64_t file_size = table.get_size();
  std::string bytes(kEncodingReadSize, '\0');
  for (uint64_t offset = 0; offset < file_size;) {
    StripeEncoder encoder;
    for (const uint64_t end = std::min(offset + kMaxStripeSize, file_size); offset < end;) {
      const size_t size = std::min<uint64_t>(bytes.size(), end - offset);
      if (table.read_at(offset, bytes.data(), size) != size) {
        return;  // A deleted file is truncated (gradual_deletion.h).
      }
      encoder.add_bytes({bytes.data(), size});
      offset += size;
      on_read(size);
    }
    output.write_at(output.get_size(), encoder.encode_record());
  }
  fs::rename(temporary_path, get_parity_path(table_path), error);
  if (!fs::exists(table_path, error)) {
    fs::remove(get_parity_path(table_path), error);
  }
}

bool verify_parity_file(const Path& table_path, const ReadCallback& on_read) {
  if (!fs::exists(get_parity_path(table_path))) {
    return false;
  }
  const File table(table_path, File::Mode::kRead);
  const File parity(get_parity_path(table_path), File::Mode::kRead);
  parity.evict_cached_pages();  // They would hide a damaged disk block.
  uint64_t covered_size = 0;
  visit_stripes(parity, [&](uint64_t, const StripeDecoder& decoder) {
    covered_size += decoder.is_parity_intact() ? decoder.get_stripe_size() : 0;
    on_read(get_stripe_record_size(decoder.get_stripe_size()));
  });
  return covered_size == table.get_size() && has_matching_footer(table, parity);
}

bool has_damaged_footer(const Path& table_path) {
  try {
    return !has_matching_footer(File(table_path, File::Mode::kRead),
                                File(get_parity_path(table_path), File::Mode::kRead));
  } catch (const Error&) {
    return false;
  }
}

size_t repair_table_file(const Path& table_path) {
  // Many readers can meet the same sector. One repairs it, and the others need not read the file.
  static Mutex mutex;
  static Path last_path;
  static TimePoint last_end_time;
  static size_t last_sector_count = 0;
  const TimePoint call_time = get_monotonic_time();
  const LockGuard guard(mutex);
  if (last_path == table_path && last_end_time > call_time) {
    return last_sector_count;
  }
  last_sector_count = 0;
  try {
    last_sector_count = restore_sectors(table_path);
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kUndefinedFile) {
      log_warning("cannot repair a table file: {}", error.what());
    }
  }
  last_path = table_path;
  last_end_time = get_monotonic_time();
  if (last_sector_count > 0) {
    repaired_sector_count += last_sector_count;
    log_warning("restored {} damaged sectors of \"{}\" from its parity", last_sector_count,
                table_path.native());
  }
  return last_sector_count;
}

uint64_t get_repaired_sector_count() { return repaired_sector_count; }

void link_parity_files(const Path& store_directory, const Path& output_directory) {
  for (const Path& path : std::vector<Path>(fs::directory_iterator(output_directory), {})) {
    std::error_code error;  // Not every file has parity.
    fs::create_hard_link(get_parity_path(store_directory / path.filename()), get_parity_path(path),
                         error);
  }
}

void remove_unused_parity_files(const Path& store_directory) {
  const std::set<Path> paths(fs::directory_iterator(store_directory), {});
  for (const Path& path : paths) {
    if (path.extension().native().starts_with(kParitySuffix) &&
        (path.extension() != kParitySuffix || !paths.contains(Path(path).replace_extension()))) {
      std::error_code error;
      fs::remove(path, error);
    }
  }
}

}  // namespace walshift::storage
