#include "replication/address_verifier.h"

namespace walshift::replication {

void AddressVerifier::verify_process(NodeId id, Incarnation incarnation) {
  if (std::ranges::count(options_.members, id, &Member::id) == 0 ||
      verified_incarnations_[id] == incarnation) {
    return;
  }
  const Member member = get_member(options_, id);
  const Channel channel =
      Channel::connect(loop_, options_, incarnation_, id, ChannelPurpose::kIdentity);
  if (channel.get_peer_incarnation() != incarnation) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "refusing a copy of member \"{}\": another process answers at its address {}",
                member.name, member.peer_address);
  }
  verified_incarnations_[id] = incarnation;
}

}  // namespace walshift::replication
