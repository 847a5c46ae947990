#pragma once

#include "server/settings/configuration.h"

// During a rotation, a node also accepts the values in two files beside password_file or
// peer_secret_file. An empty one has no value, so that copying a directory can end a rotation.
namespace walshift::server {

inline Path get_next_secret_path(Path path) { return path += ".next"; }
inline Path get_previous_secret_path(Path path) { return path += ".previous"; }

// Returns the value in `path`, and then the other accepted ones.
std::vector<std::string> read_secret_values(const Path& path);

// Like read_secret_values, with the value in "FILE.alternate", which serves a manual replacement.
std::vector<std::string> read_peer_secrets(const Configuration& configuration);

// Show whether a node has loaded a step of a rotation, and reveal no secret.
struct CredentialDigests {
  std::string accepted;  // Of all passwords, peer secrets and authorities.
  std::string active;    // Of the current password and peer secret, and the certificate's issuer.
};

CredentialDigests compute_credential_digests(const Configuration& configuration);

}  // namespace walshift::server
