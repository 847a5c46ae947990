#include "protocol/handshake.h"

#include <algorithm>
#include <vector>

namespace walshift::protocol {
namespace {

// Version 3.2 differs from 3.0 only in permitting a longer cancel key.
constexpr uint32_t kProtocolVersion = 3 << 16 | 2;
constexpr size_t kLongCancelKeySize = 32;

constexpr uint32_t kCancelRequestCode = 80877102;
constexpr uint32_t kSslRequestCode = 80877103;
constexpr uint32_t kGssEncryptionRequestCode = 80877104;

// Walshift's own requests. The low half is the newest format version of the sender.
constexpr uint32_t kLinkRequestMajor = 0x574C;
constexpr uint32_t kTunnelRequestMajor = 0x5754;
constexpr uint32_t kResumeRequestMajor = 0x5752;
constexpr uint32_t kCrashNoticeMajor = 0x5743;
constexpr uint32_t kRollbackRequestMajor = 0x5755;
constexpr char kLinkAcceptance = 'L';

enum class AuthenticationCode : int32_t {
  kOk = 0,
  kSasl = 10,
  kSaslContinue = 11,
  kSaslFinal = 12
};

template <typename T>
T check_not_timed_out(const std::optional<T>& result) {
  if (!result) {
    throw Error(sql_state::kConnectionFailure, "canceling authentication due to timeout");
  }
  return *result;
}

StartupRequest parse_startup_request(uint32_t version, MessageReader& reader, std::string& output) {
  if (version >> 16 != kProtocolVersion >> 16) {
    throw_unsupported(fmt::format("frontend protocol {}.{}", version >> 16, version & 0xFFFF));
  }
  StartupRequest request{.cancel_key_size =
                             version >= kProtocolVersion ? kLongCancelKeySize : sizeof(int32_t)};
  std::vector<std::string_view> unknown_extensions;
  for (auto name = reader.read_c_string(); !name.empty(); name = reader.read_c_string()) {
    const std::string_view value = reader.read_c_string();
    if (name.starts_with("_pq_.")) {
      unknown_extensions.push_back(name);
    } else {
      request.parameters[std::string(name)] = value;
    }
  }
  reader.expect_end();
  if (version > kProtocolVersion || !unknown_extensions.empty()) {
    MessageWriter writer(output, BackendType::kNegotiateProtocolVersion);
    writer.write_big_endian(std::min(version, kProtocolVersion));
    writer.write_big_endian(static_cast<int32_t>(unknown_extensions.size()));
    for (const std::string_view name : unknown_extensions) {
      writer.write_c_string(name);
    }
  }
  return request;
}

void write_authentication(Connection& connection, AuthenticationCode code, std::string_view data) {
  MessageWriter writer(connection.get_output(), BackendType::kAuthentication);
  writer.write_big_endian(static_cast<int32_t>(code));
  writer.write_bytes(data);
}

std::string_view read_sasl_response(Connection& connection, TimePoint deadline) {
  connection.flush(deadline);
  const Message message = check_not_timed_out(connection.read_message(deadline));
  if (message.type != FrontendType::kSaslResponse) {
    throw Error(sql_state::kProtocolViolation, "expected SASL response, got message type {}",
                static_cast<int>(message.type));
  }
  return message.body;
}

void write_packet(std::string& output, uint32_t code, std::string_view body) {
  ByteWriter writer(output);
  writer.write_big_endian(static_cast<uint32_t>(2 * sizeof(uint32_t) + body.size()));
  writer.write_big_endian(code);
  writer.write_bytes(body);
}

std::string_view find_error_message(std::string_view body) {
  for (MessageReader reader(body); !reader.is_at_end();) {
    if (const std::string_view field = reader.read_c_string(); field.starts_with('M')) {
      return field.substr(1);
    }
  }
  return {};
}

FormatVersion negotiate_link_version(FormatVersion peer_version, std::string_view peer_kind) {
  if (peer_version < kOldestPeerVersion) {
    throw Error(sql_state::kProtocolViolation,
                "the {0} supports versions up to {1}, but a link needs version {2}; upgrade that "
                "{0} to release 0.3.0 or later",
                peer_kind, peer_version, kOldestPeerVersion);
  }
  return std::min(peer_version, kNewestFormatVersion);
}

}  // namespace

void write_request(std::string& output, const StartupRequest& request) {
  std::string body;
  for (const auto& [name, value] : request.parameters) {
    body += name + '\0' + value + '\0';
  }
  write_packet(output, request.cancel_key_size == kLongCancelKeySize ? kProtocolVersion : 3 << 16,
               body + '\0');
}

void write_request(std::string& output, const CancelRequest& request) {
  std::string body;
  ByteWriter(body).write_big_endian(request.process_id);
  write_packet(output, kCancelRequestCode, body + request.cancel_key);
}

void write_request(std::string& output, const ResumeRequest& request) {
  write_packet(output, kResumeRequestMajor << 16 | kNewestFormatVersion, request.token);
}

void write_request(std::string& output, const CrashNotice& notice) {
  write_packet(output, kCrashNoticeMajor << 16 | kNewestFormatVersion, notice.body);
}

void write_request(std::string& output, const RollbackRequest& request) {
  write_packet(output, kRollbackRequestMajor << 16 | kNewestFormatVersion, request.body);
}

void write_request(std::string& output, const LinkRequest& request) {
  write_packet(output, kLinkRequestMajor << 16 | request.version,
               static_cast<char>(request.security) + request.origin_host);
}

FormatVersion request_link(Connection& connection, LinkSecurity security,
                           const runtime::TlsContext* tls, TimePoint deadline,
                           const std::string& tunnel_target) {
  const uint32_t major = tunnel_target.empty() ? kLinkRequestMajor : kTunnelRequestMajor;
  write_packet(connection.get_output(), major << 16 | kNewestFormatVersion,
               static_cast<char>(security) + tunnel_target);
  connection.flush(deadline);
  const Message reply = check_not_timed_out(connection.read_message(deadline));
  if (static_cast<char>(reply.type) != kLinkAcceptance) {
    throw Error(sql_state::kConnectionFailure, "it refused: {}", find_error_message(reply.body));
  }
  const FormatVersion version =
      negotiate_link_version(MessageReader(reply.body).read_big_endian<FormatVersion>(), "node");
  // Members share one certificate, whose authority is their own.
  if (security != LinkSecurity::kNone) {
    const runtime::Address address = tunnel_target.empty()
                                         ? connection.get_transport().get_peer_address()
                                         : runtime::parse_address(tunnel_target);
    connection.start_tls(*tls, deadline,
                         security == LinkSecurity::kMemberCertificate ? "" : address.host);
  }
  return version;
}

void accept_link(Connection& connection, const LinkRequest& request, const runtime::TlsContext* tls,
                 TimePoint deadline) {
  if (request.security != LinkSecurity::kNone && tls == nullptr) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "this node has no TLS certificate");
  }
  MessageWriter(connection.get_output(), static_cast<BackendType>(kLinkAcceptance))
      .write_big_endian(kNewestFormatVersion);
  if (request.security != LinkSecurity::kNone) {
    connection.start_tls(*tls, deadline);
  }
}

FirstRequest read_first_request(Connection& connection, const runtime::TlsContext* tls,
                                TimePoint deadline) {
  constexpr int kMaxEncryptionRequestCount = 2;  // GSS, then SSL.
  for (int request_count = 0;; ++request_count) {
    MessageReader reader(check_not_timed_out(connection.read_startup_packet(deadline)));
    const auto code = reader.read_big_endian<uint32_t>();
    if (code == kCancelRequestCode) {
      return CancelRequest{reader.read_big_endian<int32_t>(), std::string(reader.get_remaining())};
    }
    if ((code >> 16 == kLinkRequestMajor || code >> 16 == kTunnelRequestMajor) &&
        !connection.is_encrypted()) {
      LinkRequest link{reader.read_fixed<LinkSecurity>(),
                       negotiate_link_version(code & 0xFFFF, "gateway")};
      std::string address(reader.get_remaining());
      if (code >> 16 == kTunnelRequestMajor) {
        return TunnelRequest{std::move(link), std::move(address)};
      }
      if (!address.empty() && !runtime::is_ip_address(address)) {
        throw Error(sql_state::kProtocolViolation, "the origin_host of a link is no IP address");
      }
      link.origin_host = std::move(address);
      return link;
    }
    if (code >> 16 == kCrashNoticeMajor) {
      return CrashNotice{std::string(reader.get_remaining())};
    }
    if (code >> 16 == kRollbackRequestMajor) {
      return RollbackRequest{std::string(reader.get_remaining())};
    }
    if (code >> 16 == kResumeRequestMajor) {
      return ResumeRequest{std::string(reader.get_remaining())};
    }
    if ((code != kSslRequestCode && code != kGssEncryptionRequestCode) ||
        request_count == kMaxEncryptionRequestCount || connection.is_encrypted()) {
      return parse_startup_request(code, reader, connection.get_output());
    }
    if (code == kSslRequestCode && tls != nullptr) {
      connection.get_output().push_back('S');
      connection.start_tls(*tls, deadline);
    } else {
      connection.get_output().push_back('N');
      connection.flush(deadline);
    }
  }
}

const ScramVerifier* authenticate_client(Connection& connection, const ScramVerifier& verifier,
                                         bool is_known_user, TimePoint deadline,
                                         std::span<const ScramVerifier> other_verifiers) {
  ChannelBinding binding{connection.compute_certificate_hash()};
  // A list of strings that ends with an empty one.
  std::string mechanisms;
  if (!binding.certificate_hash.empty()) {
    mechanisms.append(kScramPlusMechanism) += '\0';
  }
  mechanisms.append(kScramMechanism).append(2, '\0');
  write_authentication(connection, AuthenticationCode::kSasl, mechanisms);
  MessageReader reader(read_sasl_response(connection, deadline));
  const std::string_view mechanism = reader.read_c_string();
  binding.is_selected = !binding.certificate_hash.empty() && mechanism == kScramPlusMechanism;
  if (!binding.is_selected && mechanism != kScramMechanism) {
    throw Error(sql_state::kProtocolViolation,
                "client selected a SASL mechanism that was not offered");
  }
  const std::string_view first_message = reader.read_bytes(reader.read_big_endian<uint32_t>());
  reader.expect_end();

  ScramExchange exchange(verifier, generate_scram_nonce(), std::move(binding));
  write_authentication(connection, AuthenticationCode::kSaslContinue,
                       exchange.answer_first_message(first_message));
  const std::optional<std::string> signature =
      exchange.answer_final_message(read_sasl_response(connection, deadline), other_verifiers);
  if (!signature || !is_known_user) {
    return nullptr;
  }
  write_authentication(connection, AuthenticationCode::kSaslFinal, *signature);
  write_authentication(connection, AuthenticationCode::kOk, {});
  connection.set_max_message_size(kMaxMessageSize);
  return exchange.get_matched_verifier();
}

}  // namespace walshift::protocol
