#pragma once

#include <map>
#include <string>
#include <variant>

#include "common/format_version.h"
#include "protocol/connection.h"
#include "protocol/scram.h"

// The messages that precede the first query. Each step throws 08006 at `deadline`.
namespace walshift::protocol {

struct StartupRequest {
  std::map<std::string, std::string> parameters;
  size_t cancel_key_size = 0;  // Depends on the protocol version.
};

struct CancelRequest {
  int32_t process_id = 0;
  std::string cancel_key;
};

// Which of its certificates a node presents on a link.
enum class LinkSecurity : uint8_t { kNone, kClientCertificate, kMemberCertificate };

// From a relay: makes the connection a gateway::Link.
struct LinkRequest {
  LinkSecurity security = LinkSecurity::kNone;
  FormatVersion version = kOldestPeerVersion;  // The newest that both ends have.
  std::string origin_host;  // Of the relay, if a standby has sent the request for a tunnel.
};

// From a relay to a standby, from version 4: asks it to pass `link` on to its primary.
struct TunnelRequest {
  LinkRequest link;
  std::string target_address;
};

// From a relay, on a stream of a link: continues a session.
struct ResumeRequest {
  std::string token;
};

// From a primary that is ending with a fatal signal (server/relay/crash_notifier.h).
struct CrashNotice {
  std::string body;
};

// From a relay, on a stream of a link, from version 4: undoes a slot creation whose client got an
// error (server/relay/creation_rollback.h). The node replies with CloseComplete.
struct RollbackRequest {
  std::string body;
};

using FirstRequest = std::variant<StartupRequest, CancelRequest, LinkRequest, TunnelRequest,
                                  ResumeRequest, CrashNotice, RollbackRequest>;

// Starts TLS on request unless `tls` is null, declines GSS encryption, and negotiates a later minor
// protocol version down to 3.2.
FirstRequest read_first_request(Connection& connection, const runtime::TlsContext* tls,
                                TimePoint deadline);

// Each appends the packet from which read_first_request returns `request`.
void write_request(std::string& output, const StartupRequest& request);
void write_request(std::string& output, const CancelRequest& request);
void write_request(std::string& output, const LinkRequest& request);
void write_request(std::string& output, const ResumeRequest& request);
void write_request(std::string& output, const CrashNotice& notice);
void write_request(std::string& output, const RollbackRequest& request);

// The two ends of a link's handshake. `tls` is null if this end has no such certificate. The first
// returns the newest version that both ends have, or throws the node's refusal. With a
// `tunnel_target`, the link leads through the peer of `connection` to that address.
FormatVersion request_link(Connection& connection, LinkSecurity security,
                           const runtime::TlsContext* tls, TimePoint deadline,
                           const std::string& tunnel_target = {});
void accept_link(Connection& connection, const LinkRequest& request, const runtime::TlsContext* tls,
                 TimePoint deadline);

// Returns the verifier whose password the client knows, or null. On success, AuthenticationOk is in
// the output buffer. If `is_known_user` is false, the exchange looks the same as for a wrong
// password. `other_verifiers` is as for ScramExchange::answer_final_message.
const ScramVerifier* authenticate_client(Connection& connection, const ScramVerifier& verifier,
                                         bool is_known_user, TimePoint deadline,
                                         std::span<const ScramVerifier> other_verifiers = {});

}  // namespace walshift::protocol
