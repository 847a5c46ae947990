#include "archive/archive_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>
#include <zstd.h>

#include <cinttypes>

#include "common/checksum.h"
#include "common/crypto.h"

namespace walshift::archive {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 1;
// The header's checksum, the format version and the header's size.
constexpr size_t kPrefixSize = 16;
constexpr int kCompressionLevel = 1;

std::string format_file_name(Lsn start_lsn, wal::LogPosition end) {
  return fmt::format("{:016X}-{:016X}-{}.walz", start_lsn, end.lsn, end.term);
}

std::optional<ArchiveFile> parse_file_name(const Path& path) {
  ArchiveFile file{path};
  const std::string name = path.filename();
  std::sscanf(name.c_str(), "%16" SCNx64 "-%16" SCNx64 "-%19" SCNu64, &file.start_lsn,
              &file.end.lsn, &file.end.term);
  return name == format_file_name(file.start_lsn, file.end) ? std::optional(file) : std::nullopt;
}

// The names sort by time.
std::string format_hour(WallTime time) {
  return absl::FormatTime("%Y-%m-%d%ET%H", absl::FromUnixMicros(time + kPostgresEpochOffset / 1us),
                          absl::UTCTimeZone());
}

std::string encode_header(const ArchiveHeader& header) {
  std::string fields;
  ByteWriter field_writer(fields);
  for (const uint64_t field : {header.system_identifier, header.start_lsn, header.end_lsn,
                               header.previous_record_checksum, header.last_record_checksum}) {
    field_writer.write_fixed(field);
  }
  header.history.encode(field_writer);
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(compute_checksum(fields, kFormatVersion));
  writer.write_fixed(kFormatVersion);
  writer.write_fixed(static_cast<uint32_t>(fields.size()));
  return bytes + fields;
}

Error make_damage_error(const ArchiveFile& file, std::string_view cause) {
  return Error(sql_state::kDataCorrupted, "the archive is damaged: \"{}\" {}", file.path.native(),
               cause)
      .with_hint("Use another copy of the archive, a later backup or an earlier target.");
}

std::string read_bytes(const File& input, uint64_t offset, uint64_t max_size) {
  std::string bytes(std::min(max_size, input.get_size()), '\0');
  bytes.resize(input.read_at(offset, bytes.data(), bytes.size()));
  return bytes;
}

// Returns the header and the offset at which it ends.
std::pair<ArchiveHeader, uint64_t> parse_header(const ArchiveFile& file, const File& input,
                                                uint64_t system_identifier) {
  const std::string prefix = read_bytes(input, 0, kPrefixSize);
  if (prefix.size() < kPrefixSize) {
    throw make_damage_error(file, "is truncated");
  }
  ByteReader prefix_reader(prefix);
  const auto checksum = prefix_reader.read_fixed<uint64_t>();
  const auto format_version = prefix_reader.read_fixed<uint32_t>();
  const std::string fields = read_bytes(input, kPrefixSize, prefix_reader.read_fixed<uint32_t>());
  if (checksum != compute_checksum(fields, format_version)) {
    throw make_damage_error(file, "has a header with a wrong checksum");
  }
  check_format_version(file.path, format_version, kFormatVersion);
  ByteReader reader(fields);
  ArchiveHeader header{reader.read_fixed<uint64_t>(), reader.read_fixed<Lsn>(),
                       reader.read_fixed<Lsn>(),      reader.read_fixed<uint64_t>(),
                       reader.read_fixed<uint64_t>(), wal::TermHistory::decode(reader)};
  if (header.system_identifier != system_identifier) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "\"{}\" belongs to another cluster: it has system identifier {}, expected {}",
                file.path.native(), header.system_identifier, system_identifier);
  }
  if (header.start_lsn != file.start_lsn || header.end_lsn != file.end.lsn ||
      header.history.get_term_at(header.end_lsn) != file.end.term) {
    throw make_damage_error(file, "has the contents of another file");
  }
  return {std::move(header), kPrefixSize + fields.size()};
}

}  // namespace

Path get_cluster_directory(const Path& archive_directory, uint64_t system_identifier) {
  const std::string name = std::to_string(system_identifier);
  return (archive_directory / "").parent_path().filename() == name ? archive_directory
                                                                   : archive_directory / name;
}

std::vector<ArchiveFile> list_files(const Path& cluster_directory,
                                    std::optional<WallTime> min_write_time) {
  std::vector<ArchiveFile> files;
  if (!fs::exists(cluster_directory)) {
    return files;
  }
  const std::string min_hour = min_write_time ? format_hour(*min_write_time) : "";
  for (const fs::directory_entry& hour : fs::directory_iterator(cluster_directory)) {
    if (hour.path().filename() < min_hour || !hour.is_directory()) {
      continue;
    }
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(hour, error)) {
      if (std::optional<ArchiveFile> file = parse_file_name(entry)) {
        files.push_back(*std::move(file));
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {  // It may have been pruned.
      throw fs::filesystem_error("cannot list the archive", hour, error);
    }
  }
  std::ranges::sort(files, {}, &ArchiveFile::start_lsn);
  return files;
}

void sync_hour_directory(const Path& hour_directory) {
  const Path cluster_directory = hour_directory.parent_path();
  for (const Path& path : {hour_directory, cluster_directory, cluster_directory.parent_path()}) {
    File(path, File::Mode::kRead).sync_or_throw();
  }
}

ArchiveFile write_file(const Path& cluster_directory, const ArchiveHeader& header,
                       std::string_view records) {
  std::string bytes = encode_header(header);
  const size_t header_size = bytes.size();
  bytes.resize(header_size + ZSTD_compressBound(records.size()));
  const size_t size = ZSTD_compress(bytes.data() + header_size, bytes.size() - header_size,
                                    records.data(), records.size(), kCompressionLevel);
  if (ZSTD_isError(size)) {
    throw Error(sql_state::kIoError, "cannot compress WAL: {}", ZSTD_getErrorName(size));
  }
  bytes.resize(header_size + size);

  const Path hour_directory = cluster_directory / format_hour(get_wall_time());
  // Not their parent, which is missing while its volume is unmounted.
  fs::create_directory(cluster_directory);
  fs::create_directory(hour_directory);
  const wal::LogPosition end{header.history.get_term_at(header.end_lsn), header.end_lsn};
  const Path path = hour_directory / format_file_name(header.start_lsn, end);
  // Another node may be writing the same file.
  const Path temporary_path = fmt::format("{}.{:x}.tmp", path.native(), generate_random_number());
  absl::Cleanup temporary_file_remover = [&] {
    std::error_code ignored_error;
    fs::remove(temporary_path, ignored_error);
  };
  {
    File output(temporary_path, File::Mode::kOverwrite);
    output.write_at(0, bytes);
    output.sync_or_throw();
    output.evict_cached_pages();
  }
  fs::rename(temporary_path, path);
  std::move(temporary_file_remover).Cancel();
  sync_hour_directory(hour_directory);
  return {path, header.start_lsn, end};
}

ArchiveHeader read_header(const ArchiveFile& file, uint64_t system_identifier) {
  return parse_header(file, File(file.path, File::Mode::kRead), system_identifier).first;
}

std::pair<ArchiveHeader, wal::Batch> read_contents(const ArchiveFile& file,
                                                   uint64_t system_identifier) {
  const File input(file.path, File::Mode::kRead);
  auto [header, offset] = parse_header(file, input, system_identifier);
  const std::string compressed = read_bytes(input, offset, UINT64_MAX);
  const auto records = std::make_shared<std::string>(header.end_lsn - header.start_lsn, '\0');
  if (ZSTD_decompress(records->data(), records->size(), compressed.data(), compressed.size()) !=
          records->size() ||
      wal::measure_valid_records(*records, file.start_lsn) != records->size()) {
    throw make_damage_error(file, "is truncated or has a wrong checksum");
  }
  return {std::move(header), {file.start_lsn, *records, records}};
}

size_t remove_files_before(const Path& cluster_directory, Lsn lsn) {
  const std::vector<ArchiveFile> files = list_files(cluster_directory);
  Lsn end_lsn = kInvalidLsn;  // The nodes continue from the file that ends here.
  for (const ArchiveFile& file : files) {
    end_lsn = std::max(end_lsn, file.end.lsn);
  }
  size_t removed_count = 0;
  for (const ArchiveFile& file : files) {
    if (file.end.lsn < std::min(lsn, end_lsn)) {
      removed_count += fs::remove(file.path);
      std::error_code not_empty_error;
      fs::remove(file.path.parent_path(), not_empty_error);
    }
  }
  return removed_count;
}

}  // namespace walshift::archive
