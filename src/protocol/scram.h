#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/scram_verifier.h"

// The server's side of SCRAM-SHA-256 (RFC 5802, RFC 7677).
namespace walshift::protocol {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr std::string_view kScramPlusMechanism = "SCRAM-SHA-256-PLUS";

// Of type tls-server-end-point (RFC 5929).
struct ChannelBinding {
  std::string certificate_hash;  // Empty if the server did not offer kScramPlusMechanism.
  bool is_selected = false;
};

// One authentication attempt. A malformed message throws 08P01. `verifier` must outlive it.
class ScramExchange {
 public:
  // `server_nonce` is random printable text without a comma.
  ScramExchange(const ScramVerifier& verifier, std::string server_nonce,
                ChannelBinding binding = {})
      : verifier_(verifier), nonce_(std::move(server_nonce)), binding_(std::move(binding)) {}

  // Returns the server-first-message.
  std::string answer_first_message(std::string_view message);

  // Returns the server-final-message, or nullopt if the client's proof is wrong. It also accepts
  // the passwords of `other_verifiers`, which have the first one's salt and iteration count.
  std::optional<std::string> answer_final_message(
      std::string_view message, std::span<const ScramVerifier> other_verifiers = {});

  // Null until answer_final_message has accepted a proof.
  const ScramVerifier* get_matched_verifier() const { return matched_verifier_; }

 private:
  const ScramVerifier& verifier_;
  const ScramVerifier* matched_verifier_ = nullptr;
  std::string nonce_;
  ChannelBinding binding_;
  std::string binding_input_;  // cbind-input in the RFC.
  std::string transcript_;     // AuthMessage in the RFC.
};

std::string generate_scram_nonce();

}  // namespace walshift::protocol
