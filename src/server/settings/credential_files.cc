#include "server/settings/credential_files.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/crypto.h"
#include "runtime/certificate.h"

namespace walshift::server {

std::vector<std::string> read_secret_values(const Path& path) {
  std::vector<std::string> values{read_secret_file(path)};
  for (const Path& other_path : {get_next_secret_path(path), get_previous_secret_path(path)}) {
    if (std::string value = read_optional_secret_file(other_path);
        !value.empty() && std::ranges::count(values, value) == 0) {
      values.push_back(std::move(value));
    }
  }
  return values;
}

std::vector<std::string> read_peer_secrets(const Configuration& configuration) {
  std::vector<std::string> values = read_secret_values(configuration.peer_secret_file);
  if (const Path path = configuration.peer_secret_file.native() + ".alternate"; exists(path)) {
    values.push_back(read_secret_file(path));
  }
  return values;
}

CredentialDigests compute_credential_digests(const Configuration& configuration) {
  // Both digests include the peer secret, so neither can be used to test guesses of the password.
  std::string accepted = "accepted";
  std::string active = "active";
  for (const Path& path : {configuration.peer_secret_file, configuration.password_file}) {
    std::vector<std::string> values = read_secret_values(path);
    active = compute_hmac_sha256(active, values.front());
    std::ranges::sort(values);
    for (const std::string& value : values) {
      accepted = compute_hmac_sha256(accepted, value);
    }
  }
  if (const Path& directory = configuration.certificate_directory; !directory.empty()) {
    active = compute_hmac_sha256(active, runtime::read_issuer_name(directory));
    accepted = compute_hmac_sha256(accepted, read_file(runtime::get_authority_path(directory)));
  }
  return {absl::BytesToHexString(accepted), absl::BytesToHexString(active)};
}

}  // namespace walshift::server
