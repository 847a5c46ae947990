#include "replication/seed_server.h"

#include <absl/cleanup/cleanup.h>

#include "replication/parallel_seed.h"

namespace walshift::replication {
namespace {

constexpr Duration kDiscardPermitDuration = 5s;

}  // namespace

// Recipients cannot tell that another has no usable row store, so only one at a time may discard
// its own. It keeps that permit while it reopens and between its attempts.
void SeedServer::serve_seed(Channel& channel) {
  runtime::pause_at_injection_point("seed_before_sending");
  check_caught_up();
  const NodeId recipient_id = channel.get_peer_id();
  if (discard_permit_.seed_count == 0 && get_monotonic_time() >= discard_permit_.expiry) {
    discard_permit_.node_id = recipient_id;
  }
  const bool has_permit = discard_permit_.node_id == recipient_id;
  discard_permit_.seed_count += has_permit ? 1 : 0;
  const absl::Cleanup end_seed = [&] {
    if (has_permit) {
      --discard_permit_.seed_count;
      discard_permit_.expiry = make_deadline(kDiscardPermitDuration);
    }
  };
  const SeedTransport control = make_seed_transport(channel);
  send_seed(channel.get_version() >= kFormatVersion4
                ? make_source_transport(control, options_, listener_, has_permit)
                : control,
            recipient_id, options_, wal_, commit_watermark_, listener_,
            consensus_.is_primary() ? &seed_state_ : nullptr);
}

// A primary has every commit, and its own first one may need the node that asks for the seed.
void SeedServer::check_caught_up() const {
  const Lsn catch_up_lsn = consensus_.get_catch_up_lsn();
  if (!consensus_.is_primary() &&
      (catch_up_lsn == kInvalidLsn || commit_watermark_.get_lsn() < catch_up_lsn)) {
    throw Error(sql_state::kCannotConnectNow, "cannot send a seed before this node has caught up");
  }
}

}  // namespace walshift::replication
