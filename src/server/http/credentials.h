#pragma once

#include "server/settings/configuration.h"

// The Authorization headers of a node's HTTP requests. The functions read the secrets from their
// files on each call, so a replaced file needs no restart.
namespace walshift::server {

// In the directory of peer_secret_file.
inline constexpr std::string_view kMonitoringTokenFileName = "monitoring_token";

// For GET /status and /metrics. Without a token file, the token is a one-way function of the peer
// secret, and so equal on all members.
std::string make_monitoring_authorization(const Configuration& configuration);

// Writes the token file if it is missing, for programs that cannot derive the token.
void create_monitoring_token_file(const Configuration& configuration);

// For a POST to `target`. It proves knowledge of the peer secret without revealing it, and is valid
// for one node in one term.
std::string sign_request(const Configuration& configuration, std::string_view target, Term term);

// Returns whether `authorization` is that signature, by any accepted value of the peer secret.
bool is_request_signed(const Configuration& configuration, std::string_view target, Term term,
                       std::string_view authorization);

}  // namespace walshift::server
