#include "server/relay/token_authority.h"

#include "common/codec.h"
#include "common/crypto.h"

namespace walshift::server {
namespace {

constexpr size_t kSignatureSize = 32;

[[noreturn]] void throw_invalid_token(std::string_view cause) {
  throw Error(sql_state::kInvalidAuthorizationSpecification,
              "cannot resume the session: its token {}", cause)
      .mark_fatal();
}

}  // namespace

TokenAuthority::TokenAuthority(std::string_view peer_secret, uint64_t system_identifier)
    : key_(compute_hmac_sha256(peer_secret, fmt::format("resumption {}", system_identifier))) {}

SessionIdentity TokenAuthority::verify_token(std::string_view token) const {
  const std::string_view signature = token.substr(0, kSignatureSize);
  token.remove_prefix(signature.size());
  if (!are_secrets_equal(signature, compute_hmac_sha256(key_, token))) {
    throw_invalid_token("has an invalid signature");
  }
  auto identity = codec::decode<SessionIdentity>(token, "a token", sql_state::kProtocolViolation);
  if (identity.expiry_time < get_wall_time()) {
    throw_invalid_token("has expired");
  }
  return identity;
}

void TokenAuthority::remove_expired_entries_unlocked() {
  const TimePoint now = get_monotonic_time();
  if (now >= next_removal_time_) {
    next_removal_time_ = now + kTokenLifetime;
    absl::erase_if(entries_, [now](const auto& entry) {
      return entry.second.attachment == nullptr && entry.second.expiry_time < now;
    });
  }
}

TokenAuthority::Attachment::Attachment(TokenAuthority& authority, SessionIdentity identity,
                                       runtime::Transport& transport)
    : authority_(authority), identity_(std::move(identity)), transport_(transport) {
  for (;; runtime::sleep_for(1ms, runtime::Interrupts::kFatalOnly)) {
    const std::lock_guard guard(authority_.mutex_);
    authority_.remove_expired_entries_unlocked();
    Entry& entry = authority_.entries_[identity_.session_id];
    if (identity_.generation < entry.min_generation) {
      throw_invalid_token("has been used or revoked");
    }
    if (entry.attachment == nullptr) {
      entry.attachment = this;
      ++identity_.generation;
      return;
    }
    entry.attachment->transport_.shut_down();
    entry.attachment->task_->interrupt(
        Error(sql_state::kConnectionFailure, "the session has resumed on another link")
            .mark_fatal());
  }
}

TokenAuthority::Attachment::~Attachment() {
  const std::lock_guard guard(authority_.mutex_);
  Entry& entry = authority_.entries_.at(identity_.session_id);
  entry.attachment = nullptr;
  // The margin allows for the clock of the node that issued the token.
  entry.expiry_time = make_deadline(2 * kTokenLifetime);
  if (entry.min_generation <= 1) {
    authority_.entries_.erase(identity_.session_id);  // It would reject no token.
  }
}

std::string TokenAuthority::Attachment::issue_token(Term term, WallTime now) {
  {
    const std::lock_guard guard(authority_.mutex_);
    authority_.entries_.at(identity_.session_id).min_generation = identity_.generation;
  }
  identity_.term = std::max(identity_.term, term);
  identity_.expiry_time = now + kTokenLifetime / 1us;
  const std::string contents = codec::encode(identity_, kFormatVersion2);
  return compute_hmac_sha256(authority_.key_, contents) + contents;
}

void TokenAuthority::Attachment::revoke_tokens() {
  const std::lock_guard guard(authority_.mutex_);
  authority_.entries_.at(identity_.session_id).min_generation = UINT64_MAX;
}

}  // namespace walshift::server
