#pragma once

#include <map>
#include <string>
#include <variant>

#include "protocol/connection.h"
#include "protocol/scram.h"

// The messages that precede the first query. Both steps throw 08006 at `deadline`.
namespace walshift::protocol {

struct StartupRequest {
  std::map<std::string, std::string> parameters;
  size_t cancel_key_size = 0;  // Depends on the protocol version.
};

struct CancelRequest {
  int32_t process_id = 0;
  std::string cancel_key;
};

// Starts TLS on request unless `tls` is null, declines GSS encryption, and negotiates a later minor
// protocol version down to 3.2.
std::variant<StartupRequest, CancelRequest> read_first_request(Connection& connection,
                                                               const runtime::TlsContext* tls,
                                                               TimePoint deadline);

// Returns whether the client knows the password. On success, AuthenticationOk is in the output
// buffer. If `is_known_user` is false, the exchange looks the same as for a wrong password.
bool authenticate_client(Connection& connection, const ScramVerifier& verifier, bool is_known_user,
                         TimePoint deadline);

}  // namespace walshift::protocol
