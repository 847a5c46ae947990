#include "node/backup_label.h"

#include <ranges>

#include "common/checksum.h"
#include "replication/reseed.h"
#include "storage/parity_file.h"

namespace walshift::node {

constexpr uint32_t kLabelFormatVersion = 1;
// Includes the properties of a table file, which have the random id of the RocksDB session that
// created it.
constexpr uint64_t kFingerprintedSuffixSize = uint64_t{16} << 10;

std::optional<BackupLabel> read_backup_label(const Path& directory) {
  const auto payload = read_state_file(get_backup_label_path(directory), kLabelFormatVersion);
  if (!payload) {
    return std::nullopt;
  }
  ByteReader reader(*payload);
  BackupLabel label{reader.read_fixed<WallTime>()};
  while (!reader.is_at_end()) {
    label.omitted_paths.emplace_back(reader.read_string());
  }
  return label;
}

std::optional<uint64_t> compute_file_fingerprint(const Path& directory, const Path& relative_path) {
  // A parity file is a function of its table file.
  const Path stem_path = Path(relative_path).replace_extension();
  const Path table_path =
      relative_path == storage::get_parity_path(stem_path) ? stem_path : relative_path;
  if (table_path.extension() != ".sst" || !std::filesystem::exists(directory / table_path)) {
    return std::nullopt;
  }
  const File file(directory / table_path, File::Mode::kRead);
  const uint64_t size = file.get_size();
  std::string suffix(std::min(size, kFingerprintedSuffixSize), '\0');
  file.read_at(size - suffix.size(), suffix.data(), suffix.size());
  return compute_checksum(suffix, compute_checksum(relative_path.native(), size));
}

void label_backup(const Path& directory, const std::set<uint64_t>& known_fingerprints) {
  std::string payload;
  ByteWriter writer(payload);
  writer.write_fixed(get_wall_time());
  const std::map<Path, uint64_t> file_sizes = replication::list_file_sizes(directory);
  // In reverse, so that a parity file precedes the removal of its table file.
  for (const auto& [relative_path, size] : std::views::reverse(file_sizes)) {
    const auto fingerprint = known_fingerprints.empty()
                                 ? std::nullopt
                                 : compute_file_fingerprint(directory, relative_path);
    if (fingerprint && known_fingerprints.contains(*fingerprint)) {
      std::filesystem::remove(directory / relative_path);
      writer.write_string(relative_path.native());
    }
  }
  write_state_file(get_backup_label_path(directory), kLabelFormatVersion, payload);
}

}  // namespace walshift::node
