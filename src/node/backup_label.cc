#include "node/backup_label.h"

#include "common/checksum.h"
#include "replication/reseed.h"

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
  if (relative_path.extension() != ".sst") {
    return std::nullopt;
  }
  const File file(directory / relative_path, File::Mode::kRead);
  const uint64_t size = file.get_size();
  std::string suffix(std::min(size, kFingerprintedSuffixSize), '\0');
  file.read_at(size - suffix.size(), suffix.data(), suffix.size());
  return compute_checksum(suffix, compute_checksum(relative_path.native(), size));
}

void label_backup(const Path& directory, const std::set<uint64_t>& known_fingerprints) {
  std::string payload;
  ByteWriter writer(payload);
  writer.write_fixed(get_wall_time());
  for (const auto& [relative_path, size] : replication::list_file_sizes(directory)) {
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
