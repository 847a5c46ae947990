#include "replication/vote_file.h"

namespace walshift::replication {
namespace {

constexpr uint32_t kFormatVersion = 1;

}  // namespace

consensus::DurableState load_vote_file(const Path& directory) {
  const auto payload = read_state_file(get_vote_path(directory), kFormatVersion);
  if (!payload) {
    return {};
  }
  ByteReader reader(*payload);
  return {reader.read_fixed<Term>(), reader.read_fixed<NodeId>(), reader.read_fixed<bool>()};
}

void save_vote_file(const Path& directory, const consensus::DurableState& state) {
  std::string payload;
  ByteWriter writer(payload);
  writer.write_fixed(state.term);
  writer.write_fixed(state.voted_for);
  writer.write_fixed(state.is_recovering);
  write_state_file(get_vote_path(directory), kFormatVersion, payload);
}

}  // namespace walshift::replication
