#include "replication/peer_network.h"

#include <algorithm>

#include "replication/failure_log.h"
#include "replication/loss_estimator.h"

namespace walshift::replication {
namespace {

constexpr size_t kMaxQueuedSize = size_t{16} << 20;

}  // namespace

struct PeerNetwork::Connection {
  Channel channel;
  std::string queued_frames;
  std::weak_ptr<runtime::Task> writer;
  bool is_closed = false;
  bool is_idle = true;  // No frame was queued since the last round of keepalives.
  LossEstimator loss_estimator{get_monotonic_time()};

  void wake_writer() const {
    if (const auto task = writer.lock()) {
      task->unpark();
    }
  }
};

PeerNetwork::PeerNetwork(runtime::EventLoop& loop, const Options& options, Incarnation incarnation,
                         Callbacks callbacks)
    : loop_(loop), options_(options), incarnation_(incarnation), callbacks_(std::move(callbacks)) {}

void PeerNetwork::start() {
  loop_.spawn([this] { run_timer(); });
}

void PeerNetwork::update_connectors() {
  for (const Member& member : options_.members) {
    if (member.id != options_.node_id && connector_ids_.insert(member.id).second) {
      loop_.spawn([this, member] { run_connector(member); });
    }
  }
}

void PeerNetwork::run_connector(const Member& peer) {
  FailureLog failure_log;
  // A peer with a higher id goes first, because simultaneous connections replace each other.
  const bool is_fallback = peer.id > options_.node_id;
  if (is_fallback) {
    runtime::sleep_for(options_.election_timeout);
  }
  while (std::ranges::count(options_.members, peer.id, &Member::id) > 0) {
    try {
      if (!is_fallback || (!has_primary_ && !connections_.contains(peer.id))) {
        serve_channel(
            Channel::connect(loop_, options_, incarnation_, peer.id, ChannelPurpose::kControl));
      }
    } catch (const Error& error) {
      failure_log.report_failure(fmt::format("connection to peer \"{}\"", peer.name), error);
    }
    runtime::sleep_for(is_fallback ? options_.election_timeout : options_.heartbeat_interval / 2);
  }
  connector_ids_.erase(peer.id);
}

void PeerNetwork::serve_channel(Channel channel) {
  const NodeId peer_id = channel.get_peer_id();
  if (const auto previous = connections_.find(peer_id); previous != connections_.end()) {
    close_connection(*previous->second);
  }
  const auto connection = std::make_shared<Connection>(Connection{std::move(channel)});
  connections_[peer_id] = connection.get();
  connection->writer = loop_.spawn([this, connection] { run_writer(*connection); });
  closed_peer_ids_.erase(peer_id);
  callbacks_.on_connection_changed(connection->channel, true);
  TimePoint read_deadline;
  try {
    while (true) {
      read_deadline = make_deadline(options_.election_timeout);
      const std::string_view payload = connection->channel.read_frame(options_.election_timeout);
      if (connection->is_closed) {
        // Delivering this frame could reorder it with those of the next connection.
        throw Error(sql_state::kConnectionFailure, "connection was replaced by a newer one");
      }
      if (!payload.empty()) {
        callbacks_.on_frame_received(peer_id, payload);
      }
      runtime::yield_if_due();
    }
  } catch (const Error&) {
    if (!connection->is_closed && get_monotonic_time() < read_deadline) {
      closed_peer_ids_.insert(peer_id);
    }
    close_connection(*connection);
    throw;
  }
}

void PeerNetwork::run_writer(Connection& connection) const {
  std::string frames;
  try {
    while (!connection.is_closed) {
      runtime::Task::get_current().wait_until(
          [&] { return connection.is_closed || !connection.queued_frames.empty(); });
      frames.clear();
      frames.swap(connection.queued_frames);
      connection.channel.write_bytes(frames, options_.election_timeout);
    }
  } catch (const Error&) {
    connection.channel.shut_down();  // The reader reports the failure.
  }
}

// One timer for all connections, because each wakeup is a large part of an idle node's CPU time.
void PeerNetwork::run_timer() {
  while (true) {
    runtime::sleep_for(options_.election_timeout / 4);
    for (const auto& [peer_id, connection] : connections_) {
      connection->loss_estimator.add_sample(connection->channel.get_segment_counts(),
                                            get_monotonic_time());
      if (std::exchange(connection->is_idle, true)) {
        append_frame(connection->queued_frames, {});
        connection->wake_writer();
      }
    }
  }
}

void PeerNetwork::close_connection(Connection& connection) {
  if (std::exchange(connection.is_closed, true)) {
    return;
  }
  Channel& channel = connection.channel;
  channel.shut_down();
  connection.wake_writer();
  connections_.erase(channel.get_peer_id());
  callbacks_.on_connection_changed(channel, false);
}

void PeerNetwork::send_frame(NodeId peer_id, std::string_view payload) {
  const auto entry = connections_.find(peer_id);
  if (entry != connections_.end() && entry->second->queued_frames.size() < kMaxQueuedSize) {
    append_frame(entry->second->queued_frames, payload);
    entry->second->is_idle = false;
    entry->second->wake_writer();
  }
}

consensus::LinkQuality PeerNetwork::get_link_quality(NodeId peer_id) const {
  const auto entry = connections_.find(peer_id);
  return entry == connections_.end() ? consensus::LinkQuality::kUnknown
                                     : entry->second->loss_estimator.get_quality();
}

FormatVersion PeerNetwork::get_peer_version(NodeId peer_id) const {
  const auto entry = connections_.find(peer_id);
  return entry == connections_.end() ? 0 : entry->second->channel.get_version();
}

}  // namespace walshift::replication
