#include "server/relay/token_authority.h"

#include <algorithm>

#include "common/codec.h"
#include "common/crypto.h"

namespace walshift::server {
namespace {

constexpr size_t kSignatureSize = 32;

// The margin allows for the clock of the node that issued a token.
constexpr Duration kRevocationLifetime = 2 * TokenAuthority::kTokenLifetime;

// A batch must fit in a frame of a link.
constexpr size_t kMaxRevocationBatchSize = size_t{24} << 10;
constexpr std::string_view kRevocationPurpose = "revocation";

[[noreturn]] void throw_invalid_token(std::string_view cause) {
  throw Error(sql_state::kInvalidAuthorizationSpecification,
              "cannot resume the session: its token {}", cause)
      .mark_fatal();
}

std::string sign_contents(std::string_view key, std::string_view purpose,
                          std::string_view contents) {
  return compute_hmac_sha256(compute_hmac_sha256(key, purpose), contents);
}

}  // namespace

TokenAuthority::TokenAuthority(RotatingSecret peer_secret, uint64_t system_identifier,
                               Callbacks callbacks)
    : peer_secret_(std::move(peer_secret)),
      key_label_(fmt::format("resumption {}", system_identifier)),
      callbacks_(std::move(callbacks)) {}

std::string TokenAuthority::derive_signing_key() const {
  return compute_hmac_sha256(peer_secret_.list_values().front(), key_label_);
}

// Relays hold the tokens of a replaced secret until they renew them.
bool TokenAuthority::has_matching_key(const auto& is_match) const {
  return std::ranges::any_of(
      peer_secret_.list_values(kTokenLifetime),
      [&](const std::string& secret) { return is_match(compute_hmac_sha256(secret, key_label_)); });
}

std::string TokenAuthority::compute_signature(std::string_view purpose,
                                              std::string_view contents) const {
  return sign_contents(derive_signing_key(), purpose, contents);
}

bool TokenAuthority::is_signature_valid(std::string_view signature, std::string_view purpose,
                                        std::string_view contents) const {
  return has_matching_key([&](const std::string& key) {
    return are_secrets_equal(signature, sign_contents(key, purpose, contents));
  });
}

std::string TokenAuthority::sign_token(SessionIdentity identity, WallTime now) const {
  identity.expiry_time = now + kTokenLifetime / 1us;
  const std::string contents =
      codec::encode(identity, std::max(callbacks_.get_cluster_version(), kOldestPeerVersion));
  return compute_hmac_sha256(derive_signing_key(), contents) + contents;
}

SessionIdentity TokenAuthority::verify_token(std::string_view token) const {
  const std::string_view signature = token.substr(0, kSignatureSize);
  token.remove_prefix(signature.size());
  if (!has_matching_key([&](const std::string& key) {
        return are_secrets_equal(signature, compute_hmac_sha256(key, token));
      })) {
    throw_invalid_token("has an invalid signature");
  }
  auto identity = codec::decode<SessionIdentity>(token, "a token", sql_state::kProtocolViolation);
  if (identity.expiry_time < get_wall_time()) {
    throw_invalid_token("has expired");
  }
  return identity;
}

void TokenAuthority::revoke_earlier_tokens(const SessionIdentity& identity) {
  if (identity.generation > 1) {
    add_revocation(
        {identity.session_id, identity.generation, get_wall_time() + kRevocationLifetime / 1us});
  }
}

void TokenAuthority::add_revocation(const Revocation& revocation) {
  {
    const LockGuard guard(mutex_);
    remove_expired_entries_unlocked();
    Entry& entry = entries_[revocation.session_id];
    if (entry.min_generation >= revocation.min_generation) {
      return;
    }
    entry.min_generation = revocation.min_generation;
    entry.expiry_time = make_deadline(kRevocationLifetime);
    revocations_.push_back(revocation);
  }
  callbacks_.on_revocation();
}

std::string TokenAuthority::export_revocations(uint64_t& position) {
  std::string contents;
  ByteWriter writer(contents);
  {
    const LockGuard guard(mutex_);
    remove_expired_entries_unlocked();
    for (position = std::max(position, removed_revocation_count_);
         position - removed_revocation_count_ < revocations_.size() &&
         contents.size() < kMaxRevocationBatchSize;
         ++position) {
      const Revocation& revocation = revocations_[position - removed_revocation_count_];
      writer.write_fixed(revocation.session_id);
      writer.write_varint(revocation.min_generation);
      writer.write_fixed(revocation.expiry_time);
    }
  }
  return contents.empty() ? contents : compute_signature(kRevocationPurpose, contents) + contents;
}

void TokenAuthority::import_revocations(std::string_view bytes) {
  if (bytes.size() <= kSignatureSize ||
      !is_signature_valid(bytes.substr(0, kSignatureSize), kRevocationPurpose,
                          bytes.substr(kSignatureSize))) {
    return;
  }
  for (ByteReader reader(bytes.substr(kSignatureSize)); !reader.is_at_end();) {
    const Revocation revocation{reader.read_fixed<uint64_t>(), reader.read_varint(),
                                reader.read_fixed<WallTime>()};
    if (revocation.expiry_time > get_wall_time()) {
      add_revocation(revocation);
    }
    // A terminated session can have resumed before its revocation arrived.
    const LockGuard guard(mutex_);
    if (const auto entry = entries_.find(revocation.session_id);
        revocation.min_generation == UINT64_MAX && entry != entries_.end() &&
        entry->second.attachment != nullptr) {
      entry->second.attachment->task_->interrupt(
          Error(sql_state::kAdminShutdown, "terminating connection because its token was revoked")
              .mark_fatal());
    }
  }
}

void TokenAuthority::remove_expired_entries_unlocked() {
  const TimePoint now = get_monotonic_time();
  if (now >= next_removal_time_) {
    next_removal_time_ = now + kTokenLifetime;
    absl::erase_if(entries_, [now](const auto& entry) {
      return entry.second.attachment == nullptr && entry.second.expiry_time < now;
    });
    while (!revocations_.empty() && revocations_.front().expiry_time < get_wall_time()) {
      revocations_.pop_front();
      ++removed_revocation_count_;
    }
  }
}

TokenAuthority::Attachment::Attachment(TokenAuthority& authority, SessionIdentity identity,
                                       runtime::Transport& transport)
    : authority_(authority), identity_(std::move(identity)), transport_(transport) {
  for (;; runtime::sleep_for(1ms, runtime::Interrupts::kFatalOnly)) {
    const LockGuard guard(authority_.mutex_);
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
  const LockGuard guard(authority_.mutex_);
  Entry& entry = authority_.entries_.at(identity_.session_id);
  entry.attachment = nullptr;
  entry.expiry_time = make_deadline(kRevocationLifetime);
  if (entry.min_generation <= 1) {
    authority_.entries_.erase(identity_.session_id);  // It would reject no token.
  }
}

std::string TokenAuthority::Attachment::issue_token(Term term, WallTime now) {
  identity_.term = std::max(identity_.term, term);
  return authority_.sign_token(identity_, now);
}

void TokenAuthority::Attachment::revoke_tokens() {
  authority_.add_revocation(
      {identity_.session_id, UINT64_MAX, get_wall_time() + kRevocationLifetime / 1us});
}

}  // namespace walshift::server
