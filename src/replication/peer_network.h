#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "consensus/link_quality.h"
#include "replication/channel.h"

namespace walshift::replication {

// Keeps one control channel to each peer; the member with the higher id connects, because it was
// added later and so knows the other's address. A node without a primary also connects to higher
// ids, which no longer contact it if it has been removed. Use it only on the thread of its event
// loop, and stop that loop before destroying it.
class PeerNetwork {
 public:
  struct Callbacks {
    std::function<void(const Channel& channel, bool is_connected)> on_connection_changed;
    // An Error that this throws closes the channel.
    std::function<void(NodeId peer_id, std::string_view payload)> on_frame_received;
  };

  // `loop` and `options` must outlive the PeerNetwork.
  PeerNetwork(runtime::EventLoop& loop, const Options& options, Incarnation incarnation,
              Callbacks callbacks);

  // Any thread may call it.
  void start();

  // Starts connecting to peers. Call it again when the members of `options` have changed.
  void update_connectors();

  void set_has_primary(bool has_primary) { has_primary_ = has_primary; }

  // Uses `channel` in place of the peer's previous one. Ends by throwing the channel's failure.
  void serve_channel(Channel channel);

  // Queues a non-empty frame, or drops it if the peer is not connected.
  void send_frame(NodeId peer_id, std::string_view payload);

  // Returns the negotiated version, or 0 if the peer is not connected.
  FormatVersion get_peer_version(NodeId peer_id) const;

  // See PeerStatus::has_closed_connection.
  bool has_closed_connection(NodeId peer_id) const { return closed_peer_ids_.contains(peer_id); }

  consensus::LinkQuality get_link_quality(NodeId peer_id) const;

 private:
  struct Connection;

  void run_connector(const Member& peer);
  void run_writer(Connection& connection) const;
  void run_timer();
  void close_connection(Connection& connection);

  runtime::EventLoop& loop_;
  const Options& options_;
  const Incarnation incarnation_;
  const Callbacks callbacks_;
  std::map<NodeId, Connection*> connections_;
  std::set<NodeId> connector_ids_;
  std::set<NodeId> closed_peer_ids_;
  bool has_primary_ = false;
};

}  // namespace walshift::replication
