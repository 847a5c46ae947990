#pragma once

#include <map>

#include "replication/channel.h"

namespace walshift::replication {

// A copy of a node has its id and its secrets. The member is the process that answers at the
// membership's address, which this class finds out by connecting there. Use it only in coroutines
// of its event loop.
class AddressVerifier {
 public:
  // `loop` and `options` must outlive the AddressVerifier.
  AddressVerifier(runtime::EventLoop& loop, const Options& options, Incarnation incarnation)
      : loop_(loop), options_(options), incarnation_(incarnation) {}

  // Throws unless the process `incarnation` answers at the address of member `id`, which may be
  // this node. An unknown id passes: it is how a node learns of a membership change that it has
  // missed.
  void verify_process(NodeId id, Incarnation incarnation);

 private:
  runtime::EventLoop& loop_;
  const Options& options_;
  const Incarnation incarnation_;
  std::map<NodeId, Incarnation> verified_incarnations_;
};

}  // namespace walshift::replication
