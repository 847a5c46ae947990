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

}  // namespace

std::variant<StartupRequest, CancelRequest> read_first_request(Connection& connection,
                                                               const runtime::TlsContext* tls,
                                                               TimePoint deadline) {
  constexpr int kMaxEncryptionRequestCount = 2;  // GSS, then SSL.
  for (int request_count = 0;; ++request_count) {
    MessageReader reader(check_not_timed_out(connection.read_startup_packet(deadline)));
    const auto code = reader.read_big_endian<uint32_t>();
    if (code == kCancelRequestCode) {
      return CancelRequest{reader.read_big_endian<int32_t>(), std::string(reader.get_remaining())};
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

bool authenticate_client(Connection& connection, const ScramVerifier& verifier, bool is_known_user,
                         TimePoint deadline) {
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
      exchange.answer_final_message(read_sasl_response(connection, deadline));
  if (!signature || !is_known_user) {
    return false;
  }
  write_authentication(connection, AuthenticationCode::kSaslFinal, *signature);
  write_authentication(connection, AuthenticationCode::kOk, {});
  connection.set_max_message_size(kMaxMessageSize);
  return true;
}

}  // namespace walshift::protocol
