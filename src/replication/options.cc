#include "replication/options.h"

#include <algorithm>

#include "common/error.h"
#include "runtime/address.h"

namespace walshift::replication {

const Member& get_member(const Options& options, NodeId id) {
  const auto member = std::ranges::find(options.members, id, &Member::id);
  if (member == options.members.end()) {
    throw Error(sql_state::kConfigFileError, "node id {} is not a member of the cluster", id);
  }
  return *member;
}

void validate_options(const Options& options) {
  if (options.heartbeat_interval <= 0ms ||
      options.election_timeout < 3 * options.heartbeat_interval) {
    throw Error(sql_state::kConfigFileError,
                "heartbeat_interval ({} ms) must be positive and at most a third of "
                "election_timeout ({} ms)",
                options.heartbeat_interval / 1ms, options.election_timeout / 1ms);
  }
  for (const Member& member : options.members) {
    if (member.id == kNoNode || std::ranges::count(options.members, member.id, &Member::id) > 1) {
      throw Error(sql_state::kConfigFileError, "member id {} must be positive and unique",
                  member.id);
    }
    runtime::parse_address(member.peer_address);
    if (member.upstream != kNoNode) {
      get_member(options, member.upstream);
    }
  }
  get_member(options, options.node_id);
}

}  // namespace walshift::replication
