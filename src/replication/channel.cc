#include "replication/channel.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/crypto.h"
#include "wal/record.h"

namespace walshift::replication {
namespace {

constexpr std::string_view kMagic = "WALSHIFT";
constexpr size_t kNonceSize = 32;
constexpr size_t kMaxHandshakeFrameSize = 256;
constexpr size_t kMaxFrameSize = wal::kMaxPayloadSize + 1024;
constexpr size_t kMinBufferSize = size_t{8} << 10;
constexpr size_t kMaxIdleBufferSize = size_t{4} << 20;
// A large frame is transferred in pieces, with a yield between them for the heartbeats.
constexpr size_t kMaxReadSize = size_t{1} << 20;
constexpr size_t kWriteChunkSize = size_t{64} << 10;

// `role` keeps one side's proof from being reflected as the other's.
std::string compute_proof(std::string_view secret, std::string_view role,
                          const std::string& transcript) {
  return compute_hmac_sha256(secret, std::string(role) + transcript);
}

}  // namespace

void append_frame(std::string& output, std::string_view payload) {
  ByteWriter(output).write_fixed(static_cast<uint32_t>(payload.size()));
  output.append(payload);
}

Channel Channel::connect(runtime::EventLoop& loop, const Options& options, Incarnation incarnation,
                         NodeId peer_id, ChannelPurpose purpose) {
  const runtime::Address address =
      runtime::parse_address(get_member(options, peer_id).peer_address);
  Channel channel(runtime::Socket::connect(loop, address, make_deadline(options.election_timeout)),
                  options);
  channel.peer_id_ = peer_id;
  channel.purpose_ = purpose;
  channel.secure_stream(options, runtime::TlsRole::kClient);
  std::string transcript = channel.write_hello(options, incarnation);
  transcript += channel.read_hello(options);
  channel.check_version();
  const std::string secret = options.peer_secret.list_values().front();
  channel.write_frame(compute_proof(secret, "client", transcript), {}, options.election_timeout);
  channel.verify_proof(options, "server", transcript);
  return channel;
}

Channel Channel::accept(runtime::Socket socket, const Options& options, Incarnation incarnation) {
  Channel channel(std::move(socket), options);
  channel.secure_stream(options, runtime::TlsRole::kMutualServer);
  std::string transcript = channel.read_hello(options);
  transcript += channel.write_hello(options, incarnation);
  channel.check_version();  // After the reply, from which the peer can report the cause too.
  const std::string secret = channel.verify_proof(options, "client", transcript);
  channel.write_frame(compute_proof(secret, "server", transcript), {}, options.election_timeout);
  return channel;
}

void Channel::secure_stream(const Options& options, runtime::TlsRole role) {
  const std::string& host = stream_.get_peer_address().host;
  if (options.tls != nullptr) {
    stream_.start_tls(*options.tls, role, make_deadline(options.election_timeout));
  } else if (!runtime::is_loopback_host(host)) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "peer host \"{}\" is not a loopback address, so certificate_directory must be set",
                host);
  }
}

// A hello offers the versions from the sender's cluster version to its newest one.
std::string Channel::write_hello(const Options& options, Incarnation incarnation) {
  std::string hello(kMagic);
  ByteWriter writer(hello);
  writer.write_fixed(get_cluster_version_());
  writer.write_fixed(options.system_identifier);
  writer.write_fixed(options.node_id);
  writer.write_fixed(peer_id_);
  writer.write_fixed(incarnation);
  writer.write_fixed(purpose_);
  writer.write_bytes(generate_random_bytes(kNonceSize));
  writer.write_fixed(kNewestFormatVersion);
  write_frame(hello, {}, options.election_timeout);
  return hello;
}

std::string Channel::read_hello(const Options& options) {
  std::string hello(read_frame(options.election_timeout));
  ByteReader reader(hello, sql_state::kProtocolViolation);
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    throw Error(sql_state::kProtocolViolation, "peer does not speak the Walshift peer protocol");
  }
  peer_cluster_version_ = reader.read_fixed<FormatVersion>();
  if (const auto identifier = reader.read_fixed<uint64_t>();
      identifier != options.system_identifier) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "peer has system_identifier {}, expected {}", identifier,
                options.system_identifier);
  }
  const auto sender_id = reader.read_fixed<NodeId>();
  const auto recipient_id = reader.read_fixed<NodeId>();
  peer_incarnation_ = reader.read_fixed<Incarnation>();
  purpose_ = reader.read_fixed<ChannelPurpose>();
  if (recipient_id != options.node_id ||
      (sender_id == options.node_id && purpose_ != ChannelPurpose::kIdentity) ||
      (peer_id_ != kNoNode && sender_id != peer_id_)) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "node id {} received an unexpected handshake from node id {} to node id {}",
                options.node_id, sender_id, recipient_id);
  }
  peer_id_ = sender_id;
  reader.read_bytes(kNonceSize);
  version_ = std::min(kNewestFormatVersion,
                      reader.is_at_end() ? kFormatVersion1 : reader.read_fixed<FormatVersion>());
  return hello;
}

void Channel::check_version() const {
  const FormatVersion cluster_version = get_cluster_version_();
  // A primary of the previous release would continue in the older cluster version.
  if (version_ < kOldestPeerVersion ||
      (version_ < kNewestFormatVersion &&
       std::max(cluster_version, peer_cluster_version_) < kOldestPeerVersion)) {
    throw Error(
        sql_state::kProtocolViolation,
        "node id {} supports versions up to {} and has cluster version {}, but a rolling "
        "upgrade needs cluster version {}; finish the upgrade of all nodes to release 0.3.0 "
        "first, or stop all nodes and upgrade them together",
        peer_id_, version_, peer_cluster_version_, kOldestPeerVersion);
  }
  if (version_ < cluster_version) {
    throw Error(
        sql_state::kProtocolViolation,
        "node id {} supports versions up to {}, but the cluster version is {}; upgrade that node",
        peer_id_, version_, cluster_version);
  }
  if (version_ < peer_cluster_version_) {
    throw Error(sql_state::kProtocolViolation,
                "node id {} has cluster version {}, but this binary supports versions up to {}; "
                "upgrade this node",
                peer_id_, peer_cluster_version_, kNewestFormatVersion);
  }
}

std::string Channel::verify_proof(const Options& options, std::string_view role,
                                  const std::string& transcript) {
  const std::string_view proof = read_frame(options.election_timeout);
  for (const std::string& secret : options.peer_secret.list_values()) {
    if (are_secrets_equal(proof, compute_proof(secret, role, transcript))) {
      is_authenticated_ = true;
      return secret;
    }
  }
  throw Error(sql_state::kInvalidAuthorizationSpecification,
              "peer authentication failed for node id {}: the peer secrets differ", peer_id_);
}

std::string_view Channel::read_frame(Duration idle_timeout) {
  fill_input(sizeof(uint32_t), idle_timeout);
  const size_t size = ByteReader({&input_[input_start_], sizeof(uint32_t)}).read_fixed<uint32_t>();
  input_start_ += sizeof(uint32_t);
  const size_t max_size = is_authenticated_ ? kMaxFrameSize : kMaxHandshakeFrameSize;
  if (size > max_size) {
    throw Error(sql_state::kProtocolViolation, "peer frame size {} exceeds the limit of {} bytes",
                size, max_size);
  }
  fill_input(size, idle_timeout);
  input_start_ += size;
  return {input_.get() + input_start_ - size, size};
}

void Channel::fill_input(size_t size, Duration idle_timeout) {
  if (input_end_ - input_start_ >= size) {
    return;
  }
  const std::string_view unread(input_.get() + input_start_, input_end_ - input_start_);
  std::unique_ptr<char[]> previous_input;
  if (input_capacity_ < size || input_capacity_ > kMaxIdleBufferSize) {
    input_capacity_ = size + kMinBufferSize;
    previous_input = std::exchange(input_, std::make_unique_for_overwrite<char[]>(input_capacity_));
  }
  std::char_traits<char>::move(input_.get(), unread.data(), unread.size());
  input_start_ = 0;
  input_end_ = unread.size();
  TimePoint deadline = make_deadline(idle_timeout);
  while (input_end_ < size) {
    if (size - input_end_ > kMaxReadSize) {
      runtime::Task::get_current().yield();
    }
    const size_t byte_count = stream_.read_some(
        {&input_[input_end_], std::min(input_capacity_ - input_end_, kMaxReadSize)}, deadline);
    if (byte_count == 0) {
      throw Error(sql_state::kConnectionFailure, "peer closed the connection");
    }
    input_end_ += byte_count;
    // Only an authenticated peer may extend the deadline by sending slowly.
    if (is_authenticated_) {
      deadline = make_deadline(idle_timeout);
    }
  }
}

void Channel::write_frame(std::string_view header, std::string_view body, Duration idle_timeout) {
  // One system call for a small frame, and no copy of a large one.
  const std::string_view body_prefix = body.substr(0, kWriteChunkSize / 2);
  output_.clear();
  ByteWriter(output_).write_fixed(static_cast<uint32_t>(header.size() + body.size()));
  write_bytes(output_.append(header).append(body_prefix), idle_timeout);
  write_bytes(body.substr(body_prefix.size()), idle_timeout);
}

void Channel::write_bytes(std::string_view bytes, Duration idle_timeout) {
  if (is_authenticated_) {
    check_version();
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kWriteChunkSize) {
    if (offset > 0) {
      runtime::Task::get_current().yield();
    }
    stream_.write_all(bytes.substr(offset, kWriteChunkSize), make_deadline(idle_timeout));
  }
}

}  // namespace walshift::replication
