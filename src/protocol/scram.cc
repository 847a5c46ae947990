#include "protocol/scram.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <functional>

#include "common/crypto.h"
#include "common/error.h"

namespace walshift::protocol {
namespace {

constexpr size_t kNonceSize = 18;

[[noreturn]] void throw_malformed(std::string_view cause) {
  throw Error(sql_state::kProtocolViolation, "malformed SCRAM message: {}", cause);
}

// Removes "name=value," from the front of `message` and returns the value.
std::string consume_attribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') {
    throw_malformed(fmt::format("expected attribute \"{}\"", name));
  }
  const size_t end = std::min(message.find(','), message.size());
  std::string value(message.substr(2, end - 2));
  message.remove_prefix(std::min(end + 1, message.size()));
  return value;
}

}  // namespace

std::string ScramExchange::answer_first_message(std::string_view message) {
  // "y" means that the client saw no offer of channel binding. After an offer, that is a downgrade.
  std::string_view gs2_header = binding_.is_selected ? "p=tls-server-end-point,," : "n,,";
  if (binding_.certificate_hash.empty() && message.starts_with('y')) {
    gs2_header = "y,,";
  }
  if (!message.starts_with(gs2_header)) {
    throw_malformed(fmt::format("expected the GS2 header \"{}\"", gs2_header));
  }
  message.remove_prefix(gs2_header.size());
  binding_input_ =
      std::string(gs2_header) + (binding_.is_selected ? binding_.certificate_hash : "");
  transcript_ = message;
  consume_attribute(message, 'n');  // The startup packet names the user.
  nonce_.insert(0, consume_attribute(message, 'r'));

  std::string response = fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt),
                                     verifier_.iteration_count);
  transcript_ += "," + response + ",";
  return response;
}

std::optional<std::string> ScramExchange::answer_final_message(
    std::string_view message, std::span<const ScramVerifier> other_verifiers) {
  const size_t proof_offset = message.rfind(",p=");
  std::string proof;
  if (proof_offset == std::string_view::npos ||
      !absl::Base64Unescape(std::string(message.substr(proof_offset + 3)), &proof) ||
      proof.size() != kScramKeySize) {
    throw_malformed("missing or invalid proof");
  }
  transcript_ += message.substr(0, proof_offset);
  if (consume_attribute(message, 'c') != absl::Base64Escape(binding_input_)) {
    throw_malformed("channel binding does not match");
  }
  if (consume_attribute(message, 'r') != nonce_) {
    throw_malformed("nonce does not match");
  }

  const auto matches_proof = [&](const ScramVerifier& verifier) {
    std::string client_key = compute_hmac_sha256(verifier.stored_key, transcript_);
    std::ranges::transform(client_key, proof, client_key.begin(), std::bit_xor<char>());
    return verifier.matches_client_key(client_key);
  };
  const auto other = std::ranges::find_if(other_verifiers, matches_proof);
  const ScramVerifier& verifier = other != other_verifiers.end() ? *other : verifier_;
  if (!matches_proof(verifier)) {
    return std::nullopt;
  }
  matched_verifier_ = &verifier;
  return "v=" + absl::Base64Escape(compute_hmac_sha256(verifier.server_key, transcript_));
}

std::string generate_scram_nonce() { return absl::Base64Escape(generate_random_bytes(kNonceSize)); }

}  // namespace walshift::protocol
