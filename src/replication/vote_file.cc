#include "replication/vote_file.h"

#include "common/checksum.h"
#include "common/history_epoch.h"

namespace walshift::replication {
namespace {

constexpr std::string_view kFileName = "vote";
constexpr uint32_t kFormatVersion = 1;
// Exists if has_unrelated_log is set.
constexpr std::string_view kUnrelatedLogMarkerName = "unrelated_log";

std::string encode_state(uint32_t format_version, const consensus::DurableState& state) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(format_version);
  writer.write_fixed(state.term);
  writer.write_fixed(state.voted_for);
  writer.write_fixed(state.is_recovering);
  writer.write_fixed(state.is_primary_forced);
  writer.write_fixed(compute_checksum(bytes));
  return bytes;
}

}  // namespace

consensus::DurableState load_vote_file(const Path& directory) {
  const Path path = directory / kFileName;
  if (!std::filesystem::exists(path)) {
    return {};
  }
  File(path, File::Mode::kRead).sync_and_evict();  // Consensus does not save this state again.
  const std::string bytes = read_file(path);
  ByteReader reader(bytes);
  const auto format_version = reader.read_fixed<uint32_t>();
  consensus::DurableState state{reader.read_fixed<Term>(), reader.read_fixed<NodeId>(),
                                reader.read_fixed<bool>(), reader.read_fixed<bool>()};
  if (bytes != encode_state(format_version, state)) {
    throw Error(sql_state::kDataCorrupted, "\"{}\" has a wrong checksum", path.native());
  }
  check_format_version(path, format_version, kFormatVersion);
  state.has_unrelated_log = std::filesystem::exists(directory / kUnrelatedLogMarkerName);
  return state;
}

// The contents fit in one sector, so overwriting is atomic. Unlike a replacement, it takes one sync
// and needs no free space.
void save_vote_file(const Path& directory, const consensus::DurableState& state) {
  if (state.has_unrelated_log) {
    write_file_atomically(directory / kUnrelatedLogMarkerName, "");
  }
  const Path path = directory / kFileName;
  const std::string bytes = encode_state(kFormatVersion, state);
  if (!std::filesystem::exists(path) || std::filesystem::file_size(path) != bytes.size()) {
    write_file_atomically(path, bytes, /*is_overwritten_later=*/true);
    return;
  }
  File file(path, File::Mode::kReadWrite);
  file.write_at(0, bytes);
  file.sync();
}

void force_primary_at_next_start(const Path& directory, Term highest_known_term) {
  const Term term = std::max(load_vote_file(directory).term, highest_known_term);
  if (std::filesystem::remove(directory / kUnrelatedLogMarkerName)) {
    sync_directory(directory);
  }
  save_vote_file(
      directory,
      {.term = get_next_epoch_term(term), .is_recovering = false, .is_primary_forced = true});
}

}  // namespace walshift::replication
