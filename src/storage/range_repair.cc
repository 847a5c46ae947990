// The file "rows" has frames, each after its size (4) and checksum (8). The state file "plan",
// which is written last, has the store's applied LSN, the size of "rows", the damaged files, and
// the parts.

#include "storage/range_repair.h"

#include <rocksdb/convenience.h>

#include "common/check.h"
#include "common/checksum.h"
#include "common/crypto.h"
#include "common/format_version.h"
#include "common/injection.h"
#include "common/log.h"
#include "storage/block_repair.h"
#include "storage/parity_file.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFrameHeaderSize = sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kMaxBatchSize = size_t{1} << 20;

// A table file ends with 40 bytes for two short block handles, a version (4) and a magic number
// (8). RocksDB ignores the padding after the handles.
constexpr size_t kRevisionSize = 8;
constexpr size_t kRevisionOffsetFromEnd = kRevisionSize + 12;

Path get_repair_directory(const Path& store_directory) { return store_directory / "repair"; }

File create_rows_file(const Path& directory) {
  fs::remove_all(directory);
  create_directories_durably(directory);
  return {directory / "rows", File::Mode::kOverwrite};
}

struct Plan {
  Lsn applied_lsn = kInvalidLsn;
  uint64_t rows_size = 0;
  std::vector<DamagedFile> files;
  RepairedRanges parts;
};

std::string encode_plan(const Plan& plan) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_varint(plan.applied_lsn);
  writer.write_varint(plan.rows_size);
  writer.write_varint(plan.files.size());
  for (const auto& [file, blocks] : plan.files) {
    writer.write_string(file.path.filename().native());
    writer.write_string(file.range.begin);
    writer.write_string(file.range.end);
    writer.write_varint(blocks.size());
    for (const BlockExtent& block : blocks) {
      writer.write_varint(block.offset);
      writer.write_varint(block.size);
    }
  }
  plan.parts.encode_entries(writer);
  return bytes;
}

Plan decode_plan(std::string_view bytes, const Path& store_directory) {
  ByteReader reader(bytes);
  Plan plan{reader.read_varint(), reader.read_varint()};
  for (uint64_t file_count = reader.read_varint(); file_count > 0; --file_count) {
    DamagedFile& damaged = plan.files.emplace_back();
    damaged.file.path = store_directory / reader.read_string();
    damaged.file.range = {std::string(reader.read_string()), std::string(reader.read_string())};
    for (uint64_t block_count = reader.read_varint(); block_count > 0; --block_count) {
      damaged.blocks.push_back({reader.read_varint(), reader.read_varint()});
    }
  }
  plan.parts.decode_entries(reader);
  return plan;
}

void empty_damaged_blocks(const DamagedFile& damaged) {
  if (damaged.blocks.empty() || !fs::exists(damaged.file.path)) {
    return;
  }
  fs::remove(get_parity_path(damaged.file.path));
  File file(damaged.file.path, File::Mode::kReadWrite);
  for (const BlockExtent& block : damaged.blocks) {
    file.write_at(block.offset, make_empty_block(block.size));
  }
  // Backups and seeds identify a file by its end, and other nodes can still have the original.
  file.write_at(file.get_size() - kRevisionOffsetFromEnd, generate_random_bytes(kRevisionSize));
  file.sync();
}

// Works on RocksDB alone, without compactions, snapshots or caches.
class Installer {
 public:
  explicit Installer(const StoreOptions& store_options) {
    rocksdb::Options options = make_rocksdb_options(store_options);
    options.paranoid_checks = false;  // Tolerates the lost files.
    options.disable_auto_compactions = true;
    options.create_if_missing = false;
    options.rate_limiter = nullptr;
    const auto parity_listener = std::make_shared<ParityListener>(store_options);
    parity_listener->enable_parity();
    options.listeners.push_back(parity_listener);
    rocksdb::DB* database = nullptr;
    throw_on_failure(rocksdb::DB::Open(options, store_options.directory, &database), "repair");
    database_.reset(database);
  }

  void check_applied_lsn(Lsn expected_lsn) {
    const std::string value = read_key("", rocksdb::kReadAllTier);
    if (const Lsn lsn = value.empty() ? kInvalidLsn : decode_versioned_value(value).lsn;
        lsn != expected_lsn) {
      throw Error(sql_state::kDataCorrupted,
                  "the row store is at {}, but its repair was prepared at {}", format_lsn(lsn),
                  format_lsn(expected_lsn));
    }
  }

  // Also removes the other files that lie within the range, whose rows are replaced too.
  void remove_lost_file(const TableFile& file) {
    const rocksdb::Slice begin = file.range.begin;
    const rocksdb::Slice end = file.range.end;
    throw_on_failure(rocksdb::DeleteFilesInRange(database_.get(), database_->DefaultColumnFamily(),
                                                 &begin, &end, /*include_end=*/false),
                     "repair");
    std::vector<rocksdb::LiveFileMetaData> files;
    database_->GetLiveFilesMetaData(&files);
    if (std::ranges::count(files, file.path.filename().native(),
                           &rocksdb::LiveFileMetaData::relative_filename) > 0) {
      throw Error(sql_state::kDataCorrupted, "cannot remove the corrupt table file \"{}\"",
                  file.path.native());
    }
  }

  // Scans ignore range tombstones (chunk_source.cc), so each key gets its own. The lost entries may
  // have been tombstones, and the rows below them are visible again.
  void erase_keys(const KeyRange& range) {
    for (const auto keys = create_stored_iterator(*database_, nullptr, range, Direction::kForward);
         keys->is_valid(); keys->advance()) {
      throw_on_failure(batch_.Delete(keys->get_key()), "repair");
      write_batch(kMaxBatchSize);
    }
    write_batch(0);
  }

  void put_rows(const File& file, uint64_t file_size) {
    std::string frame;
    const auto read_bytes = [&](uint64_t offset, size_t size) {
      frame.resize(std::min(size, file_size - offset));
      frame.resize(file.read_at(offset, frame.data(), frame.size()));
      return ByteReader(frame);
    };
    for (uint64_t offset = 0; offset < file_size; offset += kFrameHeaderSize + frame.size()) {
      ByteReader header = read_bytes(offset, kFrameHeaderSize);
      const auto size = header.read_fixed<uint32_t>();
      const auto checksum = header.read_fixed<uint64_t>();
      ByteReader rows = read_bytes(offset + kFrameHeaderSize, size);
      if (compute_checksum(frame, offset) != checksum) {
        throw Error(sql_state::kDataCorrupted, "the rows of a repair are corrupt at offset {}",
                    offset);
      }
      while (!rows.is_at_end()) {
        const std::string_view key = rows.read_string();
        throw_on_failure(batch_.Put(key, rows.read_string()), "repair");
      }
      write_batch(kMaxBatchSize);
    }
  }

  // This key is written last, so once it is durable, all is.
  void save_parts(const RepairedRanges& parts) {
    std::string value = read_key(RepairedRanges::kKey, rocksdb::kReadAllTier);
    if (value.empty()) {
      encode_versioned_value({}, value);
    }
    ByteWriter writer(value);
    parts.encode_entries(writer);
    throw_on_failure(batch_.Put(RepairedRanges::kKey, value), "repair");
    write_batch(0);
    throw_on_failure(database_->Flush({}), "repair");
    if (read_key(RepairedRanges::kKey, rocksdb::kPersistedTier) != value) {
      throw Error(sql_state::kIoError, "cannot flush the repaired rows");
    }
  }

 private:
  std::string read_key(std::string_view key, rocksdb::ReadTier tier) {
    rocksdb::ReadOptions options;
    options.read_tier = tier;
    std::string value;
    const auto read_value = [&] { return database_->Get(options, key, &value); };
    if (const auto status = run_with_repair(database_->GetName(), read_value);
        !status.IsNotFound()) {
      throw_on_failure(status, "repair");
    }
    return value;
  }

  void write_batch(size_t min_size) {
    if (batch_.GetDataSize() >= min_size) {
      rocksdb::WriteOptions options;
      options.disableWAL = true;
      throw_on_failure(database_->Write(options, &batch_), "repair");
      batch_.Clear();
    }
  }

  std::unique_ptr<rocksdb::DB> database_;
  rocksdb::WriteBatch batch_;
};

}  // namespace

void append_row(std::string_view key, VersionedValue value, std::string& frame) {
  std::string encoded;
  encode_versioned_value(value, encoded);
  ByteWriter writer(frame);
  writer.write_string(key);
  writer.write_string(encoded);
}

KeyRange exclude_rows(KeyRange range, std::string_view frame) {
  for (ByteReader rows(frame, sql_state::kProtocolViolation); !rows.is_at_end();) {
    const std::string_view key = rows.read_string();
    ByteReader(rows.read_string(), sql_state::kProtocolViolation).read_varint();
    if (key < range.begin || key >= range.end) {
      throw Error(sql_state::kProtocolViolation, "a row is out of order, or outside its range");
    }
    range.begin.assign(key).push_back('\0');
  }
  return range;
}

RangeRepair::RangeRepair(const Store& store, Damage damage)
    : directory_(get_repair_directory(store.get_directory())),
      applied_lsn_(store.get_applied_lsn()),
      damage_(std::move(damage)),
      rows_file_(create_rows_file(directory_)) {}

std::optional<KeyRange> RangeRepair::find_missing_range() const {
  return damage_.ranges.empty() ? std::nullopt : std::optional(damage_.ranges.front());
}

void RangeRepair::add_rows(std::string_view frame, Lsn lsn) {
  WALSHIFT_CHECK(lsn >= applied_lsn_);
  KeyRange& missing_range = damage_.ranges.front();
  const std::string end =
      frame.empty() ? missing_range.end : exclude_rows(missing_range, frame).begin;
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(static_cast<uint32_t>(frame.size()));
  writer.write_fixed(compute_checksum(frame, file_size_));
  rows_file_.write_at(file_size_, bytes.append(frame));
  file_size_ += bytes.size();
  if (parts_.empty() || parts_.back().lsn != lsn ||
      parts_.back().range.end != missing_range.begin) {
    parts_.push_back({missing_range, lsn});
  }
  parts_.back().range.end = missing_range.begin = end;
  if (frame.empty()) {
    damage_.ranges.erase(damage_.ranges.begin());
  }
}

void RangeRepair::complete() {
  WALSHIFT_CHECK(damage_.ranges.empty());
  rows_file_.sync_or_throw();
  Plan plan{applied_lsn_, file_size_, damage_.files};
  for (const RepairedRanges::Entry& part : parts_) {
    plan.parts.add_entry(part);
  }
  write_state_file(directory_ / "plan", kFormatVersion4, encode_plan(plan));
}

void install_range_repair(const StoreOptions& options) {
  const Path directory = get_repair_directory(options.directory);
  if (const auto payload = read_state_file(directory / "plan", kFormatVersion4)) {
    const Plan plan = decode_plan(*payload, options.directory);
    std::ranges::for_each(plan.files, empty_damaged_blocks);
    Installer installer(options);
    installer.check_applied_lsn(plan.applied_lsn);
    for (const DamagedFile& damaged : plan.files) {
      if (damaged.blocks.empty()) {
        installer.remove_lost_file(damaged.file);
      }
    }
    for (const RepairedRanges::Entry& part : plan.parts.get_entries()) {
      installer.erase_keys(part.range);
    }
    injection::reach_point("repair_during_install");
    installer.put_rows(File(directory / "rows", File::Mode::kRead), plan.rows_size);
    installer.save_parts(plan.parts);
    injection::reach_point("repair_after_install");
    fs::remove(directory / "plan");
    sync_directory(directory);
    log_info("installed {} bytes of rows for {} damaged table files", plan.rows_size,
             plan.files.size());
  }
  fs::remove_all(directory);
}

}  // namespace walshift::storage
