#pragma once

#include <atomic>
#include <map>

#include "common/mutex.h"
#include "consensus/consensus.h"
#include "replication/listener.h"
#include "replication/peer_network.h"
#include "replication/stream_pacer.h"

namespace walshift::replication {

// Encodes and dispatches the frames of the control channels.
class Messenger {
 public:
  // The arguments must outlive the Messenger.
  Messenger(runtime::EventLoop& loop, const Options& options, PeerNetwork& network,
            const consensus::Consensus& consensus, StreamPacer& stream_pacer, Listener& listener)
      : loop_(loop),
        options_(options),
        network_(network),
        consensus_(consensus),
        stream_pacer_(stream_pacer),
        listener_(listener) {}

  // Only for the loop's thread.

  // Returns the frame's message if it is for Consensus, and handles any other. Throws 08P01.
  std::optional<consensus::Message> receive_frame(NodeId peer_id, std::string_view frame);
  void send_consensus_message(NodeId recipient_id, const consensus::Message& message);
  void send_client_address(NodeId peer_id);

  // Thread-safe. See the Replicator's methods.

  void send_to_primary(std::string payload);
  void send_hot_set_message(NodeId peer_id, std::string_view payload);
  void announce_archive(ArchiveReport report);
  void announce_session_count(uint64_t active_session_count);
  void request_low_lag();

  // Sets the fields of `peer` that the peer itself has announced.
  void copy_announcements(PeerStatus& peer);

 private:
  void broadcast_version_4_frame(std::string frame);

  runtime::EventLoop& loop_;
  const Options& options_;
  PeerNetwork& network_;
  const consensus::Consensus& consensus_;
  StreamPacer& stream_pacer_;
  Listener& listener_;
  std::string frame_buffer_;
  std::atomic<TimePoint> next_low_lag_request_time_ = consensus::kNever;
  Mutex mutex_;
  std::map<NodeId, std::string> client_addresses_ GUARDED_BY(mutex_);
  std::map<NodeId, uint64_t> session_counts_ GUARDED_BY(mutex_);
  std::map<NodeId, ArchiveReport> archive_reports_ GUARDED_BY(mutex_);
};

}  // namespace walshift::replication
