#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "common/codec_fields.h"
#include "common/identifiers.h"
#include "common/mutex.h"
#include "common/rotating_secret.h"
#include "runtime/transport.h"

namespace walshift::server {

// What a session keeps on every node, and its relay cannot change.
struct SessionIdentity {
  uint64_t session_id = 0;
  uint64_t generation = 0;  // The number of resumptions.
  Term term = 0;            // The last term in which the session may have committed.
  WallTime expiry_time = 0;
  Oid user_oid = kInvalidOid;
  bool is_replication = false;
  runtime::Address client_address;
  int32_t cancel_process_id = 0;
  std::string cancel_key;
  std::string password_digest;  // Of the login's password, until a primary confirms the login.
  bool is_direct = false;       // The client is connected to a node, not to a gateway.
  bool is_direct_encrypted = false;
  bool has_gateway = false;  // The negation of is_direct, which release 0.3.0 reads.

  auto get_fields() {
    return std::tie(session_id, generation, term, expiry_time, user_oid, is_replication,
                    client_address.host, client_address.port, cancel_process_id, cancel_key,
                    password_digest, is_direct, is_direct_encrypted, has_gateway);
  }
};

// Signs and verifies the tokens with which relays resume sessions, and ensures that a session runs
// at most once on this node. The members tell each other which tokens they have revoked.
// Thread-safe.
class TokenAuthority {
 public:
  static constexpr Duration kTokenLifetime = 5min;

  // The right of the constructing task to run a session. `transport` must outlive it.
  class Attachment {
   public:
    // Ends the session's previous attachment and waits for that. Throws a fatal 28000 if the token
    // of `identity` has been used or revoked.
    Attachment(TokenAuthority& authority, SessionIdentity identity, runtime::Transport& transport);
    Attachment(const Attachment&) = delete;
    Attachment& operator=(const Attachment&) = delete;
    ~Attachment();

    const SessionIdentity& get_identity() const { return identity_; }
    void set_password_digest(std::string digest) { identity_.password_digest = std::move(digest); }

    std::string issue_token(Term term, WallTime now = get_wall_time());
    // For a terminated session. Revokes its tokens, also those that are yet to be issued.
    void revoke_tokens();

   private:
    friend class TokenAuthority;

    TokenAuthority& authority_;
    SessionIdentity identity_;
    runtime::Transport& transport_;
    const std::shared_ptr<runtime::Task> task_ = runtime::Task::get_current().shared_from_this();
  };

  struct Callbacks {
    std::function<FormatVersion()> get_cluster_version;
    std::function<void()> on_revocation;  // export_revocations has a new result.
  };

  TokenAuthority(RotatingSecret peer_secret, uint64_t system_identifier,
                 Callbacks callbacks = {[] { return kNewestFormatVersion; }, [] {}});

  // Returns a signature that only members can compute. It is valid only for `purpose`.
  std::string compute_signature(std::string_view purpose, std::string_view contents) const;
  bool is_signature_valid(std::string_view signature, std::string_view purpose,
                          std::string_view contents) const;

  std::string sign_token(SessionIdentity identity, WallTime now = get_wall_time()) const;

  // Throws a fatal 28000 unless a member of this cluster issued `token` and it has not expired.
  SessionIdentity verify_token(std::string_view token) const;

  // Call it once the relay has a token of `identity`. Until then, it may need its previous one.
  void revoke_earlier_tokens(const SessionIdentity& identity);

  // Returns a batch of the revocations from `position` on, which it advances, or an empty string.
  std::string export_revocations(uint64_t& position);
  // Ignores `bytes` unless a member has exported them.
  void import_revocations(std::string_view bytes);

 private:
  struct Revocation {
    uint64_t session_id;
    uint64_t min_generation;
    WallTime expiry_time;
  };

  struct Entry {
    Attachment* attachment = nullptr;
    uint64_t min_generation = 0;
    TimePoint expiry_time;  // Every token that the entry rejects has expired by then.
  };

  std::string derive_signing_key() const;
  bool has_matching_key(const auto& is_match) const;
  void add_revocation(const Revocation& revocation);
  void remove_expired_entries_unlocked() REQUIRES(mutex_);

  const RotatingSecret peer_secret_;
  const std::string key_label_;
  const Callbacks callbacks_;
  Mutex mutex_;
  absl::node_hash_map<uint64_t, Entry> entries_ GUARDED_BY(mutex_);
  std::deque<Revocation> revocations_ GUARDED_BY(mutex_);
  uint64_t removed_revocation_count_ GUARDED_BY(mutex_) = 0;
  TimePoint next_removal_time_ GUARDED_BY(mutex_);
};

}  // namespace walshift::server
