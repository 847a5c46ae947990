#include "server/http/credentials.h"

#include <absl/strings/escaping.h>

#include "common/crypto.h"
#include "common/error.h"
#include "server/settings/credential_files.h"

namespace walshift::server {
namespace {

Path get_token_path(const Configuration& configuration) {
  return configuration.peer_secret_file.parent_path() / kMonitoringTokenFileName;
}

std::string sign_message(std::string_view secret, std::string_view message) {
  return absl::BytesToHexString(compute_hmac_sha256(secret, message));
}

std::string make_signature(std::string_view secret, std::string_view node_name,
                           std::string_view target, Term term) {
  return "Bearer " +
         sign_message(secret, fmt::format("{} {} in term {}", target.substr(1), node_name, term));
}

std::string read_monitoring_token(const Configuration& configuration) {
  const Path path = get_token_path(configuration);
  return exists(path)
             ? read_secret_file(path)
             : sign_message(read_secret_file(configuration.peer_secret_file), "monitoring token");
}

}  // namespace

std::string make_monitoring_authorization(const Configuration& configuration) {
  return "Bearer " + read_monitoring_token(configuration);
}

void create_monitoring_token_file(const Configuration& configuration) {
  if (const Path path = get_token_path(configuration); !exists(path)) {
    // Nodes that share the directory can start at once, so each has its own temporary file.
    const Path temporary_path = Path(path).replace_extension(configuration.node_name);
    write_file_atomically(temporary_path, read_monitoring_token(configuration) + "\n");
    rename(temporary_path, path);
  }
}

std::string sign_request(const Configuration& configuration, std::string_view target, Term term) {
  return make_signature(read_secret_file(configuration.peer_secret_file), configuration.node_name,
                        target, term);
}

bool is_request_signed(const Configuration& configuration, std::string_view target, Term term,
                       std::string_view authorization) {
  return std::ranges::any_of(read_peer_secrets(configuration), [&](const std::string& secret) {
    return are_secrets_equal(authorization,
                             make_signature(secret, configuration.node_name, target, term));
  });
}

}  // namespace walshift::server
