#include "cli/backup_manifest.h"

#include "cli/progress_bar.h"
#include "common/checksum.h"
#include "node/directory.h"
#include "replication/reseed.h"

namespace walshift::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kManifestFormatVersion = 1;
constexpr size_t kChecksumChunkSize = size_t{1} << 20;

// Passes each chunk of the file with its offset to `consume_chunk`.
ManifestEntry scan_file(const Path& path,
                        const std::function<void(uint64_t, std::string_view)>& consume_chunk) {
  const File file(path, File::Mode::kRead);
  std::string buffer(kChecksumChunkSize, '\0');
  ManifestEntry entry;
  while (const size_t size = file.read_at(entry.size, buffer.data(), buffer.size())) {
    entry.checksum = compute_checksum({buffer.data(), size}, entry.checksum);
    consume_chunk(std::exchange(entry.size, entry.size + size), {buffer.data(), size});
  }
  return entry;
}

Error make_damage_error(const Path& path, std::string_view cause) {
  return Error(sql_state::kDataCorrupted, "the backup is damaged: \"{}\" {}", path.native(), cause)
      .with_hint("Restore another backup, or another copy of this one.");
}

// Returns the total size. This check takes no time compared with reading the files.
uint64_t check_file_sizes(const Path& directory, const Manifest& manifest) {
  uint64_t total_size = 0;
  for (const auto& [relative_path, entry] : manifest) {
    const Path path = directory / relative_path;
    if (!fs::is_regular_file(path)) {
      throw make_damage_error(path, "is missing");
    }
    if (const uint64_t size = fs::file_size(path); size != entry.size) {
      throw make_damage_error(path, fmt::format("has {} bytes, expected {}", size, entry.size));
    }
    total_size += entry.size;
  }
  return total_size;
}

void read_backup_files(const Path& backup_directory, const std::optional<Path>& output_directory) {
  const Manifest manifest = read_manifest(backup_directory);
  ProgressBar progress_bar(check_file_sizes(backup_directory, manifest));
  for (const auto& [relative_path, entry] : manifest) {
    const Path source_path = backup_directory / relative_path;
    const Path target_path = output_directory.value_or("") / relative_path;
    std::optional<File> target;
    if (output_directory) {
      fs::create_directories(target_path.parent_path());
      target.emplace(target_path, File::Mode::kOverwrite);
    }
    const auto consume_chunk = [&](uint64_t offset, std::string_view chunk) {
      if (target) {
        target->write_at(offset, chunk);
      }
      progress_bar.add_bytes(chunk.size());
    };
    if (scan_file(source_path, consume_chunk) != entry) {
      throw make_damage_error(source_path, "has a wrong checksum");
    }
    if (target) {
      target->sync();
      sync_directory(target_path.parent_path());
    }
  }
}

}  // namespace

ManifestEntry compute_manifest_entry(const Path& path) {
  return scan_file(path, [](uint64_t, std::string_view) {});
}

void write_manifest(const Path& directory, const Manifest& known_entries) {
  std::string payload;
  ByteWriter writer(payload);
  for (const auto& [relative_path, size] : replication::list_file_sizes(directory)) {
    // The manifest states that the backup is complete, so the files must be durable first.
    const Path path = directory / relative_path;
    File(path, File::Mode::kRead).sync();
    sync_directory(path.parent_path());
    const ManifestEntry entry = known_entries.contains(relative_path)
                                    ? known_entries.at(relative_path)
                                    : compute_manifest_entry(path);
    writer.write_string(relative_path.native());
    writer.write_varint(entry.size);
    writer.write_fixed(entry.checksum);
  }
  write_state_file(get_manifest_path(directory), kManifestFormatVersion, payload);
}

Manifest read_manifest(const Path& directory) {
  const Path path = get_manifest_path(directory);
  const auto payload = read_state_file(path, kManifestFormatVersion);
  if (!payload) {
    throw Error(sql_state::kUndefinedFile, "\"{}\" is not a complete backup: it has no {}",
                directory.native(), path.filename().native());
  }
  Manifest manifest;
  for (ByteReader reader(*payload); !reader.is_at_end();) {
    const Path relative_path = reader.read_string();
    replication::check_seed_path(relative_path);
    manifest[relative_path] = {reader.read_varint(), reader.read_fixed<uint64_t>()};
  }
  return manifest;
}

void verify_backup_metadata(const Path& backup_directory) {
  const Manifest manifest = read_manifest(backup_directory);
  check_file_sizes(backup_directory, manifest);
  for (const auto& [relative_path, entry] : manifest) {
    if (relative_path.parent_path() != node::get_store_directory({}) &&
        compute_manifest_entry(backup_directory / relative_path) != entry) {
      throw make_damage_error(backup_directory / relative_path, "has a wrong checksum");
    }
  }
}

void verify_backup_files(const Path& backup_directory) {
  read_backup_files(backup_directory, std::nullopt);
}

void copy_backup_files(const Path& backup_directory, const Path& output_directory) {
  read_backup_files(backup_directory, output_directory);
}

void remove_contents(const Path& directory) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    fs::remove_all(entry, error);
  }
}

}  // namespace walshift::cli
