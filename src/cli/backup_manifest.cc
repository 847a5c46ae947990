#include "cli/backup_manifest.h"

#include <algorithm>
#include <list>

#include "cli/progress_bar.h"
#include "common/checksum.h"
#include "common/mutex.h"
#include "node/directory.h"
#include "replication/file_threads.h"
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

// Reads the file once, and writes it durably under each of `output_directories`.
ManifestEntry copy_file(const Path& directory, const Path& relative_path,
                        const std::vector<Path>& output_directories,
                        const std::function<void(size_t size)>& on_progress) {
  std::list<File> outputs;
  for (const Path& output_directory : output_directories) {
    create_directories_durably((output_directory / relative_path).parent_path());
    outputs.emplace_back(output_directory / relative_path, File::Mode::kOverwrite);
  }
  const ManifestEntry entry =
      scan_file(directory / relative_path, [&](uint64_t offset, std::string_view chunk) {
        for (File& output : outputs) {
          output.write_at(offset, chunk);
          output.start_writeback(offset, chunk.size());
        }
        on_progress(chunk.size());
      });
  std::ranges::for_each(outputs, &File::sync);
  for (const Path& output_directory : output_directories) {
    sync_directory((output_directory / relative_path).parent_path());
  }
  return entry;
}

bool is_store_file(const Path& relative_path) {
  return *relative_path.begin() == node::get_store_directory({});
}

// Copies the row store into `store_outputs`, and the other files into `other_outputs`.
void read_backup_files(const Path& backup_directory, const std::vector<Path>& store_outputs,
                       const std::vector<Path>& other_outputs) {
  const Manifest manifest = read_manifest(backup_directory);
  ProgressBar progress_bar(check_file_sizes(backup_directory, manifest));
  replication::visit_files_in_parallel(
      manifest, [&](const Path& relative_path, const ManifestEntry& entry) {
        if (copy_file(backup_directory, relative_path,
                      is_store_file(relative_path) ? store_outputs : other_outputs,
                      std::bind_front(&ProgressBar::add_bytes, &progress_bar)) != entry) {
          throw make_damage_error(backup_directory / relative_path, "has a wrong checksum");
        }
      });
}

}  // namespace

ManifestEntry compute_manifest_entry(const Path& path) {
  return scan_file(path, [](uint64_t, std::string_view) {});
}

void write_manifest(const Path& directory, const Manifest& known_entries) {
  Manifest manifest;
  Mutex mutex;
  const auto add_file = [&](const Path& relative_path, uint64_t) {
    // The manifest states that the backup is complete, so the files must be durable first.
    const Path path = directory / relative_path;
    File(path, File::Mode::kRead).sync();
    sync_directory(path.parent_path());
    const ManifestEntry entry = known_entries.contains(relative_path)
                                    ? known_entries.at(relative_path)
                                    : compute_manifest_entry(path);
    const LockGuard guard(mutex);
    manifest[relative_path] = entry;
  };
  replication::visit_files_in_parallel(replication::list_file_sizes(directory), add_file);
  std::string payload;
  ByteWriter writer(payload);
  for (const auto& [relative_path, entry] : manifest) {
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
    if (!is_store_file(relative_path) &&
        compute_manifest_entry(backup_directory / relative_path) != entry) {
      throw make_damage_error(backup_directory / relative_path, "has a wrong checksum");
    }
  }
}

void verify_backup_files(const Path& backup_directory) {
  read_backup_files(backup_directory, {}, {});
}

void copy_backup_files(const Path& backup_directory, const Path& output_directory,
                       const std::vector<Path>& store_directories) {
  std::vector<Path> all_directories = store_directories;
  all_directories.push_back(output_directory);
  read_backup_files(backup_directory, all_directories, {output_directory});
}

void copy_directory(const Path& directory, const std::vector<Path>& output_directories) {
  replication::visit_files_in_parallel(
      replication::list_file_sizes(directory), [&](const Path& relative_path, uint64_t) {
        copy_file(directory, relative_path, output_directories, [](size_t) {});
      });
}

void remove_contents(const Path& directory) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    fs::remove_all(entry, error);
  }
}

}  // namespace walshift::cli
