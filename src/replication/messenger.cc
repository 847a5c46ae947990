#include "replication/messenger.h"

#include "common/codec.h"

namespace walshift::replication {
namespace {

// The first byte of a frame on a control channel.
enum class ControlTag : char {
  kConsensus = 'c',
  kApplication = 'a',
  kClientAddress = 'd',
  kHotSet = 'h',
  kArchiveReport = 's',
  kSessionCount = 'n',
  kLowLagRequest = 'l'
};

std::string make_frame(ControlTag tag, std::string_view payload = {}) {
  return std::string(1, static_cast<char>(tag)).append(payload);
}

}  // namespace

std::optional<consensus::Message> Messenger::receive_frame(NodeId peer_id, std::string_view frame) {
  const std::string_view payload = frame.substr(1);
  switch (static_cast<ControlTag>(frame.front())) {
    case ControlTag::kConsensus:
      return consensus::decode_message(payload);
    case ControlTag::kApplication:
      if (!consensus_.get_membership().has_removed(peer_id)) {
        listener_.on_message_received(peer_id, payload);
      }
      return std::nullopt;
    case ControlTag::kHotSet:
      if (!consensus_.get_membership().has_removed(peer_id)) {
        listener_.on_hot_set_message_received(peer_id, payload);
      }
      return std::nullopt;
    case ControlTag::kClientAddress: {
      const LockGuard lock(mutex_);
      client_addresses_[peer_id] = payload;
      return std::nullopt;
    }
    case ControlTag::kArchiveReport: {
      const auto report =
          codec::decode<ArchiveReport>(payload, "an archive report", sql_state::kProtocolViolation);
      const LockGuard lock(mutex_);
      archive_reports_[peer_id] = report;
      return std::nullopt;
    }
    case ControlTag::kSessionCount: {
      const uint64_t count = ByteReader(payload, sql_state::kProtocolViolation).read_varint();
      const LockGuard lock(mutex_);
      session_counts_[peer_id] = count;
      return std::nullopt;
    }
    case ControlTag::kLowLagRequest:
      stream_pacer_.record_low_lag_request(peer_id, get_monotonic_time());
      request_low_lag();
      return std::nullopt;
  }
  throw Error(sql_state::kProtocolViolation, "control frame has unknown tag {}",
              static_cast<uint8_t>(frame.front()));
}

void Messenger::send_consensus_message(NodeId recipient_id, const consensus::Message& message) {
  const FormatVersion version = network_.get_peer_version(recipient_id);
  if (version < consensus::get_message_version(message)) {
    return;
  }
  frame_buffer_.assign(1, static_cast<char>(ControlTag::kConsensus));
  consensus::encode_message(message, version, frame_buffer_);
  network_.send_frame(recipient_id, frame_buffer_);
}

void Messenger::send_client_address(NodeId peer_id) {
  network_.send_frame(peer_id, make_frame(ControlTag::kClientAddress, options_.client_address));
}

void Messenger::send_to_primary(std::string payload) {
  request_low_lag();  // The reply arrives in the WAL.
  loop_.post([this, payload = std::move(payload)] {
    if (consensus_.is_primary()) {
      listener_.on_message_received(options_.node_id, payload);
    } else {
      network_.send_frame(consensus_.get_primary_id(),
                          make_frame(ControlTag::kApplication, payload));
    }
  });
}

void Messenger::send_hot_set_message(NodeId peer_id, std::string_view payload) {
  loop_.post([this, peer_id, frame = make_frame(ControlTag::kHotSet, payload)] {
    network_.send_frame(peer_id, frame);
  });
}

void Messenger::announce_archive(ArchiveReport report) {
  broadcast_version_4_frame(
      make_frame(ControlTag::kArchiveReport, codec::encode(report, kFormatVersion4)));
}

void Messenger::announce_session_count(uint64_t active_session_count) {
  std::string frame = make_frame(ControlTag::kSessionCount);
  ByteWriter(frame).write_varint(active_session_count);
  broadcast_version_4_frame(std::move(frame));
}

void Messenger::broadcast_version_4_frame(std::string frame) {
  loop_.post([this, frame = std::move(frame)] {
    for (const Member& member : consensus_.get_membership().members) {
      if (network_.get_peer_version(member.id) >= kFormatVersion4) {
        network_.send_frame(member.id, frame);
      }
    }
  });
}

void Messenger::request_low_lag() {
  const TimePoint now = get_monotonic_time();
  if (now < next_low_lag_request_time_.load()) {
    return;
  }
  next_low_lag_request_time_ = now + StreamPacer::kLowLagDuration / 4;
  loop_.post([this] {
    const NodeId source_id = consensus_.get_source_id();
    if (network_.get_peer_version(source_id) >= kFormatVersion4) {
      network_.send_frame(source_id, make_frame(ControlTag::kLowLagRequest));
    }
  });
}

void Messenger::copy_announcements(PeerStatus& peer) {
  const LockGuard lock(mutex_);
  peer.client_address = client_addresses_[peer.id];
  peer.active_session_count = session_counts_[peer.id];
  peer.archive = archive_reports_[peer.id];
}

}  // namespace walshift::replication
