#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace walshift {

inline constexpr size_t kScramSaltSize = 16;
inline constexpr size_t kScramKeySize = 32;
inline constexpr int kScramIterationCount = 4096;

// What a server stores to check a password with SCRAM-SHA-256.
struct ScramVerifier {
  std::string salt;
  int iteration_count = 0;
  std::string stored_key;
  std::string server_key;

  bool matches_client_key(std::string_view client_key) const;
};

// Throws 22023 unless `password` is printable ASCII, which SASLprep leaves unchanged.
ScramVerifier make_scram_verifier(std::string_view password, std::string salt,
                                  int iteration_count = kScramIterationCount);

// PostgreSQL's format: SCRAM-SHA-256$iterations:salt$stored_key:server_key, with Base64 values.
std::string format_scram_verifier(const ScramVerifier& verifier);
std::optional<ScramVerifier> parse_scram_verifier(const std::string& text);

}  // namespace walshift
