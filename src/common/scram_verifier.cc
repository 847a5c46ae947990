#include "common/scram_verifier.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/error.h"

namespace walshift {

ScramVerifier make_scram_verifier(std::string_view password, std::string salt,
                                  int iteration_count) {
  if (!std::ranges::all_of(password, absl::ascii_isprint)) {
    throw Error(sql_state::kInvalidParameterValue,
                "password must consist of printable ASCII characters");
  }
  const std::string salted_password = compute_pbkdf2_sha256(password, salt, iteration_count);
  return {.salt = std::move(salt),
          .iteration_count = iteration_count,
          .stored_key = compute_sha256(compute_hmac_sha256(salted_password, "Client Key")),
          .server_key = compute_hmac_sha256(salted_password, "Server Key")};
}

bool ScramVerifier::matches_client_key(std::string_view client_key) const {
  return are_secrets_equal(compute_sha256(client_key), stored_key);
}

std::string format_scram_verifier(const ScramVerifier& verifier) {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

std::optional<ScramVerifier> parse_scram_verifier(const std::string& text) {
  const std::vector<std::string> parts =
      absl::StrSplit(text, absl::MaxSplits(absl::ByAnyChar("$:"), 4));
  ScramVerifier verifier;
  const bool is_valid =
      parts.size() == 5 && parts[0] == "SCRAM-SHA-256" &&
      absl::SimpleAtoi(parts[1], &verifier.iteration_count) && verifier.iteration_count > 0 &&
      absl::Base64Unescape(parts[2], &verifier.salt) &&
      absl::Base64Unescape(parts[3], &verifier.stored_key) &&
      absl::Base64Unescape(parts[4], &verifier.server_key) &&
      verifier.stored_key.size() == kScramKeySize && verifier.server_key.size() == kScramKeySize;
  return is_valid ? std::optional(verifier) : std::nullopt;
}

}  // namespace walshift
